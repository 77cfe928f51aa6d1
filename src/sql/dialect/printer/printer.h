#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/dialect/printer/conversion.h"
#include "sql/dialect/printer/row_subqueries.h"
#include "sql/dialect/sequence_call_order.h"

/// Prints each construct of the bound tree as DuckDB SQL. A construct that DuckDB cannot compute as
/// PostgreSQL does throws kFeatureNotSupported.
namespace fenceline::dialect {

/// A key of an ORDER BY clause.
struct SortKey {
  std::string sql;
  bool is_descending = false;
  bool has_nulls_first = false;
};

/// What the consumer of a query needs. In PostgreSQL, every consumer reads a sorted subquery,
/// VALUES or a set-returning function in order. DuckDB's parallel pipelines, its materialized
/// queries and the joins that implement subqueries do not, so a query exports the keys of its
/// order.
enum class QueryUse : std::uint8_t {
  kRows,         ///< The rows arrive in their order
  kOrderedRows,  ///< The consumer gets `PrintedQuery::order`, and sorts by it if necessary
  kUnorderedRows,
  kScalar,
  kExists,
};

struct PrintedQuery {
  std::string sql;
  /// The expressions within `sql`; only their types are of use outside.
  std::vector<TypedSql> columns;
  /// With kOrderedRows, the order of the rows. An index beyond `columns` denotes a hidden column.
  std::vector<OutputOrder> order;
  /// Whether even a consumer that takes the rows as they arrive, such as LIMIT, must sort by
  /// `order`.
  bool needs_sort = false;
};

/// A FROM item with an alias.
struct PrintedSource {
  std::string sql;
  std::string alias;
  std::vector<TypedSql> columns;
  /// The order in which PostgreSQL reads the rows. Empty if it is unspecified.
  std::vector<SortKey> row_order;
  /// As in `PrintedQuery`.
  bool needs_sort = false;
};

/// The state of the SELECT whose expressions are being printed.
struct QueryLevel {
  const BoundQuery& query;
  /// The SQL from FROM to HAVING, as far as it is printed.
  std::string clauses;
  /// The expressions that a subquery in `clauses` has computed.
  std::map<Bound, TypedSql> projected_values;
  /// What GROUP BY lists, for each listed key.
  std::vector<std::string> group_keys;
  /// The arrays whose elements the set-returning calls return.
  std::vector<std::string> expanded_arrays;
  /// The volatile aggregate and window calls.
  std::vector<Bound> volatile_calls;
  /// Whether the current expression is a sort key outside the select list.
  bool is_in_sort_key = false;
  bool calls_aggregates = false;
  /// Whether the current expression is computed for the select list, which may not use it.
  bool is_precomputing = false;
  /// Whether EXISTS or LIMIT can end the query before it has read all of its input.
  bool can_end_early = false;
  /// Whether a window has PARTITION BY or ORDER BY, and so reorders the rows.
  bool has_sorting_windows = false;
};

struct Printer {
  /// Returns a DuckDB table alias that is unique in the statement.
  std::string make_alias() { return fmt::format("t{}", alias_count++); }
  /// Bounds the memory and time of printing. Throws kStatementTooComplex, or if interrupted.
  void count_printed_bytes(std::size_t byte_count);
  /// DuckDB computes equal aggregate or window calls once, even if they are volatile. For a
  /// repeated volatile `call`, returns a true condition that makes it unique.
  std::optional<TypedSql> make_unique_call_condition(const BoundExpression& call) const;

