#pragma once

#include "block_storage/manifest.h"
#include "catalog/table_version.h"
#include "common/concurrency.h"
#include "log/database_identity.h"
#include "log/log_state.h"
#include "support/memory_object_store.h"

namespace fenceline {

struct SyntheticShape {
  std::uint32_t table_count = 1;
  /// Of each table.
  std::uint32_t manifest_count = 1;
  /// Of each manifest.
  std::uint32_t block_count = 1;
  std::size_t block_size = 100;
  /// The bytes that a block takes in its manifest.
  std::size_t entry_size = 0;
  std::size_t keys_per_page = 1000;
};

/// The bucket of a stopped database whose manifests and blocks take no memory. Each manifest has a
/// transaction of its own, and follows its blocks. Thread-safe.
class SyntheticBucket final : public ObjectStore {
 public:
  explicit SyntheticBucket(const SyntheticShape& shape) : shape_(shape) {
    const StoredObject block = make_stored_object({}, std::string(shape.block_size, 'b'));
    block_bytes_ = block.bytes;
    std::vector<ManifestBlock> blocks;
    for (std::uint32_t index = 0; index < shape.block_count; ++index) {
      ObjectReference object = block.reference;
      object.id = get_object_id(0, index);
      Block entry{.object = object};
      entry.column_ids = {ColumnId{1}};
      entry.row_groups = {{.extent = object.get_extent(),
                           .row_count = 1,
                           .chunk_sizes = {static_cast<std::uint32_t>(object.size)},
                           .key_counts = std::string(shape.entry_size, 'k')}};
      blocks.push_back(compress_block(std::move(entry)));
    }
    manifest_ = make_stored_object({}, encode_manifest(blocks, get_object_id(0, 0).transaction));
    write_log();
  }

  /// `manifest` counts through all tables. The `index` that equals the block count is the manifest.
  ObjectId get_object_id(std::uint64_t manifest, std::uint32_t index) const {
    return {{Epoch{1}, kFirstSequence + manifest},
            index,
            index < shape_.block_count ? ObjectKind::kBlock : ObjectKind::kManifest};
  }

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) override {
    ++read_count;
    if (before_request) CO_RETURN_IF_ERROR(co_await before_request(key));
    auto stored = co_await stored_.read_object(key, options);
    const std::optional<ObjectId> id = parse_object_key(key);
    if (stored || !id || absent_objects.contains(*id)) co_return stored;
    co_return ObjectContent{id->kind == ObjectKind::kBlock ? block_bytes_ : manifest_.bytes};
  }

  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override {
    return stored_.read_range(std::move(key), range, options);
  }

  /// A written object replaces a generated one in reads, but not in listings.
  Task<Result<EntityTag>> write_object(std::string key, SharedBytes bytes, WriteCondition condition,
                                       RequestOptions options) override {
    return stored_.write_object(std::move(key), std::move(bytes), std::move(condition), options);
  }

  Task<Result<std::vector<std::string>>> delete_objects(std::vector<std::string> keys,
                                                        RequestOptions options) override {
    return stored_.delete_objects(std::move(keys), options);
  }

  /// Omits the generated objects.
  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       RequestOptions options) override {
    return stored_.list_objects(std::move(prefix), std::move(start_after), options);
  }

  Task<Result<ListingPage>> list_page(std::string prefix, std::string start_after,
                                      RequestOptions options) override {
    ++page_count;
    if (before_request) CO_RETURN_IF_ERROR(co_await before_request(prefix));
    const std::uint64_t object_count =
        std::uint64_t{shape_.table_count} * shape_.manifest_count * (shape_.block_count + 1);
    const auto get_id = [&](std::uint64_t index) {
      return get_object_id(index / (shape_.block_count + 1),
                           static_cast<std::uint32_t>(index % (shape_.block_count + 1)));
    };
    const auto get_key = [&](std::uint64_t index) { return format_object_key(get_id(index)); };
    const auto indexes = std::views::iota(std::uint64_t{0}, object_count);
    std::uint64_t index = *std::ranges::upper_bound(indexes, start_after, {}, get_key);
    const std::uint64_t end = std::min(index + shape_.keys_per_page, object_count);
    ListingPage page{.is_truncated = end < object_count};
    // The written objects precede or follow all generated ones.
    if (index == 0 || !page.is_truncated) {
      CO_ASSIGN_OR_RETURN(page.objects, co_await list_objects(prefix, start_after, options));
      std::erase_if(page.objects, [&](const ListedObject& object) {
        return object.key >= get_key(0) && (page.is_truncated || object.key <= get_key(end - 1));
      });
    }
    for (; index < end; ++index) {
      const bool is_block = get_id(index).kind == ObjectKind::kBlock;
      if (!absent_objects.contains(get_id(index)))
        page.objects.emplace_back(get_key(index),
                                  (is_block ? block_bytes_ : manifest_.bytes).size());
    }
    std::ranges::sort(page.objects, {}, &ListedObject::key);
    co_return page;
  }

  void put_object(std::string_view key, SharedBytes bytes) {
    run_to_completion(write_object(std::string(key), std::move(bytes), {}, {})).value();
  }

  /// These two may change only while no request runs.
  std::function<Task<Status>(std::string key)> before_request;
  std::set<ObjectId> absent_objects;
  std::atomic<std::size_t> read_count = 0;
  std::atomic<std::size_t> page_count = 0;

 private:
  static constexpr std::uint64_t kFirstSequence = 2;

  TableEntry write_table(std::uint32_t table) {
    Partition partition;
    for (std::uint32_t index = 0; index < shape_.manifest_count; ++index) {
      ManifestEntry entry{.object = manifest_.reference, .row_count = shape_.block_count};
      entry.object.id =
          get_object_id(std::uint64_t{table} * shape_.manifest_count + index, shape_.block_count);
      partition.content.append_manifest(entry);
    }
    const auto definition = std::make_shared<TableDefinition>();
    definition->columns.push_back({.id = ColumnId{1}, .name = "id", .type = {TypeId::kText}});
    TableVersion version{definition, {}, {}, TableId{table + 1}};
    version.partitions.add_partition(partition);
    const StoredObject object = make_stored_object(
        {{Epoch{1}, 1}, table, ObjectKind::kTableVersion}, encode_table_version(version));
    stored_.put_object(object);
    return {
        TableId{table + 1}, {"public", fmt::format("table_{}", table)}, {}, {1}, object.reference};
  }

  void write_log() {
    const LogState state{IncarnationId{1}};
    put_object(kIdentityKey, encode_identity({state.incarnation}));
    proto::LogSlot slot = state.make_takeover_slot(Epoch{1}, 1, "");
    slot.set_lowest_open_sequence(std::uint64_t{1} << 40);
    proto::LogRecord record;
    record.set_transaction_sequence(1);
    for (std::uint32_t table = 0; table < shape_.table_count; ++table)
      encode_change({TableId{table + 1}, {}, write_table(table)}, *record.add_changes());
    for (const auto type : {proto::LogRecord::INTENT, proto::LogRecord::COMMIT}) {
      record.set_type(type);
      *slot.add_records() = record;
    }
    put_object(format_slot_key(0), encode_log_object(slot));
    proto::Lease lease;
    lease.set_epoch(1);
    lease.set_incarnation(state.incarnation.value);
    lease.set_next_slot(1);
    lease.set_is_released(true);
    put_object(kLeaseKey, encode_log_object(lease));
  }

  const SyntheticShape shape_;
  MemoryObjectStore stored_;
  SharedBytes block_bytes_;
  StoredObject manifest_;
};

}  // namespace fenceline
