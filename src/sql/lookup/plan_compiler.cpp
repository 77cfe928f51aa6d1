#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "sql/lookup/access_path.h"
#include "sql/lookup/owner_totals.h"
#include "sql/lookup/plan.h"
#include "sql/lookup/view_merging.h"

namespace fenceline::lookup {
namespace {

using dialect::BoundFrom;
using dialect::BoundFromKind;
using dialect::BoundQuery;
using dialect::get_conjuncts;
using dialect::JoinKind;
using dialect::QueryForm;

/// Compilation cannot yield. These bound the compiled nodes and the time for the join order.
constexpr std::size_t kMaxStepCount = 128;
constexpr std::size_t kMaxItemCount = 12;
/// A sort discards the last run of rows that a limited access has ordered only by a prefix of its
/// keys.
constexpr std::size_t kPartialOrderReadFactor = 4;

/// A FROM item, the nullable side of an outer join, or the subquery of a conjunct `x IN (...)`.
struct JoinItem {
  const BoundFrom* from = nullptr;
  bool is_outer = false;
  /// The ON of the outer join, or else that conjunct.
  Bound condition = nullptr;
};

void visit_leaves(const BoundFrom& from, absl::FunctionRef<void(const BoundFrom&)> visit) {
  visit(from);
  if (from.kind != BoundFromKind::kJoin) return;
  visit_leaves(*from.left, visit);
  visit_leaves(*from.right, visit);
}

/// The items and conditions of a join that have no step yet.
struct PendingJoin {
  void add_from(const BoundFrom& from) {
    decline_unless(items.size() < kMaxItemCount);
    if (from.kind != BoundFromKind::kJoin) return items.push_back({&from});
    decline_unless(from.join_kind != JoinKind::kFull);
    const bool is_right = from.join_kind == JoinKind::kRight;
    add_from(is_right ? *from.right : *from.left);
    if (from.join_kind != JoinKind::kInner)
      return items.push_back({is_right ? from.left : from.right, true, from.condition});
    add_from(*from.right);
    add_conjuncts(from.condition);
  }

  void add_conjuncts(const Bound& condition) {
    for (const Bound term : get_conjuncts(condition)) {
      if (term->kind != BoundKind::kConstant || *term->value != Value(std::int64_t{1}))
        conjuncts.push_back(term);
    }
  }

  /// Whether `bound` reads no pending item other than `ignored`.
  bool is_available(Bound bound, const JoinItem* ignored = nullptr) const {
    bool reads_item = false;
    if (bound == nullptr || is_constant(bound)) return true;
    dialect::visit_columns(*bound, [&](Bound column) {
      for (const JoinItem& item : items) {
        if (&item == ignored) continue;
        if (item.from == nullptr)
          reads_item |= item.condition->source == column->source;
        else
          visit_leaves(*item.from, [&](const BoundFrom& from) {
            reads_item |= from.kind != BoundFromKind::kJoin && from.source == column->source;
          });
      }
    });
    return !reads_item;
  }

  /// Whether all that `item` reads, other than itself, has a step.
  bool is_ready(const JoinItem& item) const {
    if (item.from == nullptr) return true;
    const auto is_input = [&](Bound bound) { return is_available(bound, &item); };
    bool has_inputs = is_input(item.condition);
    visit_leaves(*item.from, [&](const BoundFrom& from) {
      has_inputs &= is_input(from.condition) && std::ranges::all_of(from.functions, is_input) &&
                    (from.subquery == nullptr ||
                     std::ranges::all_of(from.subquery->outer_references, is_input));
    });
    return has_inputs;
  }

  AccessPath find_path(const BoundFrom& table, std::span<const Bound> terms) const {
    return {table, terms, [this](Bound operand) { return is_available(operand); }};
  }

  /// Returns a conjunct that is an OR and bounds the table of `item` in every term, or null.
  Bound find_disjunction(const JoinItem& item) const {
    const auto is_bounded = [&](const Bound& term) {
      return find_path(*item.from, get_conjuncts(term)).get_selectivity() !=
             Selectivity::kUnbounded;
    };
    const auto disjunction = std::ranges::find_if(conjuncts, [&](Bound term) {
      return term->kind == BoundKind::kOr && !term->flags.has_subquery &&
             term->arguments.size() <= kMaxItemCount && is_available(term, &item) &&
             std::ranges::all_of(term->arguments, is_bounded);
    });
    return disjunction == conjuncts.end() ? nullptr : *disjunction;
  }

