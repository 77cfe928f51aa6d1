#include "sql/engine/catalog/access_catalogs.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "schema/array_text.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/execution_state.h"
#include "sql/query/lexer.h"
#include "sql/query/privileges.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;

const SystemDefinition& get_system(const ExecutionState& state) {
  return *state.context.authorization->system;
}

Value format_settings(const UserDefinition& user) {
  std::vector<ArrayElement> items;
  for (const auto& [name, value] : user.settings)
    items.emplace_back(fmt::format("{}={}", name, value));
  return items.empty() ? Value() : join_array_text(items);
}

void add_schema_rows(const ExecutionState& state, ViewRows& rows) {
  const auto& schemas = get_system(state).schemas;
  for (const auto& [name, oid] : state.objects->schemas) {
    const SchemaDefinition schema = schemas.contains(name) ? schemas.at(name) : SchemaDefinition();
    std::vector<Grant> grants{{kPublicUserId, kUsagePrivilege}};
    for (const UserId creator : schema.creators)
      update_grants(grants, creator, kCreatePrivilege, true);
    const std::uint8_t owner_privileges =
        schema.owner_can_create ? kSchemaPrivileges : kUsagePrivilege;
    const Oid owner = state.objects->get_user_oid(schema.owner);
    rows.add_row({{"oid", oid},
                  {"nspname", name},
                  {"nspowner", owner},
                  {"nspacl", schemas.contains(name)
                                 ? format_access_list(*state.objects, owner, kSchemaPrivileges,
                                                      owner_privileges, grants)
                                 : Value()}});
  }
}

void add_role_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, user] : get_system(state).users) {
    rows.add_row({{"rolname", name},
                  {"rolsuper", user.is_superuser},
                  {"rolinherit", user.inherits},
                  {"rolcreaterole", user.is_superuser},
                  {"rolcanlogin", user.can_login},
                  {"rolconfig", format_settings(user)},
                  {"oid", state.objects->users.at(name)}});
  }
}

void add_member_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, user] : get_system(state).users) {
    for (const auto& [role, membership] : user.memberships) {
      rows.add_row({{"roleid", state.objects->get_user_oid(role)},
                    {"member", state.objects->users.at(name)},
                    {"inherit_option", membership.inherits},
                    {"set_option", membership.can_set}});
    }
  }
}

void add_role_setting_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, user] : get_system(state).users) {
    if (!user.settings.empty())
      rows.add_row(
          {{"setrole", state.objects->users.at(name)}, {"setconfig", format_settings(user)}});
  }
}

void add_default_privilege_rows(const ExecutionState& state, ViewRows& rows) {
  Oid oid = kFirstAssignedOid;
  for (const auto& [name, user] : get_system(state).users) {
    const Oid role = state.objects->users.at(name);
    for (const auto& [scope, grants] : user.default_grants) {
      const std::uint8_t all_privileges =
          scope.is_for_sequences ? kSequencePrivileges : kAllPrivileges;
      const bool is_global = scope.schema.empty();
      rows.add_row({{"oid", oid++},
                    {"defaclrole", role},
                    {"defaclnamespace", is_global ? 0 : state.objects->schemas.at(scope.schema)},
                    {"defaclobjtype", scope.is_for_sequences ? "S" : "r"},
                    {"defaclacl", format_access_list(*state.objects, role, all_privileges,
                                                     is_global ? all_privileges : 0, grants)}});
    }
  }
}

/// Only relations and schemas have privileges.
Value get_default_access_list(Call call) {
  static const std::map<std::string, std::uint8_t> kPrivileges{
      {"r", kAllPrivileges}, {"s", kSequencePrivileges}, {"n", kSchemaPrivileges}};
  const auto entry = kPrivileges.find(call.get_text(0));
  const std::uint8_t privileges = entry == kPrivileges.end() ? 0 : entry->second;
  return format_access_list(*call.objects, call.get_oid(1), privileges, privileges, {});
}

/// Argument `index` is a name or an OID.
UserId resolve_role(Call call, std::size_t index) {
  const auto* text = std::get_if<std::string>(&call.arguments[index]);
  const std::string_view name =
      text ? std::string_view(*text) : call.objects->find_user_name(call.get_oid(index));
  const UserDefinition* role = call.context.authorization->system->find_user(name);
  if (role == nullptr) throw_error(ErrorCode::kUndefinedObject, "role \"{}\" does not exist", name);
  return role->id;
}

/// The arguments are an optional role, an object and a list of privileges.
SessionAuthorization get_tested_role(Call call) {
  const SessionAuthorization& session = *call.context.authorization;
  return call.arguments.size() == 3 ? assume_role(session, resolve_role(call, 0)) : session;
}

