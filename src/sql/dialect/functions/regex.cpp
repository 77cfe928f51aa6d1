#include "sql/dialect/functions/regex.h"

#include <re2/re2.h>

#include <map>

#include "common/allocation_guard.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

std::unique_ptr<RE2> compile_pattern(const std::string& pattern, bool is_longest_match) {
  const UnguardedScope scope;
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  options.set_longest_match(is_longest_match);
  auto regex = std::make_unique<RE2>(pattern, options);
  if (!regex->ok()) {
    throw_error(ErrorCode::kInvalidRegularExpression, "invalid regular expression: {}",
                regex->error());
  }
  return regex;
}

/// Returns the groups of `regex` by name when it matches exactly `whole` within `text`.
std::map<std::string_view, std::string_view> split_match(const RE2& regex, std::string_view text,
                                                         std::string_view whole) {
  Regex::Match match(1 + regex.NumberOfCapturingGroups());
  regex.Match(text, whole.begin() - text.begin(), whole.end() - text.begin(), RE2::ANCHOR_BOTH,
              match.data(), static_cast<int>(match.size()));
  std::map<std::string_view, std::string_view> groups;
  for (const auto& [name, index] : regex.NamedCapturingGroups()) groups.emplace(name, match[index]);
  return groups;
}

}  // namespace

Regex::Regex(std::string_view pattern, bool ignores_case)
    : translation_(translate_regex(pattern, ignores_case)),
      whole_regex_(translation_.prefers_shortest
                       ? compile_pattern(translation_.shortest_pattern, false)
                       : compile_pattern(translation_.pattern, true)) {}

Regex::~Regex() = default;

bool Regex::has_match(std::string_view text) const {
  const UnguardedScope scope;
  return RE2::PartialMatch(text, *whole_regex_);
}

bool Regex::matches_range(std::string_view text, std::size_t begin, std::size_t end) const {
  const UnguardedScope scope;
  return whole_regex_->Match(text, begin, end, RE2::ANCHOR_BOTH, nullptr, 0);
}

bool Regex::find_match(std::string_view text, std::size_t offset, bool needs_groups, Match& match) {
  const UnguardedScope scope;
  // Where the end is fixed, a match has only one length.
  const std::string& pattern = translation_.pattern;
  if (translation_.prefers_shortest && translation_.has_branches && !pattern.ends_with('$')) {
    throw_unsupported(
        "a non-greedy regular expression with | or a quantified group, and no final $");
  }
  match.resize(1);
  if (!whole_regex_->Match(text, offset, text.size(), RE2::UNANCHORED, match.data(), 1))
    return false;
  if (needs_groups && translation_.group_count > 0) find_groups(text, match);
  return true;
}

void Regex::find_groups(std::string_view text, Match& match) {
  if (translation_.has_complex_repetition)
    throw_unsupported(
        "capturing with a repeated group that captures or mixes greedy and non-greedy parts");
  if (!group_regex_) group_regex_ = compile_pattern(translation_.pattern, false);
  const auto groups = split_match(*group_regex_, text, match[0]);
  for (int number = 1; number <= translation_.group_count; ++number)
    match.push_back(groups.at(std::to_string(number)));
  if (!translation_.has_branches && !translation_.has_mixed_group) return;
  // RE2 chooses among several splits by Perl's rules, and PostgreSQL by those of POSIX. If the most
  // and the least preferred split agree, there is no choice.
  if (!reversed_regex_) reversed_regex_ = compile_pattern(translation_.reversed_pattern, false);
  for (const auto& [name, reversed] : split_match(*reversed_regex_, text, match[0])) {
    const std::string_view group = groups.at(name);
    if (group.data() != reversed.data() || group.size() != reversed.size()) {
      throw_unsupported(
          "a match that the groups of a regular expression can split in several ways");
    }
  }
}

}  // namespace fenceline::dialect
