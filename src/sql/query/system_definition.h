#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/table_definition.h"

namespace fenceline {

/// The options of `GRANT role TO member`.
struct Membership {
  bool inherits = true;
  bool can_set = true;
};

/// The objects to which ALTER DEFAULT PRIVILEGES applies.
struct DefaultScope {
  /// Empty for all schemas.
  std::string schema;
  bool is_for_sequences = false;

  friend auto operator<=>(const DefaultScope&, const DefaultScope&) = default;
};

struct UserDefinition {
  UserId id;
  /// Empty if the user has no password, and therefore cannot log in.
  std::string scram_verifier;
  bool is_superuser = false;
  bool can_login = false;
  /// The default of `Membership::inherits`.
  bool inherits = true;
  /// The roles of which it is a direct member. They form no cycle.
  std::map<UserId, Membership> memberships;
  /// ALTER ROLE ... SET, by the parameter's name.
  std::map<std::string, std::string> settings;
  /// The grants of the relations that it creates. No list is empty.
  std::map<DefaultScope, std::vector<Grant>> default_grants;
};

struct SchemaDefinition {
  /// The users with the CREATE privilege.
  std::set<UserId> creators;
  std::string comment;
  /// The first superuser, in a database whose schemas had no owners.
  UserId owner{1};
  bool owner_can_create = true;
};

/// The users and the schemas, by name. Immutable once shared.
struct SystemDefinition {
  /// Returns null if there is none.
  const UserDefinition* find_user(std::string_view name) const;
  /// Likewise. The key of the result is the name.
  const std::pair<const std::string, UserDefinition>* find_user(UserId id) const;
  /// Returns the roles that `member` reaches through memberships that have `option`, or through any
  /// if that is null.
  std::set<UserId> list_roles(UserId member, bool Membership::* option = nullptr) const;
  /// `name` must be unused.
  UserDefinition& add_user(std::string name);

  std::map<std::string, UserDefinition, std::less<>> users;
  std::map<std::string, SchemaDefinition, std::less<>> schemas{{std::string(kDefaultSchema), {}}};
  UserId next_user_id{1};
  /// It may list dropped users.
  std::map<UserId, std::string> user_names;
};

std::string encode_system_definition(const SystemDefinition& definition);
/// Errors: kCorruptData.
[[nodiscard]] Result<SystemDefinition> decode_system_definition(std::string_view bytes);

}  // namespace fenceline
