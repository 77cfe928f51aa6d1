#include "sql/engine/write/values_list.h"

#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/type_rules.h"
#include "sql/query/lexer.h"

namespace fenceline {
namespace {

using dialect::Bound;
using dialect::BoundKind;

/// Defaults and repeated parameters can make the rows much larger than the statement.
constexpr std::size_t kMaxCellCount = std::size_t{1} << 20;

/// Returns the constant or parameter that `value` is, or whose text it reads as its type; or null.
Bound find_operand(Bound value) {
  const DataType& type = value->type;
  while (value->kind == BoundKind::kCast) {
    const bool keeps_value = value->type == type || value->type == DataType{type.id} ||
                             value->type == dialect::kTextType;
    value = value->arguments[0];
    if (!keeps_value || !dialect::converts_through_text(value->type, type)) return nullptr;
  }
  return value->kind == BoundKind::kConstant || value->kind == BoundKind::kParameter ? value
                                                                                     : nullptr;
}

}  // namespace

bool is_values_insert(const dialect::BoundStatement& statement) {
  if (statement.kind != RelationUse::kInsert || statement.explain_mode != ExplainMode::kNone)
    return false;
  const dialect::BoundChange& change = *statement.change;
  const dialect::BoundQuery& values = *change.from[0]->subquery;
  const auto is_simple = [](Bound value) { return find_operand(value) != nullptr; };
  return change.with.empty() && !change.on_conflict && change.returning.empty() &&
         change.generated_values.empty() && values.form == dialect::QueryForm::kValues &&
         values.with.empty() && values.order_by.empty() && values.limit == nullptr &&
         values.offset == nullptr &&
         std::ranges::all_of(
             change.actions[0].new_row,
             [&](Bound value) { return value->kind == BoundKind::kColumn || is_simple(value); }) &&
         std::ranges::all_of(values.rows | std::views::join, is_simple);
}

std::optional<RowBatch> make_inserted_rows(const dialect::BoundStatement& statement,
                                           std::span<const Value> parameters,
                                           const FormatOptions& options) {
  const std::vector<Bound>& new_row = statement.change->actions[0].new_row;
  const auto& rows = statement.change->from[0]->subquery->rows;
  if (rows.size() * new_row.size() > kMaxCellCount) return std::nullopt;
  std::vector<ColumnVector> columns;
  for (const Bound value : new_row) columns.emplace_back(value->type.get_physical_type());
  std::size_t text_size = 0;
  for (const std::span<const Bound> row : rows) {
    for (const auto& [column, expression] : std::views::zip(columns, new_row)) {
      const DataType& type = expression->type;
      const Bound operand = find_operand(
          expression->kind == BoundKind::kColumn ? row[expression->index] : expression);
      const Value& value =
          operand->kind == BoundKind::kParameter ? parameters[operand->index] : *operand->value;
      const std::size_t initial_size = column.bytes.size();
      if (operand->type == type || is_null(value)) {
        column.append_value(value);
      } else if (!append_parsed_text(column, type, format_text(operand->type, value, options),
                                     options)) {
        return std::nullopt;
      }
      text_size += column.bytes.size() - initial_size;
      if (text_size > kMaxStatementLength) return std::nullopt;
    }
  }
  return make_row_batch(std::move(columns));
}

}  // namespace fenceline
