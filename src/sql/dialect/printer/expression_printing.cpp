#include <algorithm>
#include <set>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

using enum BoundKind;

TypedSql print_constant(const BoundExpression& node) {
  if (node.type != kNumericType) return make_constant(node.type, *node.value);
  if (is_null(*node.value)) return make_constant(make_decimal_type(1, 0), Null());
  return make_numeric_constant(std::get<std::string>(*node.value));
}

TypedSql print_cast(const BoundExpression& node, Printer& printer) {
  TypedSql value = print_expression(node.arguments[0], printer);
  if (node.function != nullptr)
    return expand_template(node.type, node.function->duckdb_sql, {&value, 1});
  return node.type == kNumericType ? convert_to_numeric(std::move(value))
                                   : convert(std::move(value), node.type, node.cast_context);
}

TypedSql print_array(const BoundExpression& node, Printer& printer) {
  if (node.subquery == nullptr) {
    std::vector<TypedSql> elements = print_expressions(node.arguments, printer);
    const DataType type =
        elements.empty() ? node.type : get_array_type(unify_representations(elements));
    return make_duckdb_cast(fmt::format("[{}]", fmt::join(get_sql_list(elements), ", ")), type);
  }
  // DuckDB applies only an ORDER BY of the subquery itself to the elements.
  PrintedQuery query =
      print_query(*node.subquery, printer,
                  node.subquery->order_by.empty() ? QueryUse::kOrderedRows : QueryUse::kRows);
  if (!query.order.empty()) {
    const PrintedSource source = make_source(query, printer);
    query = select_from(source.columns, source.sql + format_order_by(source.row_order));
  }
  return make_sql(get_array_type(query.columns[0].type), "ARRAY({})", query.sql);
}

TypedSql print_grouping(const BoundExpression& node, const QueryLevel& level) {
  std::vector<std::string_view> keys;
  for (const Bound key : node.arguments) keys.emplace_back(level.group_keys[key->index]);
  // In a correlated subquery without input rows, DuckDB gives NULL for the empty grouping set.
  return make_duckdb_cast(fmt::format("coalesce(GROUPING({}), {})", fmt::join(keys, ", "),
                                      (std::int64_t{1} << keys.size()) - 1),
                          kIntegerType);
}

TypedSql print_unnest(const BoundExpression& node, Printer& printer) {
  rank_deferred_calls(printer.level->query.source, printer);
  const TypedSql array = print_expression(node.arguments[0], printer);
  ++printer.sequence_count;
  printer.level->expanded_arrays.push_back(array.sql);
  return make_sql(get_element_type(array.type), "unnest({})", array.sql);
}

void register_volatile_subquery(const BoundExpression& node, Printer& printer) {
  if (!node.subquery->is_correlated()) return void(++printer.volatile_subquery_count);
  // PostgreSQL runs it once for all rows of the current level.
  if (printer.level != nullptr &&
      std::ranges::all_of(node.subquery->outer_references, [&](Bound column) {
        return column->source < printer.level->query.source;
      })) {
    throw_unsupported("a volatile subquery that is correlated only with a query above its parent",
                      node.position);
  }
}

/// The clauses and operands of a statement are printed in the order of their evaluation.
void rank_sequence_call(std::int64_t index, bool is_in_subquery, Printer& printer) {
  const std::size_t position = printer.fixed_call_rank.value_or(printer.sequence_calls.size());
  printer.sequence_calls.push_back(index);
  SequenceCallRank& rank = printer.sequence_call_order.try_emplace(index, position).first->second;
  if (is_in_subquery) rank.in_subquery = position;
}

TypedSql print_function_call(const BoundExpression& call, Printer& printer) {
  TypedSql value = print_call(call, printer);
  const bool is_sequence_call = takes_sequence(call.name) || call.name == "lastval";
  if (is_sequence_call) {
    rank_sequence_call(
        call.arguments.empty() ? kLastvalIndex : std::get<std::int64_t>(*call.arguments[1]->value),
        printer.is_in_subquery, printer);
  }
  return (printer.is_correlated && is_volatile_function(call.name)) ||
                 (printer.delays_sequence_calls && is_sequence_call)
             ? make_null_unless({"pg_for_each_outer_row()"}, std::move(value))
             : value;
}

