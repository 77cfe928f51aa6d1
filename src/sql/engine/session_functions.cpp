#include "sql/engine/session_functions.h"

#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include "catalog/catalog_snapshot.h"
#include "sql/dialect/duckdb_conversion.h"
#include "sql/dialect/duckdb_errors.h"
#include "sql/engine/execution_state.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

constexpr std::string_view kDispatcherName = "fenceline_session_function";

/// Returns NULL, without a call, if an argument is NULL.
struct SessionFunction {
  std::string_view name;
  std::vector<DataType> argument_types;
  DataType result_type;
  Value (*evaluate)(const StatementContext&, Arguments);
};

Value get_user_name(const StatementContext& context, Arguments) {
  return context.authorization->identity.user;
}

Value get_database_name(const StatementContext& context, Arguments) {
  return context.authorization->identity.database;
}

Value get_current_setting(const StatementContext& context, Arguments arguments) {
  const auto setting = get_setting(*context.settings, std::get<std::string>(arguments[0]));
  const bool may_be_missing = arguments.size() > 1 && std::get<std::int64_t>(arguments[1]) != 0;
  if (!setting && may_be_missing) return Null();
  return get_or_throw(setting).value;
}

const std::vector<SessionFunction>& get_functions() {
  static const std::vector<SessionFunction> functions = {
      {"fenceline_commit_lsn",
       {},
       {kBigint},
       [](const StatementContext& context, Arguments) -> Value {
         return static_cast<std::int64_t>(context.last_commit_lsn.value);
       }},
      {"fenceline_replay_lsn",
       {},
       {kBigint},
       [](const StatementContext& context, Arguments) -> Value {
         return static_cast<std::int64_t>(context.snapshot->get_lsn().value);
       }},
      {"pg_is_in_recovery",
       {},
       {kBoolean},
       [](const StatementContext& context, Arguments) -> Value {
         return std::int64_t{context.settings->is_hot_standby};
       }},
      {"pg_backend_pid",
       {},
       {kInteger},
       [](const StatementContext& context, Arguments) -> Value {
         return std::int64_t{context.authorization->identity.process_id};
       }},
      {"version",
       {},
       {kText},
       [](const StatementContext&, Arguments) -> Value {
         return "PostgreSQL 18.0 (Fenceline " FENCELINE_VERSION ")";
       }},
      {"current_schema",
       {},
       {kName},
       [](const StatementContext& context, Arguments) -> Value {
         const std::vector<std::string> schemas = get_search_schemas(context);
         return schemas.empty() ? Value() : Value(schemas.front());
       }},
      {"current_user", {}, {kName}, get_user_name},
      {"current_role", {}, {kName}, get_user_name},
      {"session_user", {}, {kName}, get_user_name},
      {"user", {}, {kName}, get_user_name},
      {"current_database", {}, {kName}, get_database_name},
      {"current_catalog", {}, {kName}, get_database_name},
      {"current_setting", {{kText}}, {kText}, get_current_setting},
      {"current_setting", {{kText}, {kBoolean}}, {kText}, get_current_setting},
  };
  return functions;
}

/// The first argument is the index of the function.
void call_function(duckdb::DataChunk& input, duckdb::ExpressionState& state,
                   duckdb::Vector& output) {
  const StatementContext& context = get_execution_state(state.GetContext()).context;
  for (duckdb::idx_t row = 0; row < input.size(); ++row) {
    const SessionFunction& function =
        get_functions().at(input.GetValue(0, row).GetValue<std::uint32_t>());
    std::vector<Value> arguments;
    for (const DataType& type : function.argument_types) {
      arguments.push_back(from_duckdb_value(type, input.GetValue(arguments.size() + 1, row)));
    }
    const Value result =
        std::ranges::any_of(arguments, is_null) ? Value() : function.evaluate(context, arguments);
    output.SetValue(row, to_duckdb_value(function.result_type, result));
  }
  if (input.AllConstant()) output.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace

void register_session_function(duckdb::DatabaseInstance& database) {
  duckdb::ExtensionLoader loader(database, "fenceline");
  for (std::size_t index = 0; index < get_functions().size(); ++index) {
    const SessionFunction& function = get_functions()[index];
    duckdb::vector<duckdb::LogicalType> argument_types = {duckdb::LogicalType::INTEGER};
    for (const DataType& type : function.argument_types)
      argument_types.push_back(to_duckdb_type(type));
    duckdb::ScalarFunction scalar(fmt::format("{}{}", kDispatcherName, index), argument_types,
                                  to_duckdb_type(function.result_type), call_function);
    scalar.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    loader.RegisterFunction(scalar);
  }
}

std::span<const FunctionSignature> get_session_functions() {
  static const std::vector<FunctionSignature> signatures = [] {
    std::vector<FunctionSignature> result;
    for (const SessionFunction& function : get_functions()) {
      std::string call = fmt::format("{0}{1}({1}", kDispatcherName, result.size());
      for (std::size_t index = 0; index < function.argument_types.size(); ++index) {
        call += fmt::format(", {{{}}}", index);
      }
      result.push_back(
          {std::string(function.name), function.argument_types, function.result_type, call + ")"});
    }
    return result;
  }();
  return signatures;
}

}  // namespace fenceline
