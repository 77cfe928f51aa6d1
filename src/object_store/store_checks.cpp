#include "object_store/store_checks.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "common/checksum.h"
#include "common/concurrency.h"
#include "common/cryptography.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kNonceSize = 12;
constexpr std::size_t kInitialRacerCount = 8;
constexpr std::size_t kInitialRoundCount = 3;

// The rounds that follow the initial ones. See journal/store-client.md.
constexpr std::size_t kRacerCount = 4;
constexpr std::size_t kMaxRoundCount = 384;
/// Excludes the waits for quota, so that a low quota does not weaken the check.
constexpr Duration kMaxRacingTime = 5s;
/// The shortest time between a store's check and its write that must be detected.
constexpr Duration kRaceWindow = 1ms;
/// The races end once a store with `kRaceWindow` would have shown this many violations of each
/// precondition on average. It then shows none with a probability of exp(-8), or 1 in 3,000.
constexpr double kRequiredViolationCount = 8;
/// Limits the weight of a fast race, whose writes the client may have sent one after another.
constexpr double kMaxViolationProbability = 0.25;
/// One round runs concurrently for each such part of the initial rounds' duration, because
/// concurrency shortens the check only on a slow store.
constexpr Duration kDurationPerConcurrentRound = 4ms;
constexpr std::size_t kMinConcurrency = 4;
constexpr std::size_t kMaxConcurrency = 96;

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRequestTimeout = 10s;
/// Longer than the listing delay, and than a race: a deletion during one would allow two winners.
constexpr Duration kProbeSweepInterval = kRequestTimeout + 2s;

/// Between two reads of a `CheckLease`, which its holder also renews.
constexpr Duration kCheckLeaseInterval = 250ms;
/// A `CheckLease` that stays unchanged for this long is taken over.
constexpr Duration kCheckLeaseTimeout = 2s;
constexpr Duration kCheckLeaseHandoverDelay = 500ms;

RequestOptions make_options() { return {RequestClass::kLog, make_deadline(kRequestTimeout)}; }

/// The checksum of `nonce` distinguishes a probe from any other key under `kProbePrefix`.
std::string format_probe_key(std::string_view nonce) {
  return fmt::format("{}{}-{:016x}", kProbePrefix, nonce, compute_checksum(nonce).value);
}

std::string generate_probe_key() {
  return format_probe_key(absl::BytesToHexString(generate_random_bytes(kNonceSize)));
}

/// Repeats the write until the store accepts or rejects it, because a throttled writer proves
/// nothing about the precondition. Returns nothing if the store rejects it.
Task<Result<std::optional<EntityTag>>> write_probe(ObjectWriter& writer, std::string key,
                                                   WriteCondition condition,
                                                   RequestOptions options) {
  const SharedBytes bytes(generate_random_bytes(16));
  while (true) {
    const Result<EntityTag> result = co_await writer.write_object(key, bytes, condition, options);
    if (result) co_return *result;
    if (result.error().code == ErrorCode::kPreconditionFailed) co_return std::nullopt;
    if (result.error().code == ErrorCode::kAccessDenied) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "a candidate needs write permission, on the bucket's KMS key too, and "
                           "--store-encryption if the bucket's policy requires that header: {}",
                           result.error().message);
    }
    if (make_deadline(kRetryDelay) >= options.deadline) co_return std::unexpected(result.error());
    co_await sleep_for(kRetryDelay);
  }
}

/// A check without a grant takes most of the request limit, so the candidates take turns through
/// one probe key. This only paces them: a check proceeds if the store fails a request for that key.
class CheckLease {
 public:
  CheckLease(ObjectReader& reader, ObjectWriter& writer) : reader_(reader), writer_(writer) {}

  const std::string& get_key() const { return key_; }
  bool is_held() const { return is_held_; }

  /// Acquires or renews the lease, unless that was just tried. Concurrent calls do not wait.
  Task<> update_lease() {
    if (Clock::now() < next_update_time_) co_return;
    next_update_time_ = kNoDeadline;
    const bool is_acquired = (co_await try_write_lease()).value_or(true);
    // The pause covers this check's initial burst, and the first reads of the former holder's join.
    if (std::exchange(is_contended_, !is_acquired) && is_acquired)
      co_await sleep_for(kCheckLeaseHandoverDelay);
    is_held_ = is_acquired;
    next_update_time_ = make_deadline(kCheckLeaseInterval);
  }

