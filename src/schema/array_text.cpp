#include "schema/array_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "common/allocation_guard.h"

namespace fenceline {
namespace {

/// Removes one element and the white space around it. Returns nothing if it is malformed.
std::optional<ArrayElement> consume_element(std::string_view& text) {
  text = absl::StripLeadingAsciiWhitespace(text);
  const bool is_quoted = text.starts_with('"');
  if (is_quoted) text.remove_prefix(1);
  const std::string_view terminators = is_quoted ? "\"" : ",\"{}";
  std::string element;
  std::size_t escaped_length = 0;
  while (!text.empty() && !terminators.contains(text.front())) {
    if (text.front() == '\\') {
      if (text.size() == 1) return std::nullopt;
      text.remove_prefix(1);
      escaped_length = element.size() + 1;
    }
    element.push_back(text.front());
    text.remove_prefix(1);
  }
  if (is_quoted) {
    if (text.empty()) return std::nullopt;
    text = absl::StripLeadingAsciiWhitespace(text.substr(1));
    return element;
  }
  element.resize(std::max(escaped_length, absl::StripTrailingAsciiWhitespace(element).size()));
  if (element.empty()) return std::nullopt;
  if (escaped_length == 0 && absl::EqualsIgnoreCase(element, "null")) return ArrayElement();
  return element;
}

void append_element(std::string& text, const std::string& element) {
  if (!element.empty() && !absl::EqualsIgnoreCase(element, "null") &&
      element.find_first_of("{},\"\\ \t\n\r\v\f") == element.npos) {
    text += element;
    return;
  }
  text += '"';
  for (const char character : element) {
    if (character == '"' || character == '\\') text += '\\';
    text += character;
  }
  text += '"';
}

}  // namespace

Result<std::vector<ArrayElement>> split_array_text(std::string_view text) {
  const auto report_malformed = [&] {
    return make_error(ErrorCode::kInvalidTextRepresentation, "malformed array literal: \"{}\"",
                      text);
  };
  std::string_view rest = absl::StripAsciiWhitespace(text);
  if (!rest.starts_with('{') || !rest.ends_with('}')) return report_malformed();
  rest = absl::StripLeadingAsciiWhitespace(rest.substr(1, rest.size() - 2));
  if (rest.starts_with('{')) {
    return make_error(ErrorCode::kFeatureNotSupported, "multidimensional arrays are not supported");
  }
  std::vector<ArrayElement> elements;
  while (!rest.empty()) {
    if (!elements.empty()) {
      if (rest.front() != ',') return report_malformed();
      rest.remove_prefix(1);
    }
    std::optional<ArrayElement> element = consume_element(rest);
    if (!element) return report_malformed();
    elements.push_back(*std::move(element));
    RETURN_IF_ERROR(check_allocation());
  }
  return elements;
}

void append_array_element(std::string& text, const ArrayElement& element) {
  if (text.size() > 1) text += ',';
  if (element) {
    append_element(text, *element);
  } else {
    text += "NULL";
  }
}

std::string join_array_text(std::span<const ArrayElement> elements) {
  std::string text = "{";
  for (const ArrayElement& element : elements) append_array_element(text, element);
  return text + '}';
}

}  // namespace fenceline
