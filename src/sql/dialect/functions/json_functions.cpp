// The JSON text of strings and timestamps.

#include "schema/json_text.h"
#include "sql/dialect/functions/function_registry.h"

namespace fenceline::dialect {
namespace {

std::string format_json_string(std::string_view text) {
  return get_or_throw(quote_json_string(text));
}

/// Converts the output text of a timestamp to ISO 8601, where an offset always has minutes.
std::string format_json_timestamp(std::string_view output_text) {
  constexpr std::size_t kHourOffsetLength = 3;
  std::string text(output_text);
  if (const std::size_t separator = text.find(' '); separator != text.npos) {
    text[separator] = 'T';
    const std::size_t offset = text.find_first_of("+-", separator);
    if (offset != text.npos && !text.substr(offset).contains(':'))
      text.insert(offset + kHourOffsetLength, ":00");
  }
  return format_json_string(text);
}

}  // namespace

void add_json_functions(FunctionRegistry& registry) {
  registry.add_internal("pg_json_string", format_json_string);
  registry.add_internal("pg_json_timestamp", format_json_timestamp);
  registry.add_internal("pg_json_container", [](std::string_view json) {
    if (const Status status = check_json_depth(json); !status) throw_error(status.error());
    return json;
  });
  // NaN and the infinities are strings.
  registry.add_internal("pg_json_float", [](std::string_view text) {
    return text.ends_with('N') || text.ends_with('y') ? format_json_string(text)
                                                      : std::string(text);
  });
  registry.add_internal("pg_json_key", [](std::optional<std::string_view> json) {
    if (!json)
      throw_error(ErrorCode::kNullValueNotAllowed, "null value not allowed for object key");
    return json->starts_with('"') ? std::string(*json) : format_json_string(*json);
  });
}

}  // namespace fenceline::dialect
