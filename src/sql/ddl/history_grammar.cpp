#include "sql/ddl/ddl_grammar.h"
#include "sql/dialect/parser/as_of_grammar.h"
#include "sql/query/grammar.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

/// Returns the text of an AS OF clause.
std::optional<std::string> consume_as_of_clause(TokenCursor& cursor) {
  std::optional<std::string> text;
  const Status status = dialect::catch_errors(cursor.get_sql(), [&] {
    dialect::Arena arena;
    dialect::QueryCursor query_cursor(cursor.get_sql(), {cursor.position, cursor.end}, arena);
    if (const auto* clause = dialect::parse_as_of_clause(query_cursor)) text = clause->text;
    cursor.position = query_cursor.position;
  });
  if (!status) return cursor.fail(status.error(), cursor.peek());
  return text;
}

constexpr auto restore_table =
    build<RestoreTable>("restore table"_k >> table_name[store(&RestoreTable::name)] >>
                        -("partition"_k >> identifier[store(&RestoreTable::partition_name)]) >>
                        make_terminal(consume_as_of_clause)[store(&RestoreTable::as_of)] >>
                        -("into"_k >> table_name[store(&RestoreTable::clone_name)]));

constexpr auto purge_history =
    build<PurgeHistory>("alter table"_k >> flag("if exists"_k, &PurgeHistory::if_exists) >>
                        table_name[store(&PurgeHistory::name)] >> "purge history"_k);

}  // namespace

std::optional<Statement> consume_history_statement(TokenCursor& cursor) {
  return choose<Statement>(restore_table, purge_history).consume(cursor);
}

}  // namespace fenceline::ddl
