#include "maintenance/object_table.h"

#include <algorithm>

namespace fenceline {
namespace {

/// Bounds the entries that an insertion moves.
constexpr int kChunkBitCount = 12;

}  // namespace

ObjectTable::Entry& ObjectTable::get_entry(const ObjectId& id) {
  std::vector<Entry>& chunk = chunks_[{id.transaction, id.counter >> kChunkBitCount}];
  const auto get_key = [](const Entry& entry) { return std::pair(entry.counter, entry.kind); };
  const Entry new_entry{.counter = id.counter, .kind = id.kind};
  const auto entry = std::ranges::lower_bound(chunk, get_key(new_entry), {}, get_key);
  if (entry != chunk.end() && get_key(*entry) == get_key(new_entry)) return *entry;
  const auto index = entry - chunk.begin();
  // Doubling would leave a quarter of the memory unused.
  if (chunk.size() == chunk.capacity()) chunk.reserve(chunk.size() + chunk.size() / 8 + 4);
  return *chunk.insert(chunk.begin() + index, new_entry);
}

void ObjectTable::add_listed_object(const ObjectId& id, std::uint64_t size) {
  Entry& entry = get_entry(id);
  entry.is_listed = true;
  entry.listed_size = std::min<std::uint64_t>(size, kUnknownSize) & kUnknownSize;
  ++listed_count_;
  listed_size_ += size;
}

void ObjectTable::visit_entries(absl::FunctionRef<void(const ObjectId&, Entry&)> visit) {
  for (auto& [key, chunk] : chunks_) {
    for (Entry& entry : chunk) visit({key.first, entry.counter, entry.kind}, entry);
  }
}

}  // namespace fenceline
