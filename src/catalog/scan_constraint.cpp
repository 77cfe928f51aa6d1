#include "catalog/scan_constraint.h"

#include <algorithm>

namespace fenceline {
namespace {

constexpr std::size_t kMaxKeyRangeCount = 10'000;

std::vector<KeyRange> make_ranges(Comparison comparison, EncodedKey key) {
  // No encoded value is a prefix of another, so this separates `key` from all greater values.
  std::optional<EncodedKey> successor = get_prefix_successor(key);
  std::vector<KeyRange> ranges;
  switch (comparison) {
    case Comparison::kEqual:
      ranges.push_back({std::move(key), std::move(successor)});
      break;
    case Comparison::kLess:
      ranges.push_back({"", std::move(key)});
      break;
    case Comparison::kLessOrEqual:
      ranges.push_back({"", std::move(successor)});
      break;
    case Comparison::kGreater:
      if (successor) ranges.push_back({*std::move(successor)});
      break;
    case Comparison::kGreaterOrEqual:
      ranges.push_back({std::move(key)});
  }
  return ranges;
}

/// `prefix` holds the keys that begin with its lower bound.
void extend_prefix(KeyRange& prefix, const KeyRange& range) {
  if (range.upper) prefix.upper.emplace(prefix.lower) += *range.upper;
  prefix.lower += range.lower;
}

/// Replaces each of `prefixes` with its extension by each of `ranges`.
void extend_prefixes(std::vector<KeyRange>& prefixes, std::span<const KeyRange> ranges) {
  if (ranges.size() == 1) {
    for (KeyRange& prefix : prefixes) extend_prefix(prefix, ranges.front());
    return;
  }
  for (const KeyRange& prefix : std::exchange(prefixes, {})) {
    for (const KeyRange& range : ranges) extend_prefix(prefixes.emplace_back(prefix), range);
  }
}

}  // namespace

std::vector<KeyRange> intersect_ranges(std::span<const KeyRange> left,
                                       std::span<const KeyRange> right) {
  std::vector<KeyRange> result;
  while (!left.empty() && !right.empty()) {
    const bool ends_left = left[0].upper && (!right[0].upper || *left[0].upper < *right[0].upper);
    std::span<const KeyRange>& ending = ends_left ? left : right;
    const KeyRange range{std::max(left[0].lower, right[0].lower), ending[0].upper};
    if (range.contains(range.lower)) result.push_back(range);
    ending = ending.subspan(1);
  }
  return result;
}

Comparison mirror_comparison(Comparison comparison) {
  using enum Comparison;
  constexpr std::array kMirrored = {kEqual, kGreater, kGreaterOrEqual, kLess, kLessOrEqual};
  return kMirrored[std::to_underlying(comparison)];
}

std::span<const KeyRange> find_overlapping_ranges(std::span<const KeyRange> ranges,
                                                  std::string_view minimum,
                                                  std::string_view maximum) {
  const auto ends_before = [&](const KeyRange& range) {
    return range.upper && *range.upper <= minimum;
  };
  const auto starts_within = [&](const KeyRange& range) { return range.lower <= maximum; };
  const auto first = std::ranges::partition_point(ranges, ends_before);
  return {first, std::partition_point(first, ranges.end(), starts_within)};
}

bool ColumnConstraint::contains(std::string_view value) const {
  return !find_overlapping_ranges(ranges, value, value).empty();
}

bool ColumnConstraint::contains(const ColumnVector& values, std::size_t row) const {
  if (values.is_null(row)) return false;
  EncodedKey key;
  append_key_value(key, values, row);
  return contains(key);
}

bool ColumnConstraint::overlaps(const SummaryView& summary) const {
  return !summary.minimum.empty() &&
         !find_overlapping_ranges(ranges, summary.minimum, summary.maximum).empty();
}

void ScanConstraints::add_comparison(ColumnId column, Comparison comparison, const Value& value) {
  ColumnConstraint constraint{column, {}, comparison == Comparison::kEqual};
  if (!is_null(value)) constraint.ranges = make_ranges(comparison, encode_key_value(value));
  intersect(std::move(constraint));
}

void ScanConstraints::add_row_comparison(ColumnId column, Comparison comparison,
                                         std::span<const Value> values) {
  using enum Comparison;
  constexpr std::array kInclusive = {kEqual, kLessOrEqual, kLessOrEqual, kGreaterOrEqual,
                                     kGreaterOrEqual};
  add_comparison(column, kInclusive[std::to_underlying(comparison)], values.front());
  EncodedKey key;
  for (const Value& value : values) append_key_value(key, value);
  row_constraints_.push_back({column, values.size(), make_ranges(comparison, std::move(key))});
}

void ScanConstraints::add_value_list(ColumnId column, std::span<const Value> values) {
  ColumnConstraint constraint{column, {}, true};
  for (const Value& value : values) {
    if (is_null(value)) continue;
    const EncodedKey key = encode_key_value(value);
    constraint.ranges.push_back({key, get_prefix_successor(key)});
  }
  std::ranges::sort(constraint.ranges, {}, &KeyRange::lower);
  constraint.ranges.erase(std::ranges::unique(constraint.ranges).begin(), constraint.ranges.end());
  intersect(std::move(constraint));
}

void ScanConstraints::add_inequality(ColumnId column, const Value& value) {
  ColumnConstraint constraint{column};
  if (!is_null(value)) {
    const EncodedKey key = encode_key_value(value);
    constraint.ranges.push_back({"", key});
    if (auto successor = get_prefix_successor(key)) constraint.ranges.push_back({*successor});
  }
  intersect(std::move(constraint));
}

void ScanConstraints::intersect(ColumnConstraint constraint) {
  const auto existing =
      std::ranges::find(constraints_, constraint.column, &ColumnConstraint::column);
  if (existing == constraints_.end()) return constraints_.push_back(std::move(constraint));
  existing->ranges = intersect_ranges(existing->ranges, constraint.ranges);
  existing->has_only_points |= constraint.has_only_points;
}

const ColumnConstraint* ScanConstraints::find(ColumnId column) const {
  const auto constraint = std::ranges::find(constraints_, column, &ColumnConstraint::column);
  return constraint == constraints_.end() ? nullptr : &*constraint;
}

PrimaryKeyRanges derive_key_ranges(const ScanConstraints& constraints,
                                   const TableDefinition& definition) {
  PrimaryKeyRanges result;
  for (const ColumnId column : definition.primary_key) {
    const ColumnConstraint* constraint = constraints.find(column);
    if (constraint == nullptr ||
        (result.column_count > 0 &&
         result.ranges.size() * constraint->ranges.size() > kMaxKeyRangeCount)) {
      break;
    }
    std::span<const KeyRange> column_ranges = constraint->ranges;
    std::vector<KeyRange> narrowed;
    for (const RowConstraint& row : constraints.get_row_constraints()) {
      if (row.first_column != column || constraint->has_only_points) continue;
      column_ranges = narrowed = intersect_ranges(column_ranges, row.ranges);
      result.bound_column_count =
          std::max(result.bound_column_count, result.column_count + row.column_count);
    }
    // Each range so far is one key prefix, which this column's ranges extend.
    extend_prefixes(result.ranges, column_ranges);
    ++result.column_count;
    if (!constraint->has_only_points) break;
  }
  result.bound_column_count = std::max(result.bound_column_count, result.column_count);
  return result;
}

}  // namespace fenceline
