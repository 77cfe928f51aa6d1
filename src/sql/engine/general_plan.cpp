#include "sql/engine/general_plan.h"

#include <absl/strings/str_split.h>

#include <duckdb/common/error_data.hpp>
#include <ranges>

#include "common/allocation_guard.h"
#include "common/concurrency.h"
#include "sql/dialect/check_constraints.h"
#include "sql/engine/buffered_stream.h"
#include "sql/engine/catalog/catalog_context.h"
#include "sql/engine/catalog/history_view.h"
#include "sql/engine/catalog/sequence_catalogs.h"
#include "sql/engine/catalog/view_source.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/duckdb_errors.h"
#include "sql/engine/duckdb_instance.h"
#include "sql/engine/sequence_stream.h"
#include "sql/engine/session_functions.h"
#include "sql/engine/write/conflict_filter.h"
#include "sql/engine/write/conflicting_rows.h"
#include "sql/engine/write/row_locking.h"
#include "sql/engine/write/row_modification.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/sequence_access.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

constexpr DataType kTextType{TypeId::kText};
constexpr std::size_t kMaxConcurrentLoads = 32;
/// Converting more would delay the other connections of the I/O thread.
constexpr std::size_t kMaxInlineParameterSize = 4 << 10;

QueryKind get_query_kind(const TranslatedStatement& statement) {
  if (statement.explain_mode != ExplainMode::kNone) return QueryKind::kExplain;
  switch (statement.kind) {
    case RelationUse::kSelect:
      return QueryKind::kSelect;
    case RelationUse::kInsert:
      return QueryKind::kInsert;
    case RelationUse::kUpdate:
      return QueryKind::kUpdate;
    case RelationUse::kDelete:
      return QueryKind::kDelete;
    case RelationUse::kMerge:
      return QueryKind::kMerge;
  }
  std::unreachable();
}

Result<std::vector<duckdb::Value>> convert_parameters(std::span<const DataType> types,
                                                      std::span<const Value> parameters) {
  std::vector<duckdb::Value> values;
  try {
    for (const auto& [type, value] : std::views::zip(types, parameters))
      values.push_back(to_duckdb_value(type, value));
  } catch (const std::exception& exception) {
    return std::unexpected(translate_exception(duckdb::ErrorData(exception)));
  }
  return values;
}

/// Returns nothing unless `statement` requires one string in `column`.
std::optional<std::string> find_required_string(const TranslatedStatement& statement,
                                                std::span<const Value> parameters,
                                                std::string_view column) {
  const auto found = std::ranges::find(statement.required_values, column, &RequiredValue::column);
  if (found == statement.required_values.end()) return std::nullopt;
  const auto* index = std::get_if<std::size_t>(&found->value);
  const std::string* text = index != nullptr ? std::get_if<std::string>(&parameters[*index])
                                             : &std::get<std::string>(found->value);
  return text != nullptr ? std::optional(*text) : std::nullopt;
}

/// With `table_name`, reads no version of a table that has another name.
Task<Status> load_table_versions(ExecutionState& state, const StatementContext& context,
                                 std::optional<std::string> table_name, Executor executor) {
  const auto list_entries = [&] {
    std::vector<const TableEntry*> entries = list_tables(context);
    std::erase_if(entries, [&](const TableEntry* entry) {
      return table_name && entry->name.name != *table_name;
    });
    return entries;
  };
  const std::vector<const TableEntry*> entries = co_await run_on(executor, list_entries);
  std::vector<Task<Result<std::shared_ptr<const TableVersion>>>> loads;
  loads.reserve(entries.size());
  for (const TableEntry* entry : entries) loads.push_back(load_version(context, *entry));
  CO_ASSIGN_OR_RETURN(const auto versions,
                      co_await await_all(std::move(loads), kMaxConcurrentLoads));
  for (std::size_t index = 0; index < entries.size(); ++index)
    state.table_versions.emplace(entries[index]->name, versions[index]);
  co_return Status();
}

