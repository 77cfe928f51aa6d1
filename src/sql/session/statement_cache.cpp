#include "sql/session/statement_cache.h"

#include <algorithm>
#include <utility>

namespace fenceline {
namespace {

constexpr std::size_t kMinEntryCount = 16;
constexpr std::size_t kFreelyAdmittedCount = 64;

}  // namespace

bool StatementCache::Key::operator==(const Key& other) const {
  return sql == other.sql && std::ranges::equal(types, other.types);
}

std::shared_ptr<const PreparedStatement> StatementCache::find(
    std::string_view sql, std::span<const DataType> requested_types) {
  const auto match = index_.find(Key{sql, requested_types});
  if (match == index_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, match->second);
  return match->second->statement;
}

void StatementCache::insert(std::shared_ptr<const PreparedStatement> statement,
                            std::vector<DataType> requested_types, std::size_t memory_size) {
  const auto match = index_.find(Key{statement->sql, requested_types});
  if (match != index_.end()) {
    remove(match->second);
  } else if (statement->parameter_types.empty() && entries_.size() >= kFreelyAdmittedCount) {
    const std::size_t hash = absl::HashOf(statement->sql);
    const auto tag = static_cast<std::uint32_t>(hash >> 32);
    if (std::exchange(recent_hashes_[hash % recent_hashes_.size()], tag) != tag) return;
  }
  if (memory_size > capacity_ / kMinEntryCount) return;
  while (memory_size_ + memory_size > capacity_ || !memory_.resize(memory_size_ + memory_size)) {
    if (entries_.empty()) return memory_.shrink(0);
    remove(std::prev(entries_.end()));
  }
  entries_.push_front({std::move(statement), std::move(requested_types), memory_size});
  index_.emplace(entries_.front().get_key(), entries_.begin());
  memory_size_ += memory_size;
}

void StatementCache::remove(std::list<Entry>::iterator entry) {
  memory_size_ -= entry->memory_size;
  index_.erase(entry->get_key());
  entries_.erase(entry);
}

}  // namespace fenceline
