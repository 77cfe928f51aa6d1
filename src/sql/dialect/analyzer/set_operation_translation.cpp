#include <algorithm>
#include <array>
#include <ranges>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

std::string_view get_keyword(const Query& operation) {
  return operation.kind == QueryKind::kUnion       ? "UNION"
         : operation.kind == QueryKind::kIntersect ? "INTERSECT"
                                                   : "EXCEPT";
}

/// A query as a FROM item.
struct KeyedInput {
  KeyedInput(const TranslatedQuery& query, StatementState& state) : from(bind_query(query, state)) {
    for (const ScopeColumn& column : get_columns()) keys.push_back(make_sort_key(column.value));
  }
  const std::vector<ScopeColumn>& get_columns() const { return from.tables[0]->columns; }

  TranslatedFrom from;
  std::vector<std::string> keys;
};

/// Appends a column that numbers the duplicates of each row.
TranslatedQuery number_duplicates(const TranslatedQuery& query, StatementState& state) {
  const KeyedInput input(query, state);
  std::vector<ScopeColumn> columns = input.get_columns();
  columns.push_back({"", make_sql(kBigintType, "row_number() OVER (PARTITION BY {})",
                                  fmt::join(input.keys, ", "))});
  return {fmt::format("SELECT {} FROM {}", format_select_list(columns), input.from.sql), columns};
}

/// Computes INTERSECT or EXCEPT as a semijoin or an antijoin on the sort keys.
std::string join_on_keys(const Query& operation, const TranslatedQuery& left,
                         const TranslatedQuery& right, StatementState& state) {
  const KeyedInput kept(number_duplicates(left, state), state);
  const KeyedInput other(number_duplicates(right, state), state);
  std::vector<std::string> conditions;
  for (const auto& [left_key, right_key] : std::views::zip(kept.keys, other.keys)) {
    conditions.push_back(fmt::format("({} IS NOT DISTINCT FROM {})", left_key, right_key));
  }
  return fmt::format("SELECT {} FROM {} {} JOIN {} ON {}{}",
                     format_select_list(std::span(kept.get_columns()).first(left.columns.size())),
                     kept.from.sql, operation.kind == QueryKind::kIntersect ? "SEMI" : "ANTI",
                     other.from.sql, fmt::join(conditions, " AND "),
                     operation.is_distinct ? fmt::format(" WHERE {} = 1", kept.keys.back()) : "");
}

}  // namespace

TranslatedQuery combine_queries(const Query& operation, const TranslatedQuery& left,
                                const TranslatedQuery& right, StatementState& state) {
  const std::string_view keyword = get_keyword(operation);
  if (left.columns.size() != right.columns.size()) {
    throw_error(ErrorCode::kSyntaxError, "each {} query must have the same number of columns",
                keyword);
  }
  std::vector<DataType> types;
  for (const auto& [left_column, right_column] : std::views::zip(left.columns, right.columns)) {
    std::array values{left_column.value, right_column.value};
    // A typed literal is read from the input's column, whose type does not depend on the value.
    for (TypedSql& value : values) {
      if (!is_unknown(value.type)) value.literal.reset();
    }
    types.push_back(choose_common_type(values, keyword));
  }
  TranslatedQuery result = coerce_outputs(left, types, state);
  const TranslatedQuery second = coerce_outputs(right, types, state);
  for (std::size_t index = 0; index < types.size(); ++index) {
    result.columns[index].value.type_modifier = find_common_type_modifier(
        std::array{left.columns[index].value, right.columns[index].value});
  }
  const bool needs_keys = std::ranges::any_of(types, needs_sort_key);
  if (needs_keys && operation.kind != QueryKind::kUnion) {
    result.sql = join_on_keys(operation, result, second, state);
    return result;
  }
  result.sql = fmt::format("({}) {} {}({})", result.sql, keyword,
                           operation.is_distinct && !needs_keys ? "" : "ALL ", second.sql);
  state.count_generated_bytes(second.sql.size());
  if (!operation.is_distinct || !needs_keys) return result;
  const KeyedInput all(result, state);
  result.sql = fmt::format("SELECT DISTINCT ON ({}) {} FROM {}", fmt::join(all.keys, ", "),
                           format_select_list(all.get_columns()), all.from.sql);
  return result;
}

TranslatedQuery coerce_outputs(const TranslatedQuery& query, std::span<const DataType> types,
                               StatementState& state) {
  const auto get_type = [](const ScopeColumn& column) { return column.value.type; };
  if (std::ranges::equal(query.columns, types, {}, get_type)) return query;
  const TranslatedFrom from = bind_query(query, state);
  std::vector<ScopeColumn>& columns = from.tables[0]->columns;
  for (const auto& [column, type] : std::views::zip(columns, types))
    column.value = coerce(column.value, type);
  return {fmt::format("SELECT {} FROM {}", format_select_list(columns), from.sql), columns};
}

}  // namespace fenceline::dialect
