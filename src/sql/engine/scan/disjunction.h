#pragma once

#include <vector>

#include "catalog/scan_constraint.h"

namespace fenceline {

/// A condition in disjunctive normal form: each matching row satisfies at least one term.
struct Disjunction {
  /// Returns the narrowest conjunction that every term implies.
  ScanConstraints merge_terms() const;
  /// Merges the terms if there are too many.
  void limit_term_count();
  void intersect(const Disjunction& other);

  /// Not empty. The default admits every row.
  std::vector<ScanConstraints> terms = std::vector<ScanConstraints>(1);
};

void add_constraints(ScanConstraints& target, const ScanConstraints& added);

}  // namespace fenceline
