#include "sql/dialect/view_definition.h"

#include <fmt/ranges.h>

#include <ranges>

#include "sql/dialect/binder/view_binding.h"
#include "sql/dialect/name_constants.h"
#include "sql/dialect/output_domains.h"
#include "sql/dialect/printer/printer.h"
#include "sql/dialect/stored_expression.h"
#include "sql/query/name_resolution.h"
#include "sql/query/regclass_literals.h"
#include "sql/query/sequence_access.h"
#include "sql/query/token_cursor.h"
#include "sql/query/user_types.h"
#include "sql/query/view_query.h"

namespace fenceline {
namespace {

using dialect::BoundStatement;
using dialect::RecordedNames;

std::unexpected<Error> make_unsupported_error(std::string_view feature) {
  return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported in a view", feature);
}

/// Replaces runs of tokens in a statement.
class TextEditor {
 public:
  explicit TextEditor(std::string_view text)
      : text_(text), tokens_(read_tokens(text).value_or(std::vector<Token>())) {}

  std::span<const Token> get_tokens() const { return tokens_; }
  /// Returns a cursor at the token that has the one-based byte index `position`.
  TokenCursor make_cursor(std::uint32_t position) const {
    const auto first =
        std::ranges::lower_bound(tokens_, text_.data() + position - 1, {},
                                 [](const Token& token) { return token.text.data(); });
    return {text_, std::span(first, tokens_.end())};
  }

  void replace_tokens(const Token* first, const Token* end, std::string replacement) {
    // As in `SELECT*FROM"t"`.
    if (first != tokens_.data() &&
        is_adjacent_word(first[-1], first[-1].text.end(), first->text.begin()))
      replacement.insert(0, " ");
    if (end != tokens_.data() + tokens_.size() &&
        is_adjacent_word(*end, end[-1].text.end(), end->text.begin()))
      replacement += ' ';
    replacements_[first->text.begin()] = {end[-1].text.end(), std::move(replacement)};
  }

  std::string build_text() const {
    std::string result;
    const char* copied_end = text_.begin();
    for (const auto& [start, replacement] : replacements_)
      result.append(std::exchange(copied_end, replacement.first), start).append(replacement.second);
    return result.append(copied_end, text_.end());
  }

 private:
  static bool is_adjacent_word(const Token& token, const char* gap_start, const char* gap_end) {
    return token.kind != TokenKind::kSymbol && gap_start == gap_end;
  }

