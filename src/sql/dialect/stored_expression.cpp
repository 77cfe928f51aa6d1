#include "sql/dialect/stored_expression.h"

#include <map>

#include "schema/datetime_text.h"
#include "schema/text_format.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"
#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

using dialect::Expression;
using dialect::ExpressionKind;

bool has_subquery_or_parameter(const Expression& expression) {
  return expression.subquery != nullptr || expression.kind == ExpressionKind::kParameter ||
         std::ranges::any_of(expression.arguments, has_subquery_or_parameter);
}

/// Returns the instant `value` as a local time that is `offset_seconds` ahead of UTC.
std::string format_with_offset(std::int64_t value, std::int64_t offset_seconds) {
  const std::int64_t size = std::abs(offset_seconds);
  return fmt::format(
      "{}{}{:02}:{:02}:{:02}",
      format_text({TypeId::kTimestamp}, value + offset_seconds * kMicrosecondsPerSecond, {}),
      offset_seconds < 0 ? '-' : '+', size / 3600, size / 60 % 60, size % 60);
}

/// Returns a text that every session reads as each of `readings`, the constants of one literal. The
/// operand of BETWEEN can have several. A date and a timestamp ignore the zone in their text.
Result<std::string> format_literal(const std::vector<dialect::Bound>& readings) {
  constexpr std::int64_t kMaxOffsetHours = 15;
  const DataType instant_type{TypeId::kTimestampTz};
  std::vector<std::string> candidates;
  for (const dialect::Bound reading : readings)
    candidates.push_back(format_text(reading->type, *reading->value, {}));
  if (std::ranges::count(readings, readings[0]->type, &dialect::BoundExpression::type) ==
      std::ssize(readings)) {
    return candidates[0];
  }
  const auto instant = std::ranges::find(readings, instant_type, &dialect::BoundExpression::type);
  if (instant != readings.end() && !candidates[0].ends_with("infinity")) {
    const std::int64_t value = std::get<std::int64_t>(*(*instant)->value);
    // Only a text with a zone means the same in every session.
    candidates = {format_text(instant_type, value, {})};
    for (const dialect::Bound reading : readings) {
      if (reading->type != DataType{TypeId::kTimestamp}) continue;
      const std::int64_t offset = std::get<std::int64_t>(*reading->value) - value;
      candidates.push_back(format_with_offset(value, offset / kMicrosecondsPerSecond));
    }
    for (std::int64_t hours = -kMaxOffsetHours; hours <= kMaxOffsetHours; ++hours)
      candidates.push_back(format_with_offset(value, hours * 3600));
  } else if (readings[0]->type.is_array) {
    candidates.clear();
  }
  for (const std::string& candidate : candidates) {
    if (std::ranges::all_of(readings, [&](dialect::Bound reading) {
          return parse_text(reading->type, candidate, {}).value_or(Value()) == *reading->value;
        })) {
      return candidate;
    }
  }
  return make_error(ErrorCode::kFeatureNotSupported,
                    "cannot store the literal '{}', which is read as two types; add a cast",
                    format_text(readings[0]->type, *readings[0]->value, {}));
}

}  // namespace

Result<Expression> parse_text_of_expression(std::string_view text, dialect::Arena& arena) {
  Expression expression;
  Status status = dialect::catch_errors(
      text, [&] { expression = dialect::parse_stored_expression(text, arena); });
  if (!status) status.error().position = 0;
  return status.transform([&] { return expression; });
}

Result<Expression> parse_constant_expression(std::string_view text, dialect::Arena& arena) {
  ASSIGN_OR_RETURN(const Expression syntax, parse_text_of_expression(text, arena));
  if (!has_subquery_or_parameter(syntax)) return syntax;
  return make_error(ErrorCode::kFeatureNotSupported,
                    "cannot use a subquery or a parameter in the expression {}", text);
}

Result<std::string> make_session_independent(const dialect::BoundStatement& statement) {
  std::map<std::size_t, std::vector<dialect::Bound>> literals;
  for (const dialect::Bound literal : statement.datetime_literals)
    literals[literal->position - 1].push_back(literal);
  // By offset, the end of the replaced text and its replacement.
  std::map<std::size_t, std::pair<std::size_t, std::string>> replacements;
  for (const auto& [offset, readings] : literals) {
    auto& [end, replacement] = replacements[offset];
    ASSIGN_OR_RETURN(const std::string value, format_literal(readings));
    replacement = fmt::format("'{}'", value);
    // A literal can continue in further tokens.
    Lexer lexer(statement.text.substr(offset));
    for (Token token = lexer.read_token(); token.kind == TokenKind::kString;
         token = lexer.read_token())
      end = static_cast<std::size_t>(token.text.end() - statement.text.begin());
  }
  for (const dialect::TypeReference& type : statement.user_types) {
    if (type.name_size == 0) continue;
    replacements[type.name_offset] = {
        type.name_offset + type.name_size,
        quote_qualified_name(type.relation.definition->user_type->name)};
  }
  std::string text;
  std::size_t copied_size = 0;
  for (const auto& [offset, replacement] : replacements) {
    text.append(statement.text.substr(copied_size, offset - copied_size))
        .append(replacement.second);
    copied_size = replacement.first;
  }
  return text.append(statement.text.substr(copied_size));
}

}  // namespace fenceline
