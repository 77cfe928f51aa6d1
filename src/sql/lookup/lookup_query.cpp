#include "sql/lookup/lookup_query.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace fenceline::lookup {
namespace {

/// Returns the index of `value` in `values`, after appending it if it is absent.
template <typename T>
std::size_t find_or_append(std::vector<T>& values, const T& value) {
  const auto index = static_cast<std::size_t>(std::ranges::find(values, value) - values.begin());
  if (index == values.size()) values.push_back(value);
  return index;
}

/// PostgreSQL has no operators or aggregates for varchar, and uses those of text.
DataType get_operator_type(TypeId type) {
  return {type == TypeId::kVarchar ? TypeId::kText : type};
}

std::optional<DataType> get_result_type(Function function, const DataType& input, bool is_utc) {
  using enum TypeId;
  switch (function) {
    case Function::kNone:
      return input;
    case Function::kMonth:
    case Function::kMonthDate:
      if (input.id != kTimestamp && !(is_utc && (input.id == kDate || input.id == kTimestampTz))) {
        return std::nullopt;
      }
      if (function == Function::kMonthDate) return DataType{kDate};
      return DataType{input.id == kTimestamp ? kTimestamp : kTimestampTz};
    case Function::kCountRows:
    case Function::kCount:
      return DataType{kBigint};
    case Function::kSum:
      if (input.id == kSmallint || input.id == kInteger) return DataType{kBigint};
      if (input.id == kBigint || input.id == kNumeric) return DataType{kNumeric};
      return std::nullopt;
    case Function::kMinimum:
    case Function::kMaximum:
      if (input.id == kBoolean || input.id == kUuid) return std::nullopt;
      return get_operator_type(input.id);
  }
  std::unreachable();
}

/// Each `bind_` function returns false or nothing if the statement is not a lookup.
class Binder {
 public:
  Binder(const SelectSyntax& select, const TableDefinition& table, const FormatOptions& options)
      : select_(select), table_(table), options_(options) {}

  std::optional<LookupQuery> bind_statement(std::span<const DataType> parameter_types) {
    query_.parameter_types.assign(parameter_types.begin(), parameter_types.end());
    query_.scan_columns.reserve(table_.columns.size());
    query_.result_columns.reserve(table_.columns.size());
    query_.predicates.reserve(select_.predicates.size());
    outputs_.reserve(table_.columns.size());
    const auto bind_all = [this](const auto& items, auto bind_item) {
      return std::ranges::all_of(items, std::bind_front(bind_item, this));
    };
    if (!bind_all(select_.items, &Binder::bind_select_item) ||
        !bind_all(select_.predicates, &Binder::bind_predicate) ||
        !bind_all(select_.group_by, &Binder::bind_group_key)) {
      return std::nullopt;
    }
    is_grouped_ = !select_.group_by.empty() ||
                  std::ranges::any_of(outputs_, is_aggregate, &Expression::function);
    query_.output_positions.reserve(outputs_.size());
    if (!bind_all(outputs_, &Binder::bind_output) ||
        !bind_all(select_.order_by, &Binder::bind_sort_key) ||
        !bind_row_count(select_.offset, query_.offset) ||
        !bind_row_count(select_.limit, query_.limit) ||
        std::ranges::contains(query_.parameter_types, TypeId::kUnknown, &DataType::id)) {
      return std::nullopt;
    }
    query_.scan_order = choose_scan_order();
    if (!is_selective()) return std::nullopt;
    return std::move(query_);
  }

 private:
  const ColumnDefinition* find_column(const ColumnName& column) const {
    const std::string& table_name =
        select_.table_alias.empty() ? select_.table.name : select_.table_alias;
    if (!column.qualifier.empty() && column.qualifier != table_name) return nullptr;
    const std::optional<std::size_t> index = table_.find_column_index(column.name);
    return index ? &table_.columns[*index] : nullptr;
  }

  std::optional<Expression> bind_function(Function function, const ColumnDefinition& column) {
    const std::optional<DataType> type =
        get_result_type(function, column.type, options_.time_zone == absl::UTCTimeZone());
    if (!type) return std::nullopt;
    return Expression{function, find_or_append(query_.scan_columns, column.id), column.type, *type};
  }

