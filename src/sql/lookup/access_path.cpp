#include "sql/lookup/access_path.h"

#include <algorithm>
#include <ranges>

namespace fenceline::lookup {
namespace {

using enum Comparison;

/// Returns the comparison that also holds for equal values.
Comparison include_equality(Comparison comparison) {
  return comparison == kLess ? kLessOrEqual : comparison == kGreater ? kGreaterOrEqual : comparison;
}

/// Makes `condition` hold also where `other` does. Returns false if that needs another column, or
/// ranges in both directions.
bool widen_condition(BoundCondition& condition, const BoundCondition& other) {
  if (condition.column->index != other.column->index || condition.is_row || other.is_row ||
      condition.has_timestamps != other.has_timestamps)
    return false;
  if (condition.comparison != other.comparison) {
    const Comparison inclusive = include_equality(std::max(condition.comparison, other.comparison));
    const Comparison remaining = include_equality(std::min(condition.comparison, other.comparison));
    if (remaining != kEqual && remaining != inclusive) return false;
    condition.comparison = inclusive;
    condition.is_exact = false;
  }
  condition.is_exact &= other.is_exact;
  condition.operands.insert(condition.operands.end(), other.operands.begin(), other.operands.end());
  return true;
}

/// Dates and serial numbers can. The summaries of these types have the order of SQL.
bool may_grow_with_partitions(TypeId type) {
  using enum TypeId;
  constexpr std::array kTypes = {kSmallint,    kInteger, kBigint, kDate,   kTimestamp,
                                 kTimestampTz, kUuid,    kText,   kVarchar};
  return std::ranges::contains(kTypes, type);
}

}  // namespace

AccessPath::AccessPath(const dialect::BoundFrom& table, std::span<const Bound> conjuncts,
                       absl::FunctionRef<bool(Bound)> is_available)
    : source_(table.source), definition_(*table.relation->table->definition) {
  conditions.reserve(conjuncts.size());
  for (const Bound conjunct : conjuncts) {
    const std::size_t first = conditions.size();
    add_conditions(conjunct, is_available, conditions);
    for (BoundCondition& condition : conditions | std::views::drop(first))
      condition.origin = conjunct;
  }
}

Bound AccessPath::match_column(Bound operand) const {
  operand = strip_identity_casts(operand);
  return operand->kind == BoundKind::kColumn && operand->source == source_ &&
                 has_physical_equality(operand->type)
             ? operand
             : nullptr;
}

std::optional<BoundCondition> AccessPath::match_comparison(
    Bound term, absl::FunctionRef<bool(Bound)> is_available) const {
  constexpr std::array<std::string_view, 5> kNames = {"=", "<", "<=", ">", ">="};
  const auto* name = std::ranges::find(kNames, term->name);
  if (term->kind != BoundKind::kComparison || name == kNames.end()) return std::nullopt;
  const auto comparison = static_cast<Comparison>(name - kNames.begin());
  for (const std::size_t side : {0, 1}) {
    const Bound value = term->arguments[side];
    const bool is_date_cast =
        value->kind == BoundKind::kCast && value->arguments[0]->type.id == TypeId::kDate &&
        comparison != kEqual &&
        (value->type.id == TypeId::kTimestamp || value->type.id == TypeId::kTimestampTz);
    const Bound column = match_column(is_date_cast ? value->arguments[0] : value);
    const Bound operand = term->arguments[1 - side];
    if (column == nullptr || !is_available(operand)) continue;
    if (comparison != kEqual && !has_physical_order(column->type)) continue;
    return BoundCondition{column,       side == 0 ? comparison : mirror_comparison(comparison),
                          {operand},    false,
                          is_date_cast, !is_date_cast};
  }
  return std::nullopt;
}

std::optional<BoundCondition> AccessPath::match_row_comparison(
    Bound term, absl::FunctionRef<bool(Bound)> is_available) const {
  std::optional<BoundCondition> row = match_comparison(term->arguments[0], is_available);
  if (!row || row->has_timestamps) return std::nullopt;
  const std::vector<ColumnId>& key = definition_.primary_key;
  const auto key_columns =
      std::ranges::subrange(std::ranges::find(key, get_column(row->column).id), key.end());
  for (const auto& [pair, id] :
       std::views::zip(term->arguments, key_columns) | std::views::drop(1)) {
    const std::optional<BoundCondition> field = match_comparison(pair, is_available);
    if (!field || field->has_timestamps || get_column(field->column).id != id ||
        field->comparison != row->comparison)
      break;
    row->operands.push_back(field->operands[0]);
  }
  if (row->operands.size() < term->arguments.size())
    row->comparison = include_equality(row->comparison);
  row->is_row = !key_columns.empty();
  row->is_exact = false;
  return row;
}

void AccessPath::add_conditions(Bound term, absl::FunctionRef<bool(Bound)> is_available,
                                std::vector<BoundCondition>& result) const {
  const std::span<const Bound> arguments = term->arguments;
  std::optional<BoundCondition> condition = match_comparison(term, is_available);
  if (term->kind == BoundKind::kRowComparison) condition = match_row_comparison(term, is_available);
  if (term->kind == BoundKind::kIn && match_column(arguments[0]) != nullptr &&
      std::ranges::all_of(arguments.subspan(1), is_available)) {
    condition = {match_column(arguments[0]), kEqual, {arguments.begin() + 1, arguments.end()}};
  }
  if (term->kind == BoundKind::kAny && term->subquery == nullptr && is_available(arguments[0])) {
    condition = match_comparison(arguments[1], [&](Bound operand) {
      operand = strip_identity_casts(operand);
      return operand->kind == BoundKind::kColumn && operand->source == term->source;
    });
    const Bound array = strip_identity_casts(arguments[0]);
    const auto operands =
        array->kind == BoundKind::kArray && array->subquery == nullptr && !array->arguments.empty()
            ? array->arguments
            : arguments.first(1);
    if (condition) condition->operands.assign(operands.begin(), operands.end());
  }
  if (condition) result.push_back(*std::move(condition));
  if (term->kind != BoundKind::kOr) return;
  std::vector<BoundCondition> common;
  for (const Bound& branch : arguments) {
    std::vector<BoundCondition> implied;
    for (const Bound conjunct : dialect::get_conjuncts(branch))
      add_conditions(conjunct, is_available, implied);
    for (BoundCondition& part : implied) part.is_exact &= branch->kind != BoundKind::kAnd;
    if (&branch == arguments.data()) {
      common = std::move(implied);
      continue;
    }
    for (BoundCondition& known : std::exchange(common, {})) {
      if (std::ranges::any_of(implied, std::bind_front(widen_condition, std::ref(known))))
        common.push_back(std::move(known));
    }
  }
  std::ranges::move(common, std::back_inserter(result));
}

bool AccessPath::has_condition(ColumnId column, bool (BoundCondition::*predicate)() const) const {
  return std::ranges::any_of(conditions, [&](const BoundCondition& condition) {
    return get_column(condition.column).id == column &&
           (predicate == nullptr || (condition.*predicate)());
  });
}

Selectivity AccessPath::get_selectivity() const {
  const std::vector<ColumnId>& key = definition_.primary_key;
  const auto is_fixed = [&](ColumnId column) {
    return has_condition(column, &BoundCondition::fixes_column);
  };
  const auto has_equality = [&](ColumnId column) {
    return has_condition(column, &BoundCondition::is_equality);
  };
  if (!key.empty() && std::ranges::all_of(key, is_fixed)) return Selectivity::kUnique;
  if ((!key.empty() && has_equality(key.front())) ||
      std::ranges::any_of(definition_.indexes, has_equality,
                          [](const IndexDefinition& index) { return index.columns.front(); })) {
    return Selectivity::kEquality;
  }
  return !key.empty() && has_condition(key.front()) ? Selectivity::kKeyRange
                                                    : Selectivity::kUnbounded;
}

AccessPath::Order AccessPath::match_order(const dialect::BoundQuery& query) const {
  const std::vector<ColumnId>& key = definition_.primary_key;
  const auto is_fixed = [&](ColumnId column) {
    return has_condition(column, &BoundCondition::fixes_column);
  };
  Order order;
  bool needs_merge = definition_.partition_method != PartitionMethod::kNone &&
                     !is_fixed(definition_.partition_column);
  std::size_t used_count = 0;
  for (const dialect::OutputOrder& item : query.order_by) {
    const Bound column = match_column(query.outputs[item.index].expression);
    if (column == nullptr || !has_physical_order(column->type)) break;
    const ColumnId id = get_column(column).id;
    if (!is_fixed(id)) {
      if (used_count == 0 && may_grow_with_partitions(get_column(column).type.id)) {
        order.sort_column = id;
        order.is_backward = item.is_descending;
      }
      const auto next = std::ranges::find_if_not(key | std::views::drop(used_count), is_fixed);
      if (next == key.end() || *next != id ||
          (used_count > 0 && order.is_backward != item.is_descending))
        break;
      // A scan returns the partitions in the order of their bounds.
      if (used_count == 0 && definition_.partition_method == PartitionMethod::kRange &&
          !definition_.has_default_partition && id == definition_.partition_column)
        needs_merge = false;
      order.is_backward = item.is_descending;
      used_count = static_cast<std::size_t>(next - key.begin()) + 1;
    }
    ++order.key_count;
  }
  order.merge_column_count = needs_merge ? used_count : 0;
  if (!needs_merge || get_selectivity() != Selectivity::kEquality) order.sort_column.reset();
  return order;
}

}  // namespace fenceline::lookup
