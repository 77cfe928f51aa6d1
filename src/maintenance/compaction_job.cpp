#include "maintenance/compaction_job.h"

#include "block_storage/block_compaction.h"
#include "common/metrics.h"
#include "maintenance/index_job.h"

namespace fenceline {
namespace {

constexpr std::size_t kStepMemorySize = 32 << 20;

class CompactionStep final : public PartitionStep {
 public:
  CompactionStep(const TableDefinition& definition, PartitionContent base, std::size_t memory_size)
      : definition_(definition), base_(std::move(base)), memory_size_(memory_size) {}

  std::size_t get_memory_size() const override { return memory_size_; }

  Task<Status> prepare_result(WriterServices services) override {
    CO_ASSIGN_OR_RETURN(result_, co_await compact_blocks(services, definition_, base_));
    co_return Status();
  }

  Task<Result<std::optional<PartitionContent>>> install_result(WriterServices,
                                                               const TableDefinition& definition,
                                                               PartitionContent current) override {
    if (definition != definition_ || current.manifest_list != base_.manifest_list ||
        current.indexes != base_.indexes) {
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

class CompactionJob final : public TableJob {
 public:
  std::string_view get_name() const override { return "the compaction"; }
  bool may_have_work(const TableEntry&) const override { return true; }
  bool needs_idle_partition() const override { return true; }

  /// An unfinished index identifies the blocks that it covers by their files.
  bool needs_step(const TableDefinition& definition, const ContentView& content) const override {
    return !content.manifest_list.empty() &&
           std::ranges::any_of(content.list_manifests(), needs_compaction) &&
           !get_index_job().needs_step(definition, content);
  }

  std::unique_ptr<PartitionStep> make_step(const TableDefinition& definition,
                                           PartitionContent content,
                                           std::size_t max_memory_size) const override {
    return std::make_unique<CompactionStep>(definition, std::move(content),
                                            std::min(max_memory_size, kStepMemorySize));
  }

  bool needs_commit(const TableVersion&) const override { return false; }

  void record_finished_partitions(std::size_t partition_count) const override {
    finished_count_.Increment(static_cast<double>(partition_count));
  }

 private:
  prometheus::Counter& finished_count_ = get_counter("fenceline_compacted_partitions_total",
                                                     "Partitions whose block slices were merged");
};

}  // namespace

const TableJob& get_compaction_job() {
  static const auto& job = *new CompactionJob();
  return job;
}

}  // namespace fenceline
