#pragma once

#include <cstdint>
#include <string_view>

/// What the session must know about a query before it has a snapshot to plan it in.
namespace fenceline {

enum class SnapshotUse : std::uint8_t {
  /// The result may depend on the snapshot.
  kRead,
  /// `SELECT set_config(...)` without a subquery.
  kSetConfig,
  /// `SELECT fenceline_commit_lsn()`, or the query of a pool's reset, which directly follow COMMIT.
  kCommitLsn,
};

bool is_commit_lsn_query(std::string_view sql);

/// Whether `sql` is a row change or has a locking clause, judged by its keywords.
bool has_write_keywords(std::string_view sql);

/// Whether `sql` names a function or a view that returns process IDs, which only one server knows.
bool uses_process_ids(std::string_view sql);

}  // namespace fenceline
