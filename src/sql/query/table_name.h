#pragma once

#include <string>

namespace fenceline {

/// The name of a table or an index as a statement writes it, after case folding.
struct TableName {
  /// Empty if the name is resolved through search_path.
  std::string schema;
  std::string name;
  /// The text of its AS OF clause, or empty. See past_tables.h.
  std::string as_of;

  friend bool operator==(const TableName&, const TableName&) = default;
  friend std::string format_as(const TableName& table) {
    return table.schema.empty() ? table.name : table.schema + "." + table.name;
  }
};

}  // namespace fenceline
