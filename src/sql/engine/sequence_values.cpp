#include "sql/engine/sequence_values.h"

#include <algorithm>
#include <ranges>

#include "sql/query/sequence_access.h"

namespace fenceline {

void SequenceValues::defer_values(const std::vector<std::int64_t>& row_calls) {
  const std::scoped_lock lock(mutex_);
  is_deferred_ = true;
  for (const std::int64_t index : row_calls) row_entries_.try_emplace(index);
}

void SequenceValues::record_value(SessionSequences& session, std::int64_t call_index,
                                  TableId sequence, std::int64_t value, bool is_generated) {
  const std::scoped_lock lock(mutex_);
  if (!is_deferred_) return session.record_value(sequence, value, is_generated);
  const Entry entry{entry_count_++, sequence, value, is_generated};
  if (const auto entries = row_entries_.find(call_index); entries != row_entries_.end()) {
    entries->second.push_back(entry);
  } else {
    other_entries_[{sequence, is_generated}] = entry;
  }
  newest_values_[sequence] = value;
  if (is_generated) last_sequence_ = sequence;
}

std::optional<std::int64_t> SequenceValues::find_value(const SessionSequences& session,
                                                       TableId sequence) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = newest_values_.find(sequence);
  return entry != newest_values_.end() ? entry->second : session.find_value(sequence);
}

TableId SequenceValues::get_last_sequence(const SessionSequences& session) const {
  const std::scoped_lock lock(mutex_);
  return last_sequence_.value_or(session.get_last_sequence());
}

void SequenceValues::publish_values(SessionSequences& session, std::size_t row_count) {
  const std::scoped_lock lock(mutex_);
  auto published = other_entries_ | std::views::values | std::ranges::to<std::vector>();
  other_entries_.clear();
  for (std::deque<Entry>& entries : row_entries_ | std::views::values) {
    const auto end =
        entries.begin() + static_cast<std::ptrdiff_t>(std::min(row_count, entries.size()));
    published.insert(published.end(), entries.begin(), end);
    entries.erase(entries.begin(), end);
  }
  std::ranges::sort(published, {}, &Entry::ordinal);
  for (const Entry& entry : published)
    session.record_value(entry.sequence, entry.value, entry.is_generated);
}

}  // namespace fenceline