  std::optional<Expression> bind_expression(const ExpressionSyntax& syntax) {
    if (syntax.position) {
      if (*syntax.position < 1 || *syntax.position > std::ssize(outputs_)) return std::nullopt;
      return outputs_[static_cast<std::size_t>(*syntax.position - 1)];
    }
    if (syntax.function == Function::kCountRows) {
      return Expression{.function = syntax.function, .type = {TypeId::kBigint}};
    }
    const ColumnDefinition* column = find_column(syntax.column);
    return column == nullptr ? std::nullopt : bind_function(syntax.function, *column);
  }

  /// Like `bind_expression`, but a bare name refers to a result column if one has that name.
  std::optional<Expression> bind_result_expression(const ExpressionSyntax& syntax) {
    if (syntax.position || syntax.function != Function::kNone || !syntax.column.qualifier.empty()) {
      return bind_expression(syntax);
    }
    std::optional<Expression> match;
    for (const auto& [column, output] : std::views::zip(query_.result_columns, outputs_)) {
      if (column.name != syntax.column.name) continue;
      if (match && *match != output) return std::nullopt;
      match = output;
    }
    return match ? match : bind_expression(syntax);
  }

  bool add_result_column(std::string_view name, const std::optional<Expression>& expression) {
    if (!expression) return false;
    query_.result_columns.push_back({std::string(name), expression->type});
    outputs_.push_back(*expression);
    return true;
  }

  bool bind_select_item(const SelectItem& item) {
    if (!item.expression) {
      for (const ColumnDefinition& column : table_.columns) {
        add_result_column(column.name, bind_function(Function::kNone, column));
      }
      return !table_.columns.empty();
    }
    std::string_view name = item.alias;
    if (name.empty()) name = get_function_name(item.expression->function);
    if (name.empty()) name = item.expression->column.name;
    return add_result_column(name, bind_expression(*item.expression));
  }

  bool is_untyped(const OperandSyntax& operand) const {
    if (operand.kind == OperandSyntax::Kind::kNumber || operand.type.id != TypeId::kUnknown) {
      return false;
    }
    return operand.kind == OperandSyntax::Kind::kString ||
           operand.parameter_index >= query_.parameter_types.size() ||
           query_.parameter_types[operand.parameter_index].id == TypeId::kUnknown;
  }

  bool bind_predicate(const PredicateSyntax& syntax) {
    const ColumnDefinition* column = find_column(syntax.column);
    if (column == nullptr) return false;
    DataType inferred_type = get_operator_type(column->type.id);
    inferred_type.is_array = syntax.kind == PredicateKind::kInArray;
    if (syntax.operands.size() > 1) {
      // The untyped elements of an IN list take the common type of the column and the others.
      const auto untyped_count =
          std::ranges::count_if(syntax.operands, std::bind_front(&Binder::is_untyped, this));
      if (untyped_count != 0 && untyped_count != std::ssize(syntax.operands)) return false;
      inferred_type.id = column->type.id;
    }
    Predicate& predicate = query_.predicates.emplace_back(
        column->id, column->type, find_or_append(query_.scan_columns, column->id), syntax.kind,
        syntax.comparison);
    for (const OperandSyntax& operand_syntax : syntax.operands) {
      std::optional<Operand> operand =
          bind_operand(operand_syntax, inferred_type, query_.parameter_types, options_);
      if (!operand || operand->type.is_array != inferred_type.is_array ||
          !is_comparable(column->type.id, operand->type.id)) {
        return false;
      }
      predicate.operands.push_back(*std::move(operand));
    }
    return true;
  }

  bool bind_group_key(const ExpressionSyntax& syntax) {
    const std::optional<Expression> key = find_column(syntax.column) != nullptr
                                              ? bind_expression(syntax)
                                              : bind_result_expression(syntax);
    if (!key || is_aggregate(key->function)) return false;
    find_or_append(query_.group_columns, *key);
    return true;
  }