bool needs_catalog_objects(const TranslatedStatement& statement, const PlanRelations& relations) {
  return statement.reads_catalog || std::ranges::any_of(relations.sources, [](const auto& source) {
           const auto* view = std::get_if<const SystemView*>(&source);
           return view != nullptr && (*view)->needs_catalog_objects;
         });
}

Task<Result<ScanSource>> open_table(const StatementContext& context, const TableName& name) {
  CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, name));
  ScanSource source{name.name};
  CO_ASSIGN_OR_RETURN(source.table, co_await load_version(context, *entry));
  for (const ColumnDefinition& column : source.table->definition->columns)
    source.column_types.push_back(column.type);
  if (const auto& sequence = source.table->definition->sequence) {
    CO_ASSIGN_OR_RETURN(source.view_rows, co_await read_sequence_row(context, name, *sequence));
    source.table.reset();
  }
  co_return source;
}

/// Restricts `source` to the partition that `table` names, or applies its ONLY. pg_dump reads an
/// ordinary table of the catalogs with ONLY, so it gets the rows of each table that they show as
/// one.
Task<Status> select_partition(const ExecutionState& state, const StatementContext& context,
                              const TableDependency& table, bool is_write_target,
                              ScanSource& source) {
  bool hides_partitions = true;
  if (is_only_parent(*table.definition) && is_dump_session(state)) {
    CO_ASSIGN_OR_RETURN(hides_partitions,
                        co_await has_only_partition_tables(context, table.name, *source.table));
  }
  if (hides_partitions) {
    source.table = hide_other_partitions(*source.table, *table.definition);
  } else if (is_write_target) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "ONLY is not supported for changing or locking the rows of \"{}\", which "
                         "has partitions that are not tables",
                         table.name);
  }
  co_return Status();
}

ScanSource open_checked_rows(const CheckedRows& rows) {
  ScanSource source{kCheckedRowsName.name, {}, rows.stored_rows, rows.new_rows};
  for (const ColumnDefinition& column : rows.definition->columns)
    source.column_types.push_back(column.type);
  return source;
}

/// DuckDB returns its plan as the second column of one row.
Task<Result<std::unique_ptr<RowStream>>> format_explanation(RowStream& source) {
  CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await source.fetch_batch());
  std::vector<std::vector<Value>> lines;
  lines.emplace_back(1, std::string("General path"));
  for (const std::string_view line :
       absl::StrSplit(batch.value().columns[1]->get_bytes(0), '\n', absl::SkipEmpty())) {
    lines.emplace_back(1, std::string(line));
  }
  auto result = std::make_unique<BufferedStream>();
  result->batches.push_back(make_row_batch(std::span(&kTextType, 1), lines));
  co_return result;
}

}  // namespace

GeneralPlan::GeneralPlan(EngineServices services, DuckDbInstance& duckdb,
                         TranslatedStatement statement, PlanRelations relations)
    : services_(std::move(services)),
      duckdb_(duckdb),
      statement_(std::move(statement)),
      relations_(std::move(relations)),
      kind_(get_query_kind(statement_)) {
  if (kind_ != QueryKind::kExplain) return;
  statement_.duckdb_sql.insert(
      0, statement_.explain_mode == ExplainMode::kAnalyze ? "EXPLAIN ANALYZE " : "EXPLAIN ");
  statement_.result_columns = {{"QUERY PLAN", kTextType}};
  if (statement_.explain_mode != ExplainMode::kAnalyze) relations_.write_target.reset();
}

const TableDependency* GeneralPlan::get_write_target() const {
  return relations_.write_target ? &relations_.dependencies[*relations_.write_target] : nullptr;
}

bool GeneralPlan::is_blind_insert() const {
  return kind_ == QueryKind::kInsert && !statement_.has_conflict_clause &&
         relations_.sources.size() == 1;
}

