#pragma once

#include <ranges>

#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {

/// Makes DuckDB evaluate each column of `query`, also one that nothing reads.
inline void keep_all_columns(PrintedQuery& query) {
  const auto indexes = std::views::iota(0UZ, query.columns.size());
  query.sql =
      fmt::format("SELECT * FROM ({}) AS kept(c{}) WHERE pg_opaque_true() OR kept.c{} IS NULL",
                  query.sql, fmt::join(indexes, ", c"), fmt::join(indexes, " IS NULL OR kept.c"));
}

}  // namespace fenceline::dialect
