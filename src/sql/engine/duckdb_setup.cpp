#include "sql/engine/duckdb_setup.h"

#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <map>

#include "sql/engine/functions/duckdb_functions.h"
#include "sql/engine/optimizer/optimizer_setup.h"

namespace fenceline {
namespace {

struct SettingsState final : duckdb::ClientContextState {
  ExecutionSettings settings;
};

ExecutionSettings& get_stored_settings(duckdb::ClientContext& context) {
  return context.registered_state->GetOrCreate<SettingsState>("pg_settings")->settings;
}

}  // namespace

void register_postgres_functions(duckdb::DatabaseInstance& database) {
  const dialect::DuckDbFunctions& registry = dialect::get_duckdb_functions();
  duckdb::ExtensionLoader loader(database, "postgres_dialect");
  std::map<std::string, duckdb::ScalarFunctionSet> overloads;
  for (const duckdb::ScalarFunction& function : registry.scalar_functions) {
    overloads.try_emplace(function.name, function.name).first->second.AddFunction(function);
  }
  for (auto& [name, functions] : overloads) loader.RegisterFunction(std::move(functions));
  for (const duckdb::AggregateFunction& function : registry.aggregate_functions) {
    loader.RegisterFunction(function);
  }
  dialect::configure_optimizer(database);
}

void set_execution_settings(duckdb::ClientContext& context, const ExecutionSettings& settings) {
  get_stored_settings(context) = settings;
}

const ExecutionSettings& get_execution_settings(duckdb::ClientContext& context) {
  return get_stored_settings(context);
}

}  // namespace fenceline
