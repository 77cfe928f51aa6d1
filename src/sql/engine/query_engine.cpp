#include "sql/engine/query_engine.h"

#include <algorithm>
#include <map>

#include "common/allocation_guard.h"
#include "common/concurrency.h"
#include "sql/dialect/check_constraints.h"
#include "sql/engine/duckdb_instance.h"
#include "sql/engine/general_plan.h"
#include "sql/engine/partial/partial_requests.h"
#include "sql/engine/scan/scan_function.h"
#include "sql/engine/session_functions.h"
#include "sql/engine/write/values_insert.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/sequence_access.h"
#include "sql/query/view_query.h"

namespace fenceline {
namespace {

/// More work than these bounds would delay the other connections of the I/O thread. Each is that of
/// about half a millisecond.
constexpr std::size_t kMaxInlineStatementSize = 2048;
constexpr std::size_t kMaxInlineBindingCost = 4096;
constexpr std::size_t kMaxInlineSqlLength = std::size_t{32} << 10;

using LoadedDefinitions = std::map<const TableEntry*, std::shared_ptr<const TableDefinition>>;

struct PartitionSearch {
  TableName name;
  /// Both are absent unless `name` is a partition table.
  std::optional<TableName> parent;
  std::shared_ptr<const TableDefinition> definition;
};

Task<Result<PartitionSearch>> search_partition(const StatementContext& context, TableName name) {
  PartitionSearch search{name};
  CO_ASSIGN_OR_RETURN(search.parent, co_await find_parent_table(context, name));
  if (!search.parent) co_return search;
  CO_ASSIGN_OR_RETURN(const auto parent,
                      co_await load_version(context, *find_table(context, *search.parent)));
  CO_ASSIGN_OR_RETURN(search.definition, define_partition_table(*parent, name.name));
  co_return search;
}

Privilege get_required_privilege(RelationUse use) {
  constexpr std::array kPrivileges = {kSelectPrivilege, kInsertPrivilege, kUpdatePrivilege,
                                      kDeletePrivilege};
  return kPrivileges[std::to_underlying(use)];
}

/// Returns the system view that `name` denotes under the search path, or null.
const SystemView* find_visible_view(const StatementContext& context, const TableName& name) {
  const SystemView* view = find_system_view(name);
  if (view != nullptr || !name.schema.empty()) return view;
  const TableEntry* table = find_relation(context, name);
  for (const std::string& schema : context.settings->search_path) {
    const std::string& expanded = schema == "$user" ? context.authorization->role_name : schema;
    if (table != nullptr && table->name.schema == expanded) break;
    if (is_system_schema(schema)) view = find_system_view({schema, name.name});
    if (view != nullptr) break;
  }
  return view;
}

/// Resolves the relations of one statement. Binding cannot wait, so it fails at a table whose
/// definition is not loaded, and is repeated once that is.
class RelationResolver {
 public:
  RelationResolver(const StatementContext& context, const LoadedDefinitions& definitions,
                   std::span<const PartitionSearch> searches)
      : context_(context), definitions_(definitions), searches_(searches) {}

