#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "maintenance/stored_log.h"

namespace fenceline {

struct VerificationReport {
  Lsn lsn;
  std::size_t table_count = 0;
  std::size_t object_count = 0;
  std::uint64_t byte_count = 0;
  /// The further objects that only the history references.
  std::size_t history_object_count = 0;
  std::uint64_t history_byte_count = 0;
  /// The first position from which none of those is missing or damaged, if one is.
  std::optional<Lsn> intact_history_lsn;
  /// One for each referenced object that is missing or does not match its checksum, for each
  /// missing fence, and for a log that lacks slots.
  std::vector<std::string> problems;
  /// See `describe_unrecorded_end`. After a crash, it is one of `problems` instead.
  std::optional<std::string> unrecorded_end;
  std::set<Epoch> epochs_without_fence;
  /// The tables with a missing or damaged object.
  std::set<TableId> damaged_tables;
  /// Those of them whose version or partition map is affected, which no statement can even drop.
  std::set<TableId> lost_tables;
  /// Each missing or damaged object, with its table.
  std::map<ObjectId, TableId> damaged_objects;
  /// The rows in the intact blocks of each table. Only `find_missing_objects` counts them.
  std::map<TableId, std::uint64_t> intact_row_counts;
  /// The objects of which `find_missing_objects` checked only the size.
  std::size_t unverified_count = 0;
  /// The listed objects that the log has recorded as garbage.
  std::size_t garbage_count = 0;
  /// The listed objects of transactions that a running primary may still commit.
  std::size_t uncommitted_count = 0;
  /// The other listed objects that are not referenced. Empty if the log is incomplete.
  std::vector<std::string> orphan_keys;
};

/// Reads every object that the end of the log references. Uses `lister` only to list.
Task<Result<VerificationReport>> verify_database(ObjectReader& reader, ObjectWriter& lister,
                                                 Duration listing_delay);

/// Like `verify_database` for `log`, but looks for neither garbage nor orphans. If the listed
/// objects exceed `max_verified_size` bytes, it checks only the size of blocks and indexes above 1
/// MiB.
Task<Result<VerificationReport>> find_missing_objects(ObjectReader& reader, ObjectWriter& lister,
                                                      const AuditedLog& log,
                                                      std::uint64_t max_verified_size);

}  // namespace fenceline
