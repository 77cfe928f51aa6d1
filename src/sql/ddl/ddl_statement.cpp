#include "sql/ddl/ddl_statement.h"

#include <absl/functional/overload.h>

#include <algorithm>
#include <array>

#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

constexpr auto drop_table =
    build<DropTable>(("drop table"_k | "drop sequence"_k[store(&DropTable::is_sequence, true)] |
                      "drop view"_k[store(&DropTable::is_view, true)]) >>
                     flag("if exists"_k, &DropTable::if_exists) >>
                     comma_separated(table_name[append(&DropTable::names)]) >>
                     -("restrict"_k | "cascade"_k[store(&DropTable::is_cascading, true)]));

constexpr auto truncate_target = build<TruncateTarget>(
    flag("only"_k, &TruncateTarget::has_only_keyword) >> table_name[store(&TruncateTarget::name)]);

constexpr auto truncate_table =
    build<TruncateTable>("truncate"_k >> -"table"_k >>
                         comma_separated(truncate_target[append(&TruncateTable::targets)]) >>
                         -("continue identity"_k |
                           "restart identity"_k[store(&TruncateTable::restarts_identity, true)]) >>
                         -("restrict"_k | "cascade"_k[store(&TruncateTable::is_cascading, true)]));

// The order of an index does not affect any result, and text is always compared bytewise.
constexpr auto index_column = -unsupported("(", "an index on an expression") >>
                              identifier[append(&CreateIndex::columns)] >>
                              -(unsupported("(", "an index on an expression") |
                                unsupported("collate")) >>
                              -"text_pattern_ops|varchar_pattern_ops|bpchar_pattern_ops"_k >>
                              -"asc|desc"_k >> -"nulls first|nulls last"_k;

constexpr auto create_index = build<CreateIndex>(
    ("create index"_k | ("create unique index"_k[store(&CreateIndex::is_unique, true)] >>
                         -unsupported("concurrently", "CREATE UNIQUE INDEX {}"))) >>
    flag("concurrently"_k, &CreateIndex::is_concurrent) >>
    -(flag("if not exists"_k, &CreateIndex::if_not_exists) >>
      identifier[store(&CreateIndex::name)]) >>
    "on"_k >> flag("only"_k, &CreateIndex::has_only_keyword) >>
    table_name[store(&CreateIndex::table)] >>
    -("using"_k >> ("btree"_k | unsupported("hash|gin|gist|spgist|brin", "the index method {}"))) >>
    parenthesized(comma_separated(index_column)) >>
    -("include"_k >>
      parenthesized(comma_separated(identifier[append(&CreateIndex::included_columns)]))) >>
    -"nulls distinct"_k >> -unsupported("nulls|with|tablespace|where", "CREATE INDEX ... {}"));

constexpr auto drop_index = build<DropIndex>(
    "drop index"_k >> flag("concurrently"_k, &DropIndex::is_concurrent) >>
    flag("if exists"_k, &DropIndex::if_exists) >>
    comma_separated(table_name[append(&DropIndex::names)]) >> -"cascade|restrict"_k);

constexpr auto attach_index = build<AttachIndex>(
    "alter index"_k >> table_name[store(&AttachIndex::name)] >> "attach partition"_k >> table_name);

constexpr auto rename_index =
    build<RenameIndex>("alter index"_k >> flag("if exists"_k, &RenameIndex::if_exists) >>
                       table_name[store(&RenameIndex::name)] >> "rename to"_k >>
                       identifier[store(&RenameIndex::new_name)]);

constexpr std::string_view kUnsupportedObjects =
    "aggregate|cast|collation|constraint trigger|database|domain|event trigger|"
    "extension|foreign table|function|global|group|index|language|local|materialized view|operator|"
    "or replace function|or replace procedure|or replace recursive view|or replace temp|or replace "
    "temporary|owned|policy|procedure|publication|"
    "recursive view|rule|schema|server|statistics|subscription|system|tablespace|"
    "temp table|temporary table|temp|temporary|text search|trigger|type|"
    "unlogged table|unlogged sequence";

constexpr auto make_comment_kind(auto keyword, SetComment::Kind kind) {
  return keyword[store(&SetComment::kind, kind)];
}

