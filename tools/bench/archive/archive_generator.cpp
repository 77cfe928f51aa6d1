#include "bench/archive/archive_generator.h"

#include <map>

#include "bench/archive/archive_blocks.h"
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
/// Above the counter of any block.
constexpr std::uint32_t kFirstManifestCounter = 1 << 20;
/// Writes the versions and their pages. Each partition has a later transaction of its own.
constexpr std::uint64_t kCommitSequence = 1;

/// What determines the bytes of a manifest. The IDs of its blocks follow its own.
struct ManifestKey {
  std::string period;
  Generation generation = 0;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;

  friend auto operator<=>(const ManifestKey&, const ManifestKey&) = default;
};

class ArchiveGenerator {
 public:
  ArchiveGenerator(const ArchiveLayout& layout, ObjectStore& store)
      : layout_(layout), dataset_(layout.get_dataset()), store_(store) {}

  Task<Result<ArchiveSize>> generate() {
    CO_RETURN_IF_ERROR(co_await read_template());
    plan_tables();
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        kArchiveFileCount, kThreadCount, std::bind_front(&ArchiveGenerator::write_file, this)));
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
  struct PlannedTable {
    TableEntry entry;
    bool is_partitioned = false;
    /// Further partitions follow it.
    PartitionContent first_content;
    /// For each partition, its indexes in `manifests_`.
    std::vector<std::vector<std::uint32_t>> manifest_lists;
    std::uint64_t first_sequence = 0;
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
    for (PlannedTable& table : tables_) table.is_partitioned = true;
    for (const std::uint32_t table : layout_.list_staged_tables())
      plan_table(layout_.get_staging_name(table), layout_.get_staged_content(table), 1);
  }

  void plan_table(const std::string& name, const PartitionContent& first,
                  std::uint32_t partition_count) {
    const TableId id{std::uint64_t{epoch_.value} << 32 | (tables_.size() + 1)};
    PlannedTable& table = tables_.emplace_back(
        TableEntry{id, {std::string(kDefaultSchema), name}, {name + "_pkey"}, {1}}, false, first);
    table.first_sequence = std::exchange(next_sequence_, next_sequence_ + partition_count);
    const std::uint32_t block_count = layout_.get_block_count(first.table);
    for (std::uint32_t index = 0; index < partition_count; ++index) {
      ManifestKey key{dataset_.format_start_date(first.table, first.partition + index),
                      first.generation};
      std::vector<std::uint32_t>& list = table.manifest_lists.emplace_back();
      for (; key.first_block < block_count; key.first_block += key.block_count) {
        key.block_count =
            std::min<std::uint32_t>(block_count - key.first_block, kMaxManifestBlockCount);
        const auto [known, is_new] = manifest_indexes_.try_emplace(key, manifests_.size());
        if (is_new) manifests_.push_back({key});
        list.push_back(known->second);
      }
      size_.manifest_count += list.size();
    }
    size_.partition_count += partition_count;
    size_.block_count += std::uint64_t{partition_count} * block_count;
  }

  Value parse_date(const std::string& text) const {
    return parse_text({TypeId::kDate}, text, {}).value();
  }

  Task<Status> write_file(std::size_t index) {
    const auto encode = [&] {
      return encode_archive_file(layout_, definition_, static_cast<std::uint32_t>(index));
    };
    CO_ASSIGN_OR_RETURN(EncodedBlock encoded, co_await run_on(threads_.get_executor(), encode));
    files_[index] = std::move(encoded.block);
    co_return co_await write_alias(fmt::format("{:x}.parquet", index),
                                   SharedBytes(std::move(encoded.parquet_bytes)));
  }

  StoredObject encode_shared_manifest(std::size_t index) {
    auto& [key, content] = manifests_[index];
    const TransactionId writer{epoch_, kCommitSequence};
    std::vector<ManifestBlock> blocks;
    for (std::uint32_t ledger = key.first_block; blocks.size() < key.block_count; ++ledger) {
      const std::uint32_t counter = ArchiveLayout::get_block_counter(ledger, key.generation);
      blocks.push_back(compress_block(make_alias_block(
          definition_, files_[counter % kArchiveFileCount], ledger, parse_date(key.period))));
      blocks.back().block.object.id = {writer, counter, ObjectKind::kBlock};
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

  Partition make_partition(const PlannedTable& table, std::uint32_t index) const {
    Partition partition;
    if (table.is_partitioned) {
      const auto encode_start = [&](std::uint32_t number) {
        return encode_key_value(
            parse_date(dataset_.format_start_date(table.first_content.table, number)));
      };
      partition.name = dataset_.get_partition_name(table.first_content.table, index);
      partition.bounds = {encode_start(index), encode_start(index + 1)};
    }
    std::vector<std::string_view> summary_lists;
    for (const std::uint32_t manifest : table.manifest_lists[index]) {
      const ContentView shared = manifests_[manifest].content.get_view();
      ManifestEntry entry = shared.list_manifests().front();
      entry.object.id.transaction.sequence = table.first_sequence + index;
      partition.content.append_manifest(entry);
      summary_lists.push_back(shared.summaries);
    }
    partition.content.summaries =
        pack_summaries(merge_summaries(summary_lists, list_summarized_columns(definition_)));
    return partition;
  }

  Task<Status> write_table(std::size_t index) {
    PlannedTable& table = tables_[index];
    const auto build_map = [&] {
      PartitionMap map;
      for (std::uint32_t partition = 0; partition < table.manifest_lists.size(); ++partition)
        map.add_partition(make_partition(table, partition));
      return map;
    };
    const PartitionMap map = co_await run_on(threads_.get_executor(), build_map);
    std::vector<std::shared_ptr<const PartitionPage>> pages;
    for (const auto& page : map.get_pages()) {
      for (const PartitionView& partition : page->list_views()) {
        size_.row_count += partition.content.row_count;
        size_.byte_count += partition.content.byte_count;
      }
      const auto stored = std::make_shared<PartitionPage>(*page);
      pages.push_back(stored);
      if (map.get_pages().size() == 1) break;
      CO_ASSIGN_OR_RETURN(stored->reference, co_await write_metadata(ObjectKind::kPartitionMapPage,
                                                                     encode_partition_page(*page)));
    }
    const auto definition = std::make_shared<TableDefinition>(definition_);
    definition->primary_key_name = table.entry.index_names.front();
    if (table.is_partitioned) {
      definition->partition_method = PartitionMethod::kRange;
      definition->partition_column = definition->primary_key[1];
    }
    const TableVersion version{definition, PartitionMap(std::move(pages)), {}, table.entry.id};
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
  std::array<Block, kArchiveFileCount> files_;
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
