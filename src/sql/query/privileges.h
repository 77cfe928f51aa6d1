#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.h"
#include "schema/table_definition.h"
#include "sql/query/query_plan.h"

namespace fenceline {

inline constexpr UserId kPublicUserId{0};
inline constexpr std::uint8_t kAllPrivileges =
    kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege;

/// For sequences and schemas. The value is stored.
inline constexpr std::uint8_t kUsagePrivilege = 64;
inline constexpr std::uint8_t kSequencePrivileges =
    kUsagePrivilege | kSelectPrivilege | kUpdatePrivilege;
inline constexpr std::uint8_t kCreatePrivilege = 32;
inline constexpr std::uint8_t kSchemaPrivileges = kUsagePrivilege | kCreatePrivilege;
/// May be required like a privilege, but cannot be granted.
inline constexpr std::uint8_t kOwnership = 0x80;

inline std::uint8_t get_all_privileges(const TableDefinition& relation) {
  return relation.sequence ? kSequencePrivileges : kAllPrivileges;
}

/// Returns `session` with `role` as its current role.
SessionAuthorization assume_role(const SessionAuthorization& session, UserId role);

bool can_set_role(const SessionAuthorization& user, UserId role);
bool can_create_in(const SessionAuthorization& user, std::string_view schema);

/// Adds `privileges` to the entry of `grantee`, or removes them. An entry without any is deleted.
void update_grants(std::vector<Grant>& grants, UserId grantee, std::uint8_t privileges,
                   bool is_granted);

/// Returns the user's `Privilege` flags. A superuser and the owner have all.
std::uint8_t get_privileges(const SessionAuthorization& user, const TableDefinition& table);

/// Errors: kInsufficientPrivilege unless the user has all of `privileges`, or kOwnership.
[[nodiscard]] Status check_privileges(const SessionAuthorization& user,
                                      const TableDefinition& table, std::string_view table_name,
                                      std::uint8_t privileges);
/// The same for a table of a plan.
[[nodiscard]] Status check_privileges(const SessionAuthorization& user,
                                      const TableDependency& table);

}  // namespace fenceline
