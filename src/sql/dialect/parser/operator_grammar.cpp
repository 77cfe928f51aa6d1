#include <absl/strings/ascii.h>

#include "schema/interval_text.h"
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
  if (cursor.matches(",") || cursor.matches(")")) return Precedence::kNone;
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

/// `notation` is the text of the kNot: "infix" for NOT BETWEEN, NOT IN and IS NOT DISTINCT FROM.
Expression negate_if(QueryCursor& cursor, bool is_negated, Expression operand,
                     std::string_view notation = "") {
  if (!is_negated) return operand;
  const std::uint32_t position = operand.position;
  return {kNot, position, notation, make_arguments(cursor, operand)};
}

std::string_view parse_operator_name(QueryCursor& cursor) {
  const bool is_spelled_out = cursor.accept("operator", "(");
  if (is_spelled_out) cursor.accept("pg_catalog", ".");
  if (!cursor.has_operator()) cursor.throw_syntax_error();
  std::string_view name = cursor.take_text();
  if (is_spelled_out) cursor.expect(")");
  return name;
}

Expression parse_prefix(QueryCursor& cursor) {
  const std::uint32_t position = cursor.get_byte_position();
  const TokenKind kind = cursor.peek().kind;
  if (kind != TokenKind::kSymbol && !cursor.matches_any({"not", "operator"}))
    return parse_primary(cursor);
  if (cursor.accept("not"))
    return negate_if(cursor, true, parse_above(cursor, Precedence::kNegation));
  const bool is_sign = cursor.matches_any({"+", "-"});
  if (!is_sign && get_infix_precedence(cursor) != Precedence::kOther) return parse_primary(cursor);
  std::string_view name = parse_operator_name(cursor);
  Expression operand = parse_above(cursor, is_sign ? Precedence::kSign : Precedence::kOther);
  if (name == "-" && operand.kind == kNumber) {
    std::string_view text = operand.text;
    return {kNumber, position,
            text[0] == '-' ? text.substr(1) : cursor.arena.copy_text("-" + std::string(text))};
  }
  return {kOperator, position, name, make_arguments(cursor, operand)};
}

/// Parses what follows the binary operator `name`, which may be ANY or ALL.
Expression parse_right_operand(QueryCursor& cursor, Expression left, std::string_view name,
                               Precedence precedence, std::uint32_t position) {
  if (!cursor.matches_any({"any", "some", "all"}))
    return {kOperator, position, name,
            make_arguments(cursor, left, parse_above(cursor, precedence))};
  Expression result{cursor.take_text() == "all" ? kAll : kAny, position, name};
  cursor.expect("(");
  if (cursor.has_query()) result.subquery = cursor.arena.create_object(parse_query(cursor));
  result.arguments = result.subquery != nullptr
                         ? make_arguments(cursor, left)
                         : make_arguments(cursor, left, parse_expression(cursor));
  cursor.expect(")");
  return result;
}

Expression parse_test(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  const std::string_view keyword = cursor.take_text();
  const bool is_negated = keyword == "is" ? cursor.accept("not") : keyword == "notnull";
  if (keyword == "is" && cursor.accept("distinct", "from")) {
    auto arguments = make_arguments(cursor, operand, parse_above(cursor, Precedence::kTest));
    return negate_if(cursor, is_negated, Expression{kIsDistinct, position, "", arguments}, "infix");
  }
  std::string_view value = "null";
  if (keyword == "is") {
    cursor.reject_keywords({"json", "document", "normalized", "nfc", "nfd", "nfkc", "nfkd"});
    if (!cursor.matches_any({"null", "true", "false", "unknown"})) cursor.throw_syntax_error();
    value = cursor.take_text();
  }
  const std::string test = (is_negated ? "NOT " : "") + absl::AsciiStrToUpper(value);
  return {kIs, position, cursor.arena.copy_text(test), make_arguments(cursor, operand)};
}

