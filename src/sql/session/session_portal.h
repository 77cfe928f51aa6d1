#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "sql/session/named_objects.h"
#include "sql/session/portal.h"

namespace fenceline {

/// What the session records about each of its portals.
class SessionPortal : public Portal {
 public:
  /// True if executing it only returns rows, which a cursor requires.
  virtual bool is_read() const { return false; }
  /// Evaluates rows ahead of `fetch_batch`. A cursor WITH HOLD evaluates all. A query evaluates a
  /// limited size, during which it can restart with more memory.
  virtual Task<Status> buffer_rows() { co_return Status(); }

  /// Increases with each named portal, which tells a rollback which ones to close.
  std::uint64_t sequence = 0;
  /// A session can have many of these open.
  bool is_named = false;
  /// Declared WITH HOLD, so a commit does not close it.
  bool is_holdable = false;
  /// The size of its statement and parameters.
  std::size_t memory_size = 0;

 protected:
  /// Removes up to `max_row_count` rows from `pending` and returns them.
  static std::optional<RowBatch> take_rows(std::optional<RowBatch>& pending,
                                           std::size_t max_row_count) {
    if (!pending || pending->row_count <= max_row_count)
      return std::exchange(pending, std::nullopt);
    RowBatch batch{pending->columns, pending->offset, max_row_count};
    pending->offset += max_row_count;
    pending->row_count -= max_row_count;
    return batch;
  }

  static inline const std::vector<ResultColumn> kNoColumns;
};

}  // namespace fenceline
