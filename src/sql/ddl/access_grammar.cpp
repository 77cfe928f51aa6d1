#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"
#include "sql/query/privileges.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

constexpr auto user_name =
    build<std::string>("current_user|session_user|current_role"_k | identifier[store_node]);

constexpr auto create_schema = build<CreateSchema>(
    "create schema"_k >> flag("if not exists"_k, &CreateSchema::if_not_exists) >>
    -unsupported("authorization", "CREATE SCHEMA ... {}") >>
    identifier[store(&CreateSchema::name)] >>
    -unsupported("authorization|create|grant", "CREATE SCHEMA ... {}"));

constexpr auto drop_schema =
    build<DropSchema>("drop schema"_k >> flag("if exists"_k, &DropSchema::if_exists) >>
                      comma_separated(identifier[append(&DropSchema::names)]) >>
                      -("restrict"_k | "cascade"_k[store(&DropSchema::is_cascading, true)]));

constexpr auto user_attribute =
    "superuser"_k[store(&DefineUser::is_superuser, true)] |
    "nosuperuser"_k[store(&DefineUser::is_superuser, false)] |
    "login"_k[store(&DefineUser::can_login, true)] |
    "nologin"_k[store(&DefineUser::can_login, false)] |
    "password null"_k[store(&DefineUser::password, "")] |
    ("password|encrypted password"_k >> string_literal[store(&DefineUser::password)]) |
    "nocreatedb|nocreaterole|noreplication|nobypassrls|inherit"_k |
    unsupported(
        "createdb|createrole|replication|bypassrls|noinherit|connection limit|valid until|"
        "in role|role|admin|rename to|set|reset",
        "the role option {}");

constexpr auto define_user =
    build<DefineUser>((("create"_k[store(&DefineUser::is_new, true)] >>
                        ("role"_k | "user"_k[store(&DefineUser::can_login, true)]) >>
                        identifier[store(&DefineUser::name)]) |
                       ("alter role|alter user"_k >> user_name[store(&DefineUser::name)])) >>
                      -"with"_k >> *user_attribute);

constexpr auto drop_user =
    build<DropUser>("drop role|drop user"_k >> flag("if exists"_k, &DropUser::if_exists) >>
                    comma_separated(identifier[append(&DropUser::names)]));

constexpr auto add_privileges(std::uint8_t privileges) {
  return [privileges](auto& context) { x3::_val(context).privileges |= privileges; };
}

constexpr auto privilege =
    ("create"_k[add_privileges(kCreatePrivilege)] | "usage"_k[add_privileges(kUsagePrivilege)] |
     "select"_k[add_privileges(kSelectPrivilege)] | "insert"_k[add_privileges(kInsertPrivilege)] |
     "update"_k[add_privileges(kUpdatePrivilege)] | "delete"_k[add_privileges(kDeletePrivilege)] |
     "truncate"_k[add_privileges(kTruncatePrivilege)] |
     unsupported("references|trigger|maintain|connect|temporary|temp|execute", "the {} privilege") |
     unsupported("grant option for") | (identifier >> unsupported("to|from", "role membership"))) >>
    -unsupported("(", "a column privilege");

constexpr auto privilege_target =
    (("all tables in schema"_k |
      "all sequences in schema"_k[store(&ChangePrivileges::is_on_sequences, true)] |
      "schema"_k[store(&ChangePrivileges::is_on_schemas, true)]) >>
     comma_separated(identifier[append(&ChangePrivileges::schemas)])) |
    unsupported("database|function|all functions", "a privilege on {}") |
    (-("table"_k | "sequence"_k[store(&ChangePrivileges::is_on_sequences, true)]) >>
     comma_separated(table_name[append(&ChangePrivileges::tables)]));

constexpr auto grantees = comma_separated(user_name[append(&ChangePrivileges::users)]);
constexpr auto privileges_on_target =
    ("all privileges|all"_k | comma_separated(privilege)) >> "on"_k >> privilege_target;

constexpr auto change_privileges = build<ChangePrivileges>(
    ("grant"_k[store(&ChangePrivileges::is_grant, true)] >> privileges_on_target >> "to"_k >>
     grantees >> -unsupported("with grant option|granted by")) |
    ("revoke"_k >> privileges_on_target >> "from"_k >> grantees >> -"cascade|restrict"_k));

constexpr auto access_statement =
    choose<Statement>(create_schema, drop_schema, define_user, drop_user, change_privileges);

}  // namespace

std::optional<std::string> consume_user_name(TokenCursor& cursor) {
  return user_name.consume(cursor);
}

std::optional<Statement> consume_access_statement(TokenCursor& cursor) {
  return access_statement.consume(cursor);
}

}  // namespace fenceline::ddl