  void remove_conjuncts(auto predicate) {
    conjuncts.erase(std::ranges::remove_if(conjuncts, predicate).begin(), conjuncts.end());
  }

  absl::InlinedVector<JoinItem, 2> items;
  absl::InlinedVector<Bound, 4> conjuncts;
  /// The query whose order and limit an access may still serve, or null.
  const BoundQuery* ordered_query = nullptr;
  bool has_limit = false;
  /// The leading keys of its ORDER BY that an access serves.
  std::size_t ordered_key_count = 0;
  bool has_limited_access = false;
};

/// Whether `conjunct` is `x IN (uncorrelated query)`, which can run as a join with distinct rows.
bool is_semi_join(Bound conjunct) {
  if (conjunct->kind != BoundKind::kAny || conjunct->subquery == nullptr ||
      conjunct->subquery->is_correlated())
    return false;
  const Bound test = conjunct->arguments.back();
  return test->kind == BoundKind::kComparison && test->name == "=" &&
         strip_identity_casts(test->arguments[1])->kind == BoundKind::kColumn;
}

Expression make_constant(Int128 number) {
  return {[number](const Row*, Evaluation&) { return Datum(number); }};
}

Expression make_column(SourceId source, std::size_t position) {
  return {.source = source, .position = static_cast<std::uint32_t>(position)};
}

class PlanCompiler final : public ExpressionCompiler {
 public:
  PlanCompiler(const dialect::BoundStatement& statement, StatementPlan& result)
      : ExpressionCompiler(statement.parameter_types.size(), result.constants),
        result_(result),
        definitions_(statement.source_count),
        next_source_(statement.source_count) {
    result.scan_columns.resize(statement.source_count);
  }

  /// `needs_outputs` is false for EXISTS.
  Plan compile_query(const BoundQuery& query, bool needs_outputs = true) {
    decline_unless(!query.is_volatile && !query.keeps_ties && query.grouping_sets.empty());
    Plan plan;
    const auto outer = std::exchange(scope_, {&query, &plan.steps});
    const bool has_windows = std::ranges::any_of(
        query.outputs, [](const auto& output) { return output.expression->flags.has_window_call; });
    PendingJoin join{.has_limit = query.limit != nullptr || !needs_outputs};
    if (!query.is_grouped && !has_windows) join.ordered_query = &query;
    if (query.form == QueryForm::kSelect) {
      for (const BoundFrom* from : query.from) join.add_from(*from);
      join.add_conjuncts(query.where);
      if (!compile_extremes(query)) {
        compile_join(join);
        if (query.is_grouped) compile_aggregation(query);
      }
      if (query.having != nullptr) add_step(Filter{compile_expression(query.having)});
    } else {
      compile_set(query);
    }
    compile_outputs(query, join, has_windows, needs_outputs, plan);
    scope_ = outer;
    return plan;
  }

 private:
  struct Scope {
    const BoundQuery* query = nullptr;
    std::vector<Step>* steps = nullptr;
  };

  void add_step(Step step) {
    decline_unless(++step_count_ <= kMaxStepCount);
    memory_size += 2 * sizeof(Step);
    scope_.steps->push_back(std::move(step));
  }

  SortKey compile_key(Bound bound, bool is_descending = false, bool has_nulls_first = false) {
    decline_unless(is_comparable(bound->type));
    return {compile_expression(bound), is_descending, has_nulls_first};
  }

  /// For a key whose order does not matter.
  SortKey compile_group_key(Bound bound) {
    return has_physical_equality(bound->type) ? SortKey{compile_expression(bound)}
                                              : compile_key(bound);
  }

