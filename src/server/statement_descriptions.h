#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/memory_budget.h"
#include "sql/session/prepared_statement.h"

namespace fenceline {

struct StateChange;

inline bool is_declared(std::span<const DataType> declared_types, std::size_t index) {
  return index < declared_types.size() && declared_types[index].id != TypeId::kUnknown;
}

/// The parameter types that the server has described for a declaration.
struct TypeInference {
  bool has_inferred(std::size_t index, const DataType& type) const {
    return index < parameter_types.size() && !is_declared(declared_types, index) &&
           get_type_oid(parameter_types[index]) == get_type_oid(type);
  }

  std::vector<DataType> declared_types;
  std::vector<DataType> parameter_types;
};

/// What Describe has told a client about one statement text.
struct StatementDescription {
  bool has_result_columns(std::span<const ResultColumn> columns) const;

  TypeInference last_inference;
  std::size_t last_result_hash = 0;
  /// Together they contain every type that was inferred for each parameter.
  std::vector<TypeInference> inferences;
};

/// The descriptions that one connection has received. They outlive their statements, because
/// drivers apply them to a later Parse of the same text. Keeps at least the most recently used
/// 45,000 parameters, which is several thousand texts.
class StatementDescriptions {
 public:
  /// Of its entries in the state of a session. See sql/session/session_transfer.h.
  static constexpr std::string_view kKeyPrefix = "d";

  explicit StatementDescriptions(std::shared_ptr<MemoryAccount> account) {
    memory_.set_account(std::move(account));
  }

  /// Errors: kOutOfMemory.
  [[nodiscard]] Status record_description(const PreparedStatement& statement);
  /// Returns null if `sql` was not described. The result is valid until the next call.
  const StatementDescription* find_description(std::string_view sql);

  bool can_move() const { return can_move_; }
  /// Appends all descriptions at the first call, and later those that have changed.
  void export_changes(std::vector<StateChange>& changes);
  /// Errors: kProtocolViolation; kOutOfMemory.
  [[nodiscard]] Status import_entry(std::string_view key, std::string_view value);

 private:
  struct Generation {
    /// By the hash of the text.
    absl::flat_hash_map<std::size_t, StatementDescription> descriptions;
    std::size_t memory_size = 0;
  };

  const StatementDescription* find_by_hash(std::uint64_t hash);
  Status store_description(std::uint64_t hash, StatementDescription description);

  /// A use moves a description from `previous_` to `current_`, which replaces `previous_` when
  /// full.
  Generation current_;
  Generation previous_;
  MemoryReservation memory_{"statement descriptions"};
  bool can_move_ = true;
  /// The hashes of the texts that the next export includes. Absent before the first one.
  std::optional<absl::flat_hash_set<std::uint64_t>> changed_hashes_;
};

}  // namespace fenceline
