#include "sql/engine/session_functions.h"

#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <thread>

#include "catalog/catalog_snapshot.h"
#include "schema/array_text.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/catalog/access_catalogs.h"
#include "sql/engine/catalog/activity_access.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/functions/interruption.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

constexpr std::string_view kSessionFunctionPrefix = "fenceline_session_function";
constexpr std::string_view kCatalogFunctionPrefix = "fenceline_catalog_function";

Value get_user_name(const FunctionCall& call) { return call.context.authorization->role_name; }

Value get_database_name(const FunctionCall& call) {
  return call.context.authorization->identity.database;
}

Value get_current_setting(const FunctionCall& call) {
  const auto setting = get_setting(*call.context.settings, call.get_text(0));
  const bool may_be_missing = call.arguments.size() > 1 && call.get_integer(1) != 0;
  if (!setting && may_be_missing) return Null();
  return get_or_throw(setting).value;
}

Value get_current_schema(const FunctionCall& call) {
  const std::vector<std::string> schemas = get_search_schemas(call.context);
  return schemas.empty() ? Value() : Value(schemas.front());
}

Value get_current_schemas(const FunctionCall& call) {
  std::vector<ArrayElement> schemas;
  if (call.get_integer(0) != 0) schemas.emplace_back("pg_catalog");
  std::ranges::move(get_search_schemas(call.context), std::back_inserter(schemas));
  return join_array_text(schemas);
}

Value sleep_for_seconds(const FunctionCall& call) {
  const std::chrono::duration<double> duration(std::get<double>(call.arguments[0]));
  const TimePoint start_time = Clock::now();
  while (duration > Clock::now() - start_time) {
    check_statement_limits();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return "";
}

std::vector<SessionFunction> declare_session_functions() {
  using Call = const FunctionCall&;
  return {
      {"fenceline_commit_lsn() int8",
       [](Call call) -> Value {
         return static_cast<std::int64_t>(call.context.last_commit_lsn.value);
       }},
      {"fenceline_replay_lsn() int8",
       [](Call call) -> Value {
         return static_cast<std::int64_t>(call.context.snapshot->get_lsn().value);
       }},
      {"pg_is_in_recovery() bool",
       [](Call call) -> Value { return std::int64_t{call.context.settings->is_hot_standby}; }},
      {"pg_backend_pid() int4",
       [](Call call) -> Value {
         return std::int64_t{call.context.authorization->identity.process_id};
       }},
      {"version() text",
       [](Call) -> Value { return "PostgreSQL 18.0 (Fenceline " FENCELINE_VERSION ")"; }},
      {"current_schema() name", get_current_schema},
      {"current_schemas(bool) name[]", get_current_schemas},
      {"current_user() name", get_user_name},
      {"current_role() name", get_user_name},
      {"session_user() name",
       [](Call call) -> Value { return call.context.authorization->identity.user; }},
      {"user() name", get_user_name},
      {"current_database() name", get_database_name},
      {"current_catalog() name", get_database_name},
      {"current_setting(text) text", get_current_setting},
      {"current_setting(text, bool) text", get_current_setting},
      {.declaration = "pg_sleep(float8) void", .evaluate = sleep_for_seconds, .is_volatile = true},
  };
}

/// Three elements with the same index describe one function.
struct FunctionTable {
  void add_functions(std::string_view prefix, std::span<const SessionFunction> added) {
    for (const SessionFunction& function : added) {
      functions.push_back(function);
      duckdb_names.push_back(fmt::format("{}{}", prefix, signatures.size()));
      FunctionSignature& signature = signatures.emplace_back(
          dialect::parse_declaration(function.declaration, duckdb_names.back() + "("));
      for (std::size_t index = 0; index < signature.argument_types.size(); ++index) {
        signature.duckdb_sql += fmt::format("{}{{{}}}", index == 0 ? "" : ", ", index);
      }
      signature.duckdb_sql += ")";
      signature.reads_catalog = prefix == kCatalogFunctionPrefix;
    }
  }

  std::vector<SessionFunction> functions;
  std::vector<std::string> duckdb_names;
  std::vector<FunctionSignature> signatures;
};

const FunctionTable& get_function_table() {
  static const FunctionTable table = [] {
    FunctionTable result;
    for (const auto declare : {declare_backend_functions, declare_advisory_functions,
                               declare_statistics_functions, declare_replication_functions}) {
      result.add_functions(kSessionFunctionPrefix, declare());
    }
    result.add_functions(kSessionFunctionPrefix, declare_session_functions());
    result.add_functions(kSessionFunctionPrefix, declare_pool_functions());
    result.add_functions(kSessionFunctionPrefix, declare_sequence_functions());
    result.add_functions(kCatalogFunctionPrefix, declare_catalog_functions());
    result.add_functions(kCatalogFunctionPrefix, declare_constraint_functions());
    result.add_functions(kCatalogFunctionPrefix, declare_access_functions());
    return result;
  }();
  return table;
}

void call_function(const SessionFunction& function, const FunctionSignature& signature,
                   duckdb::DataChunk& input, duckdb::ExpressionState& state,
                   duckdb::Vector& output) {
  const ExecutionState& execution = get_execution_state(state.GetContext());
  const bool is_constant = input.AllConstant() && !function.is_volatile;
  for (duckdb::idx_t row = 0; row < (is_constant ? 1 : input.size()); ++row) {
    FunctionCall call{execution.context,
                      execution.services,
                      execution.objects.get(),
                      execution.summaries.get(),
                      {},
                      &execution.sequences,
                      &execution.sequence_calls};
    for (const DataType& type : signature.argument_types) {
      call.arguments.push_back(from_duckdb_value(type, input.GetValue(call.arguments.size(), row)));
    }
    call.is_abandoned = &state.GetContext().interrupted;
    const bool is_null_result = function.is_strict && std::ranges::any_of(call.arguments, is_null);
    output.SetValue(row, to_duckdb_value(signature.result_type,
                                         is_null_result ? Value() : function.evaluate(call)));
  }
  if (is_constant) output.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace

void register_session_functions(duckdb::DatabaseInstance& database) {
  duckdb::ExtensionLoader loader(database, "fenceline");
  const FunctionTable& table = get_function_table();
  for (std::size_t index = 0; index < table.functions.size(); ++index) {
    const FunctionSignature& signature = table.signatures[index];
    duckdb::vector<duckdb::LogicalType> argument_types;
    for (const DataType& type : signature.argument_types)
      argument_types.push_back(to_duckdb_type(type));
    duckdb::ScalarFunction scalar(
        table.duckdb_names[index], argument_types, to_duckdb_type(signature.result_type),
        std::bind_front(call_function, table.functions[index], std::cref(signature)));
    scalar.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    scalar.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    if (table.functions[index].is_volatile) {
      scalar.stability = duckdb::FunctionStability::VOLATILE;
      scalar.function = dialect::make_interruptible(scalar.function);
    }
    loader.RegisterFunction(scalar);
  }
}

std::span<const FunctionSignature> get_session_functions() {
  return get_function_table().signatures;
}

bool is_session_function(std::string_view duckdb_name) {
  return duckdb_name.starts_with(kSessionFunctionPrefix) ||
         duckdb_name.starts_with(kCatalogFunctionPrefix);
}

}  // namespace fenceline
