#pragma once

#include <optional>
#include <string>

#include "common/identifiers.h"
#include "object_store/object_store.h"

namespace fenceline {

struct DatabaseIdentity {
  IncarnationId incarnation;
  /// The pre-shared key of the connections between servers.
  std::string peer_secret;
  /// Whether the stored object predates `kFormatVersion`. See format_upgrade.h.
  bool has_earlier_format = false;
  /// Only replicas serve a backup, until `fenceline reincarnate` promotes it.
  bool is_backup = false;
};

DatabaseIdentity generate_identity();
SharedBytes encode_identity(const DatabaseIdentity& identity);
[[nodiscard]] Result<DatabaseIdentity> decode_identity(const SharedBytes& bytes);

/// Returns an existing key that a database writes only after its identity.
Task<Result<std::optional<std::string>>> find_database_key(ObjectReader& reader,
                                                           ObjectWriter& lister);

/// With a `writer`, creates the identity of an empty bucket. Errors: kNotFound without one;
/// kObjectNotInPrerequisiteState if the bucket has other keys of a database, but no identity.
Task<Result<DatabaseIdentity>> load_identity(ObjectReader& reader, ObjectWriter* writer);

}  // namespace fenceline