Expression parse_between(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  std::string_view mode = cursor.accept("symmetric") ? "symmetric" : "";
  cursor.accept("asymmetric");
  Expression lower = parse_above(cursor, Precedence::kNegation);
  cursor.expect("and");
  return {kBetween, position, mode, make_arguments(cursor, operand, lower, parse_operand(cursor))};
}

Expression parse_in(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  cursor.expect("(");
  Expression result;
  if (cursor.has_query()) {
    result = {kAny, position, "=", make_arguments(cursor, operand)};
    result.subquery = cursor.arena.create_object(parse_query(cursor));
  } else {
    ExpressionBuffer arguments{operand};
    std::ranges::copy(parse_expression_list(cursor), std::back_inserter(arguments));
    result = {kIn, position, "", cursor.arena.copy_range(arguments)};
  }
  cursor.expect(")");
  return result;
}

Expression parse_overlaps(QueryCursor& cursor, Expression left, std::uint32_t position) {
  ExpressionBuffer arguments;
  for (const Expression& period : {left, parse_primary(cursor)}) {
    if (period.kind != kRow || period.arguments.size() != 2) {
      throw_error_at(position, ErrorCode::kSyntaxError,
                     "each side of OVERLAPS must have two values");
    }
    arguments.insert(arguments.end(), period.arguments.begin(), period.arguments.end());
  }
  return {kFunction, position, "overlaps", cursor.arena.copy_range(arguments)};
}

Expression parse_pattern_match(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  if (cursor.accept("overlaps")) return parse_overlaps(cursor, operand, position);
  const bool is_negated = cursor.accept("not");
  if (cursor.accept("between")) {
    return negate_if(cursor, is_negated, parse_between(cursor, operand, position), "infix");
  }
  if (cursor.accept("in")) {
    return negate_if(cursor, is_negated, parse_in(cursor, operand, position), "infix");
  }
  const bool is_similar = cursor.accept("similar", "to");
  const std::string_view name = is_similar ? "!~" : cursor.take_text() == "like" ? "!~~" : "!~~*";
  Expression match = parse_right_operand(cursor, operand, is_negated ? name : name.substr(1),
                                         Precedence::kPattern, position);
  if (match.kind != kOperator) {
    if (is_similar) cursor.throw_syntax_error();
    return match;
  }
  if (!is_similar && !cursor.matches("escape")) return match;
  ExpressionBuffer arguments{match.arguments[1]};
  if (cursor.accept("escape")) arguments.push_back(parse_operand(cursor));
  const Expression pattern{kFunction, position, is_similar ? "similar_to_escape" : "like_escape",
                           cursor.arena.copy_range(arguments)};
  match.arguments = make_arguments(cursor, match.arguments[0], pattern);
  return match;
}

Expression parse_time_zone(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  if (cursor.accept("at", "local")) {
    return {kFunction, position, "timezone", make_arguments(cursor, operand)};
  }
  cursor.expect("at", "time", "zone");
  return {kFunction, position, "timezone",
          make_arguments(cursor, parse_above(cursor, Precedence::kTimeZone), operand)};
}

/// Accepts only the collations that compare bytewise, as all text does.
std::string_view parse_collation(QueryCursor& cursor) {
  cursor.expect("collate");
  cursor.accept("pg_catalog", ".");
  const std::uint32_t position = cursor.get_byte_position();
  const std::string_view name = cursor.take_label();
  if (name != "default" && name != "C" && name != "POSIX" && name != "ucs_basic") {
    throw_unsupported(fmt::format("collation \"{}\"", name), position);
  }
  return name;
}

bool has_output_text(const Interval& value, std::string_view text) {
  std::string output;
  append_interval_text(output, value);
  return output == text;
}

