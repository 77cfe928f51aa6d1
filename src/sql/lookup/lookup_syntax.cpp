#include "sql/lookup/lookup_syntax.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <array>
#include <utility>

#include "sql/query/token_cursor.h"

namespace fenceline::lookup {
namespace {

/// A longer statement, such as a huge IN list, is no work for an I/O thread.
constexpr std::size_t kMaxLookupLength = 32 << 10;
constexpr std::size_t kMaxParameterCount = 4096;
constexpr int kMaxParenthesisDepth = 8;

constexpr std::array<std::pair<std::string_view, Comparison>, 5> kComparisons{{
    {"=", Comparison::kEqual},
    {">=", Comparison::kGreaterOrEqual},
    {"<", Comparison::kLess},
    {"<=", Comparison::kLessOrEqual},
    {">", Comparison::kGreater},
}};

/// Recursive descent without backtracking, because a simple query is parsed on every execution.
/// Each `parse_` function returns false if the statement is not a lookup.
class SelectParser {
 public:
  SelectParser(std::string_view sql, std::span<const Token> tokens) : cursor_(sql, tokens) {}

  bool parse_statement(SelectSyntax& select) {
    select.is_explain = cursor_.accept("explain");
    if (!cursor_.accept("select") || !parse_list(select.items, &SelectParser::parse_select_item) ||
        !cursor_.accept("from") || !store(cursor_.consume_table_name(), select.table)) {
      return false;
    }
    if (cursor_.accept("as") || cursor_.has_identifier()) {
      if (!store(cursor_.consume_identifier(), select.table_alias)) return false;
    }
    if (cursor_.accept("where") && !parse_conjunction(select.predicates, 0)) return false;
    if (cursor_.accept("group") &&
        !(cursor_.accept("by") && parse_list(select.group_by, &SelectParser::parse_key))) {
      return false;
    }
    if (cursor_.accept("order") &&
        !(cursor_.accept("by") && parse_list(select.order_by, &SelectParser::parse_order_item))) {
      return false;
    }
    if (cursor_.accept("limit") && !parse_operand(select.limit.emplace())) return false;
    if (cursor_.accept("offset") && !parse_operand(select.offset.emplace())) return false;
    cursor_.accept(";");
    return cursor_.position == cursor_.end && !cursor_.has_failed();
  }

 private:
  template <typename T>
  static bool store(std::optional<T> value, T& target) {
    if (!value) return false;
    target = std::move(*value);
    return true;
  }

  template <typename T>
  bool parse_list(std::vector<T>& items, bool (SelectParser::*parse_item)(T&)) {
    while ((this->*parse_item)(items.emplace_back())) {
      if (!cursor_.accept(",")) return true;
    }
    return false;
  }

  bool parse_column(ColumnName& column) {
    if (!store(cursor_.consume_identifier(), column.name)) return false;
    if (!cursor_.accept(".")) return true;
    column.qualifier = std::move(column.name);
    return store(cursor_.consume_label(), column.name);
  }

  bool parse_month_arguments(ExpressionSyntax& expression) {
    const std::optional<std::string> unit = cursor_.consume_string();
    if (!unit || !absl::EqualsIgnoreCase(*unit, "month") || !cursor_.accept(",") ||
        !parse_column(expression.column) || !cursor_.accept(")")) {
      return false;
    }
    if (!cursor_.accept("::")) return true;
    expression.function = Function::kMonthDate;
    return cursor_.accept("date");
  }

  bool parse_expression(ExpressionSyntax& expression) {
    using enum Function;
    if (!cursor_.matches("(", 1)) return parse_column(expression.column);
    for (const Function function : {kCount, kSum, kMinimum, kMaximum, kMonth}) {
      if (!cursor_.accept(get_function_name(function))) continue;
      cursor_.accept("(");
      expression.function = function == kCount && cursor_.accept("*") ? kCountRows : function;
      if (function == kMonth) return parse_month_arguments(expression);
      return (expression.function == kCountRows || parse_column(expression.column)) &&
             cursor_.accept(")");
    }
    return false;
  }

  bool parse_select_item(SelectItem& item) {
    return cursor_.accept("*") ||
           (parse_expression(item.expression.emplace()) &&
            (!cursor_.accept("as") || store(cursor_.consume_label(), item.alias)));
  }

  bool parse_key(ExpressionSyntax& key) {
    if (cursor_.peek().kind != TokenKind::kNumber) return parse_expression(key);
    return store(cursor_.consume_integer(), key.position.emplace());
  }

  bool parse_order_item(OrderItem& item) {
    if (!parse_key(item.expression)) return false;
    const bool is_descending = !cursor_.accept("asc") && cursor_.accept("desc");
    item.direction = {is_descending, is_descending};
    if (!cursor_.accept("nulls")) return true;
    item.direction.has_nulls_first = cursor_.accept("first");
    return item.direction.has_nulls_first || cursor_.accept("last");
  }

