#include "sql/dialect/functions/regex_translation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <deque>
#include <optional>

#include "common/utf8.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using Text = std::string_view;

constexpr int kMaxGroupDepth = 100;
constexpr std::size_t kMaxPatternSize = 1 << 20;

[[noreturn]] void throw_invalid(Text cause) {
  throw_error(ErrorCode::kInvalidRegularExpression, "invalid regular expression: {}", cause);
}

/// A part of the three patterns of a `TranslatedRegex`.
struct Fragment {
  void append_text(Text text) {
    for (std::string* output : {&pattern, &reversed, &shortest}) output->append(text);
  }

  void enclose(const std::string& opening) {
    pattern.insert(0, opening).append(")");
    reversed.insert(0, opening).append(")");
    shortest.insert(0, "(?:").append(")");
  }

  void merge_preferences(const Fragment& next) {
    if (!prefers_shortest) prefers_shortest = next.prefers_shortest;
    is_greedy |= next.is_greedy;
    is_non_greedy |= next.is_non_greedy;
  }

  void add_outer_preference(bool is_shortest) {
    prefers_shortest = is_shortest;
    (is_shortest ? is_non_greedy : is_greedy) = true;
  }

  std::string pattern;
  std::string reversed;
  std::string shortest;
  /// The first preference, if there is one.
  std::optional<bool> prefers_shortest;
  bool is_greedy = false;
  bool is_non_greedy = false;
};

class RegexTranslator {
 public:
  RegexTranslator(Text input, bool ignores_case) : input_(input), ignores_case_(ignores_case) {}

  TranslatedRegex translate_pattern() {
    if (input_.size() > kMaxPatternSize) throw_invalid("regular expression is too complex");
    if (input_.starts_with("***")) throw_unsupported("the regex syntax ***");
    if (absl::ConsumePrefix(&input_, "(?i)")) ignores_case_ = true;
    Fragment whole = translate_alternation(0);
    if (!input_.empty()) throw_invalid("parentheses () not balanced");
    result_.pattern = std::move(whole.pattern);
    result_.reversed_pattern = std::move(whole.reversed);
    result_.shortest_pattern = std::move(whole.shortest);
    result_.prefers_shortest = whole.prefers_shortest.value_or(false);
    return std::move(result_);
  }

 private:
  Fragment translate_alternation(int depth) {
    Fragment result = translate_sequence(depth);
    if (input_.starts_with('|')) mark_boundaries(result);
    std::deque<std::string> reversed_branches{std::move(result.reversed)};
    while (absl::ConsumePrefix(&input_, "|")) {
      Fragment next = translate_sequence(depth);
      mark_boundaries(next);
      result.pattern.append("|").append(next.pattern);
      result.shortest.append("|").append(next.shortest);
      reversed_branches.push_front(next.reversed);
      result.merge_preferences(next);
      result.add_outer_preference(false);
      result_.has_branches = true;
    }
    result.reversed = absl::StrJoin(reversed_branches, "|");
    return result;
  }

  Fragment translate_sequence(int depth) {
    Fragment result;
    while (!input_.empty() && input_[0] != '|' && input_[0] != ')') {
      const Fragment next = translate_quantified_atom(depth);
      result.pattern += next.pattern;
      result.reversed += next.reversed;
      result.shortest += next.shortest;
      result.merge_preferences(next);
    }
    return result;
  }

  Fragment translate_quantified_atom(int depth) {
    if (!take_quantifier().empty()) throw_invalid("quantifier operand invalid");
    Fragment atom;
    for (const auto& [constraint, translation] : {std::pair<Text, Text>("^", "^"),
                                                  {"$", "$"},
                                                  {"\\A", "\\A"},
                                                  {"\\Z", "\\z"},
                                                  {"\\y", "\\b"},
                                                  {"\\Y", "\\B"}}) {
      if (!absl::ConsumePrefix(&input_, constraint)) continue;
      atom.append_text(translation);
      return atom;
    }
    const bool is_group = absl::ConsumePrefix(&input_, "(");
    const int outer_group_count = result_.group_count;
    if (is_group) {
      atom = translate_group(depth + 1);
    } else {
      atom.append_text(translate_character());
    }
    const Text quantifier = take_quantifier();
    if (quantifier.empty()) return atom;
    result_.has_complex_repetition |=
        quantifier != "?" &&
        (result_.group_count > outer_group_count || (atom.is_greedy && atom.is_non_greedy));
    atom.append_text(quantifier);
    const bool is_non_greedy = absl::ConsumePrefix(&input_, "?");
    (is_non_greedy ? atom.pattern : atom.reversed) += '?';
    atom.shortest += '?';
    if (quantifier[0] != '{' || quantifier.contains(',')) atom.add_outer_preference(is_non_greedy);
    if (quantifier == "{0}" || quantifier == "{0,0}") throw_unsupported("the regex bound {0}");
    result_.has_branches |= is_group;
    mark_boundaries(atom);
    return atom;
  }

