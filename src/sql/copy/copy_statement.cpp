#include "sql/copy/copy_statement.h"

#include "sql/query/grammar.h"

namespace fenceline {
namespace {

using namespace grammar;

constexpr auto store_name = store(&CopyOption::name);
constexpr auto append_value = append(&CopyOption::values);
constexpr auto all_columns = "*"_k[store(&CopyOption::has_all_columns, true)];
constexpr auto column_names = comma_separated(identifier[append_value]);

constexpr auto option = build<CopyOption>(
    label[store_name] >> -(choose<std::string>(string_literal, number, label)[append_value] |
                           all_columns | parenthesized(column_names)));

/// The syntax before PostgreSQL 9.0.
constexpr auto legacy_option =
    build<CopyOption>(one_of("binary|csv")[append_value][store(&CopyOption::name, "format")] |
                      one_of("header|freeze")[store_name] |
                      (one_of("delimiter|null|quote|escape|encoding")[store_name] >> -"as"_k >>
                       string_literal[append_value]) |
                      (("force quote"_k[store(&CopyOption::name, "force_quote")] |
                        "force not null"_k[store(&CopyOption::name, "force_not_null")] |
                        "force null"_k[store(&CopyOption::name, "force_null")]) >>
                       (all_columns | column_names)));

constexpr auto refuse_file = make_terminal([](TokenCursor& cursor) -> std::optional<bool> {
  if (!cursor.consume_phrase("program") && !cursor.consume_string()) return std::nullopt;
  return cursor.fail_as_unsupported(
      "COPY with a file or a program of the server (use psql's \\copy)");
});

constexpr auto table_source =
    table_name[store(&CopyStatement::table)] >>
    -parenthesized(comma_separated(identifier[append(&CopyStatement::columns)])) >>
    ("from"_k[store(&CopyStatement::is_input, true)] | "to"_k);

constexpr auto copy_statement = build<CopyStatement>(
    "copy"_k >> (table_source | (parenthesized(query[store(&CopyStatement::query)]) >> "to"_k)) >>
    ("stdin|stdout"_k | refuse_file) >> -"with"_k >>
    (parenthesized(comma_separated(option[append(&CopyStatement::options)])) |
     *legacy_option[append(&CopyStatement::options)]) >>
    -unsupported("where", "COPY ... WHERE"));

}  // namespace

Result<CopyStatement> parse_copy_statement(std::string_view sql, std::span<const Token> tokens) {
  return parse_all(copy_statement, sql, tokens);
}

}  // namespace fenceline
