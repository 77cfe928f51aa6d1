// LIKE, SIMILAR TO and regular expressions.

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <memory>

#include "common/utf8.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/regex.h"
#include "sql/dialect/functions/similar_pattern.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using Text = std::string_view;

/// The result is valid until the next call on this thread.
Regex& compile_regex(Text pattern, Text flags, bool allows_global = false) {
  thread_local std::pair<std::string, bool> cached_key;
  thread_local std::unique_ptr<Regex> cached_regex;
  bool is_case_sensitive = true;
  for (const char flag : flags) {
    if (flag == 'i' || flag == 'c') {
      is_case_sensitive = flag == 'c';
    } else if (Text("bemnpqstwx").contains(flag)) {
      throw_unsupported(fmt::format("the regex option \"{}\"", flag));
    } else if (flag != 'g' || !allows_global) {
      throw_error(ErrorCode::kInvalidParameterValue, "invalid regular expression options \"{}\"",
                  flags);
    }
  }
  if (!cached_regex || cached_key.first != pattern || cached_key.second != is_case_sensitive) {
    cached_regex = nullptr;
    cached_key = {std::string(pattern), is_case_sensitive};
    cached_regex = std::make_unique<Regex>(pattern, !is_case_sensitive);
  }
  return *cached_regex;
}

using Match = Regex::Match;

/// Calls `visit` with each match until it returns false.
void for_each_match(Text text, Regex& regex, bool needs_groups, auto visit) {
  Match match;
  for (std::size_t offset = 0;
       offset <= text.size() && regex.find_match(text, offset, needs_groups, match);) {
    if (!visit(match)) return;
    check_statement_limits();
    offset = match[0].end() - text.begin();
    if (match[0].empty())
      offset += std::max<std::size_t>(get_prefix(text.substr(offset), 1).size(), 1);
  }
}

/// Returns the groups of the first match, or the whole match if there is no group.
std::optional<Array<Text>> find_groups(Text text, Text pattern, Text flags) {
  std::optional<Array<Text>> groups;
  for_each_match(text, compile_regex(pattern, flags), true, [&](const Match& match) {
    groups.emplace();
    for (const Text group : std::span(match).subspan(match.size() > 1 ? 1 : 0)) {
      groups->push_back(group.data() == nullptr ? std::nullopt : std::optional(group));
    }
    return false;
  });
  return groups;
}

std::optional<Text> find_first_group(Text text, Text pattern) {
  return find_groups(text, pattern, "").and_then([](const Array<Text>& groups) {
    return groups[0];
  });
}

void append_replacement(std::string& output, Text replacement, const Match& match) {
  while (!replacement.empty()) {
    const char next = replacement.size() > 1 && replacement[0] == '\\' ? replacement[1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const std::size_t group = next == '&' ? 0 : next - '0';
      if (group < match.size()) check_result_length(output.append(match[group]).size());
      replacement.remove_prefix(2);
    } else {
      output += replacement[0];
      replacement.remove_prefix(next == '\\' ? 2 : 1);
    }
  }
  check_result_length(output.size());
}

std::string replace_matches(Text text, Text pattern, Text replacement, Text flags) {
  std::string output;
  const char* position = text.begin();
  for_each_match(text, compile_regex(pattern, flags, true), replacement.contains('\\'),
                 [&](const Match& match) {
                   output.append(std::exchange(position, match[0].end()), match[0].begin());
                   append_replacement(output, replacement, match);
                   return flags.contains('g');
                 });
  return output.append(position, text.end());
}

Array<Text> split_at_matches(Text text, Text pattern, Text flags) {
  Array<Text> parts;
  const char* position = text.begin();
  for_each_match(text, compile_regex(pattern, flags), false, [&](const Match& match) {
    if (match[0].end() > position && match[0].begin() < text.end()) {
      parts.emplace_back(Text(std::exchange(position, match[0].end()), match[0].begin()));
      check_element_count(parts.size());
    }
    return true;
  });
  parts.emplace_back(Text(position, text.end()));
  return parts;
}

bool has_match(Text text, Text pattern, Text flags) {
  return compile_regex(pattern, flags).has_match(text);
}

void check_escape(Text escape) {
  if (count_characters(escape) > 1) {
    throw_error(ErrorCode::kInvalidEscapeSequence, "escape string must be empty or one character");
  }
}

/// Rewrites a LIKE pattern so that its escape character is the backslash.
std::string normalize_like_escape(Text pattern, Text escape) {
  check_escape(escape);
  if (escape == "\\") return std::string(pattern);
  std::string output;
  for (bool is_escaped = false; !pattern.empty();) {
    const Text character = take_character(pattern);
    const bool is_escape = character == escape && !is_escaped;
    output += is_escape ? "\\" : character == "\\" && !is_escaped ? "\\\\" : character;
    is_escaped = is_escape;
  }
  return output;
}

std::string convert_similar_pattern(Text pattern, Text escape) {
  check_escape(escape);
  return join_similar_parts(split_similar_pattern(pattern, escape));
}