  Result<Relation> resolve_relation(TableName table_name, RelationUse use) {
    if (context_.checked_rows && table_name == kCheckedRowsName) {
      Relation relation{format_scan_call(scan_count_++)};
      for (const ColumnDefinition& column : context_.checked_rows->definition->columns)
        relation.columns.push_back({column.name, column.type});
      return relation;
    }
    if (const SystemView* view = find_visible_view(context_, table_name)) {
      if (!table_name.as_of.empty())
        return make_error(ErrorCode::kWrongObjectType, "the view \"{}\" has no history",
                          table_name);
      if (use != RelationUse::kSelect) {
        return make_error(ErrorCode::kWrongObjectType, "cannot change the view \"{}\"", table_name);
      }
      Relation relation = describe_view(*view);
      relation.schema = view->name.schema;
      if (view->query.empty()) relation.duckdb_sql = format_scan_call(scan_count_++);
      return relation;
    }
    const auto search = std::ranges::find(searches_, table_name, &PartitionSearch::name);
    if (search == searches_.end() && !list_possible_parents(context_, table_name).empty()) {
      possible_partition = table_name;
      return make_error(ErrorCode::kInternal, "the parent of \"{}\" is not loaded", table_name);
    }
    const bool is_partition = search != searches_.end() && search->parent;
    if (is_partition) table_name = *search->parent;
    ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context_, table_name));
    const std::shared_ptr<const TableDefinition> definition =
        is_partition ? search->definition : find_definition(*entry);
    if (!definition) return request_load(*entry);
    if (definition->user_type) return make_undefined_table_error(table_name);
    Relation relation{.schema = entry->name.schema};
    if (!definition->view) {
      relation.duckdb_sql = format_scan_call(scan_count_++);
    } else if (use == RelationUse::kSelect) {
      ASSIGN_OR_RETURN(relation.view_query, make_view_query(*definition->view, table_name));
    } else {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "changing or locking rows through the view \"{}\" is not supported",
                        table_name);
    }
    relation.table = {std::move(table_name), entry->id, definition, get_required_privilege(use)};
    relation.columns.reserve(definition->columns.size());
    for (const ColumnDefinition& column : definition->columns) {
      relation.columns.push_back({column.name, column.type, column.get_default(),
                                  std::ranges::contains(definition->primary_key, column.id)});
    }
    return relation;
  }

  Result<TableDependency> resolve_user_type(TableName name) {
    const TableEntry* entry = find_table(context_, name);
    const std::shared_ptr<const TableDefinition> definition =
        entry ? find_definition(*entry) : nullptr;
    if (definition && definition->user_type)
      return TableDependency{std::move(name), entry->id, definition, 0};
    if (!definition) unloaded_table = entry;
    return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
  }

  const TableEntry* unloaded_table = nullptr;
  std::optional<TableName> possible_partition;

 private:
  std::unexpected<Error> request_load(const TableEntry& entry) {
    unloaded_table = &entry;
    return make_error(ErrorCode::kInternal, "the definition of \"{}\" is not loaded",
                      entry.name.name);
  }

  Result<std::string> make_view_query(const ViewDefinition& view, const TableName& name) {
    std::vector<SourceRelation> relations;
    for (const ViewSource& source : view.sources) {
      const TableEntry* entry = find_table_by_id(context_, source.table, name.as_of);
      if (entry == nullptr) {
        return make_error(ErrorCode::kUndefinedTable,
                          "relation \"{}\" of view \"{}\" does not exist", source.alias, name);
      }
      relations.push_back({quote_qualified_name(entry->name), find_definition(*entry)});
      if (!relations.back().definition) return request_load(*entry);
    }
    return format_view_query(view, relations);
  }

  std::shared_ptr<const TableDefinition> find_definition(const TableEntry& entry) const {
    if (const auto loaded = definitions_.find(&entry); loaded != definitions_.end())
      return loaded->second;
    const std::shared_ptr<const TableVersion> version = find_loaded_version(context_, entry);
    return version ? version->definition : nullptr;
  }

  const StatementContext& context_;
  const LoadedDefinitions& definitions_;
  std::span<const PartitionSearch> searches_;
  std::size_t scan_count_ = 0;
};

/// Lists the scans in the order in which `RelationResolver` has numbered them.
PlanRelations list_relations(const dialect::BoundStatement& statement) {
  PlanRelations relations;
  for (const Relation* relation : statement.relations) {
    if (const std::optional<TableDependency>& table = relation->table) {
      if (table->privileges != kSelectPrivilege)
        relations.write_target = relations.dependencies.size();
      if (!table->definition->view) relations.sources.emplace_back(relations.dependencies.size());
      relations.dependencies.push_back(*table);
    } else if (relation->view_name == nullptr) {
      relations.sources.emplace_back(CheckedRowsSource());
    } else if (relation->view_query.empty()) {
      relations.sources.emplace_back(
          find_system_view({relation->view_name->schema, relation->view_name->name}));
    }
  }
  for (const dialect::TypeReference& type : statement.user_types)
    relations.dependencies.push_back(type.relation);
  return relations;
}

/// Appends the relations whose present names the views of `dependencies` have put into strings.
Task<Status> add_named_sources(const StatementContext& context,
                               std::vector<TableDependency>& dependencies) {
  std::vector<const TableEntry*> entries;
  for (const TableDependency& relation : dependencies) {
    if (!relation.definition->view || !relation.name.as_of.empty()) continue;
    for (const ViewSource& source : relation.definition->view->sources) {
      if (!source.alias.empty()) continue;
      if (const TableEntry* entry = find_table_by_id(context, source.table))
        entries.push_back(entry);
    }
  }
  for (const TableEntry* entry : entries) {
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    dependencies.push_back(
        {{entry->name.schema, entry->name.name}, entry->id, version->definition, 0});
  }
  co_return Status();
}