bool GeneralPlan::reads_catalog() const {
  return statement_.reads_catalog ||
         std::ranges::any_of(relations_.sources, [](const auto& source) {
           return std::holds_alternative<const SystemView*>(source);
         });
}

std::vector<DataType> GeneralPlan::get_output_types() const {
  if (kind_ == QueryKind::kExplain) return {kTextType, kTextType};
  std::vector<DataType> types;
  if (statement_.has_row_ids) types.push_back({TypeId::kBigint});
  if (kind_ != QueryKind::kSelect && kind_ != QueryKind::kDelete) {
    for (const ColumnDefinition& column : get_write_target()->definition->columns)
      types.push_back(column.type);
  }
  if (kind_ == QueryKind::kMerge) types.push_back({TypeId::kBoolean});
  for (const ResultColumn& column : statement_.result_columns) types.push_back(column.type);
  if (statement_.row_lock) types.insert(types.end(), 2, {TypeId::kBigint});
  return types;
}

Task<Result<DuckDbRequest>> GeneralPlan::create_request(const StatementContext& context,
                                                        std::span<const Value> parameters) const {
  DuckDbRequest request{statement_.duckdb_sql,
                        {},
                        get_output_types(),
                        duckdb::make_shared_ptr<ExecutionState>(services_, context)};
  const auto convert = [&] {
    const MemoryAccountScope scope(context.memory);
    return call_guarded("parameters", context.interruption.get(),
                        [&] { return convert_parameters(statement_.parameter_types, parameters); });
  };
  if (get_values_size(parameters) > kMaxInlineParameterSize) {
    CO_ASSIGN_OR_RETURN(request.parameters, co_await run_on(duckdb_.get_executor(), convert));
  } else {
    CO_ASSIGN_OR_RETURN(request.parameters, convert());
  }
  ExecutionState& state = *request.state;
  state.read_executor = duckdb_.get_read_executor();
  state.scan_slots = duckdb_.get_scan_slots();
  if (statement_.has_conflict_clause) state.conflicting_rows = std::make_shared<ConflictingRows>();
  const bool needs_objects = needs_catalog_objects(statement_, relations_);
  StatementContext catalog_context = context;
  if (context.latest_snapshot && reads_catalog()) {
    const auto make_context = [&] { return make_catalog_context(context); };
    catalog_context = co_await run_on(duckdb_.get_executor(), make_context);
    state.context.authorization = catalog_context.authorization;
  }
  if (needs_objects) {
    CO_ASSIGN_OR_RETURN(const auto catalog, co_await duckdb_.get_catalog_cache().load_entry(
                                                catalog_context, duckdb_.get_executor()));
    state.objects = catalog->objects;
    state.summaries = catalog->summaries;
  }
  CO_RETURN_IF_ERROR(co_await resolve_sequences(state, statement_.sequences));
  SequenceCalls& calls = state.sequence_calls;
  calls.order = statement_.sequence_call_order;
  if (calls.order.contains(kLastvalIndex)) {
    calls.last_sequence = context.sequences->get_last_sequence();
    calls.last_sequence_status = co_await check_last_sequence(state.context, calls.last_sequence);
  }
  for (const auto& relation : relations_.sources) {
    if (const std::size_t* index = std::get_if<std::size_t>(&relation)) {
      CO_ASSIGN_OR_RETURN(ScanSource source,
                          co_await open_table(context, relations_.dependencies[*index].name));
      const TableDependency& table = relations_.dependencies[*index];
      if (selects_partition(*table.definition))
        CO_RETURN_IF_ERROR(
            co_await select_partition(state, context, table, &table == get_write_target(), source));
      state.sources.push_back(std::move(source));
    } else if (std::holds_alternative<CheckedRowsSource>(relation)) {
      state.sources.push_back(open_checked_rows(*context.checked_rows));
    } else {
      const QualifiedName& view_name = std::get<const SystemView*>(relation)->name;
      if (view_name == QualifiedName{"fenceline", "partitions"} ||
          view_name == QualifiedName{"fenceline", "cache"}) {
        std::optional<std::string> table_name;
        if (relations_.sources.size() == 1)
          table_name = find_required_string(statement_, parameters, "table_name");
        CO_RETURN_IF_ERROR(co_await load_table_versions(
            state, catalog_context, std::move(table_name), duckdb_.get_executor()));
      }
      if (view_name.name == "pg_sequences" || view_name.name == "pg_sequence_data")
        CO_RETURN_IF_ERROR(co_await load_sequence_positions(state));
      // A large catalog would delay the other connections of the I/O thread.
      const auto open = [&] { return open_view(state, *std::get<const SystemView*>(relation)); };
      CO_ASSIGN_OR_RETURN(ScanSource source, co_await run_on(duckdb_.get_executor(), open));
      if (view_name == QualifiedName{"fenceline", "history"}) {
        HistoryFilter filter;
        if (relations_.sources.size() == 1) {
          filter = {find_required_string(statement_, parameters, "table_name"),
                    find_required_string(statement_, parameters, "partition_name"),
                    statement_.required_bounds, parameters};
        }
        CO_ASSIGN_OR_RETURN(
            source.view_rows,
            co_await load_history_rows(*std::get<const SystemView*>(relation), context, filter));
      }
      CO_RETURN_IF_ERROR(source.view_memory.resize(source.view_rows.get_memory_size()));
      state.sources.push_back(std::move(source));
    }
  }
  co_return request;
}

