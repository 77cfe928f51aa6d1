#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "schema/table_definition.h"
#include "schema/text_format.h"
#include "sql/query/table_name.h"

namespace fenceline {

/// Returns the table of a statement that begins with INSERT INTO.
std::optional<TableName> find_insert_target(std::string_view sql);

/// The rows of an INSERT whose values and defaults are only literals and parameters.
class ValuesList {
 public:
  /// Returns nothing for any other statement, valid or not.
  static std::optional<ValuesList> parse(std::string_view sql, const TableDefinition& table,
                                         std::span<const DataType> declared_types,
                                         const FormatOptions& options);

  /// Returns nothing if a parameter needs rounding to an integer or does not fit its column, or if
  /// the rows are too large for one batch.
  std::optional<RowBatch> make_rows(const TableDefinition& table, std::span<const Value> parameters,
                                    const FormatOptions& options) const;

  const std::vector<DataType>& get_parameter_types() const { return parameter_types_; }
  std::size_t get_memory_size() const;

 private:
  class Parser;

  struct Cell {
    Value literal;
    std::optional<std::uint16_t> parameter_index;
  };

  std::vector<DataType> parameter_types_;
  /// For each column of the table, a cell for each row, or one cell with the default for all rows.
  std::vector<std::vector<Cell>> columns_;
  std::size_t row_count_ = 0;
};

}  // namespace fenceline
