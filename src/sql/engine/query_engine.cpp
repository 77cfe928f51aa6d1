#include "sql/engine/query_engine.h"

#include <algorithm>
#include <map>

#include "common/allocation_guard.h"
#include "common/concurrency.h"
#include "sql/engine/duckdb_instance.h"
#include "sql/engine/general_plan.h"
#include "sql/engine/scan/scan_function.h"
#include "sql/engine/session_functions.h"
#include "sql/engine/write/values_insert.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

/// Translating a longer statement would delay the other connections of the I/O thread.
constexpr std::size_t kMaxInlineStatementSize = 2048;

using LoadedDefinitions = std::map<TableId, std::shared_ptr<const TableDefinition>>;

Privilege get_required_privilege(RelationUse use) {
  constexpr std::array kPrivileges = {kSelectPrivilege, kInsertPrivilege, kUpdatePrivilege,
                                      kDeletePrivilege};
  return kPrivileges[std::to_underlying(use)];
}

/// Resolves the relations of one translation. Translation cannot wait, so it fails at a table whose
/// definition is not loaded, and is repeated once that is.
class RelationResolver {
 public:
  RelationResolver(const StatementContext& context, const LoadedDefinitions& definitions)
      : context_(context), definitions_(definitions) {}

  Result<Relation> resolve_relation(const std::string& schema, const std::string& name,
                                    RelationUse use) {
    const TableName table_name{schema, name};
    Relation relation{format_scan_call(relations.sources.size())};
    if (const SystemView* view = find_system_view(table_name)) {
      if (use != RelationUse::kSelect) {
        return make_error(ErrorCode::kWrongObjectType, "cannot change the view \"{}\"", table_name);
      }
      return resolve_view(*view, [&](const SystemView& source) {
        relations.sources.emplace_back(&source);
        return format_scan_call(relations.sources.size() - 1);
      });
    }
    ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context_, table_name));
    const std::shared_ptr<const TableDefinition> definition = find_definition(*entry);
    if (!definition) {
      unloaded_table = entry;
      return make_error(ErrorCode::kInternal, "the definition of \"{}\" is not loaded", table_name);
    }
    if (use != RelationUse::kSelect) relations.write_target = relations.dependencies.size();
    relations.sources.emplace_back(relations.dependencies.size());
    relations.dependencies.push_back(
        {table_name, entry->id, definition, get_required_privilege(use)});
    relation.primary_key_name = definition->primary_key_name;
    relation.is_partitioned = definition->partition_method != PartitionMethod::kNone;
    for (const ColumnDefinition& column : definition->columns) {
      relation.columns.push_back({column.name, column.type, column.default_expression,
                                  std::ranges::contains(definition->primary_key, column.id)});
    }
    return relation;
  }

  PlanRelations relations;
  const TableEntry* unloaded_table = nullptr;

 private:
  std::shared_ptr<const TableDefinition> find_definition(const TableEntry& entry) const {
    if (const auto loaded = definitions_.find(entry.id); loaded != definitions_.end())
      return loaded->second;
    const std::shared_ptr<const TableVersion> version = find_loaded_version(context_, entry);
    return version ? version->definition : nullptr;
  }

  const StatementContext& context_;
  const LoadedDefinitions& definitions_;
};

}  // namespace

QueryEngine::QueryEngine(EngineServices services, const EngineOptions& options)
    : services_(services), duckdb_(std::make_unique<DuckDbInstance>(options)) {}

QueryEngine::~QueryEngine() = default;

Task<Result<std::shared_ptr<QueryPlan>>> QueryEngine::prepare(
    std::string_view sql, std::span<const DataType> parameter_types,
    const StatementContext& context) {
  const Executor executor = co_await choose_parsing_executor(sql);
  CO_ASSIGN_OR_RETURN(auto plan,
                      co_await plan_values_insert(sql, parameter_types, context, executor, *this));
  if (plan) co_return plan;
  co_return co_await plan_for_duckdb(sql, parameter_types, context);
}

Task<Status> QueryEngine::check_syntax(std::string_view sql, const Interruption* interruption) {
  const auto parse = [&]() -> Status {
    Status status;
    AllocationGuard guard("parsing", interruption);
    RETURN_IF_ERROR(guard.call_function([&] { status = check_query_syntax(sql); }));
    return status;
  };
  const Executor executor = co_await choose_parsing_executor(sql);
  co_return co_await run_on(executor, parse);
}

Task<Executor> QueryEngine::choose_parsing_executor(std::string_view sql) const {
  if (sql.size() > kMaxInlineStatementSize) co_return duckdb_->get_executor();
  co_return co_await asio::this_coro::executor;
}

Task<Result<std::shared_ptr<QueryPlan>>> QueryEngine::plan_for_duckdb(
    std::string_view sql, std::span<const DataType> parameter_types,
    const StatementContext& context) {
  const Executor executor = co_await choose_parsing_executor(sql);
  LoadedDefinitions definitions;
  while (true) {
    RelationResolver resolver(context, definitions);
    const TranslationContext translation{
        std::bind_front(&RelationResolver::resolve_relation, &resolver), get_session_functions(),
        parameter_types};
    const auto translate = [&]() -> Result<TranslatedStatement> {
      Result<TranslatedStatement> result;
      AllocationGuard guard("planning", context.interruption.get());
      RETURN_IF_ERROR(guard.call_function([&] { result = translate_statement(sql, translation); }));
      return result;
    };
    Result<TranslatedStatement> statement = co_await run_on(executor, translate);
    if (const TableEntry* entry = resolver.unloaded_table) {
      CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
      definitions[entry->id] = version->definition;
      continue;
    }
    if (!statement) co_return std::unexpected(std::move(statement).error());
    for (const ResultColumn& column : statement->result_columns) {
      if (column.type.id == TypeId::kRecord ||
          (column.type.is_array && is_catalog_type(column.type))) {
        co_return make_error(ErrorCode::kFeatureNotSupported,
                             "a result of type {} is not supported", column.type);
      }
    }
    if (statement->explain_mode == ExplainMode::kAnalyze &&
        statement->kind != RelationUse::kSelect) {
      co_return make_error(ErrorCode::kFeatureNotSupported,
                           "EXPLAIN ANALYZE is supported only for SELECT");
    }
    co_return std::make_shared<GeneralPlan>(services_, *duckdb_, *std::move(statement),
                                            std::move(resolver.relations));
  }
}

}  // namespace fenceline
