#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum ExpressionKind;

/// From the weakest binding to the strongest.
enum class Precedence : std::uint8_t {
  kNone,
  kDisjunction,
  kConjunction,
  kNegation,
  kTest,
  kComparison,
  kPattern,
  kOther,
  kAddition,
  kMultiplication,
  kExponentiation,
  kTimeZone,
  kCollation,
  kSign,
  kPostfix,
};

Expression parse_above(TokenStream& tokens, Precedence minimum);

Precedence get_infix_precedence(const TokenStream& tokens) {
  if (tokens.has_operator()) {
    if (tokens.matches_any({"=", "<>", "<", ">", "<=", ">="})) return Precedence::kComparison;
    if (tokens.matches_any({"+", "-"})) return Precedence::kAddition;
    if (tokens.matches_any({"*", "/", "%"})) return Precedence::kMultiplication;
    if (tokens.matches("=>")) return Precedence::kNone;
    return tokens.matches("^") ? Precedence::kExponentiation : Precedence::kOther;
  }
  if (tokens.matches_any({"::", "["})) return Precedence::kPostfix;
  if (tokens.peek().kind != TokenKind::kWord) return Precedence::kNone;
  if (tokens.matches("or")) return Precedence::kDisjunction;
  if (tokens.matches("and")) return Precedence::kConjunction;
  if (tokens.matches_any({"is", "isnull", "notnull"})) return Precedence::kTest;
  const std::size_t distance = tokens.matches("not") ? 1 : 0;
  if (tokens.matches_any({"between", "in", "like", "ilike", "overlaps"}, distance) ||
      (tokens.matches("similar", distance) && tokens.matches("to", distance + 1))) {
    return Precedence::kPattern;
  }
  if (tokens.matches("operator") && tokens.matches("(", 1)) return Precedence::kOther;
  if (tokens.matches("at") && tokens.matches_any({"time", "local"}, 1)) {
    return Precedence::kTimeZone;
  }
  return tokens.matches("collate") ? Precedence::kCollation : Precedence::kNone;
}

Expression negate_if(bool is_negated, Expression operand) {
  if (!is_negated) return operand;
  const std::uint32_t position = operand.position;
  return make_expression(kNot, position, "", make_arguments(std::move(operand)));
}

std::string parse_operator_name(TokenStream& tokens) {
  const bool is_spelled_out = tokens.accept("operator", "(");
  if (is_spelled_out) tokens.accept("pg_catalog", ".");
  if (!tokens.has_operator()) tokens.throw_syntax_error();
  std::string name = tokens.take().text;
  if (is_spelled_out) tokens.expect(")");
  return name;
}

Expression parse_prefix(TokenStream& tokens) {
  const std::uint32_t position = tokens.get_position();
  if (tokens.accept("not")) return negate_if(true, parse_above(tokens, Precedence::kNegation));
  const bool is_sign = tokens.matches_any({"+", "-"});
  if (!is_sign && get_infix_precedence(tokens) != Precedence::kOther) return parse_primary(tokens);
  std::string name = parse_operator_name(tokens);
  Expression operand = parse_above(tokens, is_sign ? Precedence::kSign : Precedence::kOther);
  if (name == "-" && operand.kind == kNumber) {
    const std::string& text = operand.text;
    return make_expression(kNumber, position, text[0] == '-' ? text.substr(1) : "-" + text);
  }
  return make_expression(kOperator, position, std::move(name), make_arguments(std::move(operand)));
}

/// Parses what follows the binary operator `name`, which may be ANY or ALL.
Expression parse_right_operand(TokenStream& tokens, Expression left, std::string name,
                               Precedence precedence, std::uint32_t position) {
  std::vector<Expression> arguments = make_arguments(std::move(left));
  if (!tokens.matches_any({"any", "some", "all"})) {
    arguments.push_back(parse_above(tokens, precedence));
    return make_expression(kOperator, position, std::move(name), std::move(arguments));
  }
  const ExpressionKind kind = tokens.take().text == "all" ? kAll : kAny;
  tokens.expect("(");
  std::shared_ptr<const Query> subquery;
  if (tokens.has_query()) {
    subquery = std::make_shared<Query>(parse_query(tokens));
  } else {
    arguments.push_back(parse_expression(tokens));
  }
  tokens.expect(")");
  Expression result = make_expression(kind, position, std::move(name), std::move(arguments));
  result.subquery = std::move(subquery);
  return result;
}

