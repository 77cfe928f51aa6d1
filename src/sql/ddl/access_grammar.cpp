#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"
#include "sql/query/privileges.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

constexpr auto store_session_user = [](auto& context) { x3::_val(context) = kSessionUserName; };

constexpr auto user_name = build<std::string>(
    "current_user|current_role"_k | "session_user"_k[store_session_user] | identifier[store_node]);

constexpr auto schema_owner = "authorization"_k >> user_name[store(&CreateSchema::owner)];

constexpr auto create_schema = build<CreateSchema>(
    "create schema"_k >> flag("if not exists"_k, &CreateSchema::if_not_exists) >>
    (schema_owner | (identifier[store(&CreateSchema::name)] >> -schema_owner)) >>
    -unsupported("create|grant", "CREATE SCHEMA ... {}"));

constexpr auto set_schema_owner =
    build<SetSchemaOwner>("alter schema"_k >> identifier[store(&SetSchemaOwner::name)] >>
                          "owner to"_k >> user_name[store(&SetSchemaOwner::owner)]);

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
    "inherit"_k[store(&DefineUser::inherits, true)] |
    "noinherit"_k[store(&DefineUser::inherits, false)] |
    ("in role|in group"_k >> comma_separated(user_name[append(&DefineUser::roles)])) |
    ("role|user"_k >> comma_separated(user_name[append(&DefineUser::members)])) |
    "nocreatedb|nocreaterole|noreplication|nobypassrls"_k |
    "createdb|createrole|replication|bypassrls"_k[store(&DefineUser::has_superuser_option, true)] |
    unsupported("connection limit|valid until|admin|rename to|in database", "the role option {}");

constexpr auto define_user =
    build<DefineUser>((("create"_k[store(&DefineUser::is_new, true)] >>
                        ("role"_k | "user"_k[store(&DefineUser::can_login, true)]) >>
                        identifier[store(&DefineUser::name)]) |
                       ("alter role|alter user"_k >> user_name[store(&DefineUser::name)])) >>
                      -"with"_k >> *user_attribute);

constexpr auto append_name_part = [](auto& context) {
  std::string& name = x3::_val(context).name;
  name.append(name.empty() ? "" : ".").append(x3::_attr(context));
};

constexpr auto parameter_name =
    "time zone"_k[store(&SetRoleSetting::name, "timezone")] | (label[append_name_part] % "."_k);

constexpr auto set_role_setting = build<SetRoleSetting>(
    "alter role|alter user"_k >> -unsupported("all", "ALTER ROLE {}") >>
    user_name[store(&SetRoleSetting::role)] >>
    ("reset all"_k | ("reset"_k >> parameter_name) |
     ("set"_k >> parameter_name >>
      ("from current"_k[store(&SetRoleSetting::is_from_current, true)] |
       (-"=|to"_k >>
        ("default"_k | comma_separated(choose<std::string>(
                           number, string_literal, label)[append(&SetRoleSetting::values)])))))));

constexpr auto make_membership_option(auto keyword, auto field) {
  return keyword >> ("true|option"_k[store(field, true)] | "false"_k[store(field, false)]);
}

constexpr auto membership_option =
    make_membership_option("inherit"_k, &ChangeMembership::inherits) |
    make_membership_option("set"_k, &ChangeMembership::can_set) | "admin false"_k |
    unsupported("admin", "WITH {} OPTION");

constexpr auto granted_roles = comma_separated(identifier[append(&ChangeMembership::roles)]);
constexpr auto members = comma_separated(user_name[append(&ChangeMembership::members)]);
constexpr auto grantor = -("granted by"_k >> user_name[store(&ChangeMembership::grantor)]);

constexpr auto change_membership = build<ChangeMembership>(
    ("grant"_k[store(&ChangeMembership::is_grant, true)] >> granted_roles >> "to"_k >> members >>
     -("with"_k >> comma_separated(membership_option)) >> grantor) |
    ("revoke"_k >> -("inherit option for"_k[store(&ChangeMembership::inherits, false)] |
                     "set option for"_k[store(&ChangeMembership::can_set, false)] |
                     unsupported("admin option")) >>
     granted_roles >> "from"_k >> members >> grantor >> -"cascade|restrict"_k));

constexpr auto drop_user =
    build<DropUser>("drop role|drop user"_k >> flag("if exists"_k, &DropUser::if_exists) >>
                    comma_separated(identifier[append(&DropUser::names)]));

constexpr auto privilege =
    ((&"create|usage|select|insert|update|delete|truncate|references|trigger|maintain"_k >>
      label[append(&ChangePrivileges::privileges)]) |
     unsupported("connect|temporary|temp|execute", "the {} privilege") |
     unsupported("grant option for")) >>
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

constexpr auto default_privileges =
    ("all privileges|all"_k | comma_separated(privilege)) >> "on"_k >>
    ("tables"_k | "sequences"_k[store(&ChangePrivileges::is_on_sequences, true)] |
     unsupported("functions|routines|types|schemas|large objects", "a default privilege on {}"));

constexpr auto default_change = build<ChangePrivileges>(
    ("grant"_k[store(&ChangePrivileges::is_grant, true)] >> default_privileges >> "to"_k >>
     grantees >> -unsupported("with grant option")) |
    ("revoke"_k >> default_privileges >> "from"_k >> grantees >> -"cascade|restrict"_k));

constexpr auto change_default_privileges = build<ChangeDefaultPrivileges>(
    "alter default privileges"_k >>
    *(("for role|for user"_k >>
       comma_separated(user_name[append(&ChangeDefaultPrivileges::roles)])) |
      ("in schema"_k >> comma_separated(identifier[append(&ChangeDefaultPrivileges::schemas)]))) >>
    default_change[store(&ChangeDefaultPrivileges::change)]);

constexpr auto access_statement =
    choose<Statement>(create_schema, drop_schema, set_schema_owner, set_role_setting, define_user,
                      drop_user, change_membership, change_privileges, change_default_privileges);

}  // namespace

std::optional<std::string> consume_user_name(TokenCursor& cursor) {
  return user_name.consume(cursor);
}

std::optional<Statement> consume_access_statement(TokenCursor& cursor) {
  return access_statement.consume(cursor);
}

}  // namespace fenceline::ddl
