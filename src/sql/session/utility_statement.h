#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/result.h"
#include "schema/data_type.h"
#include "schema/result_column.h"
#include "sql/query/lexer.h"
#include "sql/query/table_name.h"
#include "transaction/lock_mode.h"

/// The syntax trees of the statements that act on the session itself.
namespace fenceline::utility {

struct Assignment {
  std::string name;
  /// The items of the comma-separated value. Empty for DEFAULT and RESET.
  std::vector<std::string> values;
};

struct Set {
  std::vector<Assignment> assignments;
  bool is_local = false;
  std::string_view command_tag = "SET";
};

struct ResetAll {};

struct Show {
  /// Empty for ALL.
  std::string name;
};

struct Begin {
  /// Of transaction_isolation and the like.
  std::vector<Assignment> modes;
  std::string_view command_tag = "BEGIN";
};

struct EndTransaction {
  bool is_commit = false;
  bool is_chained = false;
};

struct DefineSavepoint {
  std::string name;
};

struct ReleaseSavepoint {
  std::string name;
};

struct RollBackToSavepoint {
  std::string name;
};

struct DeclareCursor {
  std::string name;
  bool is_holdable = false;
  std::string query;
};

/// FETCH or MOVE.
struct Fetch {
  std::string cursor;
  bool returns_rows = false;
  /// Absent for ALL.
  std::optional<std::int64_t> row_count = 1;
};

struct CloseCursor {
  /// Empty for ALL.
  std::string name;
};

struct Prepare {
  std::string name;
  std::vector<DataType> parameter_types;
  std::string query;
};

struct Execute {
  std::string name;
  std::vector<std::string> arguments;
};

struct Deallocate {
  /// Empty for ALL.
  std::string name;
};

struct DiscardAll {};
struct DiscardSequences {};

struct LockTables {
  std::vector<TableName> tables;
  LockMode mode = LockMode::kAccessExclusive;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

struct SetConstraints {
  /// Empty for ALL.
  std::vector<TableName> names;
  bool is_deferred = false;
};

struct Vacuum {
  /// Without FULL, the statement does nothing.
  bool is_full = false;
  std::vector<TableName> tables;
};

/// A statement such as ANALYZE, whose work is automatic or concerns objects that cannot exist.
struct NoOperation {
  /// The command tag in lower case.
  std::string_view command;
};

using Statement = std::variant<Set, ResetAll, Show, Begin, EndTransaction, DefineSavepoint,
                               ReleaseSavepoint, RollBackToSavepoint, DeclareCursor, Fetch,
                               CloseCursor, Prepare, Execute, Deallocate, DiscardAll,
                               DiscardSequences, LockTables, SetConstraints, Vacuum, NoOperation>;

/// `tokens` are those of `sql`. Errors: kSyntaxError; kFeatureNotSupported.
[[nodiscard]] Result<Statement> parse_statement(std::string_view sql,
                                                std::span<const Token> tokens);

struct SetConfigRewrite {
  /// A query for all but the last of `columns`, and then for the three arguments of set_config.
  std::string sql;
  std::vector<ResultColumn> columns;
  bool has_subquery = false;
};

/// Returns nothing unless `sql` selects any calls of current_setting, and then one of set_config.
std::optional<SetConfigRewrite> rewrite_set_config(std::string_view sql);

}  // namespace fenceline::utility
