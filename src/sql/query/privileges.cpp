#include "sql/query/privileges.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/query/past_tables.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

bool has_ownership(const SessionAuthorization& user, const TableDefinition& table) {
  return user.is_superuser || user.has_privileges_of(table.owner);
}

void set_owner_privileges(TableDefinition& relation, std::uint8_t privileges) {
  std::erase_if(relation.grants,
                [&](const Grant& grant) { return grant.grantee == relation.owner; });
  if (privileges != get_all_privileges(relation))
    update_grants(relation.grants, relation.owner, privileges | kOwnership, true);
}

}  // namespace

std::span<const PrivilegeName> list_privilege_names(std::uint8_t all_privileges) {
  static constexpr PrivilegeName kSelect{"select", 'r', kSelectPrivilege};
  static constexpr PrivilegeName kUpdate{"update", 'w', kUpdatePrivilege};
  static constexpr PrivilegeName kUsage{"usage", 'U', kUsagePrivilege};
  static constexpr std::array kSequenceNames{kSelect, kUpdate, kUsage};
  static constexpr std::array kSchemaNames{kUsage, PrivilegeName{"create", 'C', kCreatePrivilege}};
  static constexpr auto kTableNames =
      std::to_array<PrivilegeName>({{"insert", 'a', kInsertPrivilege},
                                    kSelect,
                                    kUpdate,
                                    {"delete", 'd', kDeletePrivilege},
                                    {"truncate", 'D', kTruncatePrivilege},
                                    {"references", 'x', kReferencesPrivilege},
                                    {"trigger", 't', 0},
                                    {"maintain", 'm', kMaintainPrivilege}});
  if (all_privileges == kSequencePrivileges) return kSequenceNames;
  if (all_privileges == kSchemaPrivileges) return kSchemaNames;
  return kTableNames;
}

Result<std::uint8_t> resolve_privileges(std::span<const std::string> keywords,
                                        std::uint8_t all_privileges) {
  const std::span<const PrivilegeName> names = list_privilege_names(all_privileges);
  std::uint8_t privileges = keywords.empty() ? all_privileges : 0;
  for (const std::string& keyword : keywords) {
    const auto name = std::ranges::find(names, keyword, &PrivilegeName::keyword);
    if (name == names.end())
      return make_error(ErrorCode::kInvalidGrantOperation,
                        "invalid privilege type {} for this kind of object",
                        absl::AsciiStrToUpper(keyword));
    privileges |= name->flag;
  }
  return privileges;
}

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
         (user.is_superuser || (entry->second.owner_can_create && is_held(entry->second.owner)) ||
          std::ranges::any_of(entry->second.creators, is_held));
}

void update_grants(std::vector<Grant>& grants, UserId grantee, std::uint8_t privileges,
                   bool is_granted) {
  if (!std::ranges::contains(grants, grantee, &Grant::grantee)) grants.push_back({grantee});
  std::uint8_t& held = std::ranges::find(grants, grantee, &Grant::grantee)->privileges;
  held = is_granted ? held | privileges : held & ~privileges;
  std::erase_if(grants, [](const Grant& grant) { return grant.privileges == 0; });
}

void update_grants(TableDefinition& relation, UserId grantee, std::uint8_t privileges,
                   bool is_granted) {
  if (grantee != relation.owner)
    return update_grants(relation.grants, grantee, privileges, is_granted);
  const std::uint8_t held = get_owner_privileges(relation);
  set_owner_privileges(relation, is_granted ? held | privileges : held & ~privileges);
}

std::uint8_t get_owner_privileges(const TableDefinition& relation) {
  const auto grant = std::ranges::find(relation.grants, relation.owner, &Grant::grantee);
  const bool is_restricted =
      grant != relation.grants.end() && (grant->privileges & kOwnership) != 0;
  return is_restricted ? grant->privileges & ~kOwnership : get_all_privileges(relation);
}

void transfer_ownership(TableDefinition& relation, UserId owner) {
  std::uint8_t privileges = get_owner_privileges(relation);
  std::erase_if(relation.grants,
                [&](const Grant& grant) { return grant.grantee == relation.owner; });
  const auto grant = std::ranges::find(relation.grants, owner, &Grant::grantee);
  if (grant != relation.grants.end()) privileges |= grant->privileges & ~kOwnership;
  relation.owner = owner;
  set_owner_privileges(relation, privileges);
}

std::uint8_t get_privileges(const SessionAuthorization& user, const TableDefinition& table) {
  if (user.is_superuser) return get_all_privileges(table);
  std::uint8_t privileges = has_ownership(user, table) ? get_owner_privileges(table) : 0;
  for (const Grant& grant : table.grants) {
    if (user.has_privileges_of(grant.grantee) || grant.grantee == kPublicUserId) {
      privileges |= grant.privileges;
    }
  }
  return privileges & ~kOwnership;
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
  // A past version of a dropped view has no owner.
  if (table.view_owner.value_or(UserId()) == UserId() || is_replaced_view(*table.definition))
    return check(user);
  return check(assume_role(user, *table.view_owner));
}

}  // namespace fenceline