  std::string_view text_;
  std::vector<Token> tokens_;
  /// The end and the new text, by the start.
  std::map<const char*, std::pair<const char*, std::string>> replacements_;
};

/// Gives `TABLE name` a `*` that can be expanded.
Result<std::string> expand_table_commands(std::string_view query) {
  TextEditor editor(query);
  const Token* previous = nullptr;
  for (const Token& token : editor.get_tokens()) {
    if (token.kind == TokenKind::kParameter)
      return make_error(ErrorCode::kUndefinedParameter, "there is no parameter {}", token.text);
    const bool is_label = previous && (previous->is_keyword("as") || previous->is_symbol("."));
    if (token.is_keyword("table") && !is_label)
      editor.replace_tokens(&token, &token + 1, "SELECT * FROM");
    previous = &token;
  }
  return editor.build_text();
}

void skip_dotted_name(TokenCursor& cursor) {
  do {
    ++cursor.position;
  } while (cursor.accept("."));
}

void skip_alias(TokenCursor& cursor) {
  cursor.accept("as");
  ++cursor.position;
  if (!cursor.accept("(")) return;
  while (!cursor.accept(")")) ++cursor.position;
}

/// Shortens each `schema.table.column`, because a renamed table keeps its name only as an alias.
void remove_column_schemas(TextEditor& editor) {
  const std::span<const Token> tokens = editor.get_tokens();
  for (std::size_t index = 0; index + 3 < tokens.size(); ++index) {
    if (tokens[index + 1].is_symbol(".") && tokens[index + 3].is_symbol("."))
      editor.replace_tokens(&tokens[index], &tokens[index + 2], "");
  }
}

void skip_parentheses(TokenCursor& cursor) {
  int depth = 0;
  do {
    depth += int{cursor.position->is_symbol("(")} - int{cursor.position->is_symbol(")")};
    ++cursor.position;
  } while (depth > 0);
}

/// Adds the column alias `value` to the function in FROM at `position`.
void add_value_alias(TextEditor& editor, std::uint32_t position, std::string_view alias) {
  TokenCursor cursor = editor.make_cursor(position);
  skip_dotted_name(cursor);
  const std::string name = alias.empty() ? decode_identifier(cursor.position[-1]) : "";
  skip_parentheses(cursor);
  cursor.accept("with", "ordinality");
  if (!alias.empty()) skip_alias(cursor);
  const Token* const last = cursor.position - 1;
  editor.replace_tokens(last, cursor.position,
                        fmt::format("{}{}{}(value)", last->text, name.empty() ? "" : " ", name));
}

/// Whether an input of `join` reads a FROM item that precedes the join.
bool is_lateral_join(const RecordedNames::Join& join) {
  bool is_lateral = false;
  std::set<dialect::SourceId> input_sources;
  dialect::visit_sources({&join.from, 1}, [&](const dialect::BoundFrom& item) {
    dialect::visit_outer_references(item, [&](dialect::Bound column) {
      is_lateral |= column->source > join.query->source && !input_sources.contains(column->source);
    });
    input_sources.insert(item.source);
  });
  return is_lateral;
}

/// Replaces each aliased join around a table whose whole row is read by a subquery of the columns
/// that the query reads. That fixes the columns of the join, and leaves the table its present ones.
Result<std::string> replace_joins_by_subqueries(const BoundStatement& statement) {
  const RecordedNames& names = *statement.names;
  TextEditor editor(statement.text);
  for (const auto& [position, join] : names.joins) {
    bool has_whole_row = false;
    dialect::visit_sources({&join.from, 1}, [&](const dialect::BoundFrom& item) {
      has_whole_row |= names.whole_row_sources.contains(item.source);
    });
    if (!has_whole_row) continue;
    std::vector<std::string_view> items;
    for (const auto& [value, select_item] : join.columns) {
      bool is_read = true;
      dialect::visit_columns(*value, [&](dialect::Bound column) {
        is_read &= names.read_columns.contains({column->source, column->index});
      });
      if (is_read) items.emplace_back(select_item);
    }
    // LATERAL would let the preceding items hide the outer columns that a join condition reads.
    const bool is_lateral = is_lateral_join(join);
    if (is_lateral && join.query->is_correlated())
      return make_unsupported_error("a whole row within an aliased lateral join of a subquery");
    TokenCursor cursor = editor.make_cursor(position);
    const Token* const first = cursor.position;
    cursor.accept("lateral");
    editor.replace_tokens(
        first, cursor.position + 1,
        fmt::format("{}(SELECT {} FROM ", is_lateral ? "LATERAL " : "", fmt::join(items, ", ")));
    skip_parentheses(cursor);
    const Token* const alias = cursor.position;
    skip_alias(cursor);
    editor.replace_tokens(alias, cursor.position, quote_identifier(join.alias));
  }
  return editor.build_text();
}

/// Whether `view`, which results from `statement`, reads the whole row of a source that would keep
/// its former columns.
bool has_fixed_whole_row(const ViewDefinition& view, const BoundStatement& statement) {
  std::vector<dialect::SourceId> sources;
  for (const RecordedNames::Table& table : statement.names->tables | std::views::values) {
    if (table.relation->table) sources.push_back(table.from->source);
  }
  return std::ranges::any_of(list_fixed_join_sources(view), [&](std::size_t index) {
    return index < sources.size() && statement.names->whole_row_sources.contains(sources[index]);
  });
}

ViewSource make_source(const RecordedNames& names, const RecordedNames::Table& table) {
  const TableDefinition& definition = *table.relation->table->definition;
  ViewSource source{table.relation->table->id, table.alias.empty() ? table.name : table.alias};
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    const ColumnDefinition& column = definition.columns[index];
    source.columns.push_back({column.id, table.column_names[index], column.type});
    source.columns.back().domain = column.domain;
    if (names.read_columns.contains({table.from->source, index}))
      source.read_columns.push_back(column.id);
  }
  if (names.grouped_sources.contains(table.from->source))
    source.primary_key = definition.primary_key;
  return source;
}

/// Appends the present state of each source to `relations`.
Result<ViewDefinition> make_view(const StatementContext& context, const BoundStatement& statement,
                                 std::vector<SourceRelation>& relations) {
  ViewDefinition view;
  TextEditor editor(statement.text);
  // The replacement of a star or a table supersedes this one.
  remove_column_schemas(editor);
  for (const auto& [position, columns] : statement.names->stars) {
    TokenCursor cursor = editor.make_cursor(position);
    const Token* const first = cursor.position;
    skip_dotted_name(cursor);
    editor.replace_tokens(first, cursor.position, columns);
  }
  for (const auto& [position, alias] : statement.names->value_functions)
    add_value_alias(editor, position, alias);
  for (const auto& [position, table] : statement.names->tables) {
    TokenCursor cursor = editor.make_cursor(position);
    const Token* const first = cursor.position;
    skip_dotted_name(cursor);
    const std::optional<TableDependency>& stored = table.relation->table;
    if (!stored) {
      editor.replace_tokens(first, cursor.position,
                            quote_qualified_name(*table.relation->view_name));
      continue;
    }
    if (stored->name.name != table.name)
      return make_unsupported_error("a partition instead of its table");
    if (!table.alias.empty()) skip_alias(cursor);
    view.sources.push_back(make_source(*statement.names, table));
    relations.push_back(
        {quote_qualified_name(find_table_by_id(context, stored->id)->name), stored->definition});
    editor.replace_tokens(first, cursor.position, fmt::format("${}", view.sources.size()));
  }
  for (const NameLiteral& literal : list_relation_arguments(statement.text)) {
    const TableEntry* entry = find_named_relation(context, literal);
    if (entry == nullptr) continue;
    view.sources.push_back({entry->id});
    relations.push_back({quote_qualified_name(entry->name)});
    TokenCursor cursor = editor.make_cursor(
        static_cast<std::uint32_t>(literal.text.data() - statement.text.data() + 1));
    const Token* const first = cursor.position;
    cursor.consume_string();
    editor.replace_tokens(first, cursor.position, fmt::format("${}", view.sources.size()));
  }
  view.query = editor.build_text();
  for (const NameLiteral& literal : list_regtype_literals(statement.text)) {
    const TableEntry* entry = find_named_type(context, literal);
    if (entry != nullptr && !std::ranges::contains(view.types, entry->id))
      view.types.push_back(entry->id);
  }
  for (const dialect::TypeReference& type : statement.user_types) {
    if (type.name_size != 0 && !std::ranges::contains(view.types, type.relation.id))
      view.types.push_back(type.relation.id);
  }
  return view;
}

Task<Result<BoundStatementPointer>> bind_text(const StatementContext& context, std::string query) {
  Result<BoundStatementPointer> statement =
      co_await context.planner->bind_statement(query, context);
  if (!statement) statement.error().position = 0;
  co_return statement;
}

/// For the result of binding a text whose column names the binder has generated.
bool has_name_error(const Result<BoundStatementPointer>& statement) {
  return !statement && (statement.error().code == ErrorCode::kAmbiguousColumn ||
                        statement.error().code == ErrorCode::kUndefinedColumn);
}

bool have_equal_queries(const BoundStatement& left, const BoundStatement& right) {
  using dialect::BoundKind;
  return dialect::are_equal({.kind = BoundKind::kExists, .subquery = left.query},
                            {.kind = BoundKind::kExists, .subquery = right.query});
}

}  // namespace

