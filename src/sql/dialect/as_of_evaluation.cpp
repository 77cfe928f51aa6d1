#include "sql/dialect/as_of_evaluation.h"

#include "history/history_service.h"
#include "sql/dialect/parser/as_of_grammar.h"
#include "sql/query/past_tables.h"

namespace fenceline {
namespace {

/// Each holds an entry of every table.
constexpr std::size_t kMaxPositionCount = 32;

Task<Result<Value>> evaluate_operand(const dialect::AsOfClause& clause,
                                     const StatementContext& context,
                                     const StatementPlanner& planner,
                                     StatementParameters parameters) {
  using enum dialect::ExpressionKind;
  if (clause.operand.kind == kString || clause.operand.kind == kNumber)
    co_return co_await planner.evaluate_constant(clause.operand_text, clause.type, context);
  if (!clause.has_parameter) parameters = {};
  const std::string sql = fmt::format("SELECT CAST(({}) AS {})", clause.operand_text, clause.type);
  auto plan = co_await planner.plan_query(sql, parameters.types, context);
  if (!plan) {
    plan.error().position = 0;
    co_return std::unexpected(plan.error());
  }
  if (!(*plan)->get_table_dependencies().empty()) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "the operand of AS OF can read system views, but no table");
  }
  CO_ASSIGN_OR_RETURN(const auto stream, co_await (*plan)->start(context, parameters.values));
  CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await stream->fetch_batch());
  if (batch && batch->row_count == 1) co_return batch->columns[0]->get_value(batch->offset);
  co_return make_error(ErrorCode::kFeatureNotSupported,
                       "the operand of AS OF cannot use a set-returning function");
}

Task<Result<HistoryPosition>> evaluate_position(const dialect::AsOfClause& clause,
                                                const StatementContext& context,
                                                const StatementPlanner& planner,
                                                StatementParameters parameters) {
  if (clause.has_parameter && parameters.values.empty())
    co_return context.catalog->get_snapshot()->get_lsn();
  CO_ASSIGN_OR_RETURN(const Value value,
                      co_await evaluate_operand(clause, context, planner, parameters));
  if (is_null(value))
    co_return make_error(ErrorCode::kNullValueNotAllowed, "the operand of AS OF is null");
  const auto number = std::get<std::int64_t>(value);
  if (clause.type.id == TypeId::kTimestampTz) co_return absl::FromUnixMicros(number);
  co_return Lsn{static_cast<std::uint64_t>(std::max<std::int64_t>(number, 0))};
}

}  // namespace

Task<Status> load_past_tables(StatementContext& context, const StatementPlanner& planner,
                              std::string_view sql, StatementParameters parameters) {
  dialect::Arena arena;
  std::vector<const dialect::AsOfClause*> clauses;
  CO_RETURN_IF_ERROR(
      dialect::catch_errors(sql, [&] { clauses = dialect::list_as_of_clauses(sql, arena); }));
  std::map<std::string_view, HistoryPosition> positions;
  if (context.settings->as_of) positions.emplace("", *context.settings->as_of);
  for (const dialect::AsOfClause* clause : clauses) {
    if (positions.contains(clause->text)) continue;
    if (positions.size() == kMaxPositionCount) {
      co_return make_error(ErrorCode::kProgramLimitExceeded,
                           "a statement can have at most {} different AS OF clauses",
                           kMaxPositionCount);
    }
    CO_ASSIGN_OR_RETURN(positions[clause->text],
                        co_await evaluate_position(*clause, context, planner, parameters));
  }
  if (positions.empty()) co_return Status();
  if (context.history == nullptr)
    co_return make_error(ErrorCode::kFeatureNotSupported, "this server has no history");
  PastTables::Snapshots snapshots;
  for (const auto& [text, position] : positions) {
    CO_ASSIGN_OR_RETURN(
        snapshots[std::string(text)],
        co_await context.history->load_snapshot(position, context.settings->replay_timeout,
                                                *context.interruption, context.memory));
  }
  context.past_tables =
      std::make_shared<PastTables>(std::move(snapshots), context.catalog->get_history());
  co_return Status();
}

}  // namespace fenceline
