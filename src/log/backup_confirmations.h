#pragma once

#include <absl/time/time.h>

#include <memory>
#include <optional>

#include "log/log_format.h"
#include "object_store/s3_store.h"
#include "object_store/store_clock.h"

/// The objects in which a backup records when it had every commit of its database.
///
/// Invariant: a confirmation is written after the slots that it names. A lost or late one therefore
/// only makes the backup appear older.
///
/// Race: listings are delayed, and a locked bucket keeps each version of an overwritten key. So the
/// key is the second of the write, from which a reader computes the keys of recent confirmations.
/// Both sides limit their wall clocks to the bounds of the store's clock, if that is known.
namespace fenceline {

inline constexpr std::string_view kConfirmationPrefix = "confirmations/";

/// Returns the second since 1970 in `key`, if it is exactly the key of a confirmation.
std::optional<std::int64_t> parse_confirmation_key(std::string_view key);

/// The slots below `next_slot` have each commit that was acknowledged before `time`.
struct BackupConfirmation {
  friend bool operator==(const BackupConfirmation&, const BackupConfirmation&) = default;

  SlotIndex next_slot = 0;
  TimePoint time;
};

class ConfirmationReader {
 public:
  /// Only reads and lists `store`. `clock` may be null.
  ConfirmationReader(ObjectStore& store, std::shared_ptr<const StoreClock> clock)
      : store_(store), clock_(std::move(clock)) {}

  /// Returns the newest confirmation, unless an earlier call has returned it. One call at a time.
  Task<Result<std::optional<BackupConfirmation>>> find_new_confirmation(IncarnationId incarnation);

 private:
  /// Returns the last valid confirmation among those of `seconds`, which ascend.
  Task<Result<std::optional<BackupConfirmation>>> read_newest(std::vector<std::int64_t> seconds,
                                                              IncarnationId incarnation);

  ObjectStore& store_;
  const std::shared_ptr<const StoreClock> clock_;
  /// Of the key of the last result.
  std::int64_t found_second_ = 0;
  /// When the last search by exact key began.
  std::int64_t searched_second_ = 0;
  TimePoint next_listing_time_;
};

class ConfirmationWriter {
 public:
  /// `clock` may be null.
  ConfirmationWriter(ObjectStore& store, std::shared_ptr<const StoreClock> clock)
      : store_(store), clock_(std::move(clock)) {}

  /// Does nothing if this object has written `confirmation`, or any in the present second.
  Task<Status> write_confirmation(BackupConfirmation confirmation, IncarnationId incarnation);
  /// Keeps those of the last minutes, and the newest one. It may run beside a write.
  Task<Status> delete_old_confirmations() const;

 private:
  ObjectStore& store_;
  const std::shared_ptr<const StoreClock> clock_;
  std::optional<BackupConfirmation> written_confirmation_;
  std::int64_t written_second_ = 0;
};

}  // namespace fenceline