TypedSql print_by_kind(const BoundExpression& node, Printer& printer) {
  switch (node.kind) {
    case kConstant:
      return print_constant(node);
    case kParameter:
      return make_duckdb_cast(fmt::format("${}", node.index + 1),
                              printer.statement.parameter_types[node.index]);
    case kColumn:
    case kGroupKey:
      rank_deferred_calls(node.source, printer);
      return printer.sources[node.source].columns[node.index];
    case kCast:
      return print_cast(node, printer);
    case kCall:
      return print_function_call(node, printer);
    case kGenericCall:
      return print_generic_call(node, printer);
    case kCase:
      return print_case(node, printer);
    case kCoalesce:
      return print_coalesce(node, printer);
    case kArray:
      return print_array(node, printer);
    case kLet:
      return evaluate_once(print_expression(node.arguments[0], printer), [&](TypedSql variable) {
        printer.sources[node.source].columns = {std::move(variable)};
        return print_expression(node.arguments[1], printer);
      });
    case kSubquery: {
      if (!node.arguments.empty()) return print_predicate(node, printer);
      const PrintedQuery query = print_query(*node.subquery, printer, QueryUse::kScalar);
      return make_sql(query.columns[0].type, "({})", query.sql);
    }
    case kAggregate:
      return print_aggregate(node, printer);
    case kWindowCall:
      return print_window_call(node, printer);
    case kGrouping:
      return print_grouping(node, *printer.level);
    case kUnnest:
      return print_unnest(node, printer);
    default:
      return print_predicate(node, printer);
  }
}

TypedSql print_node(Bound expression, Printer& printer) {
  if (expression->subquery != nullptr && expression->subquery->is_volatile)
    register_volatile_subquery(*expression, printer);
  const bool was_in_subquery = printer.is_in_subquery;
  printer.is_in_subquery |= expression->subquery != nullptr;
  TypedSql value = print_by_kind(*expression, printer);
  printer.is_in_subquery = was_in_subquery;
  value.is_constant = !expression->flags.is_variable;
  value.is_volatile = expression->flags.is_volatile;
  printer.count_printed_bytes(value.sql.size());
  return value;
}

/// Makes each use of `value`, which is that of `query`, report the sequence calls of `subquery`.
TypedSql guard_subquery(TypedSql value, const BoundQuery& query, const RowSubquery& subquery,
                        Printer& printer) {
  if (subquery.first_rank == subquery.end_rank) return value;
  std::vector<std::string> guards;
  for (std::size_t rank = subquery.first_rank; rank < subquery.end_rank; ++rank) {
    printer.guarded_ranks.insert(rank);
    guards.push_back(fmt::format("pg_use_sequence_call({}, {})", printer.sequence_calls[rank],
                                 query.is_correlated()));
  }
  TypedSql condition = make_sql(kBooleanType, "({})", fmt::join(guards, " AND "));
  condition.is_volatile = true;
  return make_null_unless(condition, std::move(value));
}

/// Prints an `expression` that has no guard. Without a sort, PostgreSQL runs a subquery at its
/// position in the select list, so the calls of a precomputed one get their ranks there.
TypedSql print_unguarded(Bound expression, bool is_projected, Printer& printer) {
  const QueryLevel* level = printer.level;
  const BoundQuery* subquery = expression->subquery;
  if (is_projected) {
    if (subquery != nullptr) rank_deferred_calls(subquery->source, printer);
    return level->projected_values.at(expression);
  }
  const std::size_t first_rank = printer.sequence_calls.size();
  TypedSql value = print_node(expression, printer);
  if (subquery != nullptr && level != nullptr && level->is_precomputing &&
      level->query.order_by.empty())
    defer_sequence_calls(subquery->source, first_rank, printer);
  return value;
}

}  // namespace

void Printer::count_printed_bytes(std::size_t byte_count) {
  // A byte is counted once for every construct that contains it.
  constexpr std::size_t kUsualNestingDepth = 8;
  check_sql_length(byte_count, max_sql_length);
  check_sql_length((printed_byte_count += byte_count) / kUsualNestingDepth, max_total_length);
  check_statement_limits();
}

std::optional<TypedSql> Printer::make_unique_call_condition(const BoundExpression& call) const {
  if (!call.flags.is_volatile) return std::nullopt;
  std::vector<Bound>& calls = level->volatile_calls;
  if (level->is_in_sort_key &&
      std::ranges::any_of(calls, [&](Bound other) { return are_equal(*other, call); })) {
    throw_unsupported("a sort key that repeats a volatile aggregate or window call", call.position);
  }
  calls.push_back(&call);
  if (calls.size() == 1) return std::nullopt;
  return make_opaque_condition(calls.size());
}

