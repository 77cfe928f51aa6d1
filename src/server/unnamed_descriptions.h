#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "sql/session/prepared_statement.h"
#include "sql/session/session.h"

namespace fenceline {

/// The descriptions of unnamed statements that a client has received in its transaction. asyncpg
/// parses such a statement again before it binds it, and keeps the first description.
class UnnamedDescriptions {
 public:
  explicit UnnamedDescriptions(const Session& session) : session_(session) {}

  void record_description(const PreparedStatement& statement);
  /// Errors: kSerializationFailure if the same text was last described with other types or columns.
  [[nodiscard]] Status check_description(const PreparedStatement& statement) const;

 private:
  std::size_t hash_request(const PreparedStatement& statement) const;

  const Session& session_;
  /// The `Session::get_definition_sequence` for which `hashes_` is valid.
  std::uint64_t definition_sequence_ = 0;
  /// The hash of each description, by `hash_request`.
  absl::flat_hash_map<std::size_t, std::size_t> hashes_;
};

}  // namespace fenceline