  void compile_outputs(const BoundQuery& query, const PendingJoin& join, bool has_windows,
                       bool needs_outputs, Plan& plan) {
    std::vector<std::optional<Expression>> outputs(query.outputs.size());
    const auto get_output = [&](std::size_t index) -> Expression& {
      if (!outputs[index]) outputs[index] = compile_expression(query.outputs[index].expression);
      return *outputs[index];
    };
    const auto get_key = [&](std::size_t index) {
      decline_unless(is_comparable(query.outputs[index].expression->type));
      return SortKey{get_output(index)};
    };
    for (std::size_t index = 0; has_windows && index < outputs.size(); ++index) get_output(index);
    const bool needs_sort = join.ordered_key_count < query.order_by.size();
    if (needs_sort) {
      Sort sort{.ordered_key_count = join.ordered_key_count};
      for (const dialect::OutputOrder& item : query.order_by)
        sort.keys.emplace_back(get_key(item.index).expression, item.is_descending,
                               item.has_nulls_first);
      add_step(std::move(sort));
    }
    if (query.is_distinct) {
      Sort sort{.removes_duplicates = true};
      for (const std::size_t index : query.distinct_on) sort.keys.push_back(get_key(index));
      for (std::size_t index = 0; query.distinct_on.empty() && index < query.column_count; ++index)
        sort.keys.push_back(get_key(index));
      add_step(std::move(sort));
    }
    if (join.has_limited_access)
      plan.read_factor = needs_sort && join.ordered_key_count > 0 ? kPartialOrderReadFactor : 1;
    for (const auto& [bound, count] :
         {std::pair(query.offset, &plan.offset), {query.limit, &plan.limit}}) {
      if (bound == nullptr) continue;
      decline_unless(is_constant(bound));
      *count = compile_expression(bound);
    }
    // A set-returning call decides the number of rows, even if no output is needed.
    for (const dialect::BoundOutput& output : query.outputs)
      decline_unless(!output.expression->flags.has_unnest);
    if (!needs_outputs && !plan.limit) plan.limit = make_constant(1);
    scope_.steps = &plan.output_steps;
    plan.outputs.reserve(query.column_count);
    for (std::size_t index = 0; needs_outputs && index < query.column_count; ++index)
      plan.outputs.push_back(std::move(get_output(index)));
  }

  /// VALUES or UNION.
  void compile_set(const BoundQuery& query) {
    Subquery step = make_subquery(Subquery::Kind::kJoin, query.source, query);
    for (const std::span<const Bound> row : query.rows) {
      Plan& plan = step.plans.emplace_back();
      const Scope outer = std::exchange(scope_, {&query, &plan.steps});
      plan.outputs = compile_list(row);
      scope_ = outer;
    }
    if (query.form != QueryForm::kValues) {
      decline_unless(query.form == QueryForm::kUnion);
      for (const BoundQuery* input : {query.left, query.right}) {
        for (const auto& [column, output] : std::views::zip(input->get_columns(), query.outputs)) {
          const dialect::BoundExpression cast{.kind = BoundKind::kCast,
                                              .type = output.expression->type,
                                              .arguments = {&column.expression, 1}};
          // This cast would remove the padding of a `character`.
          decline_unless(strip_identity_casts(&cast) != &cast &&
                         (column.expression->type.id != TypeId::kBpchar ||
                          column.expression->type == cast.type));
        }
        step.plans.push_back(compile_query(*input));
      }
    }
    add_step(std::move(step));
  }

  Subquery make_subquery(Subquery::Kind kind, SourceId source, const BoundQuery& query) {
    Subquery step{kind, source};
    for (const Bound column : query.outer_references) step.variables.push_back(compile_key(column));
    return step;
  }

  void add_subquery(Subquery::Kind kind, SourceId source, const BoundQuery& query, Plan plan,
                    Expression test = {}) {
    Subquery step = make_subquery(kind, source, query);
    step.plans.push_back(std::move(plan));
    step.test = std::move(test);
    add_step(std::move(step));
  }

  /// Compiles `SELECT min(key), max(key) FROM table` as a limited access for each aggregate.
  bool compile_extremes(const BoundQuery& query) {
    const auto is_extreme = [&](Bound call) {
      if ((call->name != "min" && call->name != "max") ||
          (call->call != nullptr && call->call->filter != nullptr))
        return false;
      const Bound column = strip_identity_casts(call->arguments[0]);
      const TableDefinition& table = *query.from[0]->relation->table->definition;
      return column->kind == BoundKind::kColumn && column->source == query.from[0]->source &&
             !table.primary_key.empty() &&
             table.columns[column->index].id == table.primary_key.front();
    };
    if (!query.is_grouped || !query.group_keys.empty() || query.where != nullptr ||
        query.from.size() != 1 || query.from[0]->kind != BoundFromKind::kTable ||
        !query.from[0]->relation->table || query.aggregates.empty() ||
        !std::ranges::all_of(query.aggregates, is_extreme)) {
      return false;
    }
    for (const Bound call : query.aggregates) {
      const BoundQuery first{.from = query.from,
                             .outputs = {{"", call->arguments[0]}},
                             .column_count = 1,
                             .order_by = {{0, call->name == "max"}},
                             .limit = &kOne};
      aggregates_[call] = make_column(next_source_++, 0);
      add_subquery(Subquery::Kind::kScalar, next_source_ - 1, first, compile_query(first));
    }
    return true;
  }

