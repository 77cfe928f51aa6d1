#include <algorithm>
#include <array>

#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

constexpr std::array<std::string_view, 7> kIntervalParameters = {"years", "months", "weeks", "days",
                                                                 "hours", "mins",   "secs"};

Expression make_number(std::string_view text) { return {ExpressionKind::kNumber, 0, text}; }

ExpressionList parse_extract_arguments(QueryCursor& cursor) {
  Expression field{ExpressionKind::kString, cursor.get_byte_position()};
  field.text =
      cursor.peek().kind == TokenKind::kString ? cursor.take_text() : cursor.take_identifier();
  cursor.expect("from");
  return make_arguments(cursor, field, parse_expression(cursor));
}

ExpressionList parse_position_arguments(QueryCursor& cursor) {
  const Expression substring = parse_operand(cursor);
  if (cursor.accept(",")) return make_arguments(cursor, substring, parse_expression(cursor));
  cursor.expect("in");
  return make_arguments(cursor, parse_operand(cursor), substring);
}

/// Serves SUBSTRING and OVERLAY.
ExpressionList parse_substring_arguments(QueryCursor& cursor) {
  const ExpressionList list = parse_expression_list(cursor);
  ExpressionBuffer arguments(list.begin(), list.end());
  cursor.reject_keywords({"similar"});
  if (cursor.accept("placing")) arguments.push_back(parse_expression(cursor));
  std::optional<Expression> length;
  if (cursor.accept("for")) length = parse_expression(cursor);
  if (cursor.accept("from")) {
    arguments.push_back(parse_expression(cursor));
    if (!length && cursor.accept("for")) length = parse_expression(cursor);
  } else if (length) {
    arguments.push_back(make_number("1"));
    length = make_cast(cursor, *length, cursor.arena.create_object(TypeSyntax{"int4"}), 0);
  }
  if (length) arguments.push_back(*length);
  return cursor.arena.copy_range(arguments);
}

ExpressionList parse_trim_arguments(QueryCursor& cursor, std::string_view& name) {
  name = cursor.matches("leading") ? "ltrim" : cursor.matches("trailing") ? "rtrim" : "btrim";
  if (cursor.matches_any({"leading", "trailing", "both"})) cursor.take_text();
  ExpressionList arguments;
  if (!cursor.matches("from")) arguments = parse_expression_list(cursor);
  if (arguments.size() > 1 || !cursor.accept("from")) return arguments;
  const Expression text = parse_expression(cursor);
  return arguments.empty() ? make_arguments(cursor, text)
                           : make_arguments(cursor, text, arguments[0]);
}

/// Every parameter of make_interval has a name and the default 0.
ExpressionList parse_make_interval_arguments(QueryCursor& cursor) {
  const std::span<Expression> arguments = cursor.arena.generate_array(
      kIntervalParameters.size(), [](std::size_t) { return make_number("0"); });
  if (cursor.matches(")")) return arguments;
  std::size_t index = 0;
  do {
    if (cursor.matches("=>", 1) || cursor.matches(":", 1)) {
      index = std::ranges::find(kIntervalParameters, cursor.take_identifier()) -
              kIntervalParameters.begin();
      if (!cursor.accept("=>")) cursor.expect(":", "=");
    }
    if (index >= arguments.size()) {
      throw_error_at(cursor.get_byte_position(), ErrorCode::kUndefinedFunction,
                     "function make_interval has no such parameter");
    }
    arguments[index++] = parse_expression(cursor);
  } while (cursor.accept(","));
  return arguments;
}

ExpressionList parse_arguments(QueryCursor& cursor, std::string_view& name, CallClauses& clauses) {
  if (name == "extract" && cursor.matches("from", 1)) return parse_extract_arguments(cursor);
  if (name == "position") return parse_position_arguments(cursor);
  if (name == "substring" || name == "overlay") return parse_substring_arguments(cursor);
  if (name == "trim") return parse_trim_arguments(cursor, name);
  if (name == "make_interval") return parse_make_interval_arguments(cursor);
  clauses.has_star = cursor.accept("*");
  if (clauses.has_star || cursor.matches(")")) return {};
  clauses.is_distinct = !cursor.accept("all") && cursor.accept("distinct");
  const ExpressionList arguments = cursor.parse_list([](QueryCursor& inner) {
    inner.reject_keywords({"variadic"});
    if (inner.matches("=>", 1)) throw_unsupported("a named argument", inner.get_byte_position());
    return parse_expression(inner);
  });
  clauses.order_by = parse_order_by(cursor);
  return arguments;
}

void parse_trailing_clauses(QueryCursor& cursor, CallClauses& clauses) {
  if (clauses.order_by.empty() && cursor.accept("within", "group")) {
    clauses.is_within_group = true;
    clauses.order_by = cursor.parse_in_parentheses(parse_order_by);
  }
  if (cursor.accept("filter", "(")) {
    cursor.expect("where");
    clauses.filter = parse_expression(cursor);
    cursor.expect(")");
  }
  if (cursor.accept("over")) {
    clauses.window = cursor.matches("(") ? cursor.parse_in_parentheses(parse_window)
                                         : Window{.base_name = cursor.take_identifier()};
  }
}

}  // namespace

Expression parse_function_call(QueryCursor& cursor, std::string_view name, std::uint32_t position) {
  CallClauses clauses;
  cursor.expect("(");
  const ExpressionList arguments = parse_arguments(cursor, name, clauses);
  cursor.expect(")");
  parse_trailing_clauses(cursor, clauses);
  Expression call = {ExpressionKind::kFunction, position, name, arguments};
  if (clauses.has_star || clauses.is_distinct || !clauses.order_by.empty() || clauses.filter ||
      clauses.window) {
    call.clauses = cursor.arena.create_object(clauses);
  }
  return call;
}

}  // namespace fenceline::dialect
