#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

constexpr auto create_enum = build<CreateEnum>(
    "create type"_k >> table_name[store(&CreateEnum::name)] >>
    ("as enum"_k | unsupported("as|(", "a type other than an enum or a domain")) >>
    parenthesized(-comma_separated(string_literal[append(&CreateEnum::labels)])));

constexpr auto create_domain =
    build<CreateDomain>("create domain"_k >> table_name[store(&CreateDomain::name)] >> -"as"_k >>
                        make_terminal(consume_column_properties)[store(&CreateDomain::base)]);

constexpr auto add_label =
    build<AddEnumLabel>("add value"_k >> flag("if not exists"_k, &AddEnumLabel::if_not_exists) >>
                        string_literal[store(&AddEnumLabel::label)] >>
                        -(("after"_k | "before"_k[store(&AddEnumLabel::is_before, true)]) >>
                          string_literal[store(&AddEnumLabel::neighbor)]));

constexpr auto alter_action = choose<decltype(AlterType::action)>(
    add_label, build<RenameTable>("rename to"_k >> identifier[store(&RenameTable::new_name)]),
    build<SetOwner>("owner to"_k >> make_terminal(consume_user_name)[store(&SetOwner::user)]));

constexpr auto alter_type = build<AlterType>(
    ("alter type"_k | "alter domain"_k[store(&AlterType::is_domain, true)]) >>
    table_name[store(&AlterType::name)] >> (alter_action[store(&AlterType::action)] |
                                            unsupported("rename value|rename|add|drop|set|validate",
                                                        "ALTER TYPE or ALTER DOMAIN with {}")));

constexpr auto drop_type =
    build<DropType>(("drop type"_k | "drop domain"_k[store(&DropType::is_domain, true)]) >>
                    flag("if exists"_k, &DropType::if_exists) >>
                    comma_separated(table_name[append(&DropType::names)]) >>
                    -("restrict"_k | "cascade"_k[store(&DropType::is_cascading, true)]));

}  // namespace

std::optional<Statement> consume_type_statement(TokenCursor& cursor) {
  return choose<Statement>(create_enum, create_domain, alter_type, drop_type).consume(cursor);
}

}  // namespace fenceline::ddl
