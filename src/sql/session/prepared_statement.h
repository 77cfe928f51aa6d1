#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "schema/result_column.h"

namespace fenceline {

struct StatementBody;
struct StatementLabel;

/// What another server has told the client about a statement. See session_transfer.h.
struct MovedDescription {
  std::vector<std::uint32_t> parameter_oids;
  std::uint64_t result_hash = 0;
};

/// A statement as it was described when it was prepared. It survives DDL: each execution plans it
/// again if necessary, and a portal's columns may then differ from `result_columns`. It runs only
/// while inference gives `parameter_types`; otherwise the caller prepares `sql` again.
struct PreparedStatement {
  std::string sql;
  /// The types that the client named. Those that are kUnknown or missing are inferred.
  std::vector<DataType> declared_types;
  std::vector<DataType> parameter_types;
  /// Empty if the statement returns no rows.
  std::vector<ResultColumn> result_columns;
  /// What the session executes. Null for an empty statement.
  std::shared_ptr<StatementBody> body;
  /// Drivers and scripts send it after a commit, and would take its refusal for that of the commit.
  bool is_allowed_in_shutdown = false;
  std::shared_ptr<const StatementLabel> label;
  /// Set if it can differ from `parameter_types` and `result_columns`.
  std::optional<MovedDescription> moved_description;
  /// It has only `sql`, `declared_types` and `moved_description` until `prepare_moved_statement`.
  bool awaits_preparation = false;
};

/// Whether to prepare `statement` again before converting values for it: its last use inferred
/// other parameter types, or it keeps no plan that would show them.
bool needs_type_inference(const PreparedStatement& statement);

}  // namespace fenceline
