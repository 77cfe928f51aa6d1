#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.h"
#include "common/task.h"
#include "schema/table_definition.h"

/// The stored positions of all sequences, in a table that no statement can name or lock.
namespace fenceline {

class Catalog;
class CatalogSnapshot;
class Transaction;
struct StatementContext;

struct SequencePosition {
  std::int64_t value = 0;
  /// If false, `value` is the next result of nextval(), and otherwise the last one.
  bool is_called = false;

  friend bool operator==(SequencePosition, SequencePosition) = default;
};

struct SequenceRange {
  std::int64_t value_count = 0;
  SequencePosition end;
};

/// Returns from 1 to `max_count` values that follow `position`. Only the first can start a cycle.
/// Errors: kSequenceLimitExceeded, with `name`.
[[nodiscard]] Result<SequenceRange> compute_next_range(const SequenceDefinition& sequence,
                                                       std::string_view name,
                                                       SequencePosition position,
                                                       std::int64_t max_count);

/// For a counter that is not stored, and would begin at `first_value`.
/// Errors: kObjectNotInPrerequisiteState if a recovery point has dropped it.
[[nodiscard]] Status check_initial_position(const Catalog& catalog,
                                            const SequenceDefinition& sequence);

/// Returns the ID of a new counter for which `check_initial_position` fails, as it does for
/// `lost_id`.
std::string make_lost_counter_id(std::string_view lost_id);

/// Reads the server's newest snapshot at every isolation level.
Task<Result<SequencePosition>> read_counter(const StatementContext& context,
                                            const SequenceDefinition& sequence);
Task<Result<SequencePosition>> read_counter(const StatementContext& context,
                                            const SequenceDefinition& sequence,
                                            const CatalogSnapshot& snapshot);

struct LockedCounter {
  SequencePosition position;
  /// Absent until the counter is first stored.
  std::optional<std::int64_t> row_id;
};

/// Locks the table, which it creates if necessary.
Task<Result<LockedCounter>> lock_counter(Transaction& transaction,
                                         const SequenceDefinition& sequence);
/// `counter` is the result of `lock_counter`, with another position.
Task<Status> store_counter(Transaction& transaction, const SequenceDefinition& sequence,
                           LockedCounter counter);

}  // namespace fenceline
