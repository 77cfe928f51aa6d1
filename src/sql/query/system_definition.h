#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/table_definition.h"

namespace fenceline {

struct UserDefinition {
  UserId id;
  /// Empty if the user has no password, and therefore cannot log in.
  std::string scram_verifier;
  bool is_superuser = false;
  bool can_login = false;
};

struct SchemaDefinition {
  /// The users with the CREATE privilege.
  std::set<UserId> creators;
  std::string comment;
};

/// The users and the schemas, by name. Immutable once shared.
struct SystemDefinition {
  /// Returns null if there is none.
  const UserDefinition* find_user(std::string_view name) const;
  /// `name` must be unused.
  UserDefinition& add_user(std::string name);

  std::map<std::string, UserDefinition, std::less<>> users;
  std::map<std::string, SchemaDefinition, std::less<>> schemas{{std::string(kDefaultSchema), {}}};
  UserId next_user_id{1};
};

std::string encode_system_definition(const SystemDefinition& definition);
/// Errors: kCorruptData.
[[nodiscard]] Result<SystemDefinition> decode_system_definition(std::string_view bytes);

}  // namespace fenceline
