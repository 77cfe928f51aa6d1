#include "log/backup_confirmations.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <ranges>

#include "common/concurrency.h"
#include "log/backup_confirmation.pb.h"

namespace fenceline {
namespace {

constexpr StoredFormat kConfirmationFormat{"FLBC", "backup confirmation", kFormatVersion};
constexpr Duration kConfirmationRequestTimeout = std::chrono::seconds(5);
/// A search repeats the keys of this many seconds, whose writes may have been in flight. It also
/// bounds the difference between two corrected clocks.
constexpr std::int64_t kOverlapSecondCount = 2;
/// Listings show the older confirmations.
constexpr std::int64_t kMaxSearchedSecondCount = 30;
constexpr Duration kConfirmationListingInterval = std::chrono::seconds(10);
constexpr std::int64_t kRetainedSecondCount = 300;

std::string format_confirmation_key(std::int64_t second) {
  return fmt::format("{}{:016x}", kConfirmationPrefix, second);
}

RequestOptions make_confirmation_options() {
  return {RequestClass::kLog, make_deadline(kConfirmationRequestTimeout)};
}

absl::Time read_corrected_clock(const StoreClock* clock) {
  const absl::Time now = absl::FromChrono(std::chrono::system_clock::now());
  const auto bounds = clock != nullptr ? clock->find_time(Clock::now()) : std::nullopt;
  return bounds ? std::clamp(now, bounds->earliest, bounds->latest) : now;
}

/// Returns no bytes for an absent object.
Task<Result<SharedBytes>> read_confirmation_bytes(ObjectReader& reader, std::int64_t second) {
  const auto content =
      co_await reader.read_object(format_confirmation_key(second), make_confirmation_options());
  if (!content && content.error().code == ErrorCode::kNotFound) co_return SharedBytes();
  CO_RETURN_IF_ERROR(content);
  co_return content->bytes;
}

/// Returns the seconds after `first_second`, in ascending order, apart from future ones.
Task<Result<std::vector<std::int64_t>>> list_confirmations(ObjectWriter& lister,
                                                           const StoreClock* clock,
                                                           std::int64_t first_second) {
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await lister.list_objects(std::string(kConfirmationPrefix),
                                                   format_confirmation_key(first_second),
                                                   make_confirmation_options()));
  const std::int64_t now = absl::ToUnixSeconds(read_corrected_clock(clock));
  std::vector<std::int64_t> seconds;
  for (const ListedObject& listed : listing) {
    const std::optional<std::int64_t> second = parse_confirmation_key(listed.key);
    if (second && *second <= now + kOverlapSecondCount) seconds.push_back(*second);
  }
  co_return seconds;
}

}  // namespace

std::optional<std::int64_t> parse_confirmation_key(std::string_view key) {
  std::int64_t second = 0;
  if (!key.starts_with(kConfirmationPrefix) ||
      !absl::SimpleHexAtoi(key.substr(kConfirmationPrefix.size()), &second) ||
      key != format_confirmation_key(second)) {
    return std::nullopt;
  }
  return second;
}

Task<Result<std::optional<BackupConfirmation>>> ConfirmationReader::find_new_confirmation(
    IncarnationId incarnation) {
  const std::int64_t now = absl::ToUnixSeconds(read_corrected_clock(clock_.get()));
  // The clock has moved back.
  if (found_second_ > now + kOverlapSecondCount) found_second_ = 0;
  std::vector<std::int64_t> seconds;
  for (std::int64_t second = std::max({found_second_ + 1, searched_second_ - kOverlapSecondCount,
                                       now - kMaxSearchedSecondCount});
       second <= now; ++second) {
    seconds.push_back(second);
  }
  CO_ASSIGN_OR_RETURN(const auto recent, co_await read_newest(std::move(seconds), incarnation));
  searched_second_ = now;
  if (!recent && Clock::now() < next_listing_time_) co_return std::nullopt;
  next_listing_time_ = make_deadline(kConfirmationListingInterval);
  if (recent) co_return recent;
  CO_ASSIGN_OR_RETURN(const auto listed_seconds,
                      co_await list_confirmations(store_, clock_.get(), found_second_));
  for (const std::int64_t second : listed_seconds | std::views::reverse) {
    CO_ASSIGN_OR_RETURN(const auto listed,
                        co_await read_newest(std::vector<std::int64_t>(1, second), incarnation));
    if (listed) co_return listed;
  }
  co_return std::nullopt;
}

