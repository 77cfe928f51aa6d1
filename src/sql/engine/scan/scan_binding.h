#pragma once

#include <duckdb/common/insertion_order_preserving_map.hpp>
#include <duckdb/function/function.hpp>

#include "catalog/table_scan.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/scan/filter_pushdown.h"
#include "sql/engine/scan/row_limit.h"

namespace fenceline {

inline std::uint64_t count_rows(const TableVersion& table,
                                std::span<const std::size_t> partitions) {
  std::uint64_t row_count = 0;
  for (const std::size_t index : partitions)
    row_count += table.partitions.get_view(index).content.row_count;
  return row_count;
}

inline std::uint64_t count_table_rows(const TableVersion& table) {
  std::uint64_t row_count = 0;
  for (std::size_t index = 0; index < table.partitions.size(); ++index)
    row_count += table.partitions.get_view(index).content.row_count;
  return row_count;
}

/// What DuckDB's planner has established about one scan.
struct ScanBinding final : duckdb::TableFunctionData {
  ScanBinding(ObjectCache& object_cache, const Interruption& statement,
              const ScanSource& scan_source)
      : cache(object_cache),
        reader(cache, ReadContext{.user = statement.user, .account = statement.account}),
        source(scan_source) {
    if (source.table) return;
    for (const DataType& type : source.column_types) {
      const ColumnId id{static_cast<std::uint32_t>(view_columns.size() + 1)};
      view_columns.push_back({.id = id, .type = type});
    }
  }

  std::span<const ColumnDefinition> get_columns() const {
    return source.table ? source.table->definition->columns : view_columns;
  }

  /// Requires `source.table`.
  TableScan create_scan(std::span<const ColumnId> columns) const {
    return {reader, source.table, columns, constraints};
  }

  std::uint64_t count_partition_rows() const {
    if (!source.table) return source.view_rows.row_count + source.partition_row_estimate;
    return count_rows(*source.table, create_scan({}).get_partitions());
  }

  /// For EXPLAIN.
  duckdb::InsertionOrderPreservingMap<std::string> describe_scan() const {
    duckdb::InsertionOrderPreservingMap<std::string> description;
    description["Table"] = source.name;
    if (source.table) {
      description["Partitions"] = fmt::format("{} of {}", create_scan({}).get_partitions().size(),
                                              source.table->partitions.size());
    }
    return description;
  }

  ObjectCache& cache;
  CacheReader reader;
  const ScanSource& source;
  /// Gives the columns of a view the IDs that `constraints` need.
  std::vector<ColumnDefinition> view_columns;
  /// Identifies the scan in its plan. Set together with `constraints`.
  std::size_t table_index = 0;
  ScanConstraints constraints;
  /// Of one filter. It can exclude row groups that `constraints` admit.
  Disjunction disjunction;
  /// Unless empty, the statement needs only the rows that one of these admits.
  std::vector<std::shared_ptr<RowLimit>> limits;
  std::optional<RequiredSubstring> required_substring;
};

}  // namespace fenceline