Expression parse_test(TokenStream& tokens, Expression operand, std::uint32_t position) {
  const std::string keyword = tokens.take().text;
  const bool is_negated = keyword == "is" ? tokens.accept("not") : keyword == "notnull";
  if (keyword == "is" && tokens.accept("distinct", "from")) {
    auto arguments = make_arguments(std::move(operand), parse_above(tokens, Precedence::kTest));
    return negate_if(is_negated, make_expression(kIsDistinct, position, "", std::move(arguments)));
  }
  std::string value = "null";
  if (keyword == "is") {
    tokens.reject_keywords({"json", "document", "normalized", "nfc", "nfd", "nfkc", "nfkd"});
    if (!tokens.matches_any({"null", "true", "false", "unknown"})) tokens.throw_syntax_error();
    value = tokens.take().text;
  }
  Expression test = make_expression(kIs, position, value, make_arguments(std::move(operand)));
  test.is_negated = is_negated;
  return test;
}

Expression parse_between(TokenStream& tokens, Expression operand, std::uint32_t position) {
  std::string mode = tokens.accept("symmetric") ? "symmetric" : "";
  tokens.accept("asymmetric");
  Expression lower = parse_above(tokens, Precedence::kNegation);
  tokens.expect("and");
  return make_expression(
      kBetween, position, std::move(mode),
      make_arguments(std::move(operand), std::move(lower), parse_operand(tokens)));
}

Expression parse_in(TokenStream& tokens, Expression operand, std::uint32_t position) {
  tokens.expect("(");
  Expression result;
  if (tokens.has_query()) {
    result = make_expression(kAny, position, "=", make_arguments(std::move(operand)));
    result.subquery = std::make_shared<Query>(parse_query(tokens));
  } else {
    std::vector<Expression> arguments = parse_expression_list(tokens);
    arguments.insert(arguments.begin(), std::move(operand));
    result = make_expression(kIn, position, "", std::move(arguments));
  }
  tokens.expect(")");
  return result;
}

Expression parse_overlaps(TokenStream& tokens, Expression left, std::uint32_t position) {
  std::vector<Expression> arguments;
  for (const Expression& period : {std::move(left), parse_primary(tokens)}) {
    if (period.kind != kRow || period.arguments.size() != 2) {
      throw_error_at(position, ErrorCode::kSyntaxError,
                     "each side of OVERLAPS must have two values");
    }
    arguments.insert(arguments.end(), period.arguments.begin(), period.arguments.end());
  }
  return make_expression(kFunction, position, "overlaps", std::move(arguments));
}

Expression parse_pattern_match(TokenStream& tokens, Expression operand, std::uint32_t position) {
  if (tokens.accept("overlaps")) return parse_overlaps(tokens, std::move(operand), position);
  const bool is_negated = tokens.accept("not");
  if (tokens.accept("between")) {
    return negate_if(is_negated, parse_between(tokens, std::move(operand), position));
  }
  if (tokens.accept("in")) {
    return negate_if(is_negated, parse_in(tokens, std::move(operand), position));
  }
  const bool is_similar = tokens.accept("similar", "to");
  const std::string name = is_similar ? "~" : tokens.take().text == "like" ? "~~" : "~~*";
  Expression match = parse_right_operand(tokens, std::move(operand), is_negated ? "!" + name : name,
                                         Precedence::kPattern, position);
  if (match.kind != kOperator) {
    if (is_similar) tokens.throw_syntax_error();
    return match;
  }
  if (!is_similar && !tokens.matches("escape")) return match;
  std::vector<Expression> arguments = make_arguments(std::move(match.arguments[1]));
  if (tokens.accept("escape")) arguments.push_back(parse_operand(tokens));
  match.arguments[1] = make_expression(
      kFunction, position, is_similar ? "similar_to_escape" : "like_escape", std::move(arguments));
  return match;
}

