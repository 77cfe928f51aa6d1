#pragma once

#include "log/log_state.h"
#include "maintenance/repeated_reads.h"
#include "object_store/object_store.h"

/// Reads the final part of a log by exact key, several slots at once.
///
/// Invariant: the result is a position of the one history that stays, and has each commit that was
/// acknowledged before `lease` was read.
///
/// Race: a contested slot can be replaced, and a stalled fence can land in a truncated slot. So the
/// read ends at the last slot that `lease` records, never at a fence that only a slot shows,
/// and the checksum chain confirms the slots before it.
namespace fenceline {

/// A pass needs each of its requests to succeed, so it repeats those that the store's client does
/// not.
inline constexpr int kMaxBackupAttemptCount = 4;

/// For a request of the backup that transfers `size` bytes.
RequestOptions make_backup_request_options(std::uint64_t size = 0);

/// Reads an object of the log, again if it is damaged. An absent one gives an empty entity tag.
Task<Result<ObjectContent>> read_if_present(ObjectReader& reader, std::string key);

struct FetchedLog {
  LogState state;
  /// The slots that lead to `state` from the base or from the snapshot.
  std::vector<SharedBytes> slots;
  /// The table versions that those slots commit.
  std::vector<ObjectReference> committed_versions;
  bool continues_base = false;
  proto::CheckpointPointer pointer;
  /// Empty without `checkpoint`.
  EntityTag pointer_entity_tag;
};

/// Continues `base`, which may be null, if its slots exist and end below `slot_limit`. Otherwise
/// starts at the checkpoint. The log of a backup ends at its first absent slot.
Task<Result<FetchedLog>> fetch_log(ObjectReader& reader, proto::Lease lease, const LogState* base,
                                   SlotIndex slot_limit);

}  // namespace fenceline
