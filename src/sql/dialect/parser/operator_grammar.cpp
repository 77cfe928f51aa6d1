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

Expression parse_above(QueryCursor& cursor, Precedence minimum);

Precedence get_infix_precedence(const QueryCursor& cursor) {
  if (cursor.has_operator()) {
    if (cursor.matches_any({"=", "<>", "!=", "<", ">", "<=", ">="})) return Precedence::kComparison;
    if (cursor.matches_any({"+", "-"})) return Precedence::kAddition;
    if (cursor.matches_any({"*", "/", "%"})) return Precedence::kMultiplication;
    if (cursor.matches("=>")) return Precedence::kNone;
    return cursor.matches("^") ? Precedence::kExponentiation : Precedence::kOther;
  }
  if (cursor.matches_any({"::", "["})) return Precedence::kPostfix;
  if (cursor.peek().kind != TokenKind::kWord) return Precedence::kNone;
  if (cursor.matches("or")) return Precedence::kDisjunction;
  if (cursor.matches("and")) return Precedence::kConjunction;
  if (cursor.matches_any({"is", "isnull", "notnull"})) return Precedence::kTest;
  const std::size_t distance = cursor.matches("not") ? 1 : 0;
  if (cursor.matches_any({"between", "in", "like", "ilike", "overlaps"}, distance) ||
      (cursor.matches("similar", distance) && cursor.matches("to", distance + 1))) {
    return Precedence::kPattern;
  }
  if (cursor.matches("operator") && cursor.matches("(", 1)) return Precedence::kOther;
  if (cursor.matches("at") && cursor.matches_any({"time", "local"}, 1)) {
    return Precedence::kTimeZone;
  }
  return cursor.matches("collate") ? Precedence::kCollation : Precedence::kNone;
}

Expression negate_if(bool is_negated, Expression operand) {
  if (!is_negated) return operand;
  const std::uint32_t position = operand.position;
  return make_expression(kNot, position, "", make_arguments(std::move(operand)));
}

std::string parse_operator_name(QueryCursor& cursor) {
  const bool is_spelled_out = cursor.accept("operator", "(");
  if (is_spelled_out) cursor.accept("pg_catalog", ".");
  if (!cursor.has_operator()) cursor.throw_syntax_error();
  std::string name = cursor.take_text();
  if (is_spelled_out) cursor.expect(")");
  return name;
}

Expression parse_prefix(QueryCursor& cursor) {
  const std::uint32_t position = cursor.get_byte_position();
  if (cursor.accept("not")) return negate_if(true, parse_above(cursor, Precedence::kNegation));
  const bool is_sign = cursor.matches_any({"+", "-"});
  if (!is_sign && get_infix_precedence(cursor) != Precedence::kOther) return parse_primary(cursor);
  std::string name = parse_operator_name(cursor);
  Expression operand = parse_above(cursor, is_sign ? Precedence::kSign : Precedence::kOther);
  if (name == "-" && operand.kind == kNumber) {
    const std::string& text = operand.text;
    return make_expression(kNumber, position, text[0] == '-' ? text.substr(1) : "-" + text);
  }
  return make_expression(kOperator, position, std::move(name), make_arguments(std::move(operand)));
}

/// Parses what follows the binary operator `name`, which may be ANY or ALL.
Expression parse_right_operand(QueryCursor& cursor, Expression left, std::string name,
                               Precedence precedence, std::uint32_t position) {
  std::vector<Expression> arguments = make_arguments(std::move(left));
  if (!cursor.matches_any({"any", "some", "all"})) {
    arguments.push_back(parse_above(cursor, precedence));
    return make_expression(kOperator, position, std::move(name), std::move(arguments));
  }
  const ExpressionKind kind = cursor.take_text() == "all" ? kAll : kAny;
  cursor.expect("(");
  std::shared_ptr<const Query> subquery;
  if (cursor.has_query()) {
    subquery = std::make_shared<Query>(parse_query(cursor));
  } else {
    arguments.push_back(parse_expression(cursor));
  }
  cursor.expect(")");
  Expression result = make_expression(kind, position, std::move(name), std::move(arguments));
  result.subquery = std::move(subquery);
  return result;
}

Expression parse_test(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  const std::string keyword = cursor.take_text();
  const bool is_negated = keyword == "is" ? cursor.accept("not") : keyword == "notnull";
  if (keyword == "is" && cursor.accept("distinct", "from")) {
    auto arguments = make_arguments(std::move(operand), parse_above(cursor, Precedence::kTest));
    return negate_if(is_negated, make_expression(kIsDistinct, position, "", std::move(arguments)));
  }
  std::string value = "null";
  if (keyword == "is") {
    cursor.reject_keywords({"json", "document", "normalized", "nfc", "nfd", "nfkc", "nfkd"});
    if (!cursor.matches_any({"null", "true", "false", "unknown"})) cursor.throw_syntax_error();
    value = cursor.take_text();
  }
  Expression test = make_expression(kIs, position, value, make_arguments(std::move(operand)));
  test.is_negated = is_negated;
  return test;
}

Expression parse_between(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  std::string mode = cursor.accept("symmetric") ? "symmetric" : "";
  cursor.accept("asymmetric");
  Expression lower = parse_above(cursor, Precedence::kNegation);
  cursor.expect("and");
  return make_expression(
      kBetween, position, std::move(mode),
      make_arguments(std::move(operand), std::move(lower), parse_operand(cursor)));
}

Expression parse_in(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  cursor.expect("(");
  Expression result;
  if (cursor.has_query()) {
    result = make_expression(kAny, position, "=", make_arguments(std::move(operand)));
    result.subquery = std::make_shared<Query>(parse_query(cursor));
  } else {
    std::vector<Expression> arguments = parse_expression_list(cursor);
    arguments.insert(arguments.begin(), std::move(operand));
    result = make_expression(kIn, position, "", std::move(arguments));
  }
  cursor.expect(")");
  return result;
}

