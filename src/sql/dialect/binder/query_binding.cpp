#include <algorithm>
#include <ranges>

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/binder/with_order.h"
#include "sql/dialect/parser/query_cursor.h"

namespace fenceline::dialect {
namespace {

/// The time that DuckDB takes to plan doubles with each level of subqueries that may be correlated.
constexpr std::size_t kMaxSubqueryDepth = 10;

/// Creates a query and its scope, binds its WITH clause, and lets `bind_body` fill in the rest.
BoundQuery* create_query(const Query& query, Scope& outer, auto bind_body) {
  Binder& binder = outer.binder;
  const std::size_t volatile_call_count = binder.volatile_call_count;
  binder.add_cost(1);
  auto* bound = binder.arena.create_object<BoundQuery>();
  bound->form = query.kind;
  bound->source = binder.create_source();
  bound->is_distinct = query.is_distinct;
  bound->depth = outer.count_enclosing_levels();
  if (bound->depth > kMaxSubqueryDepth) {
    throw_error(ErrorCode::kStatementTooComplex,
                "subqueries in expressions or LATERAL are nested more than {} levels deep",
                kMaxSubqueryDepth);
  }
  Scope scope{binder, &outer, bound};
  bound->with = bind_with(query.with, scope);
  bind_body(scope);
  bound->is_volatile = binder.volatile_call_count > volatile_call_count;
  // PostgreSQL calls a function only for the rows that LIMIT reaches, but DuckDB for whole chunks.
  if (bound->limit != nullptr && !bound->from.empty() &&
      (has_effect(bound->where, EffectKind::kSessionOrLock) ||
       has_output_with_effect(*bound, EffectKind::kSessionOrLock))) {
    throw_error(ErrorCode::kFeatureNotSupported,
                "a query with LIMIT cannot call a function that affects sessions or locks; "
                "apply the LIMIT in a subquery");
  }
  outer.add_outer_references(bound->outer_references);
  return bound;
}

/// Returns a column that only has a name and a type.
BoundOutput describe_column(Binder& binder, std::string_view name, const ResultColumn& column) {
  return {name, binder.create_column(0, 0, column.type, column.type_modifier)};
}

void bind_values(const Query& query, Scope& outer, auto bind_cell) {
  Binder& binder = outer.binder;
  Scope scope = outer.make_child({}, Clause::kValues);
  std::vector<std::span<Bound>> rows;
  rows.reserve(query.rows.size());
  for (const std::span<const Expression> row : query.rows) {
    rows.push_back(binder.arena.generate_array(
        row.size(), [&](std::size_t index) { return bind_cell(row[index], index, scope); }));
  }
  check_row_lengths(query);
  std::vector<BoundOutput> columns;
  BoundList cells(rows.size());
  for (std::size_t index = 0; index < rows[0].size(); ++index) {
    for (const auto& [cell, row] : std::views::zip(cells, rows)) cell = row[index];
    const std::string_view name = binder.arena.copy_text(fmt::format("column{}", index + 1));
    columns.push_back(describe_column(binder, name, unify_types(binder, cells, "VALUES")));
    for (const auto& [cell, row] : std::views::zip(cells, rows)) row[index] = cell;
  }
  outer.query->rows.assign(rows.begin(), rows.end());
  bind_result_clauses(query, columns, outer);
}

/// Stores the inputs of a set operation in `scope.query`, and returns its columns.
std::vector<BoundOutput> combine_inputs(BoundQuery* left, BoundQuery* right, Scope& scope) {
  Binder& binder = scope.binder;
  const std::string_view keyword = get_keyword(scope.query->form);
  if (left->column_count != right->column_count) {
    throw_error(ErrorCode::kSyntaxError, "each {} query must have the same number of columns",
                keyword);
  }
  std::vector<BoundOutput> columns;
  for (std::size_t index = 0; index < left->column_count; ++index) {
    Bound& first = left->outputs[index].expression;
    Bound& second = right->outputs[index].expression;
    const ResultColumn common = choose_common_type(std::array{first, second}, keyword);
    for (Bound* value : {&first, &second}) {
      if (is_unknown((*value)->type)) *value = coerce(binder, *value, common.type);
    }
    columns.push_back(describe_column(binder, left->outputs[index].name, common));
  }
  scope.query->left = left;
  scope.query->right = right;
  return columns;
}

void define_columns(NamedQuery& named, std::span<const BoundOutput> columns,
                    const CommonTable& table) {
  check_alias_count(table.name, columns.size(), table.column_aliases.size());
  std::vector<BoundOutput>& renamed = named.columns.emplace(columns.begin(), columns.end());
  for (const auto& [column, alias] : std::views::zip(renamed, table.column_aliases))
    column.name = alias;
}

/// Whether `query` reads `table` where the rows of each iteration can be processed by themselves.
bool has_valid_recursive_reference(const BoundQuery& query, const BoundCommonTable* table) {
  const auto is_in_query = [&](const BoundQuery* input) {
    return input != nullptr && has_valid_recursive_reference(*input, table);
  };
  const auto is_in_item = [&](this const auto& self, const BoundFrom* item) -> bool {
    if (item->common_table == table) return query.aggregates.empty();
    if (item->kind != BoundFromKind::kJoin) return is_in_query(item->subquery);
    const bool is_inner = item->join_kind == JoinKind::kInner;
    return ((is_inner || item->join_kind == JoinKind::kLeft) && self(item->left)) ||
           ((is_inner || item->join_kind == JoinKind::kRight) && self(item->right));
  };
  if (std::ranges::any_of(query.from, is_in_item) ||
      std::ranges::any_of(query.with, is_in_query, &BoundCommonTable::query))
    return true;
  return (query.form == QueryForm::kUnion || query.is_distinct) &&
         (is_in_query(query.left) ||
          (query.form != QueryForm::kExcept && is_in_query(query.right)));
}

/// Binds a UNION whose second input may refer to `named`.
void bind_recursive_union(const CommonTable& table, NamedQuery& named, Scope& scope) {
  const Query& query = *table.query;
  BoundQuery* first = bind_query(query.inputs[0], scope);
  // The scale of a numeric can change in each iteration. Only UNION needs to compare the rows.
  std::vector<BoundOutput> columns;
  for (const auto& [name, value] : first->get_columns()) {
    const DataType type = query.is_distinct ? value->type : get_base_type(value->type);
    const std::int32_t type_modifier = type == value->type ? value->type_modifier : -1;
    columns.push_back(describe_column(scope.binder, name, {"", type, type_modifier}));
  }
  define_columns(named, columns, table);
  const std::vector<BoundOutput> combined =
      combine_inputs(first, bind_query(query.inputs[1], scope, UntypedOutputs::kKeep), scope);
  // A reference in ORDER BY, LIMIT or OFFSET also makes the query recursive.
  if (named.table->reference_count == 0) bind_result_clauses(query, combined, scope);
  if (named.table->reference_count == 0) return;
  if (!query.order_by.empty() || query.limit || query.offset)
    throw_unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
  if (named.table->reference_count > 1) {
    throw_error(ErrorCode::kInvalidRecursion,
                "recursive reference to query \"{}\" must not appear more than once", table.name);
  }
  if (!has_valid_recursive_reference(*scope.query->right, named.table)) {
    throw_error(ErrorCode::kInvalidRecursion,
                "recursive reference to query \"{}\" must not appear within a subquery in an "
                "expression, the nullable side of an outer join, EXCEPT, INTERSECT ALL or a query "
                "with aggregate functions",
                table.name);
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const DataType initial = get_base_type(columns[index].expression->type);
    const DataType overall = get_base_type(combined[index].expression->type);
    if (initial == overall) continue;
    throw_error(
        ErrorCode::kDatatypeMismatch,
        "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
        table.name, index + 1, initial, overall);
  }
  named.table->is_recursive = true;
  bind_result_clauses(query, columns, scope);
}

}  // namespace

BoundQuery* bind_query(const Query& query, Scope& outer, UntypedOutputs untyped_outputs) {
  return create_query(query, outer, [&](Scope& scope) {
    if (query.kind == QueryForm::kSelect) return bind_select(query, scope, untyped_outputs);
    if (query.kind == QueryForm::kValues) {
      return bind_values(query, scope, [](const Expression& cell, std::size_t, Scope& inner) {
        return bind_expression(cell, inner);
      });
    }
    BoundQuery* left = bind_query(query.inputs[0], scope, UntypedOutputs::kKeep);
    BoundQuery* right = bind_query(query.inputs[1], scope, UntypedOutputs::kKeep);
    bind_result_clauses(query, combine_inputs(left, right, scope), scope);
  });
}

BoundQuery* bind_typed_values(
    const Query& query, Scope& outer,
    absl::FunctionRef<Bound(const Expression&, std::size_t, Scope&)> bind_cell) {
  return create_query(query, outer, [&](Scope& scope) { bind_values(query, scope, bind_cell); });
}

std::vector<const BoundCommonTable*> bind_with(const WithClause& with, Scope& scope) {
  Binder& binder = scope.binder;
  check_nesting_depth(with.tables.size());
  std::vector<const BoundCommonTable*> tables;
  for (const CommonTable* table : sort_common_tables(with)) {
    if (std::ranges::contains(scope.named_queries, table->name, &NamedQuery::name)) {
      throw_error(ErrorCode::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                  table->name);
    }
    auto* bound = binder.arena.create_object(
        BoundCommonTable{.id = binder.create_source(), .is_materialized = table->is_materialized});
    auto* named = binder.scratch.create_object(NamedQuery{table->name, bound});
    if (with.is_recursive) scope.named_queries.push_back(named);
    const auto bind_union = [&](Scope& inner) { bind_recursive_union(*table, *named, inner); };
    bound->query = with.is_recursive && table->query->kind == QueryForm::kUnion
                       ? create_query(*table->query, scope, bind_union)
                       : bind_query(*table->query, scope);
    if (!with.is_recursive) scope.named_queries.push_back(named);
    define_columns(*named, bound->query->get_columns(), *table);
    tables.push_back(bound);
  }
  return tables;
}

void check_row_lengths(const Query& values) {
  for (const std::span<const Expression> row : values.rows) {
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

}  // namespace fenceline::dialect
