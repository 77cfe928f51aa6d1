#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <utility>

#include "sql/dialect/arena.h"
#include "sql/dialect/statement_error.h"
#include "sql/query/token_cursor.h"

namespace fenceline::dialect {

/// Throws kStatementTooComplex if `depth` exceeds kMaxNestingDepth.
void check_nesting_depth(std::size_t depth);

/// Adds to TokenCursor what the recursive descent parser of queries needs: terminals that throw
/// if they fail, and limits of nesting.
class QueryCursor : public TokenCursor {
 public:
  /// Throws kStatementTooComplex, or kFeatureNotSupported for a kOtherLiteral.
  QueryCursor(std::string_view sql, std::span<const Token> tokens, Arena& tree_arena);

  /// The one-based byte index of the next token.
  std::uint32_t get_byte_position() const { return get_byte_position(peek()); }

  void expect(std::convertible_to<std::string_view> auto... texts) {
    ((accept(texts) ? void() : throw_syntax_error()), ...);
  }
  std::string_view take_identifier();
  std::string_view take_label();
  const TypeSyntax* take_type() {
    return arena.create_object(require_match(consume_type_syntax()));
  }
  /// Takes any token. Returns a word in lower case, an identifier or a string without quotes and
  /// escapes, the number of a parameter, "<>" for "!=", and otherwise the token as written.
  std::string_view take_text();

  bool has_operator() const;
  /// Whether a query follows, possibly in parentheses, and extends to the closing parenthesis.
  bool has_query() const;

  /// Parses one or more items that commas separate.
  template <typename Parse>
  auto parse_list(Parse parse_item) {
    absl::InlinedVector<decltype(parse_item(*this)), 4> items;
    do {
      items.push_back(parse_item(*this));
    } while (accept(","));
    return arena.copy_range(items);
  }

  template <typename Parse>
  auto parse_in_parentheses(Parse parse_content) {
    expect("(");
    auto content = parse_content(*this);
    expect(")");
    return content;
  }

  [[noreturn]] void throw_syntax_error();
  /// Throws kFeatureNotSupported if the next token is one of `keywords`.
  void reject_keywords(std::initializer_list<std::string_view> keywords) const;

  /// Bounds the recursion of the parser and the height of its tree, for the lifetime of one rule.
  class NestingGuard {
   public:
    explicit NestingGuard(QueryCursor& cursor)
        : cursor_(cursor), sibling_height_(std::exchange(cursor.height_, 0)) {
      cursor.record_depth(++cursor.depth_);
      check_statement_limits();
    }
    NestingGuard(const NestingGuard&) = delete;
    ~NestingGuard() {
      --cursor_.depth_;
      cursor_.height_ = std::max(cursor_.height_, sibling_height_);
    }

   private:
    QueryCursor& cursor_;
    std::size_t sibling_height_;
  };

  /// Counts a node that a loop puts above everything that the current rule has parsed.
  void add_tree_level() { record_depth(++height_); }
  std::size_t get_max_depth() const { return max_depth_; }

  /// Holds the syntax tree.
  Arena& arena;

 private:
  std::uint32_t get_byte_position(const Token& token) const;
  void record_depth(std::size_t depth) {
    check_nesting_depth(depth);
    max_depth_ = std::max(max_depth_, depth);
  }
  /// Throws the error that `finish` reports.
  [[noreturn]] void throw_parse_error();

  template <typename T>
  T require_match(std::optional<T> value) {
    if (!value) throw_parse_error();
    return *std::move(value);
  }

  const Token* const first_token_;
  /// For each opening parenthesis, the index of the token after its closing parenthesis.
  std::span<std::uint32_t> group_ends_;
  std::size_t depth_ = 0;
  std::size_t height_ = 0;
  std::size_t max_depth_ = 0;
};

}  // namespace fenceline::dialect
