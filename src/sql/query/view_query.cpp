#include "sql/query/view_query.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "sql/query/lexer.h"
#include "sql/query/regclass_literals.h"
#include "sql/query/setting_values.h"
#include "sql/query/token_cursor.h"

namespace fenceline {
namespace {

/// The names that a column can only have if it had them at the creation of the view.
class ReservedNames {
 public:
  explicit ReservedNames(std::span<const Token> tokens) {
    for (const Token& token : tokens) {
      has_natural_join_ |= token.is_keyword("natural");
      if (token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier)
        names_.insert(decode_identifier(token));
    }
  }

  /// Returns `name`, or a replacement that the query cannot refer to.
  std::string choose_unused_name(const std::string& name) {
    if (!has_natural_join_ && !names_.contains(name)) return name;
    while (true) {
      std::string replacement = fmt::format("unused column {}", ++replacement_count_);
      if (!names_.contains(replacement)) return replacement;
    }
  }

 private:
  std::set<std::string> names_;
  bool has_natural_join_ = false;
  int replacement_count_ = 0;
};

std::string format_source(const ViewSource& source, const SourceRelation& relation,
                          ReservedNames& reserved) {
  std::map<ColumnId, std::string_view> former_names;
  for (const ColumnDefinition& column : source.columns) former_names[column.id] = column.name;
  std::vector<std::string> aliases;
  bool has_aliases = false;
  for (const ColumnDefinition& column : relation.definition->columns) {
    const std::string_view former_name = former_names[column.id];
    const bool keeps_name =
        former_name == column.name || std::ranges::contains(source.read_columns, column.id);
    aliases.push_back(keeps_name ? std::string(former_name)
                                 : reserved.choose_unused_name(column.name));
    has_aliases |= aliases.back() != column.name;
  }
  const std::string alias = quote_identifier(source.alias);
  if (has_aliases) return fmt::format("{} {}({})", relation.name, alias, format_name_list(aliases));
  const bool is_own_name = relation.name == alias || relation.name.ends_with("." + alias);
  return is_own_name ? relation.name : fmt::format("{} {}", relation.name, alias);
}

/// Counts the occurrences of each name that can be an alias or a whole row: all but the
/// qualifiers of columns.
std::map<std::string, std::size_t> count_row_names(std::span<const Token> tokens) {
  const auto has_symbol = [&](std::size_t index, std::string_view symbol) {
    return index < tokens.size() && tokens[index].is_symbol(symbol);
  };
  std::map<std::string, std::size_t> counts;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if ((token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier) &&
        (!has_symbol(index + 1, ".") || has_symbol(index + 2, "*")))
      ++counts[decode_identifier(token)];
  }
  return counts;
}

/// Returns the parameters of `tokens` that are inputs of a join whose list of columns can matter:
/// it has column aliases, or an alias that can denote its whole row.
std::set<const Token*> find_fixed_join_inputs(std::string_view query,
                                              std::span<const Token> tokens) {
  std::map<std::string, std::size_t> row_name_counts = count_row_names(tokens);
  struct Parentheses {
    bool is_query = false;
    std::vector<const Token*> sources;
  };
  std::set<const Token*> inputs;
  std::vector<Parentheses> levels(1);
  for (TokenCursor cursor(query, tokens); cursor.position != cursor.end;) {
    const Token& token = *cursor.position++;
    if (token.is_symbol(".")) cursor.consume_label();
    levels.back().is_query |= token.is_keyword("select");
    if (token.kind == TokenKind::kParameter) levels.back().sources.push_back(&token);
    if (token.is_symbol("(")) levels.emplace_back();
    if (!token.is_symbol(")") || levels.size() == 1) continue;
    const Parentheses inner = std::move(levels.back());
    levels.pop_back();
    if (inner.is_query) continue;
    cursor.accept("as");
    if (cursor.has_identifier() &&
        (cursor.matches("(", 1) || row_name_counts[decode_identifier(*cursor.position)] > 1)) {
      inputs.insert(inner.sources.begin(), inner.sources.end());
    } else {
      std::ranges::copy(inner.sources, std::back_inserter(levels.back().sources));
    }
  }
  return inputs;
}

/// Returns a subquery with exactly the columns that `source` had, in their order. The column
/// aliases and the whole row of a join depend on that.
std::string format_former_columns(const ViewSource& source, const SourceRelation& relation,
                                  bool has_only_keyword) {
  std::vector<std::string> outputs;
  const std::vector<ColumnDefinition>& columns = relation.definition->columns;
  for (const ColumnDefinition& former : source.columns) {
    const auto column = std::ranges::find(columns, former.id, &ColumnDefinition::id);
    const std::string value = column != columns.end() ? quote_identifier(column->name) : "NULL";
    const std::string name = quote_identifier(former.name);
    outputs.push_back(value == name ? name : fmt::format("{} AS {}", value, name));
  }
  return fmt::format("(SELECT {} FROM {}{}) {}", fmt::join(outputs, ", "),
                     has_only_keyword ? "ONLY " : "", relation.name,
                     quote_identifier(source.alias));
}

}  // namespace

std::vector<std::size_t> list_fixed_join_sources(const ViewDefinition& view) {
  const std::vector<Token> tokens = read_tokens(view.query).value_or(std::vector<Token>());
  std::vector<std::size_t> indexes;
  for (const Token* token : find_fixed_join_inputs(view.query, tokens)) {
    std::size_t number = 0;
    if (absl::SimpleAtoi(token->text.substr(1), &number)) indexes.push_back(number - 1);
  }
  return indexes;
}

std::string format_view_query(const ViewDefinition& view,
                              std::span<const SourceRelation> relations) {
  const std::vector<Token> tokens = read_tokens(view.query).value_or(std::vector<Token>());
  ReservedNames reserved(tokens);
  const std::set<const Token*> join_inputs = find_fixed_join_inputs(view.query, tokens);
  std::string text;
  const char* copied_end = view.query.data();
  for (const Token& token : tokens) {
    std::size_t number = 0;
    if (token.kind != TokenKind::kParameter || !absl::SimpleAtoi(token.text.substr(1), &number) ||
        number - 1 >= view.sources.size()) {
      continue;
    }
    const ViewSource& source = view.sources[number - 1];
    const SourceRelation& relation = relations[number - 1];
    if (source.alias.empty()) {
      text.append(std::exchange(copied_end, token.text.end()), token.text.begin());
      text += quote_name_literal(relation.name);
      continue;
    }
    const bool needs_subquery =
        join_inputs.contains(&token) &&
        !std::ranges::equal(source.columns, relation.definition->columns, {}, &ColumnDefinition::id,
                            &ColumnDefinition::id);
    const bool moves_only_keyword = needs_subquery && (&token)[-1].is_keyword("only");
    text.append(std::exchange(copied_end, token.text.end()),
                (&token)[moves_only_keyword ? -1 : 0].text.begin());
    text += needs_subquery ? format_former_columns(source, relation, moves_only_keyword)
                           : format_source(source, relation, reserved);
  }
  return text.append(copied_end, view.query.data() + view.query.size());
}

}  // namespace fenceline
