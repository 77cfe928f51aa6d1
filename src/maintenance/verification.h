#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "maintenance/bulk_reader.h"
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
  /// Those of them that no statement can even drop: the counters of the sequences, and each table
  /// whose version or partition map is affected.
  std::set<TableId> lost_tables;
  /// Each missing or damaged object, with its table.
  std::map<ObjectId, TableId> damaged_objects;
  /// The same without their tables, and also those of the history.
  std::set<ObjectId> reported_objects;
  /// The objects of which `find_missing_objects` checked only the size.
  std::size_t unverified_count = 0;
  /// The listed objects that the log has recorded as garbage.
  std::size_t garbage_count = 0;
  /// The listed objects of transactions that a running primary may still commit.
  std::size_t uncommitted_count = 0;
  /// The other listed objects that are not referenced. Empty if the log is incomplete.
  std::vector<std::string> orphan_keys;
};

struct VerificationOptions {
  Duration listing_delay = kDefaultListingDelay;
  /// `TABLE` or `SCHEMA.TABLE`. If there is any, only the current versions of these tables are
  /// verified, and the bucket's other objects are not classified.
  std::vector<std::string> table_names;
  /// Optional. See `VerificationState`. It is removed once a verification has found no problem.
  std::filesystem::path state_path;
  /// Identifies the bucket in that file, because a copy has the same incarnation.
  std::string store_name;
  BulkReadOptions reading;
};

/// Reads every object that the end of the log references. Uses `lister` only to list.
Task<Result<VerificationReport>> verify_database(ObjectReader& reader, ObjectWriter& lister,
                                                 VerificationOptions options);

/// Like `verify_database` for `log`, but looks for neither garbage nor orphans. If the listed
/// objects exceed `max_verified_size` bytes, it reads the metadata, and checks most blocks and
/// indexes only by their size in a listing that begins `listing_delay` after the audit of `log`.
Task<Result<VerificationReport>> find_missing_objects(ObjectReader& reader, ObjectWriter& lister,
                                                      const AuditedLog& log,
                                                      std::uint64_t max_verified_size,
                                                      Duration listing_delay);

/// Like `find_missing_objects` with no `max_verified_size` or delay, and classifies the other
/// objects as `verify_database` does without a primary. No object may be written after `log` is
/// read.
Task<Result<VerificationReport>> find_orphans(ObjectReader& reader, ObjectWriter& lister,
                                              const AuditedLog& log, BulkReadOptions options);

}  // namespace fenceline
