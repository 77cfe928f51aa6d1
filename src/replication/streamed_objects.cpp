#include "replication/streamed_objects.h"

#include <algorithm>
#include <map>

#include "catalog/table_version.h"
#include "common/compression.h"

namespace fenceline {
namespace {

/// For the ID of a new version or page, the object that it most resembles.
using DeltaBases = std::map<ObjectId, ObjectReference>;

/// Pairs each new page of `map` with the page of `base` that covered its first partition.
void add_page_bases(const PartitionMap& map, const PartitionMap& base, DeltaBases& bases) {
  const auto base_pages = base.get_pages();
  if (base_pages.empty()) return;
  for (const auto& page : map.get_pages()) {
    const auto next = std::ranges::partition_point(base_pages.subspan(1), [&](const auto& other) {
      return other->get_lower_bound(0) <= page->get_lower_bound(0);
    });
    const std::optional<ObjectReference>& base_page = (*std::prev(next))->reference;
    if (page->reference && base_page && page->reference != base_page)
      bases.emplace(page->reference->id, *base_page);
  }
}

DeltaBases find_delta_bases(std::span<const TableChange> changes, MemoryTier& memory) {
  DeltaBases bases;
  for (const TableChange& change : changes) {
    if (!change.base_version || !change.new_entry) continue;
    const auto base = memory.find_decoded<TableVersion>(change.base_version->get_extent());
    const auto version = memory.find_decoded<TableVersion>(change.new_entry->version.get_extent());
    // `StagedLoader` reads the version of each table that is not partitioned, on every replica.
    if (!base || !version || version->definition->partition_method == PartitionMethod::kNone)
      continue;
    if (version->partitions.get_pages().size() == 1 &&
        !version->partitions.get_pages().front()->reference) {
      bases.emplace(change.new_entry->version.id, *change.base_version);
    }
    add_page_bases(version->partitions, base->partitions, bases);
  }
  return bases;
}

proto::StreamedObject compress_object(const StoredObject& object, std::string_view base = {}) {
  proto::StreamedObject message;
  encode_reference(object.reference, *message.mutable_reference());
  message.set_compressed_content(compress_bytes(object.bytes.get_view(), base));
  return message;
}

void add_delta(const StoredObject& object, const ObjectReference& base, MemoryTier& memory,
               proto::StreamMessage& broadcast) {
  const std::optional<SharedBytes> base_bytes = find_stored_form(memory, base);
  if (!base_bytes) return;
  proto::StreamedObject delta = compress_object(object, base_bytes->get_view());
  if (delta.compressed_content().size() > kMaxBroadcastSize) return;
  encode_reference(base, *delta.mutable_base());
  delta.set_defers_decoding(true);
  *broadcast.add_objects() = std::move(delta);
}

}  // namespace

EncodedObjects encode_streamed_objects(std::span<const StoredObject> objects,
                                       std::span<const TableChange> changes, MemoryTier& memory) {
  const DeltaBases bases = find_delta_bases(changes, memory);
  EncodedObjects encoded;
  std::size_t streamed_size = 0;
  for (const StoredObject& object : objects) {
    if ((streamed_size += object.bytes.size()) > kMaxStreamedSize) break;
    proto::StreamedObject full_copy = compress_object(object);
    const auto base = bases.find(object.reference.id);
    if (base != bases.end()) {
      add_delta(object, base->second, memory, encoded.broadcast);
    } else if (object.reference.id.kind == ObjectKind::kTableVersion ||
               full_copy.compressed_content().size() <= kMaxBroadcastSize) {
      *encoded.broadcast.add_objects() = std::move(full_copy);
      continue;
    }
    full_copy.set_defers_decoding(true);
    encoded.full_copies.push_back(std::move(full_copy));
  }
  return encoded;
}

void receive_streamed_object(const proto::StreamedObject& message, ObjectCache& cache) {
  const Result<ObjectReference> reference = decode_reference(message.reference());
  if (!reference || reference->size > kMaxStreamedSize) return;
  std::optional<SharedBytes> base_bytes = SharedBytes();
  if (message.has_base()) {
    const Result<ObjectReference> base = decode_reference(message.base());
    base_bytes = base ? find_stored_form(cache.get_memory(), *base) : std::nullopt;
  }
  if (!base_bytes) return;
  std::optional<std::string> content =
      decompress_bytes(message.compressed_content(), reference->size, base_bytes->get_view());
  if (!content) return;
  const StoredObject object{*reference, SharedBytes(*std::move(content))};
  if (message.defers_decoding()) return cache.get_memory().insert_object(object);
  insert_streamed_object(cache, object);
}

}  // namespace fenceline
