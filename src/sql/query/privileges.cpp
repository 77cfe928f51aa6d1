#include "sql/query/privileges.h"

#include <algorithm>

#include "sql/query/past_tables.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

bool has_ownership(const SessionAuthorization& user, const TableDefinition& table) {
  return user.is_superuser || user.has_privileges_of(table.owner);
}

}  // namespace

SessionAuthorization assume_role(const SessionAuthorization& session, UserId role) {
  SessionAuthorization result{session.identity, role, false,
                              session.system,   "",   session.session_user_id};
  if (const auto* user = session.system->find_user(role)) {
    result.role_name = user->first;
    result.is_superuser = user->second.is_superuser;
    result.inherited_roles = session.system->list_roles(role, &Membership::inherits);
  }
  return result;
}

bool can_set_role(const SessionAuthorization& user, UserId role) {
  return user.is_superuser || user.user_id == role ||
         user.system->list_roles(user.user_id, &Membership::can_set).contains(role);
}

bool can_create_in(const SessionAuthorization& user, std::string_view schema) {
  const auto entry = user.system->schemas.find(schema);
  const auto is_held = [&](UserId role) {
    return role == kPublicUserId || user.has_privileges_of(role);
  };
  return entry != user.system->schemas.end() &&
         (user.is_superuser || is_held(entry->second.owner) ||
          std::ranges::any_of(entry->second.creators, is_held));
}

void update_grants(std::vector<Grant>& grants, UserId grantee, std::uint8_t privileges,
                   bool is_granted) {
  if (!std::ranges::contains(grants, grantee, &Grant::grantee)) grants.push_back({grantee});
  std::uint8_t& held = std::ranges::find(grants, grantee, &Grant::grantee)->privileges;
  held = is_granted ? held | privileges : held & ~privileges;
  std::erase_if(grants, [](const Grant& grant) { return grant.privileges == 0; });
}

std::uint8_t get_privileges(const SessionAuthorization& user, const TableDefinition& table) {
  if (has_ownership(user, table)) return get_all_privileges(table);
  std::uint8_t privileges = 0;
  for (const Grant& grant : table.grants) {
    if (user.has_privileges_of(grant.grantee) || grant.grantee == kPublicUserId) {
      privileges |= grant.privileges;
    }
  }
  return privileges;
}

Status check_privileges(const SessionAuthorization& user, const TableDefinition& table,
                        std::string_view table_name, std::uint8_t privileges) {
  if (privileges == kOwnership) {
    if (has_ownership(user, table)) return {};
    return make_error(ErrorCode::kInsufficientPrivilege, "must be owner of table {}", table_name);
  }
  if ((get_privileges(user, table) & privileges) == privileges) return {};
  if ((privileges & ~get_all_privileges(table)) != 0)
    return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", table_name);
  return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for {} {}",
                    table.view ? "view" : "table", table_name);
}

Status check_privileges(const SessionAuthorization& user, const TableDependency& table) {
  const auto check = [&](const SessionAuthorization& role) {
    return check_privileges(role, *table.definition, table.name.name, table.privileges);
  };
  if (!table.view_owner || is_replaced_view(*table.definition)) return check(user);
  return check(assume_role(user, *table.view_owner));
}

}  // namespace fenceline
