#pragma once

#include <atomic>
#include <span>

#include "schema/object_identifier.h"
#include "sql/dialect/statement_translation.h"
#include "sql/engine/sequence_calls.h"
#include "sql/query/statement_context.h"

namespace duckdb {
class DatabaseInstance;
}

/// The SQL functions that report on the server, the session and the catalog, such as
/// pg_is_in_recovery() and format_type().
namespace fenceline {

struct AccessedSequence;
struct CatalogObjects;
struct EngineServices;
struct TableSummaries;

/// The inputs of one evaluation.
struct FunctionCall {
  std::int64_t get_integer(std::size_t index) const {
    return std::get<std::int64_t>(arguments[index]);
  }
  Oid get_oid(std::size_t index) const { return static_cast<Oid>(get_integer(index)); }
  const std::string& get_text(std::size_t index) const {
    return std::get<std::string>(arguments[index]);
  }

  const StatementContext& context;
  const EngineServices& services;
  /// Both may be null, except for the functions of `declare_catalog_functions`.
  const CatalogObjects* objects;
  const TableSummaries* summaries;
  std::vector<Value> arguments;
  /// `ExecutionState::sequences`.
  const std::vector<std::optional<AccessedSequence>>* sequences = nullptr;
  SequenceCalls* sequence_calls = nullptr;
  /// The session's thread sets it when the statement fails or its portal is closed.
  const std::atomic<bool>* is_abandoned = nullptr;
};

struct SessionFunction {
  /// Such as "current_setting(text) text".
  std::string_view declaration;
  /// Reports errors with `throw_error`.
  Value (*evaluate)(const FunctionCall&);
  /// If true, the result is NULL, without a call, when an argument is NULL.
  bool is_strict = true;
  /// If true, it is called for each row, never during planning, and may use
  /// `check_statement_limits`.
  bool is_volatile = false;
};

/// In catalog/.
std::vector<SessionFunction> declare_catalog_functions();
std::vector<SessionFunction> declare_constraint_functions();
/// In pool_functions.cpp.
std::vector<SessionFunction> declare_pool_functions();

/// In sequence_functions.cpp.
std::vector<SessionFunction> declare_sequence_functions();

void register_session_functions(duckdb::DatabaseInstance& database);
std::span<const FunctionSignature> get_session_functions();

/// Whether `duckdb_name` is that of a function that reads the session or the catalog.
bool is_session_function(std::string_view duckdb_name);

}  // namespace fenceline
