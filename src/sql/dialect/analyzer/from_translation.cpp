#include <algorithm>
#include <array>
#include <ranges>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

/// Bounds the time that DuckDB takes to order the joins of one query level.
constexpr std::size_t kMaxTableCount = 128;

TranslatedFrom translate_item(const FromItem& item, Scope& outer, const ScopeTables& preceding);

TranslatedFrom apply_alias(TranslatedFrom from, const FromItem& item,
                           const std::string& default_name) {
  ScopeTable& table = *from.tables[0];
  table.name = item.alias.empty() ? default_name : item.alias;
  rename_columns(table.columns, item.column_aliases, table.name);
  return from;
}

TranslatedFrom translate_table(const FromItem& item, Scope& outer) {
  NamedQuery* query = item.schema.empty() ? outer.find_named_query(item.name) : nullptr;
  if (query == nullptr) {
    return bind_relation(resolve_relation(item, RelationUse::kSelect, outer.state), item,
                         outer.state);
  }
  if (!query->is_defined) {
    throw_error_at(item.position, ErrorCode::kInvalidRecursion,
                   "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] "
                   "recursive-term",
                   item.name);
  }
  ++query->reference_count;
  std::vector<ScopeColumn> columns;
  for (const ResultColumn& column : query->columns)
    columns.push_back({column.name, with_type_modifier({"", column.type}, column.type_modifier)});
  return apply_alias(bind_source(query->duckdb_sql, std::move(columns), outer.state), item,
                     item.name);
}

/// Returns a SELECT of the rows of a function, followed by their ordinals.
TranslatedQuery select_function_rows(const FromItem& item, Scope& scope) {
  const Expression& call = item.function;
  if (call.kind != ExpressionKind::kFunction)
    throw_error_at(call.position, ErrorCode::kSyntaxError, "syntax error in FROM");
  if (!returns_set(call.text)) {
    const TypedSql value = resolve_unknown(translate_expression(call, scope));
    return {fmt::format("SELECT {}, CAST(1 AS BIGINT)", value.sql), {{"", value}}};
  }
  const std::vector<TypedSql> arguments = translate_expressions(call.arguments, scope);
  std::vector<TypedSql> arrays;
  if (call.text == "unnest" && arguments.size() > 1) {
    for (const TypedSql& argument : arguments)
      arrays.push_back(call_function(call.text, {argument}, scope.state));
  } else {
    arrays.push_back(call_function(call.text, arguments, scope.state));
  }
  TranslatedQuery query{"SELECT "};
  for (const TypedSql& array : arrays) {
    query.columns.push_back({"", {"", get_element_type(array.type)}});
    query.sql += fmt::format("unnest({}), ", array.sql);
  }
  const DataType& type = query.columns[0].value.type;
  if (call.text == "generate_series" && is_integer(type) && !item.has_ordinality) {
    // DuckDB's table function streams the series, which may therefore have any length.
    const auto get_argument = [&](std::size_t index) {
      return index < arguments.size() ? coerce(arguments[index], kBigintType).sql : "1";
    };
    query.sql =
        fmt::format("SELECT {} FROM generate_series({}, {}, pg_check_step({})) AS series(element)",
                    make_duckdb_cast("series.element", type).sql, get_argument(0), get_argument(1),
                    get_argument(2));
    return query;
  }
  query.sql += item.has_ordinality ? fmt::format("unnest(range(1, greatest(len({})) + 1))",
                                                 fmt::join(get_sql_list(arrays), "), len("))
                                   : "NULL";
  return query;
}

TranslatedFrom translate_function(const FromItem& item, Scope& scope) {
  TranslatedQuery query = select_function_rows(item, scope);
  const bool takes_alias = !item.alias.empty() && query.columns.size() == 1;
  for (ScopeColumn& column : query.columns)
    column.name = takes_alias ? item.alias : item.function.text;
  if (item.has_ordinality) query.columns.push_back({"ordinality", {"", kBigintType}});
  TranslatedFrom from = bind_query(query, scope.state);
  from.tables[0]->is_scalar = query.columns.size() == 1;
  return apply_alias(std::move(from), item, item.function.text);
}

std::vector<ScopeColumn> take_visible_columns(const ScopeTables& tables) {
  std::vector<ScopeColumn> columns;
  for (const auto& table : tables) {
    if (!std::exchange(table->has_visible_columns, false)) continue;
    for (const ScopeColumn& column : table->columns) columns.push_back({column.name, column.value});
  }
  return columns;
}