  Fragment translate_group(int depth) {
    if (depth > kMaxGroupDepth) throw_invalid("regular expression is too complex");
    const bool is_capture = !absl::ConsumePrefix(&input_, "?:");
    if (is_capture && input_.starts_with('?'))
      throw_unsupported(fmt::format("the regex syntax ({}", get_prefix(input_, 2)));
    const std::string opening = is_capture ? fmt::format("(?P<{}>", ++result_.group_count) : "(?:";
    Fragment group = translate_alternation(depth);
    if (!absl::ConsumePrefix(&input_, ")")) throw_invalid("parentheses () not balanced");
    group.enclose(opening);
    result_.has_mixed_group |= group.is_greedy && group.is_non_greedy;
    return group;
  }

  void mark_boundaries(Fragment& choice) {
    choice.enclose(fmt::format("(?P<m{}>", ++marker_count_));
  }

  /// Returns an empty text if the input does not start with a quantifier.
  Text take_quantifier() {
    std::size_t size = !input_.empty() && Text("*+?").contains(input_[0]) ? 1 : 0;
    if (input_.size() > 1 && input_[0] == '{' && absl::ascii_isdigit(input_[1])) {
      size = input_.find_first_not_of("0123456789,", 1);
      if (size == Text::npos || input_[size] != '}' ||
          std::ranges::count(input_.substr(0, size), ',') > 1)
        throw_invalid("invalid repetition count(s)");
      ++size;
    }
    const Text quantifier = input_.substr(0, size);
    input_.remove_prefix(size);
    return quantifier;
  }

  /// Translates an atom that matches one character.
  std::string translate_character() {
    if (absl::ConsumePrefix(&input_, ".")) return ".";
    if (!absl::ConsumePrefix(&input_, "[")) return "[" + translate_class_item(false) + "]";
    std::string output = absl::ConsumePrefix(&input_, "^") ? "[^" : "[";
    do {
      if (input_.empty()) throw_invalid("brackets [] not balanced");
      output += input_.starts_with("[:") ? translate_named_class() : translate_class_item(true);
    } while (!absl::ConsumePrefix(&input_, "]"));
    return output + "]";
  }

  std::string translate_named_class() {
    const std::size_t end = input_.find(":]", 2);
    if (end == Text::npos) throw_invalid("brackets [] not balanced");
    const Text name = input_.substr(2, end - 2);
    input_.remove_prefix(end + 2);
    if (name.empty() || !std::ranges::all_of(name, absl::ascii_islower))
      throw_unsupported(fmt::format("the regex class [:{}:]", name));
    const bool is_letter_case = name == "upper" || name == "lower";
    return fmt::format("[:{}:]", ignores_case_ && is_letter_case ? "alpha" : name);
  }

  /// Translates a character, a range or an escape such as \d, for use within brackets.
  std::string translate_class_item(bool is_in_brackets) {
    if (absl::ConsumePrefix(&input_, "\\s")) return "[:space:]";
    if (absl::ConsumePrefix(&input_, "\\S")) return "[:^space:]";
    for (const Text escape : {"\\d", "\\D", "\\w", "\\W"}) {
      if (absl::ConsumePrefix(&input_, escape)) return std::string(escape);
    }
    if (is_in_brackets && (input_.starts_with("[.") || input_.starts_with("[=")))
      throw_unsupported(fmt::format("the regex syntax [{}", input_.substr(0, 2)));
    const Text first = take_literal();
    const bool is_range =
        is_in_brackets && !input_.starts_with("-]") && absl::ConsumePrefix(&input_, "-");
    const Text last = is_range ? take_literal() : first;
    std::string output = escape_literal(first);
    if (is_range) output += "-" + escape_literal(last);
    for (char letter = 'A'; ignores_case_ && letter <= 'z'; ++letter) {
      const Text text(&letter, 1);
      if (absl::ascii_isalpha(letter) && first <= text && text <= last)
        output += absl::AsciiStrToLower(text) + absl::AsciiStrToUpper(text);
    }
    return output;
  }

  Text take_literal() {
    const bool is_escaped = absl::ConsumePrefix(&input_, "\\");
    const Text character = take_character(input_);
    if (character.empty()) throw_invalid("invalid escape \\ sequence");
    if (!is_escaped || !absl::ascii_isalnum(character[0])) return character;
    const std::size_t index = Text("afnrtv").find(character);
    if (index == Text::npos) throw_unsupported(fmt::format("the regex escape \\{}", character));
    return Text("\a\f\n\r\t\v").substr(index, 1);
  }

  static std::string escape_literal(Text character) {
    return (absl::ascii_ispunct(character[0]) ? "\\" : "") + std::string(character);
  }

  Text input_;
  bool ignores_case_;
  int marker_count_ = 0;
  TranslatedRegex result_;
};

}  // namespace

TranslatedRegex translate_regex(std::string_view pattern, bool ignores_case) {
  return RegexTranslator(pattern, ignores_case).translate_pattern();
}

}  // namespace fenceline::dialect