  void compile_join(PendingJoin& join) {
    for (const JoinItem& item : join.items) {
      visit_leaves(*item.from, [&](const BoundFrom& from) {
        if (from.kind != BoundFromKind::kTable) return;
        decline_unless(from.relation->table.has_value());
        definitions_[from.source] = from.relation->table->definition.get();
      });
    }
    for (Bound& conjunct : join.conjuncts) {
      if (!is_semi_join(conjunct) || join.items.size() >= kMaxItemCount) continue;
      join.items.push_back({.condition = conjunct});
      conjunct = conjunct->arguments.back();
    }
    while (true) {
      const auto terms = std::ranges::stable_partition(
          join.conjuncts, [&](Bound term) { return !join.is_available(term); });
      for (const Bound term : terms) add_step(Filter{compile_expression(term)});
      join.conjuncts.erase(terms.begin(), terms.end());
      if (join.items.empty()) return;
      auto next = join.items.begin();
      if (join.items.size() > 1)
        next = std::ranges::max_element(
            join.items, {}, [&](const JoinItem& item) { return rank_item(join, item); });
      decline_unless(join.is_ready(*next));
      compile_item(join, *next);
      join.items.erase(next);
    }
  }

  /// The item of the highest rank is the next to be joined.
  static std::tuple<bool, Selectivity, bool, std::size_t> rank_item(const PendingJoin& join,
                                                                    const JoinItem& item) {
    if (!join.is_ready(item)) return {};
    // An outer join removes no row, so it follows each inner join that a key bounds.
    if (item.is_outer) return {true, Selectivity::kUnbounded, false, 0};
    if (item.from == nullptr || item.from->kind != BoundFromKind::kTable)
      return {true, Selectivity::kSubquery, true, 0};
    const AccessPath path = join.find_path(*item.from, join.conjuncts);
    Selectivity selectivity = path.get_selectivity();
    if (selectivity == Selectivity::kUnbounded && join.find_disjunction(item) != nullptr)
      selectivity = Selectivity::kKeyRange;
    return {
        selectivity != Selectivity::kUnbounded || join.ordered_query != nullptr, selectivity, true,
        path.conditions.size() +
            (join.ordered_query != nullptr ? path.match_order(*join.ordered_query).key_count : 0)};
  }

  void compile_item(PendingJoin& join, const JoinItem& item) {
    const BoundFrom* from = item.from;
    if (from != nullptr && !item.is_outer && from->kind == BoundFromKind::kTable)
      return compile_table(join, item);
    join.ordered_query = nullptr;
    if (item.is_outer) {
      PendingJoin side;
      side.add_from(*from);
      side.add_conjuncts(item.condition);
      add_step(Branches{{compile_branch(side)}, true});
    } else if (from == nullptr) {
      const BoundQuery& query = *item.condition->subquery;
      Plan plan;
      const Scope outer = std::exchange(scope_, {scope_.query, &plan.steps});
      add_subquery(Subquery::Kind::kJoin, item.condition->source, query, compile_query(query));
      plan.outputs = {make_column(item.condition->source, 0)};
      add_step(Sort{.keys = {{plan.outputs[0]}}, .removes_duplicates = true});
      scope_ = outer;
      add_subquery(Subquery::Kind::kJoin, item.condition->source, query, std::move(plan));
    } else if (from->kind == BoundFromKind::kFunction) {
      const Bound call = from->functions[0];
      decline_unless(from->functions.size() == 1 && call->kind == BoundKind::kUnnest &&
                     call->arguments[0]->name == "unnest");
      add_step(Unnest{from->source, compile_expression(call->arguments[0]->arguments[0])});
    } else {
      decline_unless(from->common_table == nullptr || !from->common_table->is_recursive);
      const BoundQuery& query =
          from->common_table != nullptr ? *from->common_table->query : *from->subquery;
      // The query around this reference does not list the outer columns that the definition reads.
      decline_unless(from->common_table == nullptr || !query.is_correlated());
      add_subquery(Subquery::Kind::kJoin, from->source, query, compile_query(query));
    }
  }

