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
    select.is_explain = accept_keyword("explain");
    if (!accept_keyword("select") || !parse_list(select.items, &SelectParser::parse_select_item) ||
        !accept_keyword("from") || !store(cursor_.consume_table_name(), select.table)) {
      return false;
    }
    if (accept_keyword("as") || peek_identifier()) {
      if (!store(cursor_.consume_identifier(), select.table_alias)) return false;
    }
    if (accept_keyword("where") && !parse_conjunction(select.predicates, 0)) return false;
    if (accept_keyword("group") &&
        !(accept_keyword("by") && parse_list(select.group_by, &SelectParser::parse_key))) {
      return false;
    }
    if (accept_keyword("order") &&
        !(accept_keyword("by") && parse_list(select.order_by, &SelectParser::parse_order_item))) {
      return false;
    }
    if (accept_keyword("limit") && !parse_operand(select.limit.emplace())) return false;
    if (accept_keyword("offset") && !parse_operand(select.offset.emplace())) return false;
    accept_symbol(";");
    return cursor_.position == cursor_.end && !cursor_.has_failed();
  }

 private:
  template <typename T>
  static bool store(std::optional<T> value, T& target) {
    if (!value) return false;
    target = std::move(*value);
    return true;
  }

  Token peek_token(std::ptrdiff_t distance = 0) const {
    return distance < cursor_.end - cursor_.position ? cursor_.position[distance] : Token();
  }
  bool peek_identifier() const {
    const Token token = peek_token();
    return token.kind == TokenKind::kQuotedIdentifier ||
           (token.kind == TokenKind::kWord && !is_reserved_word(token));
  }
  bool advance_if(bool is_match) {
    if (is_match) ++cursor_.position;
    return is_match;
  }
  bool accept_keyword(std::string_view word) { return advance_if(peek_token().is_keyword(word)); }
  bool accept_symbol(std::string_view text) { return advance_if(peek_token().is_symbol(text)); }

  template <typename T>
  bool parse_list(std::vector<T>& items, bool (SelectParser::*parse_item)(T&)) {
    while ((this->*parse_item)(items.emplace_back())) {
      if (!accept_symbol(",")) return true;
    }
    return false;
  }

  bool parse_column(ColumnName& column) {
    if (!store(cursor_.consume_identifier(), column.name)) return false;
    if (!accept_symbol(".")) return true;
    column.qualifier = std::move(column.name);
    return store(cursor_.consume_label(), column.name);
  }

  bool parse_month_arguments(ExpressionSyntax& expression) {
    const std::optional<std::string> unit = cursor_.consume_string();
    if (!unit || !absl::EqualsIgnoreCase(*unit, "month") || !accept_symbol(",") ||
        !parse_column(expression.column) || !accept_symbol(")")) {
      return false;
    }
    if (!accept_symbol("::")) return true;
    expression.function = Function::kMonthDate;
    return accept_keyword("date");
  }

  bool parse_expression(ExpressionSyntax& expression) {
    using enum Function;
    if (!peek_token(1).is_symbol("(")) return parse_column(expression.column);
    for (const Function function : {kCount, kSum, kMinimum, kMaximum, kMonth}) {
      if (!accept_keyword(get_function_name(function))) continue;
      accept_symbol("(");
      expression.function = function == kCount && accept_symbol("*") ? kCountRows : function;
      if (function == kMonth) return parse_month_arguments(expression);
      return (expression.function == kCountRows || parse_column(expression.column)) &&
             accept_symbol(")");
    }
    return false;
  }

  bool parse_select_item(SelectItem& item) {
    return accept_symbol("*") ||
           (parse_expression(item.expression.emplace()) &&
            (!accept_keyword("as") || store(cursor_.consume_label(), item.alias)));
  }

  bool parse_key(ExpressionSyntax& key) {
    if (peek_token().kind != TokenKind::kNumber) return parse_expression(key);
    return store(cursor_.consume_integer(), key.position.emplace());
  }

  bool parse_order_item(OrderItem& item) {
    if (!parse_key(item.expression)) return false;
    const bool is_descending = !accept_keyword("asc") && accept_keyword("desc");
    item.direction = {is_descending, is_descending};
    if (!accept_keyword("nulls")) return true;
    item.direction.has_nulls_first = accept_keyword("first");
    return item.direction.has_nulls_first || accept_keyword("last");
  }

  bool parse_type(DataType& type) {
    return store(cursor_.consume_data_type(), type) && type.id != TypeId::kUnknown &&
           type == DataType{.id = type.id, .is_array = type.is_array};
  }

  bool parse_operand(OperandSyntax& operand) {
    const Token token = peek_token();
    if (advance_if(token.kind == TokenKind::kParameter)) {
      operand.kind = OperandSyntax::Kind::kParameter;
      if (!absl::SimpleAtoi(token.text.substr(1), &operand.parameter_index) ||
          --operand.parameter_index >= kMaxParameterCount) {
        return false;
      }
    } else if (token.kind == TokenKind::kString) {
      if (!store(cursor_.consume_string(), operand.text)) return false;
    } else if (accept_keyword("true") || accept_keyword("false")) {
      operand = make_boolean(token.is_keyword("true"));
      return true;
    } else if (token.kind == TokenKind::kWord) {
      return parse_type(operand.type) && !operand.type.is_array &&
             store(cursor_.consume_string(), operand.text);
    } else {
      operand.kind = OperandSyntax::Kind::kNumber;
      return store(cursor_.consume_number(), operand.text);
    }
    return !accept_symbol("::") || parse_type(operand.type);
  }

  static OperandSyntax make_boolean(bool value) {
    return {.text = value ? "true" : "false", .type = {TypeId::kBoolean}};
  }

  bool parse_between(std::vector<PredicateSyntax>& predicates) {
    PredicateSyntax& lower = predicates.back();
    PredicateSyntax upper{.column = lower.column, .comparison = Comparison::kLessOrEqual};
    lower.comparison = Comparison::kGreaterOrEqual;
    if (!parse_operand(lower.operands.emplace_back()) || !accept_keyword("and") ||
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
    const bool is_negated = accept_keyword("not");
    if (!parse_column(predicate.column)) return false;
    if (is_negated) {
      operands.push_back(make_boolean(false));
      return true;
    }
    for (const auto& [symbol, comparison] : kComparisons) {
      if (!accept_symbol(symbol)) continue;
      predicate.comparison = comparison;
      if (comparison != Comparison::kEqual || !accept_keyword("any")) {
        return parse_operand(operands.emplace_back());
      }
      predicate.kind = kInArray;
      return accept_symbol("(") && parse_operand(operands.emplace_back()) && accept_symbol(")");
    }
    if (accept_symbol("<>") || accept_symbol("!=")) {
      predicate.kind = kNotEqual;
      return parse_operand(operands.emplace_back());
    }
    if (accept_keyword("between")) return parse_between(predicates);
    if (accept_keyword("in")) {
      predicate.kind = kInList;
      return accept_symbol("(") && parse_list(operands, &SelectParser::parse_operand) &&
             accept_symbol(")");
    }
    if (accept_keyword("is")) {
      predicate.kind = accept_keyword("not") ? kIsNotNull : kIsNull;
      return accept_keyword("null");
    }
    operands.push_back(make_boolean(true));
    return true;
  }

  bool parse_conjunction(std::vector<PredicateSyntax>& predicates, int depth) {
    predicates.reserve(4);
    while (accept_symbol("(") ? depth < kMaxParenthesisDepth &&
                                    parse_conjunction(predicates, depth + 1) && accept_symbol(")")
                              : parse_predicate(predicates)) {
      if (!accept_keyword("and")) return true;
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
