#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/dialect/functions/regex_translation.h"

namespace re2 {
class RE2;
}

namespace fenceline::dialect {

/// Matches as PostgreSQL does, or throws kFeatureNotSupported where RE2 could choose another match.
/// Not thread-safe.
class Regex {
 public:
  /// The whole match, then each group. A group that took no part has no data.
  using Match = std::vector<std::string_view>;

  /// Throws for invalid or unsupported syntax.
  Regex(std::string_view pattern, bool ignores_case);
  ~Regex();

  bool has_match(std::string_view text) const;
  /// Whether it matches exactly the bytes of `text` from `begin` to `end`.
  bool matches_range(std::string_view text, std::size_t begin, std::size_t end) const;
  /// Finds the first match that starts at or after `offset`. Sets its groups if `needs_groups`.
  bool find_match(std::string_view text, std::size_t offset, bool needs_groups, Match& match);

 private:
  void find_groups(std::string_view text, Match& match);

  TranslatedRegex translation_;
  std::unique_ptr<re2::RE2> whole_regex_;
  /// Compiled on first use.
  std::unique_ptr<re2::RE2> group_regex_;
  std::unique_ptr<re2::RE2> reversed_regex_;
};

}  // namespace fenceline::dialect