/// Whether an attempt within the bounds of the I/O thread must be repeated without them.
bool exceeds_bounds(const auto& result) {
  return !result && result.error().code == ErrorCode::kStatementTooComplex;
}

}  // namespace

QueryEngine::QueryEngine(EngineServices services, const EngineOptions& options)
    : services_(std::move(services)), duckdb_(std::make_unique<DuckDbInstance>(options)) {}

QueryEngine::~QueryEngine() = default;

Task<Result<SharedBytes>> QueryEngine::answer_partial_request(std::string body,
                                                              RequestOptions options) {
  // A refusal must arrive before the asking server gives up, and takes this one for stalled.
  const TimePoint now = Clock::now();
  const Deadline deadline = now + (options.deadline - now) / 2;
  const auto compute_reply = [&] {
    return compute_partial_reply(services_.cache, duckdb_->get_database(), body, deadline);
  };
  co_return co_await run_on(duckdb_->get_threads().get_partial_executor(), compute_reply);
}

Task<Status> QueryEngine::check_syntax(std::string_view sql, const Interruption* interruption) {
  const auto parse = [&] {
    return call_guarded("parsing", interruption, [&] { return dialect::check_query_syntax(sql); });
  };
  if (sql.size() <= kMaxInlineStatementSize) co_return parse();
  co_return co_await run_on(duckdb_->get_executor(), parse);
}

Task<Result<BoundStatementPointer>> QueryEngine::bind_statement(
    std::string_view sql, std::span<const DataType> parameter_types,
    const StatementContext& context) {
  LoadedDefinitions definitions;
  std::vector<PartitionSearch> searches;
  bool is_inline = sql.size() <= kMaxInlineStatementSize;
  while (true) {
    RelationResolver resolver(context, definitions, searches);
    const BindingContext binding{
        [&](const std::string& schema, const std::string& name, RelationUse use) {
          return resolver.resolve_relation({schema, name}, use);
        },
        get_session_functions(),
        parameter_types,
        context.settings->format_options,
        is_inline ? kMaxInlineBindingCost : kMaxBindingCost,
        [&](TableName name) {
          return resolver.resolve_relation(std::move(name), RelationUse::kSelect);
        },
        [&](TableName name) { return resolver.resolve_user_type(std::move(name)); },
        context.records_names};
    const auto bind = [&] { return dialect::bind_statement(sql, binding); };
    const auto bind_guarded = [&] {
      return call_guarded("planning", context.interruption.get(), bind);
    };
    Result<BoundStatementPointer> statement;
    if (is_inline) {
      statement = bind();
    } else {
      statement = co_await run_on(duckdb_->get_executor(), bind_guarded);
    }
    if (const TableEntry* entry = resolver.unloaded_table) {
      CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
      definitions[entry] = version->definition;
    } else if (resolver.possible_partition) {
      CO_ASSIGN_OR_RETURN(searches.emplace_back(),
                          co_await search_partition(context, *resolver.possible_partition));
    } else if (!std::exchange(is_inline, false) || !exceeds_bounds(statement)) {
      co_return statement;
    }
  }
}

Task<Result<std::shared_ptr<QueryPlan>>> QueryEngine::plan_statement(
    BoundStatementPointer statement, const StatementContext& context) {
  if (auto plan = plan_values_insert(statement, *this)) co_return plan;
  co_return co_await plan_for_duckdb(std::move(statement), context);
}

Task<Result<std::shared_ptr<QueryPlan>>> QueryEngine::plan_for_duckdb(
    BoundStatementPointer statement, const StatementContext& context) {
  const auto translate = [&] {
    return call_guarded("planning", context.interruption.get(),
                        [&] { return translate_statement(*statement); });
  };
  const bool is_inline = statement->cost <= kMaxInlineBindingCost;
  Result<TranslatedStatement> translated;
  if (is_inline) translated = translate_statement(*statement, kMaxInlineSqlLength);
  if (!is_inline || exceeds_bounds(translated))
    translated = co_await run_on(duckdb_->get_executor(), translate);
  if (!translated) co_return std::unexpected(std::move(translated).error());
  PlanRelations relations = list_relations(*statement);
  CO_RETURN_IF_ERROR(co_await add_named_sources(context, relations.dependencies));
  co_return std::make_shared<GeneralPlan>(services_, *duckdb_, *std::move(translated),
                                          std::move(relations));
}

}  // namespace fenceline
