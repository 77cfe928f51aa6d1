#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <vector>

#include "pgwire/frontend_messages.h"
#include "sql/session/prepared_statement.h"

namespace fenceline {

/// The text values that one connection has bound to parameters with an outdated inferred type.
/// JDBC attaches a described type to the value, and declares it when it parses the statement again.
class OutdatedParameters {
 public:
  /// Call this for a Bind whose values the client can have given the types of `statement`.
  void record_bind(const std::shared_ptr<const PreparedStatement>& statement,
                   const pgwire::BindMessage& message);
  /// Retains the values of the last `record_bind` if its statement is now outdated.
  void retain_outdated_values();

  /// If `message` repeats retained values, and `statement` declares their outdated types, returns
  /// the declared types with kUnknown for those parameters.
  std::optional<std::vector<DataType>> find_original_declaration(
      const PreparedStatement& statement, const pgwire::BindMessage& message) const;

 private:
  std::weak_ptr<const PreparedStatement> last_statement_;
  std::vector<std::size_t> last_hashes_;
  absl::flat_hash_set<std::size_t> outdated_hashes_;
};

}  // namespace fenceline
