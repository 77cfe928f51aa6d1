#include "sql/engine/scan/sort_bounds.h"

#include <algorithm>
#include <limits>

namespace fenceline {
namespace {

/// Replaces `bound` if `candidate` is later in the order of `column`. Empty values are unknown.
void tighten_bound(EncodedKey& bound, std::string_view candidate, const SortColumn& column) {
  if (candidate.empty()) return;
  if (bound.empty() || (column.is_descending ? candidate < bound : candidate > bound))
    bound = candidate;
}

/// Returns the first value in the order of `column` that `constraint` admits, or an empty key if
/// that is unknown. `constraint` has a range.
EncodedKey find_first_value(const ColumnConstraint& constraint, const SortColumn& column,
                            PhysicalType type) {
  const KeyRange& range =
      column.is_descending ? constraint.ranges.back() : constraint.ranges.front();
  if (constraint.has_only_points) return range.lower;
  // The bound of a range need not be an encoded value.
  if (type != PhysicalType::kInteger) return {};
  if (!column.is_descending) return encode_key_value(decode_integer_bound(range.lower));
  if (!range.upper) return {};
  const std::int64_t end = decode_integer_bound(*range.upper);
  return encode_key_value(end == std::numeric_limits<std::int64_t>::min() ? end : end - 1);
}

std::optional<SummaryView> find_column_summary(const RowSetMetadata& rows, ColumnId column) {
  return find_summary(rows.summaries, column)
      .or_else([&] { return find_summary(rows.partition_summaries, column); })
      .or_else([&] { return find_summary(rows.block_summaries, column); });
}

}  // namespace

SortBounds::SortBounds(const TableDefinition& definition, Disjunction condition)
    : definition_(definition) {
  for (ScanConstraints& term : condition.terms) {
    std::vector<KeyRange> key_ranges = derive_key_ranges(term, definition).ranges;
    terms_.push_back({std::move(term), std::move(key_ranges)});
  }
}

std::optional<SortKey> SortBounds::compute_bound(const RowSetMetadata& rows,
                                                 std::span<const SortColumn> order) const {
  std::optional<SortKey> result;
  for (const auto& [constraints, key_ranges] : terms_) {
    const bool has_key =
        rows.last_key.empty() ||
        !find_overlapping_ranges(key_ranges, rows.first_key, rows.last_key).empty();
    if (!has_key || !constraints.may_match(rows.summaries) ||
        !constraints.may_match(rows.block_summaries)) {
      continue;
    }
    if (order.empty()) return SortKey();
    SortKey bound = compute_term_bound(constraints, rows, order);
    if (!result || bound < *result) result = std::move(bound);
  }
  return result;
}

SortBounds::KeyValues SortBounds::split_key(std::string_view key) const {
  KeyValues values;
  for (const ColumnId column : definition_.primary_key) {
    const std::string_view start = key;
    if (!consume_key_value(key, definition_.get_column(column).type.get_physical_type())) break;
    values.push_back(start.substr(0, start.size() - key.size()));
  }
  return values;
}

/// Each column's bound holds for the rows that equal the bounds of the columns before it. All other
/// rows sort later anyway.
SortKey SortBounds::compute_term_bound(const ScanConstraints& constraints,
                                       const RowSetMetadata& rows,
                                       std::span<const SortColumn> order) const {
  const std::vector<ColumnId>& primary_key = definition_.primary_key;
  const KeyValues first = split_key(rows.first_key);
  const KeyValues last = split_key(rows.last_key);
  // For each key column, the value that all those rows have, or an empty key.
  absl::InlinedVector<EncodedKey, 4> known_values(primary_key.size());
  std::copy(first.begin(), std::ranges::mismatch(first, last).in1, known_values.begin());
  for (std::size_t index = 0; index < primary_key.size(); ++index) {
    const ColumnConstraint* constraint = constraints.find(primary_key[index]);
    if (constraint != nullptr && constraint->has_only_points && constraint->ranges.size() == 1)
      known_values[index] = constraint->ranges.front().lower;
  }

  SortKey key;
  for (const SortColumn& column : order) {
    const ColumnDefinition& definition = definition_.get_column(column.id);
    const ColumnConstraint* constraint = constraints.find(column.id);
    const std::optional<SummaryView> summary = find_column_summary(rows, column.id);
    const bool may_have_null =
        definition.is_nullable && constraint == nullptr && (!summary || summary->has_null);
    if ((may_have_null && column.has_nulls_first) || (summary && summary->minimum.empty())) {
      column.append_null(key);
      continue;
    }
    EncodedKey bound;
    if (summary) bound = column.is_descending ? summary->maximum : summary->minimum;
    if (constraint != nullptr) {
      const PhysicalType type = definition.type.get_physical_type();
      tighten_bound(bound, find_first_value(*constraint, column, type), column);
    }
    const auto position =
        static_cast<std::size_t>(std::ranges::find(primary_key, column.id) - primary_key.begin());
    const KeyValues& edge = column.is_descending ? last : first;
    if (position < edge.size() && std::ranges::equal(std::span(edge).first(position),
                                                     std::span(known_values).first(position))) {
      tighten_bound(bound, edge[position], column);
    }
    if (bound.empty()) break;
    column.append_value(key, bound);
    if (position < known_values.size()) known_values[position] = std::move(bound);
  }
  return key;
}

}  // namespace fenceline
