#include "sql/dialect/analyzer/scope.h"

#include <algorithm>
#include <array>

namespace fenceline::dialect {
namespace {

bool is_searched(const ScopeTable& table, std::string_view qualifier) {
  return qualifier.empty() ? table.has_visible_columns : table.name == qualifier;
}

const ScopeColumn* find_column(const ScopeTables& tables, const Expression& reference) {
  const ScopeColumn* found = nullptr;
  for (const auto& table : tables) {
    if (!is_searched(*table, reference.qualifier)) continue;
    for (const ScopeColumn& column : table->columns) {
      if (column.name != reference.text) continue;
      if (std::exchange(found, &column) != nullptr) {
        throw_error_at(reference.position, ErrorCode::kAmbiguousColumn,
                       "column reference \"{}\" is ambiguous", reference.text);
      }
      table->is_read = true;
    }
    if (found == nullptr && !reference.qualifier.empty()) {
      throw_error_at(reference.position, ErrorCode::kUndefinedColumn, "column {}.{} does not exist",
                     reference.qualifier, reference.text);
    }
  }
  return found;
}

[[noreturn]] void throw_missing_table(const Expression& reference) {
  throw_error_at(reference.position, ErrorCode::kUndefinedTable,
                 "missing FROM-clause entry for table \"{}\"", reference.qualifier);
}

}  // namespace

std::string_view format_as(Clause clause) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"the select list", "HAVING", "window function calls", "aggregate function calls", "FROM",
       "WHERE", "GROUP BY", "LIMIT", "VALUES", "SET or RETURNING"});
  return kNames[std::to_underlying(clause)];
}

void StatementState::count_generated_bytes(std::size_t byte_count) {
  // A byte is counted once for every construct that contains it.
  constexpr std::size_t kUsualNestingDepth = 8;
  check_sql_length(byte_count, max_sql_length);
  check_sql_length((generated_byte_count += byte_count) / kUsualNestingDepth);
}

TypedSql Scope::resolve_column(const Expression& reference) {
  for (Scope* scope = this; scope != nullptr; scope = scope->parent) {
    if (const ScopeColumn* column = find_column(scope->tables, reference)) {
      if (scope->clause == Clause::kFrom) scope->column_uses.push_back({column, scope != this});
      return scope->use_column(*column, reference.position);
    }
    ++scope->outer_reference_count;
  }
  if (!reference.qualifier.empty()) throw_missing_table(reference);
  if (std::ranges::contains(tables, reference.text, &ScopeTable::name)) {
    throw_unsupported("a whole-row reference", reference.position);
  }
  throw_error_at(reference.position, ErrorCode::kUndefinedColumn, "column \"{}\" does not exist",
                 reference.text);
}

std::optional<WholeRow> Scope::resolve_whole_row(const Expression& reference) {
  const bool is_name = reference.kind == ExpressionKind::kColumn && reference.qualifier.empty();
  if (!is_name && reference.kind != ExpressionKind::kStar) return std::nullopt;
  for (const Scope* scope = this; is_name && scope != nullptr; scope = scope->parent) {
    if (scope->has_column(reference.text)) return std::nullopt;
  }
  const std::string& name = is_name ? reference.text : reference.qualifier;
  for (Scope* scope = this; scope != nullptr; scope = scope->parent) {
    const auto table = std::ranges::find(scope->tables, name, &ScopeTable::name);
    if (table == scope->tables.end()) {
      ++scope->outer_reference_count;
      continue;
    }
    if ((*table)->is_scalar) return std::nullopt;
    (*table)->is_read = true;
    WholeRow row{(*table)->columns, {"true", kBooleanType}};
    for (ScopeColumn& column : row.columns)
      column.value = scope->use_column(column, reference.position);
    if (!(*table)->is_nullable) return row;
    const auto key = std::ranges::find_if(row.columns, &ScopeColumn::is_in_primary_key);
    if (key == row.columns.end()) {
      throw_unsupported("a whole row without a primary key on the nullable side of an outer join",
                        reference.position);
    }
    row.is_present = make_sql(kBooleanType, "({} IS NOT NULL)", key->value.sql);
    return row;
  }
  return std::nullopt;
}

bool Scope::has_column(std::string_view name) const {
  return std::ranges::any_of(tables, [&](const auto& table) {
    return table->has_visible_columns &&
           std::ranges::contains(table->columns, name, &ScopeColumn::name);
  });
}

std::vector<ScopeColumn> Scope::expand_star(const Expression& star) {
  std::vector<ScopeColumn> columns;
  bool has_table = false;
  for (const auto& table : tables) {
    if (!is_searched(*table, star.qualifier)) continue;
    has_table = table->is_read = true;
    columns.insert(columns.end(), table->columns.begin(), table->columns.end());
  }
  if (has_table) return columns;
  if (!star.qualifier.empty()) throw_missing_table(star);
  throw_error_at(star.position, ErrorCode::kSyntaxError,
                 "SELECT * with no tables specified is not valid");
}

TypedSql Scope::use_column(const ScopeColumn& column, std::uint32_t position) {
  ++state.variable_count;
  ++local_reference_count;
  if (clause == Clause::kLimit) {
    throw_error_at(position, ErrorCode::kInvalidColumnReference,
                   "argument of LIMIT or OFFSET must not contain variables");
  }
  TypedSql value = column.value;
  if (clause <= Clause::kWindow && !match_grouped_expression(value) && !grouping_error) {
    grouping_error = {ErrorCode::kGroupingError,
                      fmt::format("column \"{}\" must appear in the GROUP BY clause or be used in "
                                  "an aggregate function",
                                  column.name),
                      "", position};
  }
  return value;
}

bool Scope::match_grouped_expression(TypedSql& value) const {
  const auto match = std::ranges::find(grouped_expressions, value.sql, &GroupedExpression::sql);
  if (match == grouped_expressions.end()) return false;
  value = with_type_modifier({match->grouped_sql, value.type}, value.type_modifier);
  return true;
}

std::size_t Scope::count_enclosing_levels() const {
  const std::size_t outer_count = parent != nullptr ? parent->count_enclosing_levels() : 0;
  return outer_count + (clause != Clause::kFrom || !tables.empty() ? 1 : 0);
}

NamedQuery* Scope::find_named_query(std::string_view name) {
  const auto query = std::ranges::find(named_queries, name, &NamedQuery::name);
  NamedQuery* found = query != named_queries.end() ? &*query : nullptr;
  if (found == nullptr && parent != nullptr) found = parent->find_named_query(name);
  if (found != nullptr && found->is_correlated) ++outer_reference_count;
  return found;
}

}  // namespace fenceline::dialect
