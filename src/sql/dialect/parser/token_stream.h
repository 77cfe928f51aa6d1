#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/query/lexer.h"

namespace fenceline::dialect {

/// Throws kStatementTooComplex if `depth` exceeds kMaxNestingDepth.
void check_nesting_depth(std::size_t depth);

struct DecodedToken {
  TokenKind kind = TokenKind::kEnd;
  /// A word in lower case; otherwise the value without quotes and escapes.
  std::string text;
  /// The token as written.
  std::string_view source;
};

/// The cursor of a recursive descent parser. Every failure throws.
class TokenStream {
 public:
  explicit TokenStream(std::string_view sql);

  const DecodedToken& peek(std::size_t distance = 0) const;
  const DecodedToken& take();
  std::uint32_t get_position() const {
    return static_cast<std::uint32_t>(peek().source.data() - sql_.data()) + 1;
  }

  /// Whether a token is the keyword, operator or punctuation `text`.
  bool matches(std::string_view text, std::size_t distance = 0) const;
  bool matches_any(std::initializer_list<std::string_view> texts, std::size_t distance = 0) const;
  /// Consumes the tokens `texts` if they all follow.
  bool accept(std::convertible_to<std::string_view> auto... texts) {
    std::size_t distance = 0;
    if (!(matches(texts, distance++) && ...)) return false;
    index_ += sizeof...(texts);
    return true;
  }
  void expect(std::convertible_to<std::string_view> auto... texts) {
    ((accept(texts) ? void() : throw_syntax_error()), ...);
  }

  bool has_operator() const;
  /// Whether the next token can be a column or table name.
  bool has_name() const;
  std::string take_name();
  /// Takes an identifier in a position where every keyword is allowed.
  std::string take_label();

  /// Whether a query follows, possibly in parentheses, and extends to the closing parenthesis.
  bool has_query() const;

  /// Parses one or more items that commas separate.
  template <typename Parse>
  auto parse_list(Parse parse_item) {
    std::vector<decltype(parse_item(*this))> items;
    do {
      items.push_back(parse_item(*this));
    } while (accept(","));
    return items;
  }

  template <typename Parse>
  auto parse_in_parentheses(Parse parse_content) {
    expect("(");
    auto content = parse_content(*this);
    expect(")");
    return content;
  }

  [[noreturn]] void throw_syntax_error() const;
  /// Throws kFeatureNotSupported if the next token is one of `keywords`.
  void reject_keywords(std::initializer_list<std::string_view> keywords) const;

  /// Bounds the recursion of the parser and the height of its tree, for the lifetime of one rule.
  class NestingGuard {
   public:
    explicit NestingGuard(TokenStream& tokens)
        : tokens_(tokens), sibling_height_(std::exchange(tokens.height_, 0)) {
      check_nesting_depth(++tokens.depth_);
    }
    NestingGuard(const NestingGuard&) = delete;
    ~NestingGuard() {
      --tokens_.depth_;
      tokens_.height_ = std::max(tokens_.height_, sibling_height_);
    }

   private:
    TokenStream& tokens_;
    std::size_t sibling_height_;
  };

  /// Counts a node that a loop puts above everything that the current rule has parsed.
  void add_tree_level() { check_nesting_depth(++height_); }

 private:
  std::string_view sql_;
  std::vector<DecodedToken> tokens_;
  /// For each opening parenthesis, the index of the token after its closing parenthesis.
  std::vector<std::uint32_t> group_ends_;
  std::size_t index_ = 0;
  std::size_t depth_ = 0;
  std::size_t height_ = 0;
};

}  // namespace fenceline::dialect
