#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "common/result.h"
#include "schema/table_definition.h"
#include "sql/query/query_plan.h"

namespace fenceline {

inline constexpr UserId kPublicUserId{0};
/// For tables and views. The values are stored, and have another meaning for other objects.
inline constexpr std::uint8_t kReferencesPrivilege = 32;
inline constexpr std::uint8_t kMaintainPrivilege = 64;
inline constexpr std::uint8_t kAllPrivileges =
    kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege |
    kReferencesPrivilege | kMaintainPrivilege;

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

struct PrivilegeName {
  std::string_view keyword;
  /// Its letter in an aclitem.
  char code = 0;
  /// 0 for TRIGGER, which permits no supported statement.
  std::uint8_t flag = 0;
};

/// `all_privileges` selects the kind of object: kAllPrivileges, kSequencePrivileges or
/// kSchemaPrivileges.
std::span<const PrivilegeName> list_privilege_names(std::uint8_t all_privileges);

/// Returns the flags of `keywords`, or `all_privileges` if there are none. Errors:
/// kInvalidGrantOperation.
[[nodiscard]] Result<std::uint8_t> resolve_privileges(std::span<const std::string> keywords,
                                                      std::uint8_t all_privileges);

/// Returns `session` with `role` as its current role.
SessionAuthorization assume_role(const SessionAuthorization& session, UserId role);

bool can_set_role(const SessionAuthorization& user, UserId role);
bool can_create_in(const SessionAuthorization& user, std::string_view schema);

/// Adds `privileges` to the entry of `grantee`, or removes them. An entry without any is deleted.
void update_grants(std::vector<Grant>& grants, UserId grantee, std::uint8_t privileges,
                   bool is_granted);

/// The same for the grants of `relation`. `grantee` may be its owner.
void update_grants(TableDefinition& relation, UserId grantee, std::uint8_t privileges,
                   bool is_granted);

/// The owner has all privileges, unless its entry in the grants has the flag kOwnership.
std::uint8_t get_owner_privileges(const TableDefinition& relation);

/// Gives `relation` to `owner`, together with the privileges of its former owner.
void transfer_ownership(TableDefinition& relation, UserId owner);

/// Returns the user's `Privilege` flags. A superuser has all.
std::uint8_t get_privileges(const SessionAuthorization& user, const TableDefinition& table);

/// Errors: kInsufficientPrivilege unless the user has all of `privileges`, or kOwnership.
[[nodiscard]] Status check_privileges(const SessionAuthorization& user,
                                      const TableDefinition& table, std::string_view table_name,
                                      std::uint8_t privileges);
/// The same for a table of a plan.
[[nodiscard]] Status check_privileges(const SessionAuthorization& user,
                                      const TableDependency& table);

}  // namespace fenceline
