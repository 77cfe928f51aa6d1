#include "sql/dialect/functions/similar_pattern.h"

#include <memory>

#include "common/utf8.h"
#include "sql/dialect/functions/regex.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using Text = std::string_view;

constexpr std::size_t kMaxPartCount = 3;

/// Moves the rest of a bracket expression, after its `[`, from `pattern` to `output`.
void copy_bracket_expression(Text& pattern, Text escape, std::string& output) {
  const std::size_t start = output.size();
  for (int depth = 1; depth > 0 && !pattern.empty();) {
    const Text character = take_character(pattern);
    if (character == escape) {
      if (!pattern.empty()) output.append("\\").append(take_character(pattern));
      continue;
    }
    const Text members = Text(output).substr(start);
    if (character == "[") ++depth;
    if (character == "]" && !members.empty() && members != "^") --depth;
    output += character == "\\" ? "\\\\" : character;
  }
}

struct CompiledParts {
  explicit CompiledParts(const std::vector<std::string>& parts)
      : patterns(parts),
        whole(join_similar_parts(parts), false),
        prefix(parts[0], false),
        marked(parts[1], false),
        suffix(parts[2], false),
        after_prefix(fmt::format("(?:{})(?:{})", parts[1], parts[2]), false) {}

  std::vector<std::string> patterns;
  Regex whole;
  Regex prefix;
  Regex marked;
  Regex suffix;
  Regex after_prefix;
};

}  // namespace

std::vector<std::string> split_similar_pattern(Text pattern, Text escape) {
  std::vector<std::string> parts(1);
  while (!pattern.empty()) {
    std::string& output = parts.back();
    const Text character = take_character(pattern);
    if (character != escape) {
      if (Text("\\.^$").contains(character)) output += '\\';
      output += character == "%"   ? ".*"
                : character == "_" ? "."
                : character == "(" ? "(?:"
                                   : character;
      if (character == "[") copy_bracket_expression(pattern, escape, output);
    } else if (const Text escaped = take_character(pattern); escaped == "\"") {
      if (parts.size() == kMaxPartCount)
        throw_unsupported("a third quotation marker in a SIMILAR TO pattern");
      parts.emplace_back();
    } else if (!escaped.empty()) {
      output.append("\\").append(escaped);
    }
  }
  return parts;
}

std::string join_similar_parts(std::span<const std::string> parts) {
  std::string pattern = fmt::format("^(?:{})", parts[0]);
  if (parts.size() > 1) pattern += fmt::format("{{1,1}}?({})", parts[1]);
  if (parts.size() > 2) pattern += fmt::format("{{1,1}}(?:{})", parts[2]);
  return pattern + "$";
}

std::optional<Text> extract_marked_part(Text text, std::vector<std::string> parts) {
  thread_local std::unique_ptr<CompiledParts> compiled;
  parts.resize(kMaxPartCount);
  if (!compiled || compiled->patterns != parts) compiled = std::make_unique<CompiledParts>(parts);
  if (!compiled->whole.has_match(text)) return std::nullopt;
  const auto matches_range = [&](const Regex& regex, std::size_t begin, std::size_t end) {
    check_statement_limits();
    return regex.matches_range(text, begin, end);
  };
  // No regex matches a range that splits a character, and the last candidate needs no test.
  std::size_t begin = 0;
  std::size_t end = text.size();
  while (begin < end && !(matches_range(compiled->after_prefix, begin, end) &&
                          matches_range(compiled->prefix, 0, begin)))
    ++begin;
  while (end > begin && !(matches_range(compiled->marked, begin, end) &&
                          matches_range(compiled->suffix, end, text.size())))
    --end;
  return text.substr(begin, end - begin);
}

}  // namespace fenceline::dialect
