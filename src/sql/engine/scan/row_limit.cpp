#include "sql/engine/scan/row_limit.h"

#include <ranges>

namespace fenceline {
namespace {

/// Precedes each value of a `SortKey`.
enum ValueTag : char { kNullFirstTag, kValueTag, kNullLastTag };

/// Bounds the memory. Ignoring a row with a longer key only prunes less.
constexpr std::size_t kMaxKeySize = 256;

}  // namespace

void SortColumn::append_null(SortKey& key) const {
  key.push_back(has_nulls_first ? kNullFirstTag : kNullLastTag);
}

void SortColumn::append_value(SortKey& key, std::string_view value) const {
  key.push_back(kValueTag);
  key.append(value);
  if (!is_descending) return;
  // No encoded value is a prefix of another, so the complement reverses the order.
  for (char& byte : std::span(key).last(value.size())) byte = static_cast<char>(~byte);
}

void RowLimit::add_rows(std::span<const ColumnVector> values) {
  std::optional<SortKey> last_key = find_last_key();
  SortKey key;
  EncodedKey value;
  for (std::size_t row = 0; row < values.front().size(); ++row) {
    key.clear();
    for (const auto& [column, vector] : std::views::zip(columns_, values)) {
      if (vector.is_null(row)) {
        column.append_null(key);
      } else {
        value.clear();
        append_key_value(value, vector, row);
        column.append_value(key, value);
      }
      if (last_key && key > *last_key) break;
    }
    if ((last_key && key >= *last_key) || key.size() > kMaxKeySize) continue;
    const std::scoped_lock lock(mutex_);
    keys_.push(key);
    if (keys_.size() > row_count_) keys_.pop();
    if (keys_.size() == row_count_) last_key = keys_.top();
  }
}

void RowLimit::clear_rows() {
  const std::scoped_lock lock(mutex_);
  keys_ = {};
}

bool RowLimit::excludes_keys(const SortKey& lower_bound) const {
  const std::scoped_lock lock(mutex_);
  return keys_.size() == row_count_ &&
         (is_complete_order_ ? lower_bound >= keys_.top() : lower_bound > keys_.top());
}

std::optional<SortKey> RowLimit::find_last_key() const {
  const std::scoped_lock lock(mutex_);
  return keys_.size() == row_count_ ? std::optional(keys_.top()) : std::nullopt;
}

}  // namespace fenceline