/// PostgreSQL prints INTERVAL '1' MONTH as '1 mon'::interval month. Consumes such a type if its
/// field does not change the value of the literal `operand`.
bool accept_interval_with_field(QueryCursor& cursor, const Expression& operand) {
  if (operand.kind != kString || !cursor.matches("interval") || cursor.matches_any({"to", "("}, 2))
    return false;
  for (const std::string_view field : {"year", "month", "day", "hour", "minute", "second"}) {
    if (!cursor.matches(field, 1)) continue;
    const Result<Interval> value = parse_interval(operand.text);
    // In any other spelling, the field can be the unit of a number.
    if (!value || !has_output_text(*value, operand.text)) return false;
    const Interval unit = parse_interval(fmt::format("1 {}", field)).value();
    const bool is_exact =
        unit.microseconds != 0
            ? field == "second" || value->microseconds % unit.microseconds == 0
            : value->microseconds == 0 &&
                  (unit.days != 0 || (value->days == 0 && value->months % unit.months == 0));
    return is_exact && cursor.accept("interval", field);
  }
  return false;
}

Expression parse_postfix(QueryCursor& cursor, Expression operand, std::uint32_t position) {
  if (cursor.accept("::")) {
    const TypeSyntax* type = accept_interval_with_field(cursor, operand)
                                 ? cursor.arena.create_object(TypeSyntax{"interval"})
                                 : cursor.take_type();
    return make_cast(cursor, operand, type, position);
  }
  cursor.expect("[");
  ExpressionBuffer arguments{operand};
  std::string omissions;
  const auto parse_bound = [&](std::string_view terminator, std::string_view omitted_bound) {
    if (cursor.matches(terminator)) omissions += terminator;
    arguments.push_back(cursor.matches(terminator) ? Expression{kNumber, position, omitted_bound}
                                                   : parse_expression(cursor));
  };
  parse_bound(":", "1");
  if (cursor.accept(":")) parse_bound("]", "2147483647");
  cursor.expect("]");
  return {kSubscript, position, cursor.arena.copy_text(omissions),
          cursor.arena.copy_range(arguments)};
}

Expression parse_infix(QueryCursor& cursor, Expression left, Precedence precedence) {
  const std::uint32_t position = cursor.get_byte_position();
  switch (precedence) {
    case Precedence::kDisjunction:
    case Precedence::kConjunction: {
      const bool is_and = precedence == Precedence::kConjunction;
      ExpressionBuffer arguments{left};
      while (cursor.accept(is_and ? "and" : "or")) {
        arguments.push_back(parse_above(cursor, precedence));
      }
      return {is_and ? kAnd : kOr, position, "", cursor.arena.copy_range(arguments)};
    }
    case Precedence::kTest:
      return parse_test(cursor, left, position);
    case Precedence::kPattern:
      return parse_pattern_match(cursor, left, position);
    case Precedence::kTimeZone:
      return parse_time_zone(cursor, left, position);
    case Precedence::kCollation:
      left.collation = parse_collation(cursor);
      return left;
    case Precedence::kPostfix:
      return parse_postfix(cursor, left, position);
    default:
      Expression result =
          parse_right_operand(cursor, left, parse_operator_name(cursor), precedence, position);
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
  const std::uint32_t start_position = cursor.get_byte_position();
  Expression expression = parse_prefix(cursor);
  while (true) {
    expression.start_position = start_position;
    expression.end_position = cursor.get_byte_position();
    const Precedence next = get_infix_precedence(cursor);
    if (next <= minimum) return expression;
    cursor.add_tree_level();
    expression = parse_infix(cursor, expression, next);
  }
}

}  // namespace

Expression parse_expression(QueryCursor& cursor) { return parse_above(cursor, Precedence::kNone); }

ExpressionList parse_expression_list(QueryCursor& cursor) {
  return cursor.parse_list(parse_expression);
}

Expression parse_operand(QueryCursor& cursor) { return parse_above(cursor, Precedence::kPattern); }

}  // namespace fenceline::dialect
