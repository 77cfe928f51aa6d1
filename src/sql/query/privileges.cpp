#include "sql/query/privileges.h"

namespace fenceline {
namespace {

bool has_ownership(const SessionAuthorization& user, const TableDefinition& table) {
  return user.is_superuser || table.owner == user.user_id;
}

}  // namespace

std::uint8_t get_privileges(const SessionAuthorization& user, const TableDefinition& table) {
  if (has_ownership(user, table)) return get_all_privileges(table);
  std::uint8_t privileges = 0;
  for (const Grant& grant : table.grants) {
    if (grant.grantee == user.user_id || grant.grantee == kPublicUserId) {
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
  return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for table {}",
                    table_name);
}

}  // namespace fenceline