  bool parse_type(DataType& type) {
    return store(cursor_.consume_data_type(), type) && type.id != TypeId::kUnknown &&
           type == DataType{.id = type.id, .is_array = type.is_array};
  }

  bool parse_operand(OperandSyntax& operand) {
    const Token& token = cursor_.peek();
    if (cursor_.accept_kind(TokenKind::kParameter)) {
      operand.kind = OperandSyntax::Kind::kParameter;
      if (!absl::SimpleAtoi(token.text.substr(1), &operand.parameter_index) ||
          --operand.parameter_index >= kMaxParameterCount) {
        return false;
      }
    } else if (token.kind == TokenKind::kString) {
      if (!store(cursor_.consume_string(), operand.text)) return false;
    } else if (cursor_.accept("true") || cursor_.accept("false")) {
      operand = make_boolean(token.is_keyword("true"));
      return true;
    } else if (token.kind == TokenKind::kWord) {
      return parse_type(operand.type) && !operand.type.is_array &&
             store(cursor_.consume_string(), operand.text);
    } else {
      operand.kind = OperandSyntax::Kind::kNumber;
      return store(cursor_.consume_number(), operand.text);
    }
    return !cursor_.accept("::") || parse_type(operand.type);
  }

  static OperandSyntax make_boolean(bool value) {
    return {.text = value ? "true" : "false", .type = {TypeId::kBoolean}};
  }

  bool parse_between(std::vector<PredicateSyntax>& predicates) {
    PredicateSyntax& lower = predicates.back();
    PredicateSyntax upper{.column = lower.column, .comparison = Comparison::kLessOrEqual};
    lower.comparison = Comparison::kGreaterOrEqual;
    if (!parse_operand(lower.operands.emplace_back()) || !cursor_.accept("and") ||
        !parse_operand(upper.operands.emplace_back())) {
      return false;
    }
    predicates.push_back(std::move(upper));
    return true;
  }

  bool parse_predicate(std::vector<PredicateSyntax>& predicates) {
    using enum PredicateKind;
    PredicateSyntax& predicate = predicates.emplace_back();
    std::vector<OperandSyntax>& operands = predicate.operands;
    const bool is_negated = cursor_.accept("not");
    if (!parse_column(predicate.column)) return false;
    if (is_negated) {
      operands.push_back(make_boolean(false));
      return true;
    }
    for (const auto& [symbol, comparison] : kComparisons) {
      if (!cursor_.accept(symbol)) continue;
      predicate.comparison = comparison;
      if (comparison != Comparison::kEqual || !cursor_.accept("any")) {
        return parse_operand(operands.emplace_back());
      }
      predicate.kind = kInArray;
      return cursor_.accept("(") && parse_operand(operands.emplace_back()) && cursor_.accept(")");
    }
    if (cursor_.accept("<>") || cursor_.accept("!=")) {
      predicate.kind = kNotEqual;
      return parse_operand(operands.emplace_back());
    }
    if (cursor_.accept("between")) return parse_between(predicates);
    if (cursor_.accept("in")) {
      predicate.kind = kInList;
      return cursor_.accept("(") && parse_list(operands, &SelectParser::parse_operand) &&
             cursor_.accept(")");
    }
    if (cursor_.accept("is")) {
      predicate.kind = cursor_.accept("not") ? kIsNotNull : kIsNull;
      return cursor_.accept("null");
    }
    operands.push_back(make_boolean(true));
    return true;
  }

  bool parse_conjunction(std::vector<PredicateSyntax>& predicates, int depth) {
    predicates.reserve(4);
    while (cursor_.accept("(") ? depth < kMaxParenthesisDepth &&
                                     parse_conjunction(predicates, depth + 1) && cursor_.accept(")")
                               : parse_predicate(predicates)) {
      if (!cursor_.accept("and")) return true;
    }
    return false;
  }

  TokenCursor cursor_;
};

}  // namespace

std::string_view get_function_name(Function function) {
  constexpr std::array<std::string_view, 8> kNames{"",      "date_trunc", "date_trunc", "count",
                                                   "count", "sum",        "min",        "max"};
  return kNames[std::to_underlying(function)];
}

std::optional<SelectSyntax> parse_select(std::string_view sql) {
  if (sql.size() > kMaxLookupLength) return std::nullopt;
  const Result<std::vector<Token>> tokens = read_tokens(sql);
  SelectSyntax select;
  if (!tokens || !SelectParser(sql, *tokens).parse_statement(select)) return std::nullopt;
  return select;
}

}  // namespace fenceline::lookup
