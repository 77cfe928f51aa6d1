#pragma once

#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {

/// DuckDB binds no column of an outer query in a window call or in the condition of an outer join.
/// For its lifetime, this makes expressions read such columns from a FROM item with one row.
class LocalizedColumns {
 public:
  explicit LocalizedColumns(Printer& printer) : printer_(printer) {}
  LocalizedColumns(const LocalizedColumns&) = delete;
  ~LocalizedColumns();

  /// Returns the FROM item for the outer columns of `expressions`, or nothing if there are none.
  std::string make_item(std::span<const Bound> expressions);

 private:
  Printer& printer_;
  /// By source and column index.
  std::map<std::pair<SourceId, std::uint32_t>, TypedSql> outer_columns_;
};

}  // namespace fenceline::dialect
