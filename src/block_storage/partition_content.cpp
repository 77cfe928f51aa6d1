#include "block_storage/partition_content.h"

#include <algorithm>

#include "block_storage/partition_index.h"
#include "common/checksum.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

ManifestEntry read_manifest_entry(RecordReader& reader, std::uint64_t first_row) {
  return {read_reference(reader, ObjectKind::kManifest),
          {},
          reader.read_varint(),
          reader.read_varint(),
          reader.read_sized_bytes(),
          reader.read_sized_bytes(),
          first_row};
}

/// An entry without a last key overlaps every range.
void visit_overlapping_entries(const std::ranges::random_access_range auto& entries,
                               std::span<const KeyRange> ranges, ManifestEntryVisitor visit) {
  auto next = entries.begin();
  for (const KeyRange& range : ranges) {
    next = std::ranges::partition_point(next, entries.end(), [&](const ManifestEntry& entry) {
      return !entry.last_key.empty() && entry.last_key < range.lower;
    });
    std::string_view previous_key = next == entries.begin() ? "" : next[-1].last_key;
    for (; next != entries.end() && (!range.upper || previous_key < *range.upper); ++next) {
      const ManifestEntry& entry = *next;
      visit(entry, std::exchange(previous_key, entry.last_key));
    }
    if (next == entries.end()) return;
  }
}

}  // namespace

void append_reference(std::string& record, const ObjectReference& object) {
  append_varint(record, object.id.transaction.epoch.value);
  append_varint(record, object.id.transaction.sequence);
  append_varint(record, object.id.counter);
  append_varint(record, object.size);
  append_big_endian(record, object.checksum.value);
}

ObjectReference read_reference(RecordReader& reader, ObjectKind kind) {
  return {{{Epoch{static_cast<std::uint32_t>(reader.read_varint())}, reader.read_varint()},
           static_cast<std::uint32_t>(reader.read_varint()),
           kind},
          reader.read_varint(),
          Checksum{reader.read_big_endian()}};
}

ManifestEntries ContentView::list_manifests() const {
  ManifestEntries entries;
  if (!inline_manifest.empty()) {
    // The bytes name a block, whose ID is never reused, so their checksum identifies them.
    entries.push_back(
        {{{.kind = ObjectKind::kManifest}, inline_manifest.size(), compute_identity()},
         inline_manifest,
         row_count,
         byte_count});
  }
  std::uint64_t next_row = 0;
  for (RecordReader reader(manifest_list); !reader.is_at_end();) {
    next_row += entries.emplace_back(read_manifest_entry(reader, next_row)).row_count;
  }
  return entries;
}

std::vector<ManifestPosition> list_manifest_positions(std::string_view manifest_list) {
  std::vector<ManifestPosition> positions;
  std::uint64_t next_row = 0;
  for (RecordReader reader(manifest_list); !reader.is_at_end();) {
    positions.push_back({manifest_list.size() - reader.get_remainder().size(), next_row});
    next_row += read_manifest_entry(reader, next_row).row_count;
  }
  return positions;
}

void ContentView::visit_manifests(std::span<const KeyRange> ranges,
                                  ManifestEntryVisitor visit) const {
  if (manifest_positions.empty()) return visit_overlapping_entries(list_manifests(), ranges, visit);
  const auto read_entry = [&](const ManifestPosition& position) {
    RecordReader reader(manifest_list.substr(position.offset));
    return read_manifest_entry(reader, position.first_row);
  };
  visit_overlapping_entries(manifest_positions | std::views::transform(read_entry), ranges, visit);
}

Checksum ContentView::compute_identity() const {
  return compute_checksum(inline_manifest.empty() ? manifest_list : inline_manifest);
}

std::vector<TableId> ContentView::list_source_tables() const {
  std::vector<TableId> tables;
  for (RecordReader reader(source_tables); !reader.is_at_end();)
    tables.push_back(TableId{reader.read_varint()});
  return tables;
}

