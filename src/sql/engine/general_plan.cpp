#include "sql/engine/general_plan.h"

#include <absl/strings/str_split.h>

#include "sql/dialect/duckdb_conversion.h"
#include "sql/engine/buffered_stream.h"
#include "sql/engine/duckdb_instance.h"
#include "sql/engine/row_modification.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

constexpr DataType kTextType{TypeId::kText};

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
  }
  std::unreachable();
}

Task<Result<ScanSource>> open_view(EngineServices services, const StatementContext& context,
                                   const SystemView& view) {
  ScanSource source{std::string(view.name)};
  for (const ResultColumn& column : view.columns) source.column_types.push_back(column.type);
  CO_ASSIGN_OR_RETURN(const ViewRows rows, co_await view.compute_rows(services, context));
  source.view_rows = make_row_batch(source.column_types, rows);
  co_return source;
}

Task<Result<ScanSource>> open_table(const StatementContext& context, const TableName& name) {
  CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, name));
  ScanSource source{name.name};
  CO_ASSIGN_OR_RETURN(source.table, co_await load_version(context, *entry));
  for (const ColumnDefinition& column : source.table->definition->columns)
    source.column_types.push_back(column.type);
  co_return source;
}

/// DuckDB returns its plan as the second column of one row.
Task<Result<std::unique_ptr<RowStream>>> format_explanation(RowStream& source) {
  CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await source.fetch_batch());
  ViewRows lines;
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
    : services_(services),
      duckdb_(duckdb),
      statement_(std::move(statement)),
      relations_(std::move(relations)),
      kind_(get_query_kind(statement_)) {
  if (kind_ != QueryKind::kExplain) return;
  statement_.duckdb_sql.insert(
      0, statement_.explain_mode == ExplainMode::kAnalyze ? "EXPLAIN ANALYZE " : "EXPLAIN ");
  statement_.result_columns = {{"QUERY PLAN", kTextType}};
  relations_.write_target.reset();
}

const TableDependency* GeneralPlan::get_write_target() const {
  return relations_.write_target ? &relations_.dependencies[*relations_.write_target] : nullptr;
}

std::vector<DataType> GeneralPlan::get_output_types() const {
  if (kind_ == QueryKind::kExplain) return {kTextType, kTextType};
  std::vector<DataType> types;
  if (kind_ == QueryKind::kUpdate || kind_ == QueryKind::kDelete)
    types.push_back({TypeId::kBigint});
  if (kind_ == QueryKind::kInsert || kind_ == QueryKind::kUpdate) {
    for (const ColumnDefinition& column : get_write_target()->definition->columns)
      types.push_back(column.type);
  }
  for (const ResultColumn& column : statement_.result_columns) types.push_back(column.type);
  return types;
}

Task<Result<DuckDbRequest>> GeneralPlan::create_request(const StatementContext& context,
                                                        std::span<const Value> parameters) const {
  DuckDbRequest request{statement_.duckdb_sql,
                        {},
                        get_output_types(),
                        duckdb::make_shared_ptr<ExecutionState>(services_, context)};
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    request.parameters.push_back(
        to_duckdb_value(statement_.parameter_types[index], parameters[index]));
  }
  for (const auto& relation : relations_.sources) {
    const std::size_t* index = std::get_if<std::size_t>(&relation);
    Task<Result<ScanSource>> open =
        index != nullptr ? open_table(context, relations_.dependencies[*index].name)
                         : open_view(services_, context, *std::get<const SystemView*>(relation));
    CO_ASSIGN_OR_RETURN(ScanSource source, co_await std::move(open));
    request.state->sources.push_back(std::move(source));
  }
  co_return request;
}

Task<Result<std::unique_ptr<RowStream>>> GeneralPlan::start(const StatementContext& context,
                                                            std::span<const Value> parameters) {
  CO_ASSIGN_OR_RETURN(DuckDbRequest request, co_await create_request(context, parameters));
  auto stream = std::make_unique<DuckDbStream>(duckdb_, std::move(request), context);
  if (kind_ == QueryKind::kSelect) co_return stream;
  if (kind_ == QueryKind::kExplain) co_return co_await format_explanation(*stream);
  CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, get_write_target()->name));
  const TableState table{*entry, context.transaction->find_version(entry->id)};
  co_return co_await modify_rows(kind_, *stream, *context.transaction, table);
}

}  // namespace fenceline
