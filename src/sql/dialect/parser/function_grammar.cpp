#include <algorithm>
#include <array>

#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

constexpr std::array<std::string_view, 7> kIntervalParameters = {"years", "months", "weeks", "days",
                                                                 "hours", "mins",   "secs"};

Expression make_number(std::string text) { return {ExpressionKind::kNumber, 0, std::move(text)}; }

std::vector<Expression> parse_extract_arguments(TokenStream& tokens) {
  Expression field{ExpressionKind::kString, tokens.get_position()};
  field.text = tokens.peek().kind == TokenKind::kString ? tokens.take().text : tokens.take_name();
  tokens.expect("from");
  return make_arguments(std::move(field), parse_expression(tokens));
}

std::vector<Expression> parse_position_arguments(TokenStream& tokens) {
  Expression substring = parse_operand(tokens);
  if (tokens.accept(",")) return make_arguments(std::move(substring), parse_expression(tokens));
  tokens.expect("in");
  return make_arguments(parse_operand(tokens), std::move(substring));
}

/// Serves SUBSTRING and OVERLAY.
std::vector<Expression> parse_substring_arguments(TokenStream& tokens) {
  std::vector<Expression> arguments = parse_expression_list(tokens);
  tokens.reject_keywords({"similar"});
  if (tokens.accept("placing")) arguments.push_back(parse_expression(tokens));
  std::optional<Expression> length;
  if (tokens.accept("for")) length = parse_expression(tokens);
  if (tokens.accept("from")) {
    arguments.push_back(parse_expression(tokens));
    if (!length && tokens.accept("for")) length = parse_expression(tokens);
  } else if (length) {
    arguments.push_back(make_number("1"));
    length = make_cast(*std::move(length), {"int4"}, 0);
  }
  if (length) arguments.push_back(*std::move(length));
  return arguments;
}

std::vector<Expression> parse_trim_arguments(TokenStream& tokens, std::string& name) {
  name = tokens.matches("leading") ? "ltrim" : tokens.matches("trailing") ? "rtrim" : "btrim";
  if (tokens.matches_any({"leading", "trailing", "both"})) tokens.take();
  std::vector<Expression> arguments;
  if (!tokens.matches("from")) arguments = parse_expression_list(tokens);
  if (arguments.size() <= 1 && tokens.accept("from")) {
    arguments.insert(arguments.begin(), parse_expression(tokens));
  }
  return arguments;
}

/// Every parameter of make_interval has a name and the default 0.
std::vector<Expression> parse_make_interval_arguments(TokenStream& tokens) {
  std::vector<Expression> arguments(kIntervalParameters.size(), make_number("0"));
  if (tokens.matches(")")) return arguments;
  std::size_t index = 0;
  do {
    if (tokens.matches("=>", 1) || tokens.matches(":", 1)) {
      index =
          std::ranges::find(kIntervalParameters, tokens.take_name()) - kIntervalParameters.begin();
      if (!tokens.accept("=>")) tokens.expect(":", "=");
    }
    if (index >= arguments.size()) {
      throw_error_at(tokens.get_position(), ErrorCode::kUndefinedFunction,
                     "function make_interval has no such parameter");
    }
    arguments[index++] = parse_expression(tokens);
  } while (tokens.accept(","));
  return arguments;
}

std::vector<Expression> parse_arguments(TokenStream& tokens, std::string& name,
                                        CallClauses& clauses) {
  if (name == "extract" && tokens.matches("from", 1)) return parse_extract_arguments(tokens);
  if (name == "position") return parse_position_arguments(tokens);
  if (name == "substring" || name == "overlay") return parse_substring_arguments(tokens);
  if (name == "trim") return parse_trim_arguments(tokens, name);
  if (name == "make_interval") return parse_make_interval_arguments(tokens);
  clauses.has_star = tokens.accept("*");
  if (clauses.has_star || tokens.matches(")")) return {};
  clauses.is_distinct = !tokens.accept("all") && tokens.accept("distinct");
  std::vector<Expression> arguments = tokens.parse_list([](TokenStream& stream) {
    stream.reject_keywords({"variadic"});
    if (stream.matches("=>", 1)) throw_unsupported("a named argument", stream.get_position());
    return parse_expression(stream);
  });
  clauses.order_by = parse_order_by(tokens);
  return arguments;
}

void parse_trailing_clauses(TokenStream& tokens, CallClauses& clauses) {
  if (clauses.order_by.empty() && tokens.accept("within", "group")) {
    clauses.is_within_group = true;
    clauses.order_by = tokens.parse_in_parentheses(parse_order_by);
  }
  if (tokens.accept("filter", "(")) {
    tokens.expect("where");
    clauses.filter = parse_expression(tokens);
    tokens.expect(")");
  }
  if (tokens.accept("over")) {
    clauses.window = tokens.matches("(") ? tokens.parse_in_parentheses(parse_window)
                                         : Window{.base_name = tokens.take_name()};
  }
}

}  // namespace

Expression parse_function_call(TokenStream& tokens, std::string name, std::uint32_t position) {
  CallClauses clauses;
  tokens.expect("(");
  std::vector<Expression> arguments = parse_arguments(tokens, name, clauses);
  tokens.expect(")");
  parse_trailing_clauses(tokens, clauses);
  Expression call =
      make_expression(ExpressionKind::kFunction, position, std::move(name), std::move(arguments));
  if (clauses.has_star || clauses.is_distinct || !clauses.order_by.empty() || clauses.filter ||
      clauses.window) {
    call.clauses = std::make_shared<CallClauses>(std::move(clauses));
  }
  return call;
}

}  // namespace fenceline::dialect
