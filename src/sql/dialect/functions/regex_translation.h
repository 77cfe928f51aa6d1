#pragma once

#include <string>
#include <string_view>

namespace fenceline::dialect {

/// One of PostgreSQL's regular expressions in RE2's syntax, with what decides how it matches.
struct TranslatedRegex {
  /// Each of the original groups is named by its number. Further named groups mark each
  /// alternative and each quantified atom.
  std::string pattern;
  /// Matches the same strings, but prefers the last alternative and the other end of each
  /// quantifier. It has the same named groups.
  std::string reversed_pattern;
  /// Matches the same strings, with only non-greedy quantifiers.
  std::string shortest_pattern;
  int group_count = 0;
  /// Whether PostgreSQL takes the shortest match instead of the longest.
  bool prefers_shortest = false;
  /// Whether it has an alternation or a quantified group. Otherwise the boundaries within a match
  /// can move independently, so that each quantifier's preference also holds for the whole.
  bool has_branches = false;
  /// Whether a group has both greedy and non-greedy quantifiers.
  bool has_mixed_group = false;
  /// Whether a group that repeats also captures, or has both kinds of quantifier.
  bool has_complex_repetition = false;
};

/// Case folding covers ASCII letters only, as in the C collation. Throws for invalid or unsupported
/// syntax.
TranslatedRegex translate_regex(std::string_view pattern, bool ignores_case);

}  // namespace fenceline::dialect
