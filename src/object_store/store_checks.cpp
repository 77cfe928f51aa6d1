#include "object_store/store_checks.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/concurrency.h"
#include "common/cryptography.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRacerCount = 8;
constexpr std::size_t kRoundCount = 3;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRequestTimeout = 10s;
/// Longer than the listing delay, and than a race: a deletion during one would allow two winners.
constexpr Duration kProbeSweepInterval = kRequestTimeout + 2s;

RequestOptions make_options() { return {RequestClass::kLog, make_deadline(kRequestTimeout)}; }

std::string generate_probe_key() {
  return std::string(kProbePrefix) + absl::BytesToHexString(generate_random_bytes(12));
}

/// Repeats the write until the store accepts or rejects it, because a throttled writer proves
/// nothing about the precondition.
Task<Result<bool>> write_probe(ObjectWriter& writer, std::string key, WriteCondition condition) {
  const RequestOptions options = make_options();
  const SharedBytes bytes(generate_random_bytes(16));
  while (true) {
    const Result<EntityTag> result = co_await writer.write_object(key, bytes, condition, options);
    if (result || result.error().code == ErrorCode::kPreconditionFailed) {
      co_return result.has_value();
    }
    if (result.error().code == ErrorCode::kAccessDenied) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "a candidate needs write permission: {}", result.error().message);
    }
    if (make_deadline(kRetryDelay) >= options.deadline) co_return std::unexpected(result.error());
    co_await sleep_for(kRetryDelay);
  }
}

Task<Status> race_writes(ObjectWriter& writer, const std::string& key, WriteCondition condition) {
  std::vector<Task<Result<bool>>> racers;
  for (std::size_t i = 0; i < kRacerCount; ++i)
    racers.push_back(write_probe(writer, key, condition));
  CO_ASSIGN_OR_RETURN(const std::vector<bool> outcomes,
                      co_await await_all(std::move(racers), kRacerCount));
  const auto winner_count = std::ranges::count(outcomes, true);
  if (winner_count == 1) co_return Status();
  // A correct store shows no winner if the winner's reply was lost.
  co_return make_error(
      winner_count == 0 ? ErrorCode::kUnavailable : ErrorCode::kObjectNotInPrerequisiteState,
      "the store does not enforce {} atomically: {} of {} racing writes succeeded, expected 1",
      condition.must_be_absent ? "If-None-Match" : "If-Match", winner_count, kRacerCount);
}

Task<Status> run_round(ObjectReader& reader, ObjectWriter& writer, const std::string& key) {
  WriteCondition condition{.must_be_absent = true};
  CO_RETURN_IF_ERROR(co_await race_writes(writer, key, condition));
  CO_ASSIGN_OR_RETURN(const ObjectContent content,
                      co_await reader.read_object(key, make_options()));
  condition = {.expected_entity_tag = content.entity_tag};
  co_return co_await race_writes(writer, key, condition);
}

}  // namespace

Task<Status> check_missing_key(ObjectReader& reader) {
  const Result<ObjectContent> result =
      co_await reader.read_object(generate_probe_key(), make_options());
  if (!result && result.error().code == ErrorCode::kNotFound) co_return Status();
  if (!result && result.error().code != ErrorCode::kAccessDenied) {
    co_return std::unexpected(result.error());
  }
  co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                       "a missing key must give 404; check the credentials and their permission to "
                       "list the bucket: {}",
                       result ? "the store returned an object" : result.error().message);
}

Task<Status> check_conditional_writes(ObjectReader& reader, ObjectWriter& writer) {
  std::vector<std::string> keys(kRoundCount);
  std::ranges::generate(keys, generate_probe_key);
  const auto start_round = [&](std::size_t index) {
    return run_round(reader, writer, keys[index]);
  };
  const Status status = co_await run_concurrently(kRoundCount, kRoundCount, start_round);
  // `delete_abandoned_probes` repeats a failed deletion.
  std::ignore = co_await writer.delete_objects(keys, make_options());
  co_return status;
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
    if (probes->empty()) co_return;
    for (const ListedObject& probe : *probes) keys.push_back(probe.key);
  }
}

}  // namespace fenceline
