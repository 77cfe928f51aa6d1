#include "maintenance/index_job.h"

#include "block_storage/index_backfill.h"
#include "common/metrics.h"
#include "maintenance/index_merge.h"

namespace fenceline {
namespace {

constexpr std::size_t kSmallBuildMemorySize = 8 << 20;

using Installation = Task<Result<std::optional<PartitionContent>>>;

/// Builds all indexes of a small partition at once. A writer that interferes builds them itself.
class SmallBuildStep final : public PartitionStep {
 public:
  SmallBuildStep(const TableDefinition& definition, PartitionContent base, std::size_t memory_size)
      : definition_(definition), base_(std::move(base)), memory_size_(memory_size) {}

  std::size_t get_memory_size() const override { return memory_size_; }

  Task<Status> prepare_result(WriterServices services) override {
    for (const ObjectReference& object : list_index_objects(base_.get_view()))
      services.sink.discard_object({object});
    PartitionContent unindexed = base_;
    unindexed.indexes.clear();
    const PartitionWriter writer(services, definition_);
    CO_ASSIGN_OR_RETURN(result_, co_await writer.build_indexes(std::move(unindexed)));
    co_return Status();
  }

  Installation install_result(WriterServices, const TableDefinition& definition,
                              PartitionContent current) override {
    if (definition.get_indexed_columns() != definition_.get_indexed_columns() ||
        current.inline_manifest != base_.inline_manifest ||
        current.manifest_list != base_.manifest_list || current.indexes != base_.indexes) {
      co_return std::nullopt;
    }
    co_return result_;
  }

 private:
  const TableDefinition& definition_;
  const PartitionContent base_;
  const std::size_t memory_size_;
  PartitionContent result_;
};

class BackfillStartStep final : public PartitionStep {
 public:
  std::size_t get_memory_size() const override { return 0; }

  Task<Status> prepare_result(WriterServices) override { co_return Status(); }

  Installation install_result(WriterServices services, const TableDefinition& definition,
                              PartitionContent current) override {
    if (!needs_backfill_start(definition, current.get_view())) co_return std::nullopt;
    co_return start_backfill(definition, std::move(current), services.sink.get_transaction_id());
  }
};

class BackfillStep final : public PartitionStep {
 public:
  BackfillStep(const TableDefinition& definition, PartitionContent base, std::size_t memory_size)
      : backfill_(definition, std::move(base)), memory_size_(memory_size) {}

  std::size_t get_memory_size() const override { return memory_size_; }

  Task<Status> prepare_result(WriterServices services) override {
    return backfill_.write_segments(services, memory_size_);
  }

  Installation install_result(WriterServices services, const TableDefinition& definition,
                              PartitionContent current) override {
    return backfill_.install_segments(services, definition, std::move(current));
  }

 private:
  IndexBackfill backfill_;
  const std::size_t memory_size_;
};

class IndexJob final : public TableJob {
 public:
  std::string_view get_name() const override { return "the index build"; }

  bool may_have_work(const TableEntry& entry) const override { return !entry.index_names.empty(); }

  bool needs_step(const TableDefinition& definition, const ContentView& content) const override {
    return std::ranges::any_of(definition.indexes, [&](const IndexDefinition& index) {
      return needs_index_build(content, index.columns.front());
    });
  }

  std::unique_ptr<PartitionStep> make_step(const TableDefinition& definition,
                                           PartitionContent content,
                                           std::size_t max_memory_size) const override {
    if (is_small_partition(content.get_view())) {
      return std::make_unique<SmallBuildStep>(definition, std::move(content),
                                              std::min(max_memory_size, kSmallBuildMemorySize));
    }
    if (needs_backfill_start(definition, content.get_view()))
      return std::make_unique<BackfillStartStep>();
    return std::make_unique<BackfillStep>(definition, std::move(content), max_memory_size);
  }

  Task<Result<std::unique_ptr<TableStep>>> make_table_step(ObjectCache& cache,
                                                           const TableVersion& table,
                                                           const std::set<ObjectId>& lost_objects,
                                                           std::size_t max_memory_size,
                                                           bool is_interleaved) const override {
    return make_index_merge_step(
        cache, table,
        {.max_memory_size = max_memory_size, .skips_unfinished_indexes = is_interleaved},
        lost_objects);
  }

  /// A commit that leaves no partition without an index releases the summaries of format 1.
  bool needs_commit(const TableVersion& table) const override {
    return !table.index_summaries.empty();
  }

  void record_finished_partitions(std::size_t partition_count) const override {
    finished_count_.Increment(static_cast<double>(partition_count));
  }

 private:
  prometheus::Counter& finished_count_ =
      get_counter("fenceline_migrated_partitions_total",
                  "Partitions whose missing or degraded indexes were built");
};

}  // namespace

const TableJob& get_index_job() {
  static const auto& job = *new IndexJob();
  return job;
}

}  // namespace fenceline