  /// Returns the column that holds `expression` in the rows that are sorted and returned.
  std::optional<std::size_t> bind_position(const Expression& expression) {
    if (!is_grouped_) {
      if (expression.function != Function::kNone) return std::nullopt;
      return expression.position;
    }
    if (!is_aggregate(expression.function) &&
        !std::ranges::contains(query_.group_columns, expression)) {
      return std::nullopt;
    }
    return find_or_append(query_.group_columns, expression);
  }

  bool bind_output(const Expression& expression) {
    const std::optional<std::size_t> position = bind_position(expression);
    if (position) query_.output_positions.push_back(*position);
    return position.has_value();
  }

  bool bind_sort_key(const OrderItem& item) {
    const std::optional<std::size_t> position =
        bind_result_expression(item.expression)
            .and_then(std::bind_front(&Binder::bind_position, this));
    if (position) query_.sort_keys.push_back({*position, item.direction});
    return position.has_value();
  }

  bool bind_row_count(const std::optional<OperandSyntax>& syntax, std::optional<Operand>& operand) {
    if (!syntax) return true;
    operand = bind_operand(*syntax, {TypeId::kBigint}, query_.parameter_types, options_);
    return operand && is_integer_type(operand->type.id) && !operand->type.is_array;
  }

  /// Whether all matching rows have the same value in `column`.
  bool is_constant(ColumnId column) const {
    return std::ranges::any_of(query_.predicates, [&](const Predicate& predicate) {
      return predicate.column == column && predicate.kind == PredicateKind::kComparison &&
             predicate.comparison == Comparison::kEqual;
    });
  }

  /// A scan returns the partitions in the order of their bounds, each sorted by the primary key.
  ScanOrder choose_scan_order() const {
    if (is_grouped_) return ScanOrder::kNeedsSort;
    const bool spans_partitions =
        table_.partition_method != PartitionMethod::kNone && !is_constant(table_.partition_column);
    std::optional<bool> is_descending;
    auto key_column = table_.primary_key.begin();
    for (const SortKey& key : query_.sort_keys) {
      const ColumnId column = query_.scan_columns[key.position];
      if (is_constant(column)) continue;
      while (key_column != table_.primary_key.end() && is_constant(*key_column)) ++key_column;
      if (key_column == table_.primary_key.end() || *key_column++ != column) {
        return ScanOrder::kNeedsSort;
      }
      if (!is_descending && spans_partitions &&
          (table_.partition_method != PartitionMethod::kRange ||
           column != table_.partition_column)) {
        return ScanOrder::kNeedsSort;
      }
      if (is_descending && *is_descending != key.direction.is_descending) {
        return ScanOrder::kNeedsSort;
      }
      is_descending = key.direction.is_descending;
    }
    return is_descending.value_or(false) ? ScanOrder::kBackward : ScanOrder::kForward;
  }

  bool is_selective() const {
    using enum PredicateKind;
    const auto is_access_path = [&](const Predicate& predicate) {
      if (predicate.kind != kComparison && predicate.kind != kInList &&
          predicate.kind != kInArray) {
        return false;
      }
      const auto is_index_on_column = [&](const IndexDefinition& index) {
        return index.columns.front() == predicate.column;
      };
      return (!table_.primary_key.empty() && table_.primary_key.front() == predicate.column) ||
             (predicate.comparison == Comparison::kEqual &&
              std::ranges::any_of(table_.indexes, is_index_on_column));
    };
    return std::ranges::any_of(query_.predicates, is_access_path) ||
           (query_.limit && query_.predicates.empty() &&
            query_.scan_order != ScanOrder::kNeedsSort);
  }

  const SelectSyntax& select_;
  const TableDefinition& table_;
  const FormatOptions& options_;
  LookupQuery query_;
  /// The expression of each result column.
  std::vector<Expression> outputs_;
  bool is_grouped_ = false;
};

}  // namespace

std::optional<LookupQuery> bind_lookup(const SelectSyntax& select, const TableDefinition& table,
                                       std::span<const DataType> parameter_types,
                                       const FormatOptions& options) {
  return Binder(select, table, options).bind_statement(parameter_types);
}

}  // namespace fenceline::lookup
