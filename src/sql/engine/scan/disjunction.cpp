#include "sql/engine/scan/disjunction.h"

#include <algorithm>

namespace fenceline {
namespace {

/// A scan tests each term for each row group.
constexpr std::size_t kMaxTermCount = 16;

/// Adjacent ranges stay separate, so that points remain points.
std::vector<KeyRange> merge_overlapping_ranges(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::lower);
  std::vector<KeyRange> merged;
  for (KeyRange& range : ranges) {
    if (merged.empty() || !merged.back().contains(range.lower)) {
      merged.push_back(std::move(range));
    } else if (auto& upper = merged.back().upper; upper && (!range.upper || range.upper > upper)) {
      upper = std::move(range.upper);
    }
  }
  return merged;
}

/// Returns nothing if one of `terms` does not constrain `column`.
std::optional<ColumnConstraint> merge_column(std::span<const ScanConstraints> terms,
                                             ColumnId column) {
  ColumnConstraint merged{column, {}, true};
  for (const ScanConstraints& term : terms) {
    const ColumnConstraint* constraint = term.find(column);
    if (constraint == nullptr) return std::nullopt;
    merged.has_only_points &= constraint->has_only_points;
    std::ranges::copy(constraint->ranges, std::back_inserter(merged.ranges));
  }
  merged.ranges = merge_overlapping_ranges(std::move(merged.ranges));
  return merged;
}

}  // namespace

ScanConstraints Disjunction::merge_terms() const {
  ScanConstraints merged;
  for (const ColumnConstraint& first : terms.front().get_all()) {
    if (auto constraint = merge_column(terms, first.column))
      merged.intersect(*std::move(constraint));
  }
  return merged;
}

void Disjunction::limit_term_count() {
  if (terms.size() > kMaxTermCount) terms = {merge_terms()};
}

void Disjunction::intersect(const Disjunction& other) {
  if (other.terms.size() == 1 || terms.size() * other.terms.size() > kMaxTermCount) {
    const ScanConstraints merged = other.merge_terms();
    for (ScanConstraints& term : terms) add_constraints(term, merged);
    return;
  }
  for (const ScanConstraints& left : std::exchange(terms, {})) {
    for (const ScanConstraints& right : other.terms)
      add_constraints(terms.emplace_back(left), right);
  }
}

void add_constraints(ScanConstraints& target, const ScanConstraints& added) {
  for (const ColumnConstraint& constraint : added.get_all()) target.intersect(constraint);
}

}  // namespace fenceline