constexpr auto set_comment = build<SetComment>(
    "comment on"_k >>
    (make_comment_kind("table"_k, SetComment::Kind::kTable) |
     make_comment_kind("sequence"_k, SetComment::Kind::kSequence) |
     make_comment_kind("view"_k, SetComment::Kind::kView) |
     make_comment_kind("index"_k, SetComment::Kind::kIndex) |
     make_comment_kind("column"_k, SetComment::Kind::kColumn) |
     make_comment_kind("schema"_k, SetComment::Kind::kSchema) |
     make_comment_kind("type|domain"_k, SetComment::Kind::kType) |
     (make_comment_kind("constraint"_k, SetComment::Kind::kConstraint) >>
      identifier[store(&SetComment::constraint)] >> "on"_k) |
     unsupported(kUnsupportedObjects, "COMMENT ON {}") | unsupported("role", "COMMENT ON {}")) >>
    (label[append(&SetComment::names)] % "."_k) >> "is"_k >>
    ("null"_k | string_literal[store(&SetComment::text)]));

constexpr auto supported_statement = choose<Statement>(
    make_terminal(consume_history_statement), make_terminal(consume_alter_table),
    make_terminal(consume_view_statement), make_terminal(consume_create_table), drop_table,
    truncate_table, create_index, drop_index, rename_index, attach_index,
    make_terminal(consume_create_partition), set_comment, make_terminal(consume_sequence_statement),
    make_terminal(consume_type_statement), make_terminal(consume_access_statement));

constexpr auto statement =
    build<Statement>(supported_statement[store_node] |
                     (!"create index|drop index|create schema|drop schema"_k >>
                      (("create"_k >> unsupported(kUnsupportedObjects, "CREATE {}")) |
                       ("alter"_k >> unsupported(kUnsupportedObjects, "ALTER {}")) |
                       ("drop"_k >> unsupported(kUnsupportedObjects, "DROP {}")))));

}  // namespace

bool starts_statement(const Token& first_token) {
  constexpr std::array kKeywords{"alter", "comment", "create", "drop",
                                 "grant", "restore", "revoke", "truncate"};
  return std::ranges::any_of(kKeywords,
                             [&](const char* keyword) { return first_token.is_keyword(keyword); });
}

Result<Statement> parse_statement(std::string_view sql, std::span<const Token> tokens) {
  return parse_all(statement, sql, tokens);
}

std::string_view get_command_tag(const Statement& statement) {
  return std::visit(
      absl::Overload{
          [](const CreateTable&) { return "CREATE TABLE"; },
          [](const DropTable& drop) {
            return drop.is_view ? "DROP VIEW" : drop.is_sequence ? "DROP SEQUENCE" : "DROP TABLE";
          },
          [](const CreateTableAs&) { return "CREATE TABLE AS"; },
          [](const CreateView&) { return "CREATE VIEW"; },
          [](const TruncateTable&) { return "TRUNCATE TABLE"; },
          [](const CreateIndex&) { return "CREATE INDEX"; },
          [](const DropIndex&) { return "DROP INDEX"; },
          [](const AlterTable& alter) {
            return alter.is_view       ? "ALTER VIEW"
                   : alter.is_sequence ? "ALTER SEQUENCE"
                                       : "ALTER TABLE";
          },
          [](const CreateEnum&) { return "CREATE TYPE"; },
          [](const CreateDomain&) { return "CREATE DOMAIN"; },
          [](const AlterType& alter) { return alter.is_domain ? "ALTER DOMAIN" : "ALTER TYPE"; },
          [](const DropType& drop) { return drop.is_domain ? "DROP DOMAIN" : "DROP TYPE"; },
          [](const CreateSequence&) { return "CREATE SEQUENCE"; },
          [](const AlterSequence&) { return "ALTER SEQUENCE"; },
          [](const RenameIndex&) { return "ALTER INDEX"; },
          [](const AttachIndex&) { return "ALTER INDEX"; },
          [](const CreatePartition&) { return "CREATE TABLE"; },
          [](const SetComment&) { return "COMMENT"; },
          [](const RestoreTable&) { return "RESTORE TABLE"; },
          [](const PurgeHistory&) { return "ALTER TABLE"; },
          [](const CreateSchema&) { return "CREATE SCHEMA"; },
          [](const DropSchema&) { return "DROP SCHEMA"; },
          [](const DefineUser& user) { return user.is_new ? "CREATE ROLE" : "ALTER ROLE"; },
          [](const SetRoleSetting&) { return "ALTER ROLE"; },
          [](const SetSchemaOwner&) { return "ALTER SCHEMA"; },
          [](const ChangeDefaultPrivileges&) { return "ALTER DEFAULT PRIVILEGES"; },
          [](const ChangeMembership& change) {
            return change.is_grant ? "GRANT ROLE" : "REVOKE ROLE";
          },
          [](const DropUser&) { return "DROP ROLE"; },
          [](const ChangePrivileges& change) { return change.is_grant ? "GRANT" : "REVOKE"; }},
      statement);
}

}  // namespace fenceline::ddl
