#include "sql/query/view_query.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "sql/query/lexer.h"
#include "sql/query/setting_values.h"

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

}  // namespace

std::string format_view_query(const ViewDefinition& view,
                              std::span<const SourceRelation> relations) {
  const std::vector<Token> tokens = read_tokens(view.query).value_or(std::vector<Token>());
  ReservedNames reserved(tokens);
  std::string text;
  const char* copied_end = view.query.data();
  for (const Token& token : tokens) {
    std::size_t number = 0;
    if (token.kind != TokenKind::kParameter || !absl::SimpleAtoi(token.text.substr(1), &number) ||
        number - 1 >= view.sources.size()) {
      continue;
    }
    text.append(std::exchange(copied_end, token.text.end()), token.text.begin());
    text += format_source(view.sources[number - 1], relations[number - 1], reserved);
  }
  return text.append(copied_end, view.query.data() + view.query.size());
}

}  // namespace fenceline