  Plan compile_branch(PendingJoin& join) {
    Plan plan;
    const Scope outer = std::exchange(scope_, {scope_.query, &plan.steps});
    compile_join(join);
    scope_ = outer;
    return plan;
  }

  /// Reads the table of `item` once for each term of `disjunction`.
  void compile_disjunction(PendingJoin& join, const JoinItem& item, Bound disjunction) {
    const auto is_usable = [&](Bound term) { return join.is_available(term, &item); };
    const std::span<const Bound> terms = disjunction->arguments;
    join.remove_conjuncts([&](Bound term) { return term == disjunction; });
    Branches step;
    for (const Bound& term : terms) {
      PendingJoin branch{.items = {item}};
      branch.add_conjuncts(term);
      std::ranges::copy_if(join.conjuncts, std::back_inserter(branch.conjuncts), is_usable);
      Plan& plan = step.plans.emplace_back(compile_branch(branch));
      for (const Bound earlier : std::span(terms.data(), &term)) {
        plan.steps.emplace_back(Filter{
            {[condition = compile_expression(earlier)](const Row* row, Evaluation& evaluation) {
              return Datum(!condition.evaluate(row, evaluation).is_true());
            }}});
      }
    }
    join.remove_conjuncts(is_usable);
    join.ordered_query = nullptr;
    add_step(std::move(step));
  }

  /// Lets the first access that can return several rows provide the order and stop at the limit.
  void apply_order(PendingJoin& join, const AccessPath& path, TableAccess& access) {
    const BoundQuery& query = *std::exchange(join.ordered_query, nullptr);
    const AccessPath::Order order = path.match_order(query);
    access.is_ordered = order.key_count == query.order_by.size() &&
                        (join.has_limit || order.merge_column_count == 0);
    access.is_limited =
        join.has_limit && (access.is_ordered || order.key_count > 0 || order.sort_column);
    if (!access.is_ordered && !access.is_limited) return;
    join.ordered_key_count =
        order.sort_column && order.merge_column_count == 0 ? 0 : order.key_count;
    if (order.sort_column)
      access.order.sort_position = find_position(access.source, *order.sort_column);
    join.has_limited_access = access.is_limited;
    access.is_backward = order.is_backward;
    access.is_ordered &= !query.order_by.empty();
    for (const ColumnId column :
         path.get_definition().primary_key | std::views::take(order.merge_column_count))
      access.order.merge_positions.push_back(find_position(access.source, column));
  }

  void compile_table(PendingJoin& join, const JoinItem& item) {
    const BoundFrom& table = *item.from;
    const AccessPath path = join.find_path(table, join.conjuncts);
    const Selectivity selectivity = path.get_selectivity();
    if (const Bound disjunction =
            selectivity == Selectivity::kUnbounded ? join.find_disjunction(item) : nullptr)
      return compile_disjunction(join, item, disjunction);
    TableAccess access{table.source, result_.tables.size()};
    result_.tables.push_back(*table.relation->table);
    if (join.ordered_query != nullptr &&
        (selectivity != Selectivity::kUnique || join.items.size() == 1))
      apply_order(join, path, access);
    const auto join_condition =
        std::ranges::find_last_if(path.conditions, [&](const BoundCondition& condition) {
          return !access.is_limited && condition.fixes_column() &&
                 !is_constant(condition.operands[0]);
        }).begin();
    access.conditions.reserve(path.conditions.size());
    for (const BoundCondition& condition : path.conditions) {
      const ColumnDefinition& column = path.get_column(condition.column);
      find_position(table.source, column.id);
      const KeyCondition& compiled = access.conditions.emplace_back(
          &column, condition.comparison, condition.is_row, condition.has_timestamps,
          compile_list(condition.operands));
      if (condition.is_exact && (selectivity != Selectivity::kUnbounded ||
                                 column.id == path.get_definition().partition_column))
        join.remove_conjuncts([&](Bound term) { return term == condition.origin; });
      for (const auto& [bound, operand] : std::views::zip(condition.operands, compiled.operands)) {
        if (is_constant(bound) || &condition == std::to_address(join_condition)) continue;
        decline_unless(!bound->type.is_array);
        access.variables.push_back({operand});
      }
    }
    if (join_condition != path.conditions.end()) {
      access.join_condition = join_condition - path.conditions.begin();
      access.variables.push_back({access.conditions[*access.join_condition].operands[0]});
      access.join_column = compile_expression(join_condition->column);
    }
    // Without a key, only a limit bounds the rows, unless a filter on this table rejects most.
    decline_unless(selectivity != Selectivity::kUnbounded ||
                   (access.is_limited && join.ordered_key_count == scope_.query->order_by.size() &&
                    !scope_.query->is_distinct && access.variables.empty() &&
                    std::ranges::none_of(join.conjuncts, [&](Bound term) {
                      return join.is_available(term, &item);
                    })));
    add_step(std::move(access));
  }