/// Returns whether one of the privileges in the last argument is held.
Value test_privileges(Call call, const std::map<std::string_view, bool>& held) {
  bool has_any = false;
  for (const std::string_view word :
       absl::StrSplit(call.get_text(call.arguments.size() - 1), ',')) {
    const auto entry = held.find(absl::AsciiStrToLower(absl::StripAsciiWhitespace(word)));
    if (entry == held.end())
      throw_error(ErrorCode::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", word);
    has_any |= entry->second;
  }
  return std::int64_t{has_any};
}

template <std::uint8_t kValidPrivileges>
Value test_relation(Call call) {
  const SessionAuthorization role = get_tested_role(call);
  const auto named = resolve_relation(call, call.arguments.size() - 2);
  if (!named) return Null();
  const CatalogRelation* relation =
      named->parent != 0 ? call.objects->find_relation(named->parent) : &*named;
  std::uint8_t privileges = relation->kind == RelationKind::kView ? kSelectPrivilege : 0;
  if (relation->definition) privileges = get_privileges(role, *relation->definition);
  std::map<std::string_view, bool> held;
  for (const PrivilegeName& name : list_privilege_names(kValidPrivileges))
    held[name.keyword] = (name.flag & privileges) != 0;
  return test_privileges(call, held);
}

Value test_schema(Call call) {
  const std::size_t index = call.arguments.size() - 2;
  const auto* text = std::get_if<std::string>(&call.arguments[index]);
  const std::string_view name =
      text ? std::string_view(*text) : call.objects->find_schema_name(call.get_oid(index));
  if (text == nullptr && name.empty()) return Null();
  if (!call.objects->schemas.contains(name))
    throw_error(ErrorCode::kInvalidSchemaName, "schema \"{}\" does not exist", name);
  return test_privileges(call,
                         {{"usage", true}, {"create", can_create_in(get_tested_role(call), name)}});
}

Value test_membership(Call call) {
  const SessionAuthorization member = get_tested_role(call);
  const UserId role = resolve_role(call, call.arguments.size() - 2);
  const auto reaches_role = [&](bool Membership::* option) {
    return member.is_superuser || member.user_id == role ||
           member.system->list_roles(member.user_id, option).contains(role);
  };
  return test_privileges(call, {{"member", reaches_role(nullptr)},
                                {"usage", reaches_role(&Membership::inherits)},
                                {"set", reaches_role(&Membership::can_set)}});
}

}  // namespace

Value format_access_list(const CatalogObjects& objects, Oid owner, std::uint8_t all_privileges,
                         std::uint8_t owner_privileges, std::span<const Grant> grants) {
  const std::string grantor = quote_identifier(objects.find_user_name(owner));
  std::vector<ArrayElement> items;
  const auto add_item = [&](std::string_view grantee, std::uint8_t privileges) {
    std::string codes;
    for (const PrivilegeName& name : list_privilege_names(all_privileges)) {
      if ((privileges & name.flag) != 0) codes += name.code;
    }
    if (privileges != 0) items.emplace_back(fmt::format("{}={}/{}", grantee, codes, grantor));
  };
  add_item(grantor, owner_privileges);
  for (const Grant& grant : grants) {
    const auto user = objects.user_names.find(grant.grantee);
    if (grant.grantee == kPublicUserId) add_item("", grant.privileges);
    if (user != objects.user_names.end() && objects.get_user_oid(grant.grantee) != owner)
      add_item(quote_identifier(user->second), grant.privileges);
  }
  return join_array_text(items);
}

std::vector<SystemView> declare_access_catalogs() {
  return {
      declare_view({"pg_catalog", "pg_namespace"}, 2615,
                   "oid oid, nspname name, nspowner oid, nspacl text[]", add_schema_rows),
      declare_view(
          {"pg_catalog", "pg_roles"}, 0,
          "rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, "
          "rolcanlogin bool, rolreplication bool, rolconnlimit int4=-1, rolpassword text=********, "
          "rolvaliduntil timestamptz=null, rolbypassrls bool, rolconfig text[], oid oid",
          add_role_rows),
      // pg_dumpall needs its OID. Without `rolpassword`, that fails instead of omitting passwords.
      {.name = {"pg_catalog", "pg_authid"},
       .oid = 1260,
       .query = "SELECT oid, rolname, rolsuper, rolinherit, rolcanlogin FROM pg_roles"},
      declare_view({"pg_catalog", "pg_auth_members"}, 1261,
                   "oid oid, roleid oid, member oid, grantor oid=10, admin_option bool, "
                   "inherit_option bool, set_option bool",
                   add_member_rows),
      declare_view({"pg_catalog", "pg_db_role_setting"}, 2964,
                   "setdatabase oid, setrole oid, setconfig text[]", add_role_setting_rows),
      declare_view(
          {"pg_catalog", "pg_default_acl"}, 826,
          "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl text[]",
          add_default_privilege_rows),
  };
}

std::vector<SessionFunction> declare_access_functions() {
  using Test = std::pair<std::string, Value (*)(Call)>;
  static const std::vector<Test> overloads = [] {
    std::vector<Test> result;
    for (const auto& [name, test] :
         {Test{"has_table_privilege", test_relation<kAllPrivileges>},
          Test{"has_sequence_privilege", test_relation<kSequencePrivileges>},
          Test{"has_schema_privilege", test_schema}, Test{"pg_has_role", test_membership}}) {
      for (const std::string_view types : {"oid", "text", "name, oid", "name, text"})
        result.emplace_back(fmt::format("{}({}, text) bool", name, types), test);
    }
    return result;
  }();
  std::vector<SessionFunction> functions{{"acldefault(char, oid) text[]", get_default_access_list}};
  for (const auto& [declaration, test] : overloads) functions.push_back({declaration, test});
  return functions;
}

}  // namespace fenceline
