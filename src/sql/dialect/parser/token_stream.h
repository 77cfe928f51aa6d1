#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "sql/query/lexer.h"

namespace fenceline::dialect {

/// The bound on the nesting of parentheses and subqueries, and on the height of a tree of
/// operators, joins or set operations.
inline constexpr std::uint32_t kMaxSyntaxDepth = 300;

/// Throws kStatementTooComplex if `depth` exceeds kMaxSyntaxDepth.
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

  /// Counts one level of recursion for its lifetime.
  class NestingGuard {
   public:
    explicit NestingGuard(TokenStream& tokens) : depth_(tokens.depth_) {
      check_nesting_depth(++depth_);
    }
    NestingGuard(const NestingGuard&) = delete;
    ~NestingGuard() { --depth_; }

   private:
    std::size_t& depth_;
  };

 private:
  std::string_view sql_;
  std::vector<DecodedToken> tokens_;
  /// For each opening parenthesis, the index of the token after its closing parenthesis.
  std::vector<std::uint32_t> group_ends_;
  std::size_t index_ = 0;
  std::size_t depth_ = 0;
};

}  // namespace fenceline::dialect