void PartitionContent::add_source_table(TableId table) {
  if (!std::ranges::contains(get_view().list_source_tables(), table))
    append_varint(source_tables, table.value);
}

void PartitionContent::append_manifest(const ManifestEntry& entry) {
  append_reference(manifest_list, entry.object);
  append_varint(manifest_list, entry.row_count);
  append_varint(manifest_list, entry.byte_count);
  append_sized_bytes(manifest_list, entry.last_key);
  append_sized_bytes(manifest_list, entry.summaries);
  row_count += entry.row_count;
  byte_count += entry.byte_count;
}

std::shared_ptr<const Manifest> find_manifest(ObjectCache& cache, const ManifestEntry& entry) {
  const Extent extent = entry.object.get_extent();
  auto cached = cache.get_memory().find_decoded<Manifest>(extent);
  if (cached || !entry.is_inline()) return cached;
  Result<Manifest> manifest = decode_manifest(entry.object, entry.inline_bytes);
  if (!manifest) return nullptr;
  // Decoding it again is far cheaper than reading the slice or the manifest that it would displace.
  if (cache.get_memory().is_scarce()) return std::make_shared<const Manifest>(*std::move(manifest));
  return cache.get_memory().insert_decoded(extent, *std::move(manifest));
}

Task<Result<std::shared_ptr<const Manifest>>> load_manifest(CacheReader cache, ManifestEntry entry,
                                                            RequestClass request_class) {
  if (auto manifest = find_manifest(*cache, entry)) co_return manifest;
  const auto decode = std::bind_front(decode_manifest, entry.object);
  if (entry.is_inline()) co_return std::unexpected(decode(entry.inline_bytes).error());
  const RequestOptions options{request_class};
  co_return co_await cache.load_decoded<Manifest>(entry.object.get_extent(), options, decode);
}

Task<Result<ManifestList>> load_manifests(CacheReader cache, std::span<const ManifestEntry> entries,
                                          RequestClass request_class) {
  std::vector<Task<Result<std::shared_ptr<const Manifest>>>> loads;
  for (const ManifestEntry& entry : entries)
    loads.push_back(load_manifest(cache, entry, request_class));
  co_return co_await await_all(std::move(loads), kMaxConcurrentReads);
}

Task<Result<std::vector<ManifestBlock>>> load_manifest_blocks(
    CacheReader cache, std::span<const ManifestEntry> entries, RequestClass request_class) {
  CO_ASSIGN_OR_RETURN(const ManifestList manifests,
                      co_await load_manifests(cache, entries, request_class));
  std::vector<ManifestBlock> blocks;
  for (const auto& [entry, manifest] : std::views::zip(entries, manifests)) {
    for (const ManifestBlock& stored : manifest->blocks)
      blocks.emplace_back(stored).first_row += entry.first_row;
  }
  co_return blocks;
}

Task<Result<std::vector<Block>>> load_blocks(CacheReader cache,
                                             std::span<const ManifestEntry> entries,
                                             RequestClass request_class) {
  CO_ASSIGN_OR_RETURN(const std::vector<ManifestBlock> stored_blocks,
                      co_await load_manifest_blocks(cache, entries, request_class));
  std::vector<Block> blocks;
  for (const ManifestBlock& stored : stored_blocks) {
    CO_ASSIGN_OR_RETURN(blocks.emplace_back(), decompress_block(stored));
  }
  co_return blocks;
}

Result<std::vector<ObjectReference>> list_content_objects(const ContentView& content) {
  std::vector<ObjectReference> objects = list_index_objects(content);
  for (const ManifestEntry& entry : content.list_manifests()) {
    if (!entry.is_inline()) {
      objects.push_back(entry.object);
      continue;
    }
    ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest(entry.object, entry.inline_bytes));
    std::ranges::copy(list_block_objects(manifest), std::back_inserter(objects));
  }
  return objects;
}

}  // namespace fenceline