Expression parse_time_zone(TokenStream& tokens, Expression operand, std::uint32_t position) {
  if (tokens.accept("at", "local")) {
    return make_expression(kFunction, position, "timezone", make_arguments(std::move(operand)));
  }
  tokens.expect("at", "time", "zone");
  return make_expression(
      kFunction, position, "timezone",
      make_arguments(parse_above(tokens, Precedence::kTimeZone), std::move(operand)));
}

/// Accepts only the collations that compare bytewise, as all text does.
void parse_collation(TokenStream& tokens) {
  tokens.expect("collate");
  tokens.accept("pg_catalog", ".");
  const std::uint32_t position = tokens.get_position();
  const std::string name = tokens.take_label();
  if (name != "default" && name != "C" && name != "POSIX" && name != "ucs_basic") {
    throw_unsupported(fmt::format("collation \"{}\"", name), position);
  }
}

Expression parse_postfix(TokenStream& tokens, Expression operand, std::uint32_t position) {
  if (tokens.accept("::")) return make_cast(std::move(operand), parse_type_name(tokens), position);
  tokens.expect("[");
  std::vector<Expression> arguments = make_arguments(std::move(operand));
  if (!tokens.matches(":")) arguments.push_back(parse_expression(tokens));
  if (tokens.matches(":")) throw_unsupported("an array slice", position);
  tokens.expect("]");
  return make_expression(kSubscript, position, "", std::move(arguments));
}

Expression parse_infix(TokenStream& tokens, Expression left, Precedence precedence) {
  const std::uint32_t position = tokens.get_position();
  switch (precedence) {
    case Precedence::kDisjunction:
    case Precedence::kConjunction: {
      const bool is_and = precedence == Precedence::kConjunction;
      std::vector<Expression> arguments = make_arguments(std::move(left));
      while (tokens.accept(is_and ? "and" : "or")) {
        arguments.push_back(parse_above(tokens, precedence));
      }
      return make_expression(is_and ? kAnd : kOr, position, "", std::move(arguments));
    }
    case Precedence::kTest:
      return parse_test(tokens, std::move(left), position);
    case Precedence::kPattern:
      return parse_pattern_match(tokens, std::move(left), position);
    case Precedence::kTimeZone:
      return parse_time_zone(tokens, std::move(left), position);
    case Precedence::kCollation:
      parse_collation(tokens);
      return left;
    case Precedence::kPostfix:
      return parse_postfix(tokens, std::move(left), position);
    default:
      Expression result = parse_right_operand(tokens, std::move(left), parse_operator_name(tokens),
                                              precedence, position);
      // Comparisons do not associate.
      if (precedence == Precedence::kComparison && result.kind == kOperator &&
          get_infix_precedence(tokens) == precedence) {
        tokens.throw_syntax_error();
      }
      return result;
  }
}

/// Parses an expression whose operators all bind more strongly than `minimum`.
Expression parse_above(TokenStream& tokens, Precedence minimum) {
  const TokenStream::NestingGuard guard(tokens);
  Expression expression = parse_prefix(tokens);
  for (Precedence next; (next = get_infix_precedence(tokens)) > minimum;) {
    tokens.add_tree_level();
    expression = parse_infix(tokens, std::move(expression), next);
  }
  return expression;
}

}  // namespace

Expression parse_expression(TokenStream& tokens) { return parse_above(tokens, Precedence::kNone); }

std::vector<Expression> parse_expression_list(TokenStream& tokens) {
  return tokens.parse_list(parse_expression);
}

Expression parse_operand(TokenStream& tokens) { return parse_above(tokens, Precedence::kPattern); }

}  // namespace fenceline::dialect