 private:
  /// Returns false if another candidate has the lease.
  Task<Result<bool>> try_write_lease() {
    const RequestOptions options{RequestClass::kLog, make_deadline(kCheckLeaseTimeout)};
    const Result<ObjectContent> stored = co_await reader_.read_object(key_, options);
    if (!stored && stored.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(stored.error());
    WriteCondition condition{.must_be_absent = !stored};
    if (stored) {
      condition.expected_entity_tag = stored->entity_tag;
      if (std::exchange(observed_tag_, stored->entity_tag) != stored->entity_tag)
        expiry_time_ = make_deadline(kCheckLeaseTimeout);
      if (!stored->bytes.get_view().starts_with(holder_id_) && Clock::now() < expiry_time_)
        co_return false;
    }
    // The entity tag can be a hash of the content, which therefore changes with each renewal.
    const SharedBytes bytes(holder_id_ + generate_random_bytes(kNonceSize));
    const Result<EntityTag> result = co_await writer_.write_object(key_, bytes, condition, options);
    if (!result && result.error().code != ErrorCode::kPreconditionFailed)
      co_return std::unexpected(result.error());
    co_return result.has_value();
  }

  ObjectReader& reader_;
  ObjectWriter& writer_;
  const std::string key_ = format_probe_key(std::string(2 * kNonceSize, '0'));
  const std::string holder_id_ = generate_random_bytes(kNonceSize);
  bool is_held_ = false;
  bool is_contended_ = false;
  Deadline next_update_time_ = Deadline::min();
  std::optional<EntityTag> observed_tag_;
  Deadline expiry_time_;
};

/// Races conditional writes on probe keys. A round is one race for each precondition, on one key.
class PreconditionCheck {
 public:
  PreconditionCheck(ObjectReader& reader, ObjectWriter& writer, AdmissionController* admission)
      : reader_(reader), writer_(writer), admission_(admission) {}

  /// Set once a race has had several winners.
  const std::optional<Error>& get_violation() const { return violation_; }

  Task<Status> run_initial_rounds() {
    co_return co_await run_concurrently(kInitialRoundCount, kInitialRoundCount,
                                        [this](std::size_t) { return run_initial_round(); });
  }

  Task<Status> run_all_rounds() {
    CO_RETURN_IF_ERROR(co_await run_initial_rounds());
    const auto concurrency = std::clamp<std::size_t>(
        initial_round_duration_ / kDurationPerConcurrentRound, kMinConcurrency, kMaxConcurrency);
    const auto start_round = [&](std::size_t) { return run_round_if_needed(concurrency); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(kMaxRoundCount, concurrency, start_round));
    if (!has_enough_races()) {
      spdlog::warn(
          "the store is slow or throttles, so round_count={} of racing writes can have missed a "
          "non-atomic precondition",
          keys_.size());
    }
    co_return Status();
  }

  /// Fails only for lack of permission. `delete_abandoned_probes` repeats any other failed
  /// deletion.
  Task<Status> delete_probes() {
    if (lease_.is_held()) keys_.push_back(lease_.get_key());
    const auto result = co_await writer_.delete_objects(keys_, make_options());
    if (result || result.error().code != ErrorCode::kAccessDenied) co_return Status();
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "a candidate needs the permission to delete objects: {}",
                         result.error().message);
  }

 private:
  bool has_enough_races() const {
    return std::ranges::min(expected_violation_counts_) >= kRequiredViolationCount;
  }

  bool needs_further_round() const {
    return !violation_ && !has_enough_races() && racing_time_ < kMaxRacingTime;
  }

  /// A round is admitted as a whole, because its writes must be sent at the same time.
  Task<bool> admit_round(int request_count) {
    if (admission_ == nullptr) co_return true;
    if (!admission_->has_grant(Clock::now())) {
      co_await lease_.update_lease();
      if (!lease_.is_held()) co_return false;
    }
    co_return admission_->admit_store_check(request_count, Clock::now());
  }

