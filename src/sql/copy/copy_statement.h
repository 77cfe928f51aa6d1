#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "sql/query/lexer.h"
#include "sql/query/table_name.h"

namespace fenceline {

/// An option of COPY in the form of the parenthesized syntax.
struct CopyOption {
  std::string name;
  /// No value, one value, or the names of columns.
  std::vector<std::string> values;
  /// The value is `*`.
  bool has_all_columns = false;
};

struct CopyStatement {
  bool is_input = false;
  /// Empty for COPY of a table.
  std::string query;
  TableName table;
  /// Empty for all columns.
  std::vector<std::string> columns;
  std::vector<CopyOption> options;
};

/// `tokens` are those of `sql`. Errors: kSyntaxError; kFeatureNotSupported for a file or a program.
[[nodiscard]] Result<CopyStatement> parse_copy_statement(std::string_view sql,
                                                         std::span<const Token> tokens);

}  // namespace fenceline