std::optional<Text> extract_similar_match(Text text, Text pattern, Text escape) {
  check_escape(escape);
  std::vector<std::string> parts = split_similar_pattern(pattern, escape);
  return parts.size() == 1 ? find_first_group(text, join_similar_parts(parts))
                           : extract_marked_part(text, std::move(parts));
}

/// Removes from both arguments what `pattern` matches at the start of `text`, up to its next %.
/// Returns false on a mismatch.
bool consume_like_segment(Text& text, Text& pattern) {
  for (; !pattern.empty() && pattern[0] != '%'; pattern.remove_prefix(1)) {
    if (text.empty()) return false;
    if (pattern[0] == '_') {
      take_character(text);
      continue;
    }
    if (absl::ConsumePrefix(&pattern, "\\") && pattern.empty()) {
      throw_error(ErrorCode::kInvalidEscapeSequence,
                  "LIKE pattern must not end with escape character");
    }
    if (text[0] != pattern[0]) return false;
    text.remove_prefix(1);
  }
  return true;
}

/// The first occurrence of each segment is the best, so that nothing before a % is matched again.
/// DuckDB's LIKE recurses at each %, and takes exponential time.
bool matches_like_pattern(Text text, Text pattern) {
  if (!consume_like_segment(text, pattern)) return false;
  while (absl::ConsumePrefix(&pattern, "%")) {
    if (pattern.empty()) return true;
    const Text segment = pattern;
    const bool starts_with_literal = !Text("%_\\").contains(segment[0]);
    for (Text start = text;; take_character(start)) {
      check_statement_limits();
      if (starts_with_literal) start.remove_prefix(std::min(start.find(segment[0]), start.size()));
      text = start;
      pattern = segment;
      if (consume_like_segment(text, pattern) && (!pattern.empty() || text.empty())) break;
      if (text.empty()) return false;
    }
  }
  return text.empty();
}

void add_like_operators(FunctionRegistry& registry) {
  registry.add_internal("pg_fold_case", [](Text text) { return absl::AsciiStrToLower(text); });
  registry.add_internal("pg_like", matches_like_pattern);
  const auto add_operators = [&]<bool IsNegated>(Text prefix, Text negation) {
    registry.add(
        fmt::format("{}~~", prefix),
        [](Text text, Text pattern) { return matches_like_pattern(text, pattern) != IsNegated; },
        fmt::format("({}pg_like({{0}}, {{1}}))", negation));
    registry.add(
        fmt::format("{}~~*", prefix),
        [](Text text, Text pattern) {
          return matches_like_pattern(absl::AsciiStrToLower(text),
                                      absl::AsciiStrToLower(pattern)) != IsNegated;
        },
        fmt::format("({}pg_like(pg_fold_case({{0}}), pg_fold_case({{1}})))", negation));
  };
  add_operators.operator()<false>("", "");
  add_operators.operator()<true>("!", "NOT ");
  registry.add("like_escape", normalize_like_escape);
  registry.add("similar_to_escape", convert_similar_pattern);
  registry.add("similar_to_escape",
               [](Text pattern) { return convert_similar_pattern(pattern, "\\"); });
}

}  // namespace

void add_pattern_functions(FunctionRegistry& registry) {
  add_like_operators(registry);
  for (const Text name : {"~", "regexp_like"}) {
    registry.add(name, [](Text text, Text pattern) { return has_match(text, pattern, ""); });
  }
  registry.add("~*", [](Text text, Text pattern) { return has_match(text, pattern, "i"); });
  registry.add("!~", [](Text text, Text pattern) { return !has_match(text, pattern, ""); });
  registry.add("!~*", [](Text text, Text pattern) { return !has_match(text, pattern, "i"); });
  registry.add("regexp_like", has_match);
  registry.add("regexp_match", find_groups);
  registry.add("regexp_match",
               [](Text text, Text pattern) { return find_groups(text, pattern, ""); });
  registry.add("substring", find_first_group);
  registry.add("substring", extract_similar_match);
  registry.add("regexp_substr", [](Text text, Text pattern) {
    std::optional<Text> first;
    for_each_match(text, compile_regex(pattern, ""), false, [&](const Match& match) {
      first = match[0];
      return false;
    });
    return first;
  });
  registry.add("regexp_count", [](Text text, Text pattern) {
    std::int32_t count = 0;
    for_each_match(text, compile_regex(pattern, ""), false,
                   [&](const Match&) { return ++count > 0; });
    return count;
  });
  registry.add("regexp_replace", replace_matches);
  registry.add("regexp_replace", [](Text text, Text pattern, Text replacement) {
    return replace_matches(text, pattern, replacement, "");
  });
  for (const Text name : {"regexp_split_to_array", "regexp_split_to_table"}) {
    registry.add(name, split_at_matches);
    registry.add(name, [](Text text, Text pattern) { return split_at_matches(text, pattern, ""); });
  }
}

}  // namespace fenceline::dialect