Task<Result<std::optional<BackupConfirmation>>> ConfirmationReader::read_newest(
    std::vector<std::int64_t> seconds, IncarnationId incarnation) {
  std::vector<Task<Result<SharedBytes>>> reads;
  reads.reserve(seconds.size());
  for (const std::int64_t second : seconds)
    reads.push_back(read_confirmation_bytes(store_, second));
  CO_ASSIGN_OR_RETURN(const auto contents,
                      co_await await_all(std::move(reads), kMaxSearchedSecondCount));
  for (std::size_t index = contents.size(); index-- > 0;) {
    proto::BackupConfirmation message;
    if (!decode_envelope(kConfirmationFormat, contents[index].get_view(), message) ||
        message.incarnation() != incarnation.value) {
      continue;
    }
    found_second_ = seconds[index];
    const TimePoint now = Clock::now();
    const absl::Duration age =
        std::max(read_corrected_clock(clock_.get()) - absl::FromUnixMicros(message.time()),
                 absl::Duration());
    co_return BackupConfirmation{message.next_slot(), now - absl::ToChronoNanoseconds(age)};
  }
  co_return std::nullopt;
}

Task<Status> ConfirmationWriter::write_confirmation(BackupConfirmation confirmation,
                                                    IncarnationId incarnation) {
  if (confirmation == written_confirmation_ ||
      absl::ToUnixSeconds(read_corrected_clock(clock_.get())) == written_second_) {
    co_return Status();
  }
  // A pass over an idle source does not notice a promotion. This read also updates `clock_`.
  CO_ASSIGN_OR_RETURN(
      const ObjectContent stored_lease,
      co_await store_.read_object(std::string(kLeaseKey), make_confirmation_options()));
  CO_ASSIGN_OR_RETURN(const auto lease, decode_log_object<proto::Lease>(stored_lease.bytes));
  if (!lease.is_backup())
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the backup was promoted");
  const absl::Time now = read_corrected_clock(clock_.get());
  proto::BackupConfirmation message;
  message.set_incarnation(incarnation.value);
  message.set_next_slot(confirmation.next_slot);
  message.set_time(absl::ToUnixMicros(now - absl::FromChrono(Clock::now() - confirmation.time)));
  const WriteCondition condition{.must_be_absent = true};
  const auto result =
      co_await store_.write_object(format_confirmation_key(absl::ToUnixSeconds(now)),
                                   SharedBytes(encode_envelope(kConfirmationFormat, message)),
                                   condition, make_confirmation_options());
  // Another run can have confirmed the backup in this second.
  if (!result && result.error().code != ErrorCode::kPreconditionFailed)
    co_return std::unexpected(result.error());
  if (result) written_confirmation_ = confirmation;
  written_second_ = absl::ToUnixSeconds(now);
  co_return Status();
}

Task<Status> ConfirmationWriter::delete_old_confirmations() const {
  CO_ASSIGN_OR_RETURN(auto seconds, co_await list_confirmations(store_, clock_.get(), 0));
  if (!seconds.empty()) seconds.pop_back();
  const std::int64_t now = absl::ToUnixSeconds(read_corrected_clock(clock_.get()));
  std::vector<std::string> keys;
  for (const std::int64_t second : seconds) {
    if (second < now - kRetainedSecondCount) keys.push_back(format_confirmation_key(second));
  }
  if (keys.empty()) co_return Status();
  // The next call repeats the keys that fail.
  CO_RETURN_IF_ERROR(co_await store_.delete_objects(std::move(keys), make_confirmation_options()));
  co_return Status();
}

}  // namespace fenceline
