#include <algorithm>
#include <ranges>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/translation.h"
#include "sql/dialect/parser/query_cursor.h"

namespace fenceline::dialect {
namespace {

/// The time that DuckDB takes to plan doubles with each level of subqueries that may be correlated.
constexpr std::size_t kMaxSubqueryDepth = 10;

void check_subquery_depth(const Scope& outer) {
  if (outer.count_enclosing_levels() <= kMaxSubqueryDepth) return;
  throw_error(ErrorCode::kStatementTooComplex,
              "subqueries in expressions or LATERAL are nested more than {} levels deep",
              kMaxSubqueryDepth);
}

/// DuckDB takes far longer to plan a value of a VALUES list than to read an element of an array.
constexpr std::size_t kMinColumnarRowCount = 16;

/// Yields the constants in the column `index` of `rows`, one for each row.
TypedSql unnest_column(const std::vector<std::vector<TypedSql>>& rows, std::size_t index) {
  const DataType& type = rows[0][index].type;
  const auto values =
      rows | std::views::transform([&](const auto& row) -> const TypedSql& { return row[index]; });
  std::vector<ArrayElement> texts;
  for (const TypedSql& value : values) {
    if (!value.input_text)
      return make_sql(type, "unnest([{}])",
                      fmt::join(values | std::views::transform(&TypedSql::sql), ", "));
    texts.push_back(*value.input_text);
  }
  return make_input(
      make_sql(kTextType, "unnest(pg_split_array({}))", quote_string(join_array_text(texts))),
      type);
}

TranslatedQuery translate_values(const Query& query, Scope& outer) {
  Scope scope = outer.make_child();
  scope.clause = Clause::kValues;
  const std::size_t variable_count = scope.state.variable_count;
  std::vector<std::vector<TypedSql>> rows;
  for (const std::vector<Expression>& row : query.rows)
    rows.push_back(translate_expressions(row, scope));
  check_row_lengths(query);
  for (std::size_t index = 0; index < rows[0].size(); ++index) {
    std::vector<TypedSql> column;
    for (auto& row : rows) column.push_back(std::move(row[index]));
    unify_types(column, "VALUES");
    for (std::size_t row = 0; row < rows.size(); ++row) rows[row][index] = std::move(column[row]);
  }
  return make_values_query(rows, scope.state.variable_count == variable_count);
}

void define_columns(NamedQuery& named, std::vector<ScopeColumn> columns, const CommonTable& table) {
  rename_columns(columns, table.column_aliases, table.name);
  named.columns.clear();
  for (const ScopeColumn& column : columns)
    named.columns.push_back({column.name, column.value.type, column.value.type_modifier});
  named.is_defined = true;
}

/// Translates a UNION whose second input may refer to `named`.
TranslatedQuery translate_recursive_union(const CommonTable& table, NamedQuery& named,
                                          Scope& scope) {
  const Query& query = *table.query;
  const TranslatedQuery first = translate_query(query.inputs[0], scope);
  // The scale of a numeric can change in each iteration. Only UNION needs to compare the rows.
  std::vector<DataType> types;
  for (const ScopeColumn& column : first.columns) {
    types.push_back(query.is_distinct ? column.value.type : get_base_type(column.value.type));
  }
  TranslatedQuery result = coerce_outputs(first, types, scope.state);
  define_columns(named, result.columns, table);
  const TranslatedQuery second = translate_query(query.inputs[1], scope, UntypedOutputs::kKeep);
  const TranslatedQuery combined = combine_queries(query, first, second, scope.state);
  if (named.reference_count == 0) return sort_and_limit(combined, query, scope);
  if (named.reference_count > 1) {
    throw_error(ErrorCode::kInvalidRecursion,
                "recursive reference to query \"{}\" must not appear more than once", table.name);
  }
  if (!query.order_by.empty() || query.limit || query.offset)
    throw_unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
  for (std::size_t index = 0; index < types.size(); ++index) {
    const DataType& type = combined.columns[index].value.type;
    if (get_base_type(type) != get_base_type(types[index])) {
      throw_error(
          ErrorCode::kDatatypeMismatch,
          "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
          table.name, index + 1, get_base_type(types[index]), get_base_type(type));
    }
    if (query.is_distinct && (needs_sort_key(type) || type != types[index])) {
      throw_unsupported("a recursive UNION without ALL of intervals or computed numerics");
    }
  }
  result.sql = fmt::format("({}) UNION {}({})", result.sql, query.is_distinct ? "" : "ALL ",
                           coerce_outputs(second, types, scope.state).sql);
  return result;
}

TranslatedQuery translate_body(const Query& query, Scope& scope, UntypedOutputs untyped_outputs) {
  if (query.kind == QueryKind::kSelect) return translate_select(query, scope, untyped_outputs);
  if (query.kind == QueryKind::kValues)
    return sort_and_limit(translate_values(query, scope), query, scope);
  const TranslatedQuery left = translate_query(query.inputs[0], scope, UntypedOutputs::kKeep);
  const TranslatedQuery right = translate_query(query.inputs[1], scope, UntypedOutputs::kKeep);
  return sort_and_limit(combine_queries(query, left, right, scope.state), query, scope);
}

}  // namespace

TranslatedQuery translate_query(const Query& query, Scope& outer, UntypedOutputs untyped_outputs) {
  check_subquery_depth(outer);
  Scope scope = outer.make_child();
  const std::string with = translate_with(query.with, scope);
  TranslatedQuery result = translate_body(query, scope, untyped_outputs);
  result.sql.insert(0, with);
  // DuckDB runs it once for each distinct value of its parameters, so rows would share a value.
  if (scope.outer_reference_count > 0 && is_volatile(result.sql))
    throw_unsupported("a volatile function in a correlated subquery");
  return result;
}

std::string translate_with(const WithClause& with, Scope& scope) {
  check_nesting_depth(with.tables.size());
  std::vector<std::string> definitions;
  for (const CommonTable& table : with.tables) {
    if (std::ranges::contains(scope.named_queries, table.name, &NamedQuery::name)) {
      throw_error(ErrorCode::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                  table.name);
    }
    const NamedQuery declaration{
        .name = table.name, .duckdb_sql = scope.state.make_alias(), .is_defined = false};
    if (with.is_recursive) scope.named_queries.push_back(declaration);
    const bool may_recurse = with.is_recursive && table.query->kind == QueryKind::kUnion;
    const std::size_t outer_reference_count = scope.outer_reference_count;
    Scope inner = scope.make_child();
    const std::string inner_with = may_recurse ? translate_with(table.query->with, inner) : "";
    const TranslatedQuery query =
        may_recurse ? translate_recursive_union(table, scope.named_queries.back(), inner)
                    : translate_query(*table.query, scope);
    if (!with.is_recursive) scope.named_queries.push_back(declaration);
    NamedQuery& named = scope.named_queries.back();
    define_columns(named, query.columns, table);
    std::string body = fmt::format("({}{})", inner_with, query.sql);
    // DuckDB keeps the duplicates of a UNION that could recurse but does not.
    if (with.is_recursive && named.reference_count == 0)
      body = fmt::format("(SELECT * FROM {})", body);
    std::string definition = fmt::format("{} AS {}", named.duckdb_sql, body);
    // DuckDB misreads a named query of a correlated subquery from a nested subquery, so each
    // reference gets a copy. A volatile query must run only once.
    named.is_correlated = scope.outer_reference_count > outer_reference_count;
    if (scope.count_enclosing_levels() == 0 || is_volatile(body)) {
      definitions.push_back(std::move(definition));
      continue;
    }
    named.duckdb_sql =
        named.reference_count == 0
            ? body
            : fmt::format("(WITH RECURSIVE {} SELECT * FROM {})", definition, named.duckdb_sql);
  }
  if (definitions.empty()) return "";
  return fmt::format("WITH {}{} ", with.is_recursive ? "RECURSIVE " : "",
                     fmt::join(definitions, ", "));
}

void check_row_lengths(const Query& values) {
  for (const std::vector<Expression>& row : values.rows) {
    if (row.size() != values.rows[0].size()) {
      throw_error_at(row[0].position, ErrorCode::kSyntaxError,
                     "VALUES lists must all be the same length");
    }
  }
  if (values.rows[0].size() > kMaxResultColumnCount) {
    throw_error(ErrorCode::kTooManyColumns, "VALUES lists can have at most {} entries",
                kMaxResultColumnCount);
  }
}

TranslatedQuery make_values_query(const std::vector<std::vector<TypedSql>>& rows,
                                  bool is_constant) {
  TranslatedQuery query;
  for (const TypedSql& value : rows[0]) {
    query.columns.push_back({fmt::format("column{}", query.columns.size() + 1), value});
  }
  const bool is_columnar = is_constant && rows.size() >= kMinColumnarRowCount;
  for (std::size_t index = 0; is_columnar && index < rows[0].size(); ++index) {
    query.columns[index].value =
        with_type_modifier(unnest_column(rows, index), rows[0][index].type_modifier);
  }
  if (rows.size() == 1 || is_columnar) {
    query.sql = "SELECT " + format_select_list(query.columns);
    return query;
  }
  for (const std::vector<TypedSql>& row : rows) {
    query.sql += fmt::format("{}({})", query.sql.empty() ? "VALUES " : ", ",
                             fmt::join(get_sql_list(row), ", "));
  }
  return query;
}

}  // namespace fenceline::dialect