TypedSql make_opaque_condition(std::size_t id) {
  return make_sql(kBooleanType, "(CAST(pg_opaque_true() AS INTEGER) < {})", id);
}

TypedSql print_expression(Bound expression, Printer& printer) {
  const QueryLevel* level = printer.level;
  const bool is_projected = level != nullptr && level->projected_values.contains(expression);
  const auto entry = printer.row_subqueries.find(expression->subquery);
  if (entry == printer.row_subqueries.end())
    return print_unguarded(expression, is_projected, printer);
  auto& [query, subquery] = *entry;
  if (subquery.is_inlined) {
    // A recursive term would evaluate the output again in each iteration.
    register_volatile_subquery(*expression, printer);
    return print_node(query->outputs[0].expression, printer);
  }
  if (is_projected)
    return guard_subquery(level->projected_values.at(expression), *query, subquery, printer);
  subquery.first_rank = printer.sequence_calls.size();
  TypedSql value = print_node(expression, printer);
  subquery.end_rank = printer.sequence_calls.size();
  if (level != nullptr && level->is_precomputing) return value;
  return guard_subquery(std::move(value), *query, subquery, printer);
}

std::vector<TypedSql> print_expressions(std::span<const Bound> expressions, Printer& printer) {
  std::vector<TypedSql> values;
  values.reserve(expressions.size());
  for (const Bound expression : expressions)
    values.push_back(print_expression(expression, printer));
  return values;
}

void defer_sequence_calls(SourceId source, std::size_t first_rank, Printer& printer) {
  const auto calls = std::span(printer.sequence_calls).subspan(first_rank);
  printer.deferred_call_count += calls.size();
  if (!calls.empty()) printer.deferred_calls[source] = {calls.begin(), calls.end()};
}

void rank_deferred_calls(SourceId source, Printer& printer) {
  const auto calls = printer.deferred_calls.extract(source);
  if (!calls) return;
  // DuckDB runs them before the calls that have been ranked meanwhile.
  const bool runs_early =
      printer.is_in_subquery || printer.sequence_calls.size() > printer.deferred_call_count;
  for (const std::int64_t index : calls.mapped()) {
    const bool was_in_subquery = printer.sequence_call_order.at(index).in_subquery.has_value();
    // Other calls of lastval() share its entry.
    if (index != kLastvalIndex) printer.sequence_call_order.erase(index);
    rank_sequence_call(index, was_in_subquery || runs_early, printer);
  }
}

void mark_guarded_calls(Printer& printer) {
  for (auto& [index, rank] : printer.sequence_call_order) rank.is_guarded = true;
  for (std::size_t rank = 0; rank < printer.sequence_calls.size(); ++rank) {
    if (!printer.guarded_ranks.contains(rank))
      printer.sequence_call_order.at(printer.sequence_calls[rank]).is_guarded = false;
  }
}

std::vector<Bound> find_nodes(std::span<const Bound> expressions, BoundKind kind) {
  std::vector<Bound> nodes;
  std::set<Bound> visited_nodes;
  const auto visit_node = [&](this const auto& self, Bound node) -> void {
    if (node->kind != kind) return visit_operands(*node, self);
    if (visited_nodes.insert(node).second) nodes.push_back(node);
  };
  std::ranges::for_each(expressions, visit_node);
  return nodes;
}

std::string print_condition(std::string_view keyword, Bound condition, Printer& printer) {
  if (condition == nullptr) return "";
  const auto add_conjuncts = [&](this const auto& self, Bound node) -> void {
    if (node->kind == BoundKind::kAny || node->kind == BoundKind::kOr)
      printer.filter_conjuncts.insert(node);
    if (node->kind == BoundKind::kAnd) std::ranges::for_each(node->arguments, self);
  };
  // A condition of HAVING can be a group key, whose SQL it must equal.
  if (keyword == "WHERE") add_conjuncts(condition);
  const std::span<const Bound> terms = get_conjuncts(condition);
  const auto is_applied = [&](Bound term) { return printer.applied_conjuncts.contains(term); };
  if (std::ranges::none_of(terms, is_applied))
    return fmt::format(" {} {}", keyword, print_expression(condition, printer).sql);
  std::string sql = fmt::format(" {} true", keyword);
  for (const Bound term : terms) {
    if (printer.applied_conjuncts.erase(term) == 0)
      sql += " AND " + print_expression(term, printer).sql;
  }
  return sql;
}

}  // namespace fenceline::dialect