  std::size_t find_position(SourceId source, ColumnId column) {
    std::vector<ColumnId>& columns = result_.scan_columns[source];
    columns.reserve(definitions_[source]->columns.size());
    const auto position =
        static_cast<std::size_t>(std::ranges::find(columns, column) - columns.begin());
    if (position == columns.size()) columns.push_back(column);
    return position;
  }

  Aggregate compile_aggregate(Bound call) {
    using enum Aggregate::Function;
    static const absl::flat_hash_map<std::string_view, Aggregate::Function> kFunctions = {
        {"count", kCount},     {"row_number", kCount},
        {"sum", kSum},         {"avg", kAverage},
        {"min", kMinimum},     {"bool_and", kMinimum},
        {"every", kMinimum},   {"max", kMaximum},
        {"bool_or", kMaximum}, {"string_agg", kConcatenation}};
    const auto function = kFunctions.find(call->name);
    decline_unless(function != kFunctions.end() &&
                   (call->arguments.empty() || is_comparable(call->arguments[0]->type)));
    if (function->second == kSum || function->second == kAverage)
      decline_unless(is_exact_number_type(call->arguments[0]->type.id));
    Aggregate aggregate{function->second, compile_list(call->arguments)};
    if (call->call == nullptr) return aggregate;
    aggregate.is_distinct = call->call->is_distinct;
    if (call->call->filter != nullptr) aggregate.filter = compile_expression(call->call->filter);
    // PostgreSQL passes distinct values in their order. Only the first argument is compared.
    decline_unless(function->second != kConcatenation || !aggregate.is_distinct ||
                   (!call->call->order_by.empty() && is_constant(call->arguments[1])));
    return aggregate;
  }

  Aggregation make_aggregation(SourceId source, std::span<const Bound> group_keys,
                               std::span<const dialect::BoundSortKey> order) {
    Aggregation step{.source = source, .group_key_count = group_keys.size()};
    for (const Bound key : group_keys) step.keys.push_back(compile_group_key(key));
    for (const auto& key : order)
      step.keys.push_back(compile_key(key.expression, key.is_descending, key.has_nulls_first));
    return step;
  }

  void compile_aggregation(const BoundQuery& query) {
    std::span<const dialect::BoundSortKey> order;
    for (const Bound call : query.aggregates) {
      if (call->call == nullptr || call->call->order_by.empty()) continue;
      decline_unless(order.empty());
      order = call->call->order_by;
    }
    Aggregation step = make_aggregation(query.source, query.group_keys, order);
    for (const Bound call : query.aggregates) {
      // The sort would also reorder the input of a string_agg without ORDER BY.
      decline_unless(order.empty() || call->name != "string_agg" || !call->call->order_by.empty());
      aggregates_[call] = make_column(query.source, step.group_key_count + step.aggregates.size());
      step.aggregates.push_back(compile_aggregate(call));
    }
    if (auto* access =
            scope_.steps->size() == 1 ? std::get_if<TableAccess>(scope_.steps->data()) : nullptr) {
      plan_owner_totals(query, *definitions_[access->source], result_.scan_columns[access->source],
                        *access, step);
    }
    add_step(std::move(step));
  }

