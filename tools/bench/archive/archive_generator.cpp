#include "bench/archive/archive_generator.h"

#include <map>

#include "bench/archive/archive_indexes.h"
#include "bench/primary_client.h"
#include "block_storage/manifest_writer.h"
#include "catalog/table_version.h"
#include "common/concurrency.h"
#include "maintenance/stored_log.h"
#include "schema/text_format.h"

namespace fenceline::bench {
namespace {

constexpr std::string_view kTemplateName = "archive_template";
constexpr std::size_t kThreadCount = 8;
constexpr std::size_t kMaxConcurrentWrites = 32;
/// The counter of a block's ID ends with the two hexadecimal digits of its file.
constexpr int kFileBitCount = 8;
/// Above the counter of any block.
constexpr std::uint32_t kFirstManifestCounter = 1 << 28;
/// One merged segment has this fraction of a table's partitions, and another the older ones.
constexpr std::uint32_t kRecentPartitionDivisor = 10;
/// Writes the versions and their pages. Each partition has a later transaction of its own.
constexpr std::uint64_t kCommitSequence = 1;

/// What determines the bytes of a manifest. The IDs of its blocks follow its own.
struct ManifestKey {
  std::string period;
  std::uint32_t first_file = 0;
  bool has_invoice_numbers = false;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;

  friend auto operator<=>(const ManifestKey&, const ManifestKey&) = default;
};

class ArchiveGenerator {
 public:
  ArchiveGenerator(const ArchiveLayout& layout, ObjectStore& store)
      : layout_(layout), dataset_(layout.get_dataset()), store_(store), indexes_(layout) {}