Task<Result<std::unique_ptr<RowStream>>> GeneralPlan::start_query(
    const StatementContext& context, std::span<const Value> parameters,
    std::optional<std::uint64_t> limit) const {
  CO_ASSIGN_OR_RETURN(DuckDbRequest request, co_await create_request(context, parameters));
  if (limit)
    request.sql = request.sql.substr(0, statement_.limit_position.value()) + std::to_string(*limit);
  co_return create_stream(std::move(request), context);
}

std::unique_ptr<RowStream> GeneralPlan::create_stream(DuckDbRequest request,
                                                      const StatementContext& context) const {
  auto state = request.state;
  return apply_sequence_effects(
      std::make_unique<DuckDbStream>(duckdb_, std::move(request), context), std::move(state),
      statement_.sequences, kind_ == QueryKind::kSelect && !statement_.row_lock);
}

Task<Result<std::unique_ptr<RowStream>>> GeneralPlan::start(const StatementContext& context,
                                                            std::span<const Value> parameters) {
  if (kind_ == QueryKind::kSelect && statement_.row_lock) {
    const LockingQuery query =
        std::bind_front(&GeneralPlan::start_query, this, std::cref(context), parameters);
    const LockingSource description{*statement_.row_lock, statement_.limit_position.has_value(),
                                    statement_.has_order_by, statement_.is_row_local};
    co_return co_await lock_selected_rows(*this, description, query, context);
  }
  CO_ASSIGN_OR_RETURN(DuckDbRequest request, co_await create_request(context, parameters));
  const ChangeSource description{statement_.has_row_ids, statement_.is_row_local,
                                 request.state->conflicting_rows};
  std::unique_ptr<RowStream> stream = create_stream(std::move(request), context);
  if (kind_ == QueryKind::kSelect) co_return stream;
  if (kind_ == QueryKind::kExplain) co_return co_await format_explanation(*stream);
  if (statement_.skips_conflicts) {
    CO_ASSIGN_OR_RETURN(const ScanSource target,
                        co_await open_table(context, get_write_target()->name));
    stream = skip_conflicting_rows(std::move(stream), *get_write_target(), target.table, context);
  }
  co_return co_await modify_rows(*this, description, *stream, context);
}

}  // namespace fenceline
