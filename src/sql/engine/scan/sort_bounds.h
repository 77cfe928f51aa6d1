#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/engine/scan/disjunction.h"
#include "sql/engine/scan/row_limit.h"

namespace fenceline {

/// What the metadata states about the rows of a partition, a manifest, a block or a row group.
struct RowSetMetadata {
  /// Packed.
  std::string_view summaries;
  /// Of the partition or the block that has the rows, for the columns that `summaries` lacks.
  std::string_view partition_summaries;
  std::span<const ColumnSummary> block_summaries;
  /// Inclusive bounds of the primary key. Each may be empty.
  std::string_view first_key;
  std::string_view last_key;
};

/// Derives lower bounds of sort keys from metadata.
class SortBounds {
 public:
  /// Only the rows that satisfy `condition` count. `definition` must outlive this object.
  SortBounds(const TableDefinition& definition, Disjunction condition);

  /// Returns a key that is at most that of each matching row of `rows`, or nothing if none matches.
  std::optional<SortKey> compute_bound(const RowSetMetadata& rows,
                                       std::span<const SortColumn> order) const;

 private:
  /// The encoded values of leading primary key columns.
  using KeyValues = absl::InlinedVector<std::string_view, 4>;

  struct Term {
    ScanConstraints constraints;
    std::vector<KeyRange> key_ranges;
  };

  KeyValues split_key(std::string_view key) const;
  SortKey compute_term_bound(const ScanConstraints& constraints, const RowSetMetadata& rows,
                             std::span<const SortColumn> order) const;

  const TableDefinition& definition_;
  std::vector<Term> terms_;
};

}  // namespace fenceline