  Task<Status> run_initial_round() {
    while (!co_await admit_round(2 * kInitialRacerCount + 1))
      co_await sleep_for(AdmissionController::kPacedRetryInterval);
    const absl::Cleanup record_duration = [this, start_time = Clock::now()] {
      initial_round_duration_ = std::max(initial_round_duration_, Clock::now() - start_time);
    };
    const std::string key = keys_.emplace_back(generate_probe_key());
    WriteCondition condition{.must_be_absent = true};
    CO_RETURN_IF_ERROR(co_await run_initial_race(key, condition));
    CO_ASSIGN_OR_RETURN(const ObjectContent content,
                        co_await reader_.read_object(key, make_options()));
    condition = {.expected_entity_tag = content.entity_tag};
    co_return co_await run_initial_race(key, condition);
  }

  Task<Status> run_initial_race(const std::string& key, WriteCondition condition) {
    CO_ASSIGN_OR_RETURN(const auto winner,
                        co_await race_writes(key, condition, kInitialRacerCount));
    if (winner) co_return Status();
    // A correct store shows no winner if the winner's reply was lost.
    co_return std::unexpected(
        make_race_error(ErrorCode::kUnavailable, condition, 0, kInitialRacerCount));
  }

  Task<Status> run_round_if_needed(std::size_t concurrency) {
    while (needs_further_round()) {
      if (co_await admit_round(2 * kRacerCount)) break;
      co_await sleep_for(AdmissionController::kPacedRetryInterval);
    }
    if (!needs_further_round()) co_return Status();
    const absl::Cleanup record_duration = [this, concurrency, start_time = Clock::now()] {
      racing_time_ += (Clock::now() - start_time) / static_cast<int>(concurrency);
    };
    const std::string key = keys_.emplace_back(generate_probe_key());
    WriteCondition condition{.must_be_absent = true};
    CO_ASSIGN_OR_RETURN(const auto winner, co_await race_writes(key, condition, kRacerCount));
    if (!winner) co_return Status();
    condition = {.expected_entity_tag = winner};
    CO_RETURN_IF_ERROR(co_await race_writes(key, condition, kRacerCount));
    co_return Status();
  }

  Task<Status> run_racer(const std::string& key, WriteCondition condition, RequestOptions options,
                         std::vector<EntityTag>& winners) {
    CO_ASSIGN_OR_RETURN(const auto winner, co_await write_probe(writer_, key, condition, options));
    // After the deadline, as after a pause of this process, a sweep may have deleted the key.
    if (winner && Clock::now() < options.deadline) winners.push_back(*winner);
    co_return Status();
  }

  /// Returns the entity tag of the only winner, or nothing if no write is known to have succeeded.
  Task<Result<std::optional<EntityTag>>> race_writes(const std::string& key,
                                                     WriteCondition condition,
                                                     std::size_t racer_count) {
    const TimePoint start_time = Clock::now();
    const RequestOptions options = make_options();
    std::vector<EntityTag> winners;
    const auto start_racer = [&](std::size_t) {
      return run_racer(key, condition, options, winners);
    };
    const Status status = co_await run_concurrently(racer_count, racer_count, start_racer);
    if (winners.size() > 1) {
      violation_ = make_race_error(ErrorCode::kObjectNotInPrerequisiteState, condition,
                                   winners.size(), racer_count);
      co_return std::unexpected(*violation_);
    }
    CO_RETURN_IF_ERROR(status);
    if (winners.empty()) co_return std::nullopt;
    // The store evaluated all preconditions within `duration`, which gives the probability that
    // the second evaluation followed the first within `kRaceWindow`.
    const std::chrono::duration<double> duration = std::max(Clock::now() - start_time, kRaceWindow);
    expected_violation_counts_.at(condition.must_be_absent ? 0 : 1) += std::min(
        static_cast<double>(racer_count) * (kRaceWindow / duration), kMaxViolationProbability);
    co_return winners.front();
  }

  static Error make_race_error(ErrorCode code, const WriteCondition& condition,
                               std::size_t winner_count, std::size_t racer_count) {
    return make_error(code,
                      "the store does not enforce {} atomically: {} of {} racing writes succeeded, "
                      "expected 1",
                      condition.must_be_absent ? "If-None-Match" : "If-Match", winner_count,
                      racer_count)
        .error();
  }

