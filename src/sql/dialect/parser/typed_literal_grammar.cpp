#include <absl/strings/numbers.h>

#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

/// Whether a type name and a string follow.
bool has_typed_literal(const QueryCursor& cursor) {
  std::size_t distance = cursor.matches(".", 1) ? 3 : 1;
  if (cursor.matches_any({"precision", "varying"}, distance)) ++distance;
  if (cursor.matches("(", distance)) {
    do {
      distance += 2;
    } while (cursor.peek(distance - 1).kind == TokenKind::kNumber && cursor.matches(",", distance));
    if (!cursor.matches(")", distance++)) return false;
  }
  if (cursor.matches_any({"with", "without"}, distance) && cursor.matches("time", distance + 1)) {
    distance += 3;
  }
  return cursor.peek(distance).kind == TokenKind::kString && cursor.has_identifier();
}

/// Moves the field of INTERVAL '3' DAY into the string.
std::string_view apply_interval_field(QueryCursor& cursor, std::string_view text) {
  const std::uint32_t position = cursor.get_byte_position();
  const std::string_view field = cursor.take_text();
  std::int64_t integer = 0;
  double fraction = 0;
  const bool is_number =
      absl::SimpleAtoi(text, &integer) || (field == "second" && absl::SimpleAtod(text, &fraction));
  if (!is_number || cursor.matches_any({"to", "("})) {
    throw_unsupported("an interval field with anything but one number", position);
  }
  return cursor.arena.copy_text(fmt::format("{} {}", text, field));
}

}  // namespace

std::optional<Expression> parse_typed_literal(QueryCursor& cursor) {
  if (!has_typed_literal(cursor)) return std::nullopt;
  const bool has_length = cursor.matches("(", 1);
  const TypeSyntax* type = cursor.take_type();
  // Unlike in a cast, CHAR does not mean CHAR(1).
  if (type->name == "bpchar" && !has_length)
    type = cursor.arena.create_object(TypeSyntax{type->name});
  const std::uint32_t position = cursor.get_byte_position();
  if (cursor.peek().kind != TokenKind::kString) cursor.throw_syntax_error();
  std::string_view text = cursor.take_text();
  if (type->name == "interval" && cursor.has_interval_field())
    text = apply_interval_field(cursor, text);
  return make_cast(cursor, Expression{ExpressionKind::kString, position, text}, type, position);
}

}  // namespace fenceline::dialect