TypedSql take_using_column(std::vector<ScopeColumn>& columns, const std::string& name,
                           std::string_view side) {
  const auto count = std::ranges::count(columns, name, &ScopeColumn::name);
  if (count != 1) {
    throw_error(count == 0 ? ErrorCode::kUndefinedColumn : ErrorCode::kAmbiguousColumn,
                "column \"{}\" specified in USING clause must appear exactly once in {} table",
                name, side);
  }
  const auto column = std::ranges::find(columns, name, &ScopeColumn::name);
  TypedSql value = std::move(column->value);
  columns.erase(column);
  return value;
}

/// Returns the columns of the join, and appends the equalities of USING or NATURAL to `condition`.
std::vector<ScopeColumn> merge_columns(const FromItem& join, std::vector<ScopeColumn> left,
                                       std::vector<ScopeColumn> right, std::string& condition) {
  std::vector<std::string> names = join.using_columns;
  for (const ScopeColumn& column : left) {
    if (join.is_natural && std::ranges::contains(right, column.name, &ScopeColumn::name))
      names.push_back(column.name);
  }
  std::vector<ScopeColumn> columns;
  for (const std::string& name : names) {
    std::array values{take_using_column(left, name, "left"),
                      take_using_column(right, name, "right")};
    const std::array inputs = values;
    const DataType type = unify_types(values, "JOIN/USING");
    condition += " AND " + make_comparison("=", inputs[0], inputs[1]).sql;
    columns.push_back({name, join.join_kind == JoinKind::kFull
                                 ? with_type_modifier(make_sql(type, "coalesce({}, {})",
                                                               values[0].sql, values[1].sql),
                                                      values[0].type_modifier)
                                 : values[join.join_kind == JoinKind::kRight ? 1 : 0]});
  }
  columns.insert(columns.end(), left.begin(), left.end());
  columns.insert(columns.end(), right.begin(), right.end());
  return columns;
}

bool may_be_lateral(const FromItem& item) {
  return item.is_lateral || item.kind == FromKind::kFunction;
}

/// Whether a LEFT JOIN of DuckDB accepts `term`, which has a subquery and makes `uses`: it reads
/// only the right input, or is a comparison whose subqueries read one input.
bool is_native_join_term(const Expression& term, std::span<const ColumnUse> uses,
                         const ScopeTable& right) {
  const auto is_right = [&](const ColumnUse& use) {
    return std::ranges::any_of(right.columns,
                               [&](const ScopeColumn& column) { return &column == use.column; });
  };
  auto correlated = uses | std::views::filter(&ColumnUse::is_in_subquery);
  return std::ranges::all_of(uses, is_right) ||
         (term.kind == ExpressionKind::kOperator && is_comparison_operator(term.text) &&
          (std::ranges::all_of(correlated, is_right) ||
           std::ranges::none_of(correlated, is_right)));
}

struct JoinCondition {
  std::string sql = "true";
  bool is_native = true;
};

JoinCondition translate_join_condition(const Expression& condition, const ScopeTable& right,
                                       Scope& scope) {
  JoinCondition result;
  std::vector<TypedSql> terms;
  for (const Expression& term : condition.kind == ExpressionKind::kAnd
                                    ? std::span(condition.arguments)
                                    : std::span(&condition, 1)) {
    const std::size_t alias_count = scope.state.alias_count;
    scope.column_uses.clear();
    terms.push_back(coerce_argument(translate_expression(term, scope), kBooleanType, "JOIN/ON"));
    if (scope.state.alias_count > alias_count)
      result.is_native &= is_native_join_term(term, scope.column_uses, right);
  }
  result.sql = join_conditions(terms, "AND").sql;
  return result;
}

TranslatedFrom translate_join(const FromItem& join, Scope& outer, ScopeTables preceding) {
  constexpr std::array<std::string_view, 4> kKeywords = {"INNER", "LEFT", "RIGHT", "FULL"};
  const TranslatedFrom left = translate_item(join.join_inputs[0], outer, preceding);
  preceding.insert(preceding.end(), left.tables.begin(), left.tables.end());
  const std::size_t variable_count = outer.state.variable_count;
  const TranslatedFrom right = translate_item(join.join_inputs[1], outer, preceding);
  const bool is_lateral =
      may_be_lateral(join.join_inputs[1]) && outer.state.variable_count > variable_count;
  Scope scope = outer.make_child(left.tables);
  append_tables(scope.tables, right.tables);
  auto [condition, is_native] =
      join.join_condition ? translate_join_condition(*join.join_condition, *right.tables[0], scope)
                          : JoinCondition();
  const auto result = std::make_shared<ScopeTable>(
      join.alias, merge_columns(join, take_visible_columns(left.tables),
                                take_visible_columns(right.tables), condition));
  rename_columns(result->columns, join.column_aliases, join.alias);
  const bool is_full = join.join_kind == JoinKind::kFull;
  for (const auto& table : left.tables)
    table->is_nullable |= is_full || join.join_kind == JoinKind::kRight;
  for (const auto& table : right.tables)
    table->is_nullable |= is_full || join.join_kind == JoinKind::kLeft;
  // An alias hides the names of the inputs.
  if (!join.alias.empty()) scope.tables.clear();
  scope.tables.push_back(result);
  std::string right_sql = right.sql;
  // DuckDB's outer joins accept few conditions on a LATERAL item. A filter within one may be
  // any condition, but is slower.
  if (join.join_kind == JoinKind::kLeft && !right.alias.empty() && (is_lateral || !is_native)) {
    right_sql = fmt::format("(SELECT * FROM {} WHERE {}) AS {}", right.sql,
                            std::exchange(condition, "true"), right.alias);
  }
  return {fmt::format("({} {} JOIN {} ON {})", left.sql,
                      kKeywords[std::to_underlying(join.join_kind)], right_sql, condition),
          std::move(scope.tables)};
}