  Expression compile_window_call(Bound call) {
    using enum Aggregation::Frame;
    using dialect::FrameBoundKind;
    const dialect::BoundWindow& window = call->call->window.value();
    const dialect::BoundFrame frame =
        window.frame.value_or(dialect::BoundFrame{"range", "no others"});
    decline_unless(frame.start == FrameBoundKind::kStart && frame.exclusion == "no others" &&
                   frame.end_offset == nullptr && call->call->order_by.empty());
    Aggregation step = make_aggregation(next_source_++, window.partition_by, window.order_by);
    step.frame = frame.end == FrameBoundKind::kEnd ? kUntilEnd
                 : frame.unit == "rows"            ? kUntilRow
                                                   : kUntilLastPeer;
    if (call->name == "row_number") step.frame = kUntilRow;
    step.aggregates.push_back(compile_aggregate(call));
    Expression result = make_column(step.source, step.group_key_count);
    add_step(std::move(step));
    return result;
  }

  Expression compile_subquery(Bound bound) {
    using enum Subquery::Kind;
    const BoundQuery& query = *bound->subquery;
    if (bound->kind == BoundKind::kSubquery && bound->arguments.empty()) {
      const SourceId source = next_source_++;
      add_subquery(kScalar, source, query, compile_query(query));
      return make_column(source, 0);
    }
    const bool is_exists = bound->kind == BoundKind::kExists;
    const bool is_all = bound->kind == BoundKind::kAll;
    decline_unless(is_exists || ((is_all || bound->kind == BoundKind::kAny) &&
                                 !bound->arguments.back()->flags.has_subquery));
    const SourceId source = is_exists ? next_source_++ : bound->source;
    Expression test = is_exists ? make_constant(1) : compile_expression(bound->arguments.back());
    add_subquery(is_all ? kAll : kAny, source, query, compile_query(query, !is_exists), test);
    return {[source, is_all, test = std::move(test)](const Row* row, Evaluation& evaluation) {
      return find_source(row, source) != nullptr ? test.evaluate(row, evaluation) : Datum(is_all);
    }};
  }

  Expression compile_reference(Bound bound) override {
    if (bound->subquery != nullptr) return compile_subquery(bound);
    if (bound->kind == BoundKind::kWindowCall) return compile_window_call(bound);
    if (bound->kind == BoundKind::kAggregate) {
      const std::vector<Bound>& calls = scope_.query->aggregates;
      decline_unless(bound->index < calls.size() &&
                     dialect::are_equal(*calls[bound->index], *bound));
      return aggregates_.at(calls[bound->index]);
    }
    decline_unless(bound->kind == BoundKind::kColumn || bound->kind == BoundKind::kGroupKey);
    const TableDefinition* table = definitions_[bound->source];
    if (table == nullptr) return make_column(bound->source, bound->index);
    const ColumnDefinition& column = table->columns[bound->index];
    Expression stored{{},
                      bound->source,
                      static_cast<std::uint32_t>(find_position(bound->source, column.id)),
                      true,
                      column.type.scale};
    if (!column.type.is_array && column.type != DataType{TypeId::kNumeric}) return stored;
    // These are stored as text.
    return {make_strict(std::move(stored),
                        [type = column.type](const Datum& text, Evaluation& evaluation) {
                          evaluation.work_count += text.bytes.size();
                          return evaluation.copy_value(std::string(text.bytes), type);
                        })};
  }

  static inline const Value kOneValue = std::int64_t{1};
  static inline const dialect::BoundExpression kOne{.type = {TypeId::kBigint}, .value = &kOneValue};

  StatementPlan& result_;
  /// By source. Null for any source but a table.
  std::vector<const TableDefinition*> definitions_;
  SourceId next_source_;
  Scope scope_;
  absl::flat_hash_map<Bound, Expression> aggregates_;
  std::size_t step_count_ = 0;
};

}  // namespace

StatementPlan compile_plan(const dialect::BoundStatement& statement) {
  StatementPlan result;
  PlanCompiler compiler(statement, result);
  dialect::Arena arena;
  result.root = compiler.compile_query(merge_views(statement, arena));
  result.memory_size = compiler.memory_size;
  return result;
}

}  // namespace fenceline::lookup
