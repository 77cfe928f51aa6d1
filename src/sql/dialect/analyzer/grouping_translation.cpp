#include <algorithm>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

using KeyTranslator = std::function<TypedSql(const Expression&)>;

constexpr std::size_t kMaxGroupingSetCount = 4096;
constexpr std::size_t kMaxCubeSize = 12;

std::size_t count_grouping_sets(const GroupingItem& item) {
  switch (item.kind) {
    case GroupingKind::kExpressions:
      return 1;
    case GroupingKind::kRollup:
      return item.items.size() + 1;
    case GroupingKind::kCube:
      if (item.items.size() > kMaxCubeSize) {
        throw_error(ErrorCode::kTooManyColumns, "CUBE is limited to {} elements", kMaxCubeSize);
      }
      return std::size_t{1} << item.items.size();
    default:
      return std::ranges::fold_left(
          item.items, std::size_t{0},
          [](std::size_t sum, const GroupingItem& set) { return sum + count_grouping_sets(set); });
  }
}

std::string add_key(const TypedSql& value, bool has_grouping_sets, Scope& scope) {
  GroupedExpression grouped{value.sql, make_sort_key(value), value.sql};
  if (needs_sort_key(value.type)) {
    grouped.grouped_sql = has_grouping_sets
                              ? fmt::format("CASE WHEN GROUPING({}) = 0 THEN first({}) END",
                                            grouped.key_sql, value.sql)
                              : fmt::format("first({})", value.sql);
  }
  return scope.grouped_expressions.emplace_back(std::move(grouped)).key_sql;
}

std::string translate_item(const GroupingItem& item, bool has_grouping_sets, Scope& scope,
                           const KeyTranslator& translate_key) {
  constexpr std::array<std::string_view, 4> kKeywords = {"", "ROLLUP ", "CUBE ", "GROUPING SETS "};
  std::vector<std::string> parts;
  for (const Expression& expression : item.expressions) {
    const std::size_t local_count = scope.local_reference_count;
    const std::size_t outer_count = scope.outer_reference_count;
    parts.push_back(add_key(translate_key(expression), has_grouping_sets, scope));
    // DuckDB does not replace such a key with NULL in the sets that omit it.
    if (has_grouping_sets && scope.local_reference_count == local_count &&
        scope.outer_reference_count > outer_count)
      throw_unsupported("a column of an outer query in a grouping set", expression.position);
  }
  for (const GroupingItem& inner : item.items) {
    parts.push_back(translate_item(inner, has_grouping_sets, scope, translate_key));
  }
  return fmt::format("{}({})", kKeywords[std::to_underlying(item.kind)], fmt::join(parts, ", "));
}

/// Grouping by the primary key of a table determines its other columns. One that occurs in another
/// of `keys` becomes a key too, since that key is recognized by its text.
void add_dependent_columns(const ScopeTable& table, Scope& scope, std::vector<std::string>& keys) {
  const auto is_grouped = [&](const ScopeColumn& column) {
    return std::ranges::contains(scope.grouped_expressions, column.value.sql,
                                 &GroupedExpression::sql);
  };
  const bool has_whole_key = std::ranges::any_of(table.columns, &ScopeColumn::is_in_primary_key) &&
                             std::ranges::all_of(table.columns, [&](const ScopeColumn& column) {
                               return !column.is_in_primary_key || is_grouped(column);
                             });
  if (!has_whole_key) return;
  for (const ScopeColumn& column : table.columns) {
    if (is_grouped(column)) continue;
    const std::string& sql = column.value.sql;
    const bool is_key =
        std::ranges::any_of(keys, [&](const std::string& key) { return key.contains(sql); });
    if (is_key) keys.push_back(sql);
    scope.grouped_expressions.push_back({sql, "", is_key ? sql : fmt::format("first({})", sql)});
  }
}

}  // namespace

std::string translate_group_by(std::span<const GroupingItem> items, Scope& scope,
                               const KeyTranslator& translate_key) {
  if (items.empty()) return "";
  std::size_t set_count = 1;
  for (const GroupingItem& item : items) {
    if ((set_count *= count_grouping_sets(item)) > kMaxGroupingSetCount) {
      throw_error(ErrorCode::kStatementTooComplex, "too many grouping sets present (maximum {})",
                  kMaxGroupingSetCount);
    }
  }
  std::vector<std::string> parts;
  for (const GroupingItem& item : items)
    parts.push_back(translate_item(item, set_count > 1, scope, translate_key));
  for (const auto& table : scope.tables) {
    if (set_count == 1) add_dependent_columns(*table, scope, parts);
  }
  return fmt::format(" GROUP BY {}", fmt::join(parts, ", "));
}

TypedSql translate_grouping_call(const Expression& call, Scope& scope) {
  constexpr std::size_t kMaxArgumentCount = 31;
  if (call.arguments.empty() || call.arguments.size() > kMaxArgumentCount) {
    throw_error_at(call.position, ErrorCode::kSyntaxError, "GROUPING must have 1 to {} arguments",
                   kMaxArgumentCount);
  }
  std::vector<std::string> keys;
  for (const Expression& argument : call.arguments) {
    const TypedSql value = translate_in_clause(argument, scope, Clause::kGroupBy);
    const auto grouped =
        std::ranges::find(scope.grouped_expressions, value.sql, &GroupedExpression::sql);
    if (scope.clause > Clause::kWindow || grouped == scope.grouped_expressions.end() ||
        grouped->key_sql.empty()) {
      throw_error_at(
          argument.position, ErrorCode::kGroupingError,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    keys.push_back(grouped->key_sql);
  }
  // In a correlated subquery without input rows, DuckDB gives NULL for the empty grouping set.
  return make_duckdb_cast(fmt::format("coalesce(GROUPING({}), {})", fmt::join(keys, ", "),
                                      (std::int64_t{1} << keys.size()) - 1),
                          kIntegerType);
}

}  // namespace fenceline::dialect
