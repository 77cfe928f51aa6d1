#pragma once

#include <absl/strings/ascii.h>

#include <boost/spirit/home/x3.hpp>
#include <string_view>
#include <type_traits>
#include <utility>

#include "sql/query/token_cursor.h"

/// The building blocks of our grammars, which Boost.Spirit X3 runs over the lexer's tokens.
/// Expensive to compile: include it only in a file that defines a grammar.
namespace fenceline::grammar {

namespace x3 = boost::spirit::x3;

struct CursorTag;

/// Adapts `consume`, which maps a TokenCursor to an optional attribute, to a parser.
template <typename Attribute, typename Consume>
struct Terminal : x3::parser<Terminal<Attribute, Consume>> {
  using attribute_type = Attribute;
  static constexpr bool has_attribute = !std::is_same_v<Attribute, x3::unused_type>;
  static constexpr bool handles_container = false;

  constexpr explicit Terminal(Consume function) : consume(function) {}

  bool parse(const Token*& first, const Token*, const auto& context, const auto&,
             auto& attribute) const {
    TokenCursor& cursor = x3::get<CursorTag>(context);
    cursor.position = first;
    auto value = std::invoke(consume, cursor);
    if (!value) return false;
    if constexpr (has_attribute) attribute = *std::move(value);
    first = cursor.position;
    return true;
  }

  Consume consume;
};

template <typename Consume>
constexpr auto make_terminal(Consume consume) {
  using Attribute = std::invoke_result_t<Consume, TokenCursor&>::value_type;
  return Terminal<Attribute, Consume>(consume);
}

struct PhraseMatcher {
  std::optional<std::string_view> operator()(TokenCursor& cursor) const {
    return cursor.consume_any_phrase(phrases);
  }
  std::string_view phrases;
};

struct FeatureRefusal {
  std::optional<bool> operator()(TokenCursor& cursor) const {
    const std::optional<std::string_view> phrase = cursor.consume_any_phrase(phrases);
    if (!phrase) return std::nullopt;
    return cursor.fail_as_unsupported(
        fmt::format(fmt::runtime(feature), absl::AsciiStrToUpper(*phrase)));
  }
  std::string_view phrases;
  std::string_view feature;
};

/// Matches one of `|`-separated phrases of keywords and symbols, such as `"if exists"_k`.
constexpr auto operator""_k(const char* phrases, std::size_t size) {
  return Terminal<x3::unused_type, PhraseMatcher>({{phrases, size}});
}

/// Like `_k`, with the matching phrase as its attribute.
constexpr auto one_of(std::string_view phrases) { return make_terminal(PhraseMatcher{phrases}); }

/// Ends the parse with 0A000 if one of `phrases` follows. In `feature`, `{}` stands for that one.
constexpr auto unsupported(std::string_view phrases, std::string_view feature = "{}") {
  return Terminal<x3::unused_type, FeatureRefusal>({phrases, feature});
}

inline constexpr auto identifier = make_terminal(&TokenCursor::consume_identifier);
inline constexpr auto label = make_terminal(&TokenCursor::consume_label);
inline constexpr auto string_literal = make_terminal(&TokenCursor::consume_string);
inline constexpr auto number = make_terminal(&TokenCursor::consume_number);
inline constexpr auto integer = make_terminal(&TokenCursor::consume_integer);
inline constexpr auto table_name = make_terminal(&TokenCursor::consume_table_name);
inline constexpr auto data_type = make_terminal(&TokenCursor::consume_data_type);
inline constexpr auto expression = make_terminal(&TokenCursor::consume_expression);
inline constexpr auto query = make_terminal(&TokenCursor::consume_query);

constexpr auto parenthesized(auto parser) { return "("_k >> parser >> ")"_k; }
constexpr auto comma_separated(auto parser) { return parser % ","_k; }

/// Runs `parser` at `cursor`. Its actions fill in the result.
template <typename Node>
std::optional<Node> run_parser(const auto& parser, TokenCursor& cursor) {
  Node node{};
  const Token* first = cursor.position;
  if (!parser.parse(first, cursor.end, x3::make_context<CursorTag>(cursor), node, x3::unused)) {
    return std::nullopt;
  }
  cursor.position = first;
  return node;
}

/// A nonterminal whose attribute is the `Node` that the actions within `parser` fill in.
template <typename Node>
constexpr auto build(auto parser) {
  return make_terminal([parser](TokenCursor& cursor) { return run_parser<Node>(parser, cursor); });
}

/// The actions. `field` is a member of the node of the enclosing `build`.
constexpr auto store(auto field) {
  return [field](auto& context) { x3::_val(context).*field = std::move(x3::_attr(context)); };
}
constexpr auto store(auto field, auto value) {
  return [field, value](auto& context) { x3::_val(context).*field = value; };
}
constexpr auto append(auto field) {
  return [field](auto& context) {
    (x3::_val(context).*field).emplace_back(std::move(x3::_attr(context)));
  };
}
inline constexpr auto store_node = [](auto& context) {
  x3::_val(context) = std::move(x3::_attr(context));
};

/// A nonterminal whose attribute is that of the first of `parsers` that matches, as a `Node`.
template <typename Node>
constexpr auto choose(auto... parsers) {
  return build<Node>((parsers[store_node] | ...));
}

/// Matches `phrase` optionally, and sets `field` if it is present.
constexpr auto flag(auto phrase, auto field) { return -phrase[store(field, true)]; }

/// Parses all of `tokens`, which are those of `sql`, with the nonterminal `parser`.
template <typename Parser>
Result<typename Parser::attribute_type> parse_all(const Parser& parser, std::string_view sql,
                                                  std::span<const Token> tokens) {
  TokenCursor cursor(sql, tokens);
  auto node = parser.consume(cursor);
  RETURN_IF_ERROR(cursor.finish(node.has_value()));
  return *std::move(node);
}

}  // namespace fenceline::grammar