/// `preceding` are the tables that a LATERAL item can refer to.
TranslatedFrom translate_item(const FromItem& item, Scope& outer, const ScopeTables& preceding) {
  if (item.kind == FromKind::kTable) return translate_table(item, outer);
  if (item.kind == FromKind::kJoin) return translate_join(item, outer, preceding);
  Scope scope = outer.make_child(may_be_lateral(item) ? preceding : ScopeTables());
  if (item.kind == FromKind::kFunction) return translate_function(item, scope);
  return apply_alias(bind_query(translate_query(*item.subquery, scope), outer.state), item, "");
}

}  // namespace

void append_tables(ScopeTables& tables, const ScopeTables& added) {
  for (const auto& table : added) {
    if (!table->name.empty() && std::ranges::contains(tables, table->name, &ScopeTable::name)) {
      throw_error(ErrorCode::kDuplicateAlias, "table name \"{}\" specified more than once",
                  table->name);
    }
    tables.push_back(table);
  }
  if (tables.size() > kMaxTableCount) {
    throw_error(ErrorCode::kStatementTooComplex, "a query has more than {} FROM items and joins",
                kMaxTableCount);
  }
}

void translate_from(std::span<const FromItem> items, Scope& outer, TranslatedFrom& from) {
  for (const FromItem& item : items) {
    const TranslatedFrom translated = translate_item(item, outer, from.tables);
    append_tables(from.tables, translated.tables);
    from.sql += (from.sql.empty() ? "" : ", ") + translated.sql;
  }
}

TranslatedFrom bind_source(std::string_view source, std::vector<ScopeColumn> columns,
                           StatementState& state) {
  const std::string alias = state.make_alias();
  std::string names;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    names += fmt::format("{}c{}", index == 0 ? "" : ", ", index);
    TypedSql& value = columns[index].value;
    if (!is_unknown(value.type))
      value = with_type_modifier(make_sql(value.type, "{}.c{}", alias, index), value.type_modifier);
  }
  state.count_generated_bytes(source.size() + columns.size() * sizeof(ScopeColumn));
  return {fmt::format("{} AS {}({})", source, alias, names.empty() ? "c0" : names),
          {std::make_shared<ScopeTable>("", std::move(columns))},
          alias};
}

TranslatedFrom bind_query(const TranslatedQuery& query, StatementState& state) {
  return bind_source(fmt::format("({})", query.sql), query.columns, state);
}

TranslatedFrom bind_relation(const Relation& relation, const FromItem& item,
                             StatementState& state) {
  std::vector<ScopeColumn> columns;
  for (const RelationColumn& column : relation.columns) {
    columns.push_back({column.name,
                       with_type_modifier({"", column.type}, get_type_modifier(column.type)),
                       column.is_in_primary_key});
  }
  return apply_alias(bind_source(relation.duckdb_sql, std::move(columns), state), item, item.name);
}

Relation resolve_relation(const FromItem& item, RelationUse use, StatementState& state) {
  Result<Relation> relation = state.context.resolve_relation(item.schema, item.name, use);
  if (!relation) relation.error().position = item.position;
  // In PostgreSQL, ONLY excludes the partitions, and so every row.
  if (relation && relation->is_partitioned && item.has_only_keyword)
    throw_unsupported("ONLY with a partitioned table", item.position);
  return get_or_throw(std::move(relation));
}

void rename_columns(std::span<ScopeColumn> columns, std::span<const std::string> names,
                    std::string_view table_name) {
  if (names.size() > columns.size()) {
    throw_error(ErrorCode::kInvalidColumnReference,
                "table \"{}\" has {} columns available but {} columns specified", table_name,
                columns.size(), names.size());
  }
  for (std::size_t index = 0; index < names.size(); ++index) columns[index].name = names[index];
}

}  // namespace fenceline::dialect