Expression parse_overlaps(QueryCursor& cursor, Expression left, std::uint32_t position) {
  std::vector<Expression> arguments;
  for (const Expression& period : {std::move(left), parse_primary(cursor)}) {
    if (period.kind != kRow || period.arguments.size() != 2) {
      throw_error_at(position, ErrorCode::kSyntaxError,
                     "each side of OVERLAPS must have two values");
    }
    arguments.insert(arguments.end(), period.arguments.begin(), period.arguments.end());
  }
  return make_expression(kFunction, position, "overlaps", std::move(arguments));
}

Expression parse_pattern_match(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  if (cursor.accept("overlaps")) return parse_overlaps(cursor, std::move(operand), position);
  const bool is_negated = cursor.accept("not");
  if (cursor.accept("between")) {
    return negate_if(is_negated, parse_between(cursor, std::move(operand), position));
  }
  if (cursor.accept("in")) {
    return negate_if(is_negated, parse_in(cursor, std::move(operand), position));
  }
  const bool is_similar = cursor.accept("similar", "to");
  const std::string name = is_similar ? "~" : cursor.take_text() == "like" ? "~~" : "~~*";
  Expression match = parse_right_operand(cursor, std::move(operand), is_negated ? "!" + name : name,
                                         Precedence::kPattern, position);
  if (match.kind != kOperator) {
    if (is_similar) cursor.throw_syntax_error();
    return match;
  }
  if (!is_similar && !cursor.matches("escape")) return match;
  std::vector<Expression> arguments = make_arguments(std::move(match.arguments[1]));
  if (cursor.accept("escape")) arguments.push_back(parse_operand(cursor));
  match.arguments[1] = make_expression(
      kFunction, position, is_similar ? "similar_to_escape" : "like_escape", std::move(arguments));
  return match;
}

Expression parse_time_zone(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  if (cursor.accept("at", "local")) {
    return make_expression(kFunction, position, "timezone", make_arguments(std::move(operand)));
  }
  cursor.expect("at", "time", "zone");
  return make_expression(
      kFunction, position, "timezone",
      make_arguments(parse_above(cursor, Precedence::kTimeZone), std::move(operand)));
}

/// Accepts only the collations that compare bytewise, as all text does.
void parse_collation(QueryCursor& cursor) {
  cursor.expect("collate");
  cursor.accept("pg_catalog", ".");
  const std::uint32_t position = cursor.get_byte_position();
  const std::string name = cursor.take_label();
  if (name != "default" && name != "C" && name != "POSIX" && name != "ucs_basic") {
    throw_unsupported(fmt::format("collation \"{}\"", name), position);
  }
}

Expression parse_postfix(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  if (cursor.accept("::")) return make_cast(std::move(operand), cursor.take_type(), position);
  cursor.expect("[");
  std::vector<Expression> arguments = make_arguments(std::move(operand));
  const auto parse_bound = [&](std::string_view terminator, std::int32_t omitted_bound) {
    arguments.push_back(cursor.matches(terminator)
                            ? Expression{kNumber, position, std::to_string(omitted_bound)}
                            : parse_expression(cursor));
  };
  parse_bound(":", 1);
  if (cursor.accept(":")) parse_bound("]", std::numeric_limits<std::int32_t>::max());
  cursor.expect("]");
  return make_expression(kSubscript, position, "", std::move(arguments));
}

Expression parse_infix(QueryCursor& cursor, Expression left, Precedence precedence) {
  const std::uint32_t position = cursor.get_byte_position();
  switch (precedence) {
    case Precedence::kDisjunction:
    case Precedence::kConjunction: {
      const bool is_and = precedence == Precedence::kConjunction;
      std::vector<Expression> arguments = make_arguments(std::move(left));
      while (cursor.accept(is_and ? "and" : "or")) {
        arguments.push_back(parse_above(cursor, precedence));
      }
      return make_expression(is_and ? kAnd : kOr, position, "", std::move(arguments));
    }
    case Precedence::kTest:
      return parse_test(cursor, std::move(left), position);
    case Precedence::kPattern:
      return parse_pattern_match(cursor, std::move(left), position);
    case Precedence::kTimeZone:
      return parse_time_zone(cursor, std::move(left), position);
    case Precedence::kCollation:
      parse_collation(cursor);
      return left;
    case Precedence::kPostfix:
      return parse_postfix(cursor, std::move(left), position);
    default:
      Expression result = parse_right_operand(cursor, std::move(left), parse_operator_name(cursor),
                                              precedence, position);
      // Comparisons do not associate.
      if (precedence == Precedence::kComparison && result.kind == kOperator &&
          get_infix_precedence(cursor) == precedence) {
        cursor.throw_syntax_error();
      }
      return result;
  }
}

/// Parses an expression whose operators all bind more strongly than `minimum`.
Expression parse_above(QueryCursor& cursor, Precedence minimum) {
  const QueryCursor::NestingGuard guard(cursor);
  Expression expression = parse_prefix(cursor);
  for (Precedence next; (next = get_infix_precedence(cursor)) > minimum;) {
    cursor.add_tree_level();
    expression = parse_infix(cursor, std::move(expression), next);
  }
  return expression;
}

}  // namespace

Expression parse_expression(QueryCursor& cursor) { return parse_above(cursor, Precedence::kNone); }

std::vector<Expression> parse_expression_list(QueryCursor& cursor) {
  return cursor.parse_list(parse_expression);
}

Expression parse_operand(QueryCursor& cursor) { return parse_above(cursor, Precedence::kPattern); }

}  // namespace fenceline::dialect