  ObjectReader& reader_;
  ObjectWriter& writer_;
  AdmissionController* admission_;
  CheckLease lease_{reader_, writer_};
  std::vector<std::string> keys_;
  /// The longest one.
  Duration initial_round_duration_{};
  /// How long the further rounds would have taken without a wait for quota.
  Duration racing_time_{};
  /// For If-None-Match and If-Match, had the store a race window of `kRaceWindow`.
  std::array<double, 2> expected_violation_counts_{};
  std::optional<Error> violation_;
};

std::unexpected<Error> make_refusal(std::string_view reason) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the store is refused: {:?}; it can lose commits, so repair or replace it, and "
                    "then delete the object \"{}\" under the database's prefix",
                    reason, kStoreRefusalKey);
}

/// Returning a transient error would let the caller repeat the races until they pass by chance.
Task<> record_refusal(ObjectWriter& writer, std::string reason) {
  const SharedBytes bytes(std::move(reason));
  const WriteCondition unconditional;
  while (true) {
    const Result<EntityTag> result = co_await writer.write_object(
        std::string(kStoreRefusalKey), bytes, unconditional, make_options());
    if (result) co_return;
    spdlog::warn("cannot record that {} yet: {}", bytes.get_view(), result.error().message);
    co_await sleep_for(1s);
  }
}

}  // namespace

bool is_probe_key(std::string_view key) {
  return key.starts_with(kProbePrefix) &&
         key == format_probe_key(key.substr(kProbePrefix.size(), 2 * kNonceSize));
}

Task<Status> check_missing_key(ObjectReader& reader) {
  const Result<ObjectContent> result =
      co_await reader.read_object(generate_probe_key(), make_options());
  if (!result && result.error().code == ErrorCode::kNotFound) co_return Status();
  if (!result && result.error().code != ErrorCode::kAccessDenied) {
    co_return std::unexpected(result.error());
  }
  co_return make_error(
      ErrorCode::kObjectNotInPrerequisiteState,
      "a missing key must give 404; check the region, the credentials and their permission to "
      "list the bucket: {}",
      result ? "the store returned an object" : result.error().message);
}

Task<Status> check_conditional_writes(ObjectReader& reader, ObjectWriter& writer) {
  PreconditionCheck check(reader, writer, nullptr);
  const Status status = co_await check.run_initial_rounds();
  const Status deletion = co_await check.delete_probes();
  if (check.get_violation()) co_return std::unexpected(*check.get_violation());
  co_return status ? deletion : status;
}

Task<Status> qualify_store(ObjectReader& reader, ObjectWriter& writer,
                           AdmissionController* admission, QualificationScope scope) {
  const Result<ObjectContent> refusal =
      co_await reader.read_object(std::string(kStoreRefusalKey), make_options());
  if (refusal) co_return make_refusal(refusal->bytes.get_view());
  if (refusal.error().code != ErrorCode::kNotFound) co_return std::unexpected(refusal.error());

  PreconditionCheck check(reader, writer, admission);
  Task<Status> rounds =
      scope == QualificationScope::kAllRounds ? check.run_all_rounds() : check.run_initial_rounds();
  Status status = co_await std::move(rounds);
  if (const std::optional<Error>& violation = check.get_violation()) {
    co_await record_refusal(writer, violation->message);
    status = make_refusal(violation->message);
  }
  const Status deletion = co_await check.delete_probes();
  co_return status ? deletion : status;
}

Task<> delete_abandoned_probes(ObjectWriter& writer) {
  std::vector<std::string> keys;
  while (true) {
    co_await sleep_for(kProbeSweepInterval);
    if (!keys.empty())
      std::ignore = co_await writer.delete_objects(std::exchange(keys, {}), make_options());
    const Result<std::vector<ListedObject>> probes =
        co_await writer.list_objects(std::string(kProbePrefix), "", make_options());
    if (!probes) continue;
    for (const ListedObject& probe : *probes) {
      if (is_probe_key(probe.key)) keys.push_back(probe.key);
    }
    if (keys.empty()) co_return;
  }
}

}  // namespace fenceline
