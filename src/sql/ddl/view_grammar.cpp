#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"
#include "sql/query/setting_values.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

/// The text up to the end, or up to a clause that follows the query of a view or a table.
std::optional<std::string> consume_defining_query(TokenCursor& cursor) {
  const Token* const first = cursor.position;
  if (!cursor.consume_query()) return std::nullopt;
  const Token* const end = cursor.position;
  constexpr std::ptrdiff_t kMaxClauseLength = 4;
  const Token* clause = end - std::min(kMaxClauseLength, end - first - 1);
  for (; clause != end; ++clause) {
    cursor.position = clause;
    if (cursor.consume_any_phrase("with data|with no data|with check option|with local check "
                                  "option|with cascaded check option"))
      break;
  }
  cursor.position = clause;
  return std::string(first->text.begin(), clause[-1].text.end());
}

std::optional<bool> consume_option_value(TokenCursor& cursor) {
  if (!cursor.accept("=")) return true;
  const Token& token = cursor.peek();
  const auto text = choose<std::string>(string_literal, number, label).consume(cursor);
  if (const auto value = text.and_then(parse_boolean_setting); value || !text) return value;
  return cursor.fail({ErrorCode::kInvalidParameterValue, "invalid value for a boolean option"},
                     token);
}

constexpr auto view_option =
    ("security_invoker"_k >>
     make_terminal(consume_option_value)[store(&CreateView::is_security_invoker)]) |
    unsupported("security_barrier|check_option", "the view option {}");

constexpr auto create_view = build<CreateView>(
    "create"_k >> flag("or replace"_k, &CreateView::is_replacement) >> "view"_k >>
    table_name[store(&CreateView::name)] >>
    -parenthesized(comma_separated(identifier[append(&CreateView::columns)])) >>
    -("with"_k >> parenthesized(comma_separated(view_option))) >> "as"_k >>
    make_terminal(consume_defining_query)[store(&CreateView::query)] >>
    -unsupported("with check option|with local check option|with cascaded check option"));

constexpr auto create_table_as = build<CreateTableAs>(
    "create table"_k >> flag("if not exists"_k, &CreateTableAs::if_not_exists) >>
    table_name[store(&CreateTableAs::name)] >>
    -parenthesized(comma_separated(identifier[append(&CreateTableAs::columns)])) >> "as"_k >>
    -unsupported("execute", "CREATE TABLE AS {}") >>
    make_terminal(consume_defining_query)[store(&CreateTableAs::query)] >>
    -("with data"_k | "with no data"_k[store(&CreateTableAs::has_data, false)]));

}  // namespace

std::optional<Statement> consume_view_statement(TokenCursor& cursor) {
  return choose<Statement>(create_view, create_table_as).consume(cursor);
}

}  // namespace fenceline::ddl