  const BoundStatement& statement;
  /// The bound on the SQL of any construct.
  std::size_t max_sql_length;
  /// The bound on the SQL of all constructs, divided by their usual nesting depth.
  std::size_t max_total_length;
  /// How expressions read each source, by its ID.
  std::vector<PrintedSource> sources = std::vector<PrintedSource>(statement.source_count);
  /// By the ID of each WITH query. Its `sql` is a name, or the whole query in parentheses.
  std::map<SourceId, PrintedQuery> common_tables;
  /// By the ID of each recursive query that is not volatile, and of each query that only filters or
  /// projects one, the whole query in parentheses.
  std::map<SourceId, std::string> recursive_queries;
  /// Null outside of any SELECT.
  QueryLevel* level = nullptr;
  /// Whether the innermost query or function in FROM reads outer columns.
  bool is_correlated = false;
  /// Whether the sequence calls must await an outer row that their query does not read.
  bool delays_sequence_calls = false;
  /// Whether the current expression is within a subquery of another expression.
  bool is_in_subquery = false;
  SequenceCallOrder sequence_call_order;
  /// The index of each printed sequence call. Its position here is its rank.
  std::vector<std::int64_t> sequence_calls;
  RowSubqueries row_subqueries = find_row_subqueries(statement);
  /// The ranks of the calls whose subquery has a guard.
  std::set<std::size_t> guarded_ranks;
  /// The rank of all calls while a clause is printed that runs before earlier text.
  std::optional<std::size_t> fixed_call_rank;
  /// The calls of each WITH query and assigned subquery that nothing has read yet. The source of a
  /// SELECT stands for the arguments of its set-returning calls.
  std::map<SourceId, std::vector<std::int64_t>> deferred_calls;
  /// The number of `sequence_calls` that have ever been deferred.
  std::size_t deferred_call_count = 0;
  /// The volatile LIMIT and OFFSET expressions that a WITH query has computed.
  std::map<Bound, TypedSql> computed_row_counts;
  /// The size of the SQL of the outermost LIMIT.
  std::optional<std::size_t> limit_size;
  std::size_t alias_count = 0;
  std::size_t printed_byte_count = 0;
  /// Counts the volatile WITH queries and uncorrelated subqueries, which PostgreSQL runs only once.
  std::size_t volatile_subquery_count = 0;
  /// Counts the set-returning calls in select lists, whose rows have an order.
  std::size_t sequence_count = 0;
  /// The kAny and kOr conditions that only select rows, so that an unknown result equals false.
  std::set<Bound> filter_conjuncts;
  /// The terms of WHERE that a FROM item has applied, until `print_condition` omits them.
  std::set<Bound> applied_conjuncts;
};

// expression_printing.cpp
/// Returns a true condition that DuckDB cannot fold, and that differs for each `id` above 1.
TypedSql make_opaque_condition(std::size_t id);
TypedSql print_expression(Bound expression, Printer& printer);
std::vector<TypedSql> print_expressions(std::span<const Bound> expressions, Printer& printer);
/// PostgreSQL runs a WITH query or an assigned subquery when it first reads `source`. The first
/// function records its calls, which are those from the rank `first_rank` on. The second gives them
/// the ranks of that read.
void defer_sequence_calls(SourceId source, std::size_t first_rank, Printer& printer);
void rank_deferred_calls(SourceId source, Printer& printer);
/// Completes `Printer::sequence_call_order` once the statement is printed.
void mark_guarded_calls(Printer& printer);
/// Returns the distinct outermost nodes of `kind` within `expressions`, outside of subqueries.
std::vector<Bound> find_nodes(std::span<const Bound> expressions, BoundKind kind);
/// Returns ` <keyword> <condition>`, or nothing if `condition` is null.
std::string print_condition(std::string_view keyword, Bound condition, Printer& printer);

// predicate_printing.cpp: the boolean kinds, and a kSubquery with an argument.
TypedSql print_predicate(const BoundExpression& node, Printer& printer);
/// Prints a conjunct of a join condition, with IS NOT DISTINCT FROM as a key of the join. DuckDB
/// computes a key for all rows of its input, so a `term` that can fail needs `allows_failure`.
TypedSql print_join_term(Bound term, bool allows_failure, Printer& printer);

// conditional_printing.cpp
TypedSql print_case(const BoundExpression& node, Printer& printer);
TypedSql print_coalesce(const BoundExpression& node, Printer& printer);
/// `name` is "greatest" or "least".
TypedSql print_extremum(std::string_view name, std::vector<TypedSql> arguments);
/// `CASE WHEN condition THEN value END`.
TypedSql make_null_unless(const TypedSql& condition, TypedSql value);

// call_printing.cpp
TypedSql print_call(const BoundExpression& call, Printer& printer);
TypedSql print_generic_call(const BoundExpression& call, Printer& printer);
/// Calls the overload of `name` whose parameters have the base types of `arguments`.
TypedSql call_builtin(std::string_view name, std::vector<TypedSql> arguments);

// json_printing.cpp. The text of each value is PostgreSQL's, including the white space.
TypedSql print_json_call(const BoundExpression& call, Printer& printer);
/// Prints the arguments of json_agg or json_object_agg as the value that it collects.
TypedSql print_json_aggregate_input(const BoundExpression& call, Printer& printer);
/// `inputs` is the array of those values.
TypedSql finish_json_aggregate(std::string_view name, const TypedSql& inputs);

// aggregate_printing.cpp
/// Whether the SQL of the aggregate or window call `call` would evaluate a volatile input twice.
bool repeats_volatile_input(const BoundExpression& call);
TypedSql print_aggregate(const BoundExpression& call, Printer& printer);

// window_printing.cpp
const BoundWindow& get_window(const BoundExpression& call);
TypedSql print_window_call(const BoundExpression& call, Printer& printer);
/// Returns ` OVER (...)`.
std::string print_over_clause(const BoundExpression& call, Printer& printer);

// from_printing.cpp
/// Returns the items with commas between them, and defines their sources. `filter` is the
/// condition that the caller applies to their rows, or null.
std::string print_from(std::span<const BoundFrom* const> items, Printer& printer,
                       Bound filter = nullptr);
/// Returns a subquery that selects the columns of `inputs` with `clauses`, and makes their sources
/// read it.
std::string nest_inputs(std::span<const BoundFrom* const> inputs, std::string_view clauses,
                        Printer& printer);
/// Calls `visit` for each column that the subquery or the functions of `item` read from outside it.
void visit_outer_references(const BoundFrom& item, absl::FunctionRef<void(Bound)> visit);
/// Returns `query` as a FROM item with a new alias.
PrintedSource make_source(const PrintedQuery& query, Printer& printer);
/// As `make_source`, for an uncorrelated `query` whose volatile outputs must be computed only once.
PrintedSource make_isolated_source(PrintedQuery query, Printer& printer);
/// Calls `visit` for each item within `items` that is not a join.
void visit_sources(std::span<const BoundFrom* const> items,
                   absl::FunctionRef<void(const BoundFrom&)> visit);

// row_order.cpp
/// The order of nested loops over the FROM items of the current level, up to the last one that has
/// a `row_order`. A stored table before that one contributes its primary key.
std::vector<SortKey> get_input_order(const Printer& printer);
/// Whether PostgreSQL reads the rows of the current level in that order with any plan, and DuckDB
/// may not.
bool can_lose_input_order(const Printer& printer);
/// That order if the current level has one FROM item, and otherwise nothing.
/// PostgreSQL does not sort such an input again by its own first keys, so ties keep their order.
std::vector<SortKey> get_tie_order(const Printer& printer);
/// Whether the windows of the current level read the rows of a function in order without a sort.
bool has_streamed_windows(const Printer& printer);
/// The order in which the windows of `calls` leave the rows. Empty unless it is the same for all
/// that sort.
std::vector<SortKey> print_window_order(std::span<const Bound> calls, Printer& printer);

// select_printing.cpp
PrintedQuery print_select(const BoundQuery& query, QueryUse use, Printer& printer);
/// Applies the ORDER BY, LIMIT and OFFSET of `query` to the result of VALUES or a set operation.
PrintedQuery sort_and_limit(PrintedQuery input, const BoundQuery& query, QueryUse use,
                            Printer& printer);
/// Returns `SELECT <expression> AS o0, ... FROM <source>`.
PrintedQuery select_from(std::vector<TypedSql> columns, std::string_view source);
std::string format_select_list(std::span<const TypedSql> columns);
/// Returns `, <sql> AS <name>` for a select list, where `make_source` finds it as the column
/// `index`.
std::string format_hidden_column(std::string_view sql, std::size_t index);
std::string format_sort_key(const SortKey& key);
/// Returns ` ORDER BY ...`, or nothing.
std::string format_order_by(std::span<const SortKey> keys);

// query_printing.cpp
PrintedQuery print_query(const BoundQuery& query, Printer& printer, QueryUse use = QueryUse::kRows);
/// Returns `WITH ... `, or nothing. `depth` is that of the query that has the clause. The only
/// reference to `streamed_table` computes its rows as it reads them.
std::string print_with(std::span<const BoundCommonTable* const> tables, std::size_t depth,
                       Printer& printer, const BoundCommonTable* streamed_table = nullptr);

// single_row_printing.cpp
/// DuckDB runs a subquery before the other columns of its row. Returns nothing unless `query` is
/// one row in which a volatile subquery follows a call of nextval() or setval().
std::optional<PrintedQuery> print_dependent_row(const BoundQuery& query, Printer& printer);

// set_operation_printing.cpp
/// Omits ORDER BY, LIMIT and OFFSET. `is_order_used` says whether the order of the rows matters.
PrintedQuery print_set_operation(const BoundQuery& query, bool is_order_used, Printer& printer);
/// Returns the type in which `operation` represents each column of its inputs.
std::vector<DataType> choose_column_types(const BoundQuery& operation, const PrintedQuery& left,
                                          const PrintedQuery& right);
PrintedQuery convert_columns(const PrintedQuery& query, std::span<const DataType> types,
                             Printer& printer);
/// Turns the last `key_count` columns of `query` into hidden columns that state its order.
PrintedQuery hide_order_columns(const PrintedQuery& query, std::size_t key_count, Printer& printer);

// change_printing.cpp
/// The columns of the result are those of RETURNING.
PrintedQuery print_change(const BoundChange& change, Printer& printer);

}  // namespace fenceline::dialect