Task<Result<TableDefinition>> define_view(StatementContext context, std::string query) {
  // Each execution would resolve the name.
  if (count_regclass_literals(query) > 0) co_return make_unsupported_error("a regclass constant");
  CO_ASSIGN_OR_RETURN(query, expand_table_commands(query));
  CO_ASSIGN_OR_RETURN(query, co_await qualify_relation_constants(context, query));
  CO_ASSIGN_OR_RETURN(query, co_await qualify_type_constants(context, query));
  CO_ASSIGN_OR_RETURN(BoundStatementPointer statement, co_await bind_text(context, query));
  if (statement->query == nullptr || statement->explain_mode != ExplainMode::kNone)
    co_return make_error(ErrorCode::kSyntaxError, "the statement of a view must be a query");
  if (statement->locks_rows) co_return make_unsupported_error("a row locking clause");
  if (!statement->sequences.empty()) co_return make_unsupported_error("a sequence function");

  context.records_names = true;
  CO_ASSIGN_OR_RETURN(query, make_session_independent(*statement));
  CO_ASSIGN_OR_RETURN(statement, co_await bind_text(context, query));
  TableDefinition definition;
  std::vector<SourceRelation> relations;
  CO_ASSIGN_OR_RETURN(definition.view, make_view(context, *statement, relations));
  if (has_fixed_whole_row(*definition.view, *statement)) {
    CO_ASSIGN_OR_RETURN(query, replace_joins_by_subqueries(*statement));
    Result<BoundStatementPointer> replaced = co_await bind_text(context, query);
    if (has_name_error(replaced))
      co_return make_unsupported_error("a whole row within a join without unique column names");
    CO_ASSIGN_OR_RETURN(statement, std::move(replaced));
    relations.clear();
    CO_ASSIGN_OR_RETURN(definition.view, make_view(context, *statement, relations));
  }
  // The subquery of its former columns would have no primary key.
  for (const std::size_t index : list_fixed_join_sources(*definition.view)) {
    if (!definition.view->sources[index].primary_key.empty())
      co_return make_unsupported_error("grouping by a primary key in a join with column aliases");
  }
  const auto expanded = co_await bind_text(context, format_view_query(*definition.view, relations));
  if (!expanded && !has_name_error(expanded)) co_return std::unexpected(expanded.error());
  if (!expanded || !have_equal_queries(*statement, **expanded))
    co_return make_unsupported_error(
        "a * for columns without unique names, or a schema that distinguishes tables of one name,");

  for (const ResultColumn& column : statement->get_result_columns()) {
    definition.view->output_names.push_back(column.name);
    definition.columns.push_back(
        {std::exchange(definition.next_column_id, definition.next_column_id.get_next()),
         column.name,
         apply_type_modifier(dialect::get_base_type(column.type), column.type_modifier)});
    ColumnDefinition& output = definition.columns.back();
    output.domain = find_output_domain(*statement->query, definition.columns.size() - 1);
    output.default_expression = get_domain_default(output);
  }
  co_return definition;
}

}  // namespace fenceline
