#include "sql/dialect/statement_translation.h"

#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline {
namespace {

using namespace dialect;

/// Some constructs repeat their operands, so nesting them expands a short statement exponentially.
constexpr std::size_t kBaseSqlLength = std::size_t{1} << 20;
constexpr std::size_t kMaxExpansionFactor = 64;

std::vector<RequiredValue> find_required_values(const BoundQuery& query) {
  std::vector<RequiredValue> values;
  if (query.from.size() != 1 || query.from[0]->kind != BoundFromKind::kTable) return values;
  for (const Bound term : get_conjuncts(query.where)) {
    if (term->kind != BoundKind::kComparison || term->name != "=") continue;
    const Bound column = strip_implicit_cast(term->arguments[0]);
    const Bound operand = strip_implicit_cast(term->arguments[1]);
    if (column->kind != BoundKind::kColumn || !is_string(operand->type)) continue;
    const std::string name(query.from[0]->relation->columns[column->index].name);
    if (operand->kind == BoundKind::kParameter) values.push_back({name, operand->index});
    if (operand->kind == BoundKind::kConstant && !is_null(*operand->value))
      values.push_back({name, std::get<std::string>(*operand->value)});
  }
  return values;
}

std::vector<RequiredBound> find_required_bounds(const BoundQuery& query) {
  std::vector<RequiredBound> bounds;
  if (query.from.size() != 1 || query.from[0]->kind != BoundFromKind::kTable) return bounds;
  for (const Bound term : get_conjuncts(query.where)) {
    if (term->kind != BoundKind::kComparison) continue;
    const Bound column = term->arguments[0];
    const Bound operand = strip_implicit_cast(term->arguments[1]);
    const bool is_comparable =
        column->type.id == TypeId::kBigint
            ? is_integer(operand->type)
            : column->type.id == TypeId::kTimestampTz && operand->type.id == TypeId::kTimestampTz;
    if (column->kind != BoundKind::kColumn || !is_comparable) continue;
    RequiredBound bound{std::string(query.from[0]->relation->columns[column->index].name),
                        term->name == "=" || term->name == ">" || term->name == ">=",
                        term->name == "=" || term->name == "<" || term->name == "<="};
    if (operand->kind == BoundKind::kParameter) {
      bound.value = std::size_t{operand->index};
    } else if (operand->kind == BoundKind::kConstant &&
               std::holds_alternative<std::int64_t>(*operand->value)) {
      bound.value = std::get<std::int64_t>(*operand->value);
    } else {
      continue;
    }
    bounds.push_back(std::move(bound));
  }
  return bounds;
}

bool is_row_local(const BoundStatement& statement) {
  const auto has_subquery = [](Bound expression) { return expression->flags.has_subquery; };
  const BoundQuery* query = statement.query;
  const BoundChange* change = statement.change;
  const Bound where = query != nullptr ? query->where : change->where;
  if (statement.reads_catalog ||
      (where != nullptr && (has_subquery(where) || where->flags.is_volatile))) {
    return false;
  }
  if (query != nullptr) {
    return query->from.size() == 1 && query->from[0]->kind == BoundFromKind::kTable &&
           query->limit == nullptr && query->offset == nullptr &&
           std::ranges::none_of(query->outputs, has_subquery, &BoundOutput::expression);
  }
  // INSERT and MERGE have a FROM item.
  return change->from.empty() && change->assigned_subqueries.empty() &&
         std::ranges::none_of(change->actions[0].new_row, has_subquery) &&
         std::ranges::none_of(change->returning, has_subquery, &BoundOutput::expression);
}

}  // namespace

Result<TranslatedStatement> translate_statement(const BoundStatement& statement,
                                                std::size_t max_length) {
  PrintedQuery query;
  std::optional<std::size_t> limit_position;
  SequenceCallOrder call_order;
  RETURN_IF_ERROR(catch_errors(statement.text, [&] {
    Printer printer{
        statement,
        std::min(max_length, kBaseSqlLength + kMaxExpansionFactor * statement.text.size()),
        max_length};
    query = statement.query != nullptr ? print_query(*statement.query, printer)
                                       : print_change(*statement.change, printer);
    printer.count_printed_bytes(query.sql.size());
    if (printer.limit_size) limit_position = query.sql.size() - *printer.limit_size;
    mark_guarded_calls(printer);
    call_order = std::move(printer.sequence_call_order);
  }));
  TranslatedStatement result{statement.kind, statement.explain_mode, std::move(query.sql),
                             statement.parameter_types, statement.get_result_columns()};
  for (const auto& [column, printed] : std::views::zip(result.result_columns, query.columns))
    column.type = printed.type;
  result.limit_position = limit_position;
  if (statement.locks_rows) result.row_lock = statement.row_lock;
  result.reads_catalog = statement.reads_catalog;
  result.sequences = statement.sequences;
  result.sequence_call_order = std::move(call_order);
  result.is_row_local = is_row_local(statement);
  if (const BoundChange* change = statement.change) {
    result.has_conflict_clause = change->on_conflict.has_value();
    result.skips_conflicts = change->on_conflict && change->conflict_columns.empty();
    result.has_row_ids = statement.kind != RelationUse::kInsert ||
                         (change->on_conflict && change->on_conflict->kind);
  } else {
    result.is_volatile = statement.query->is_volatile;
    result.has_order_by = !statement.query->order_by.empty();
    result.has_set_returning_call = std::ranges::any_of(
        statement.query->outputs,
        [](const BoundOutput& output) { return output.expression->flags.has_unnest; });
    result.required_values = find_required_values(*statement.query);
    result.required_bounds = find_required_bounds(*statement.query);
  }
  return result;
}

}  // namespace fenceline