  Task<Result<ArchiveSize>> generate() {
    CO_RETURN_IF_ERROR(co_await read_template());
    plan_tables();
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        files_.size(), kThreadCount, std::bind_front(&ArchiveGenerator::write_file, this)));
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(indexes_.count_objects(), kThreadCount,
                                  std::bind_front(&ArchiveGenerator::write_shard, this)));
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(manifests_.size(), kMaxConcurrentWrites,
                                  std::bind_front(&ArchiveGenerator::write_manifest, this)));
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(tables_.size(), kMaxConcurrentWrites,
                                  std::bind_front(&ArchiveGenerator::write_table, this)));
    CO_RETURN_IF_ERROR(co_await commit_tables());
    co_return size_;
  }

 private:
  struct PlannedPartition {
    PartitionContent content;
    /// Of its manifests, blocks and index shards.
    TransactionId writer;
    /// Its indexes in `manifests_`.
    std::vector<std::uint32_t> manifests;
    std::vector<ArchiveIndexes::SegmentPlan> segments;
  };

  struct PlannedMerge {
    /// Its indexes in `partitions_`.
    std::vector<std::size_t> partitions;
    TransactionId writer;
    ArchiveIndexes::SegmentPlan segment;
  };

  struct PlannedTable {
    TableEntry entry;
    bool is_partitioned = false;
    /// A range of `partitions_`.
    std::size_t first_partition = 0;
    std::size_t partition_count = 0;
    std::vector<PlannedMerge> merges;
  };

  struct SharedManifest {
    ManifestKey key;
    /// Of a partition that has only this manifest.
    fenceline::PartitionContent content;
  };

  Task<Status> write_object(std::string key, SharedBytes bytes) {
    const WriteCondition condition{.must_be_absent = key.starts_with(kSlotPrefix)};
    const RequestOptions options{RequestClass::kUpload, make_deadline(kPrimaryTimeout)};
    CO_RETURN_IF_ERROR(co_await store_.write_object(key, bytes, condition, options));
    co_return Status();
  }

  Task<Result<ObjectReference>> write_metadata(ObjectKind kind, std::string bytes) {
    const StoredObject object =
        make_stored_object({{epoch_, kCommitSequence}, next_counter_++, kind}, std::move(bytes));
    CO_RETURN_IF_ERROR(co_await write_object(format_object_key(object.reference.id), object.bytes));
    co_return object.reference;
  }

  /// The emulator serves it for each key of the epoch that ends with `suffix`.
  Task<Status> write_alias(const std::string& suffix, SharedBytes bytes) {
    return write_object(fmt::format("{}_alias/{}", format_key_prefix(epoch_), suffix),
                        std::move(bytes));
  }

  Task<Status> read_template() {
    CO_ASSIGN_OR_RETURN(const LogState state, co_await read_stored_log(store_));
    epoch_ = state.get_epoch().get_next();
    std::string version_key;
    for (const auto& [id, entry] : state.tables) {
      if (entry.name.name == kTemplateName) version_key = format_object_key(entry.version.id);
      if (entry.name.name == dataset_.get_table_name(0)) {
        co_return make_error(ErrorCode::kDuplicateTable,
                             "table \"{}\" exists; the profile archive requires a new cluster",
                             entry.name.name);
      }
    }
    const RequestOptions options{RequestClass::kMetadata, make_deadline(kPrimaryTimeout)};
    CO_ASSIGN_OR_RETURN(const auto object, co_await store_.read_object(version_key, options));
    CO_ASSIGN_OR_RETURN(const auto stored, decode_table_version(object.bytes.get_view()));
    definition_ = *stored.version.definition;
    co_return Status();
  }

  void plan_tables() {
    for (std::uint32_t table = 0; table < dataset_.get_table_count(); ++table)
      plan_table(dataset_.get_table_name(table), {table}, dataset_.get_partition_count(table));
    // By table. Its merged segments and those of its staging table cover the contents of both, so
    // that an exchange starts no merge, which would write the aliased entries for real.
    std::map<std::size_t, std::vector<std::size_t>> staged_partitions;
    for (const std::uint32_t table : layout_.list_staged_tables()) {
      plan_table(layout_.get_staging_name(table), layout_.get_staged_content(table), 1);
      if (layout_.get_parameters().runs_job) continue;
      staged_partitions[table] = {partitions_.size() - 1};
      const std::size_t last = tables_[table].first_partition + tables_[table].partition_count - 1;
      if (partitions_[last].segments.size() > 1) plan_merge(tables_.back(), 0, 1, {last});
    }
    for (std::size_t index = 0; index < dataset_.get_table_count(); ++index) {
      PlannedTable& table = tables_[index];
      table.is_partitioned = true;
      const std::size_t recent_count = table.partition_count / kRecentPartitionDivisor;
      const std::size_t old_count = recent_count < 2 ? 0 : table.partition_count - recent_count;
      if (old_count > 0) plan_merge(table, 0, old_count, {});
      plan_merge(table, old_count, table.partition_count, staged_partitions[index]);
    }
  }

  /// Merges the segments of `partitions` with those of the partitions [first, end) of `table`.
  void plan_merge(PlannedTable& table, std::size_t first, std::size_t end,
                  std::vector<std::size_t> partitions) {
    for (std::size_t index = first; index < end; ++index)
      partitions.push_back(table.first_partition + index);
    std::vector<PartitionContent> contents;
    for (const std::size_t index : partitions) contents.push_back(partitions_[index].content);
    table.merges.push_back(
        {std::move(partitions),
         {epoch_, next_sequence_++},
         indexes_.plan_merged_segment(contents, end - first, table.partition_count)});
  }

  void plan_table(const std::string& name, PartitionContent content,
                  std::uint32_t partition_count) {
    const TableId id{std::uint64_t{epoch_.value} << 32 | (tables_.size() + 1)};
    tables_.emplace_back(
        TableEntry{
            id, {std::string(kDefaultSchema), name}, {name + "_pkey", name + "_invoice"}, {1}},
        false, partitions_.size(), partition_count);
    const std::uint32_t block_count = layout_.get_block_count(content.table);
    for (std::uint32_t count = 0; count < partition_count; ++count, ++content.partition) {
      PlannedPartition& partition =
          partitions_.emplace_back(content, TransactionId{epoch_, next_sequence_++});
      partition.segments = indexes_.plan_partition_segments(content);
      ManifestKey key{dataset_.format_start_date(content.table, content.partition),
                      layout_.get_first_file(content), layout_.has_invoice_numbers(content)};
      for (; key.first_block < block_count; key.first_block += key.block_count) {
        key.block_count =
            std::min<std::uint32_t>(block_count - key.first_block, kMaxManifestBlockCount);
        const auto [known, is_new] = manifest_indexes_.try_emplace(key, manifests_.size());
        if (is_new) manifests_.push_back({key});
        partition.manifests.push_back(known->second);
      }
      size_.manifest_count += partition.manifests.size();
    }
    size_.partition_count += partition_count;
    size_.block_count += std::uint64_t{partition_count} * block_count;
    size_.full_block_count +=
        std::uint64_t{partition_count} * layout_.count_full_blocks(content.table);
  }

  Task<Status> write_file(std::size_t index) {
    const auto encode = [&] {
      return encode_archive_file(layout_, definition_, static_cast<std::uint32_t>(index));
    };
    CO_ASSIGN_OR_RETURN(files_[index], co_await run_on(threads_.get_executor(), encode));
    co_return co_await write_alias(fmt::format("{:02x}.parquet", index), files_[index].bytes);
  }

  Task<Status> write_shard(std::size_t number) {
    const auto encode = [&] { return indexes_.encode_object(number, files_); };
    const SharedBytes bytes = co_await run_on(threads_.get_executor(), encode);
    co_return co_await write_alias(fmt::format("{:03x}.index", number), bytes);
  }

  StoredObject encode_shared_manifest(std::size_t index) {
    auto& [key, content] = manifests_[index];
    const TransactionId writer{epoch_, kCommitSequence};
    const Value period = parse_period(key.period);
    std::vector<ManifestBlock> blocks;
    for (std::uint32_t ledger = key.first_block; blocks.size() < key.block_count; ++ledger) {
      const std::uint32_t file = layout_.select_file(key.first_file, ledger);
      const Block& block =
          ledger == 0 && key.has_invoice_numbers ? files_[file].indexed_block : files_[file].block;
      blocks.push_back(compress_block(make_alias_block(definition_, block, ledger, period)));
      blocks.back().block.object.id = {writer, ledger << kFileBitCount | file, ObjectKind::kBlock};
    }
    const auto counter = static_cast<std::uint32_t>(kFirstManifestCounter + index);
    StoredObject object = make_stored_object({writer, counter, ObjectKind::kManifest},
                                             encode_manifest(blocks, writer));
    append_manifest_entry(definition_, object.reference, blocks, content);
    content.summaries = summarize_blocks(blocks, list_summarized_columns(definition_));
    return object;
  }

  Task<Status> write_manifest(std::size_t index) {
    const auto encode = [&] { return encode_shared_manifest(index); };
    const StoredObject object = co_await run_on(threads_.get_executor(), encode);
    const std::string key = format_object_key(object.reference.id);
    co_return co_await write_alias(key.substr(key.rfind('/') + 1), object.bytes);
  }

  Partition make_partition(const PlannedPartition& planned, bool has_bounds) const {
    Partition partition;
    if (has_bounds) {
      const auto [table, index, generation] = planned.content;
      const auto encode_start = [&](std::uint32_t number) {
        return encode_key_value(parse_period(dataset_.format_start_date(table, number)));
      };
      partition.name = dataset_.get_partition_name(table, index);
      partition.bounds = {encode_start(index), encode_start(index + 1)};
    }
    std::vector<std::string_view> summary_lists;
    for (const std::uint32_t manifest : planned.manifests) {
      const auto& [key, content] = manifests_[manifest];
      ManifestEntry entry = content.get_view().list_manifests().front();
      entry.object.id.transaction = planned.writer;
      if (key.first_block + key.block_count > layout_.get_parameters().full_block_count)
        entry.byte_count = key.block_count * files_[0].bytes.size();
      partition.content.append_manifest(entry);
      summary_lists.push_back(content.summaries);
    }
    partition.content.summaries =
        pack_summaries(merge_summaries(summary_lists, list_summarized_columns(definition_)));
    const PartitionIndex index{
        .column = get_indexed_column(), .is_ordered = false, .segments = make_segments(planned)};
    partition.content.indexes = pack_indexes({&index, 1});
    return partition;
  }

  ColumnId get_indexed_column() const { return definition_.indexes.front().columns.front(); }

  std::vector<IndexSegment> make_segments(const PlannedPartition& partition) const {
    std::vector<IndexSegment> segments;
    for (const ArchiveIndexes::SegmentPlan& plan : partition.segments)
      segments.push_back(indexes_.make_segment(plan, partition.writer, segments.size()));
    return segments;
  }

  Task<Result<ObjectReference>> write_merged_segment(const PlannedMerge& planned) {
    MergedSegment merged{{},
                         indexes_.make_segment(planned.segment, planned.writer, 0),
                         planned.segment.layout.shard_bit_count};
    for (const std::size_t index : planned.partitions) {
      for (const IndexSegment& source : make_segments(partitions_[index]))
        merged.source_ids.push_back(source.shards.front().object.id);
    }
    for (const IndexShard& shard : merged.segment.shards)
      size_.merged_index_byte_count += shard.object.size;
    return write_metadata(ObjectKind::kIndexSummary, encode_merged_segment(merged));
  }

  Task<Status> write_table(std::size_t index) {
    PlannedTable& table = tables_[index];
    const auto build_map = [&] {
      PartitionMap map;
      for (const PlannedPartition& partition :
           std::span(partitions_).subspan(table.first_partition, table.partition_count))
        map.add_partition(make_partition(partition, table.is_partitioned));
      return map;
    };
    const PartitionMap map = co_await run_on(threads_.get_executor(), build_map);
    std::vector<std::shared_ptr<const PartitionPage>> pages;
    for (const auto& page : map.get_pages()) {
      for (const PartitionView& partition : page->list_views()) {
        size_.row_count += partition.content.row_count;
        size_.byte_count += partition.content.byte_count;
        size_.index_byte_count += compute_index_size(partition.content);
      }
      const auto stored = std::make_shared<PartitionPage>(*page);
      pages.push_back(stored);
      if (map.get_pages().size() == 1) break;
      CO_ASSIGN_OR_RETURN(stored->reference, co_await write_metadata(ObjectKind::kPartitionMapPage,
                                                                     encode_partition_page(*page)));
    }
    const auto definition = std::make_shared<TableDefinition>(definition_);
    definition->primary_key_name = table.entry.index_names.front();
    definition->indexes.front().name = table.entry.index_names.back();
    if (table.is_partitioned) {
      definition->partition_method = PartitionMethod::kRange;
      definition->partition_column = definition->primary_key[1];
    }
    TableVersion version{definition, PartitionMap(std::move(pages)), {}, table.entry.id};
    for (const PlannedMerge& merge : table.merges) {
      CO_ASSIGN_OR_RETURN(const ObjectReference object, co_await write_merged_segment(merge));
      version.merged_segments.push_back({get_indexed_column(), object, true});
    }
    CO_ASSIGN_OR_RETURN(
        table.entry.version,
        co_await write_metadata(ObjectKind::kTableVersion, encode_table_version(version)));
    co_return Status();
  }

  /// One slot fences the primary and commits every table.
  Task<Status> commit_tables() {
    CO_ASSIGN_OR_RETURN(const LogState state, co_await read_stored_log(store_));
    if (state.get_epoch() >= epoch_) {
      co_return make_error(ErrorCode::kSerializationFailure,
                           "a primary took over with epoch={} while the archive was written",
                           state.get_epoch());
    }
    proto::LogSlot slot = state.make_takeover_slot(epoch_, 0, "");
    slot.set_lowest_open_sequence(next_sequence_);
    for (const auto type : {proto::LogRecord::INTENT, proto::LogRecord::COMMIT}) {
      proto::LogRecord& record = *slot.add_records();
      record.set_type(type);
      record.set_transaction_sequence(kCommitSequence);
      for (const PlannedTable& table : tables_)
        encode_change({table.entry.id, {}, table.entry}, *record.add_changes());
    }
    co_return co_await write_object(format_slot_key(slot.index()), encode_log_object(slot));
  }

  const ArchiveLayout& layout_;
  const Dataset& dataset_;
  ObjectStore& store_;
  Epoch epoch_;
  /// Without partitioning.
  TableDefinition definition_;
  std::array<ArchiveFile, kFullFileCount + 1> files_;
  ArchiveIndexes indexes_;
  std::vector<PlannedPartition> partitions_;
  std::vector<PlannedTable> tables_;
  std::vector<SharedManifest> manifests_;
  std::map<ManifestKey, std::uint32_t> manifest_indexes_;
  std::uint64_t next_sequence_ = kCommitSequence + 1;
  std::uint32_t next_counter_ = 0;
  ArchiveSize size_;
  EventLoop threads_{"generator", kThreadCount};
};

}  // namespace

Result<ArchiveSize> generate_archive(const ArchiveLayout& layout, ObjectStore& store,
                                     const std::string& primary_dsn) {
  const std::string drop_template = fmt::format("DROP TABLE IF EXISTS {}", kTemplateName);
  RETURN_IF_ERROR(execute_script(primary_dsn,
                                 drop_template + "; " + layout.format_create_table(kTemplateName)));
  ArchiveGenerator generator(layout, store);
  Result<ArchiveSize> size = run_to_completion(generator.generate());
  // The primary finds that it is fenced when it appends this change, and takes over again.
  RETURN_IF_ERROR(execute_script(primary_dsn, drop_template));
  return size;
}

}  // namespace fenceline::bench
