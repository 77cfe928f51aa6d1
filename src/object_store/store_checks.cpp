#include "object_store/store_checks.h"

#include <absl/strings/escaping.h>

#include "common/concurrency.h"
#include "common/cryptography.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRacerCount = 8;
constexpr std::size_t kRoundCount = 3;

RequestOptions make_options() { return {RequestClass::kLog, make_deadline(10s)}; }

std::string generate_probe_key() {
  return std::string(kProbePrefix) + absl::BytesToHexString(generate_random_bytes(12));
}

Task<Status> write_probe(ObjectWriter& writer, const std::string& key,
                         const WriteCondition& condition, std::size_t& winner_count) {
  const Result<EntityTag> result = co_await writer.write_object(
      key, SharedBytes(generate_random_bytes(16)), condition, make_options());
  if (result) ++winner_count;
  if (!result && result.error().code == ErrorCode::kAccessDenied) {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "a candidate needs write permission: {}", result.error().message);
  }
  co_return Status();
}

Task<Status> race_writes(ObjectWriter& writer, const std::string& key, WriteCondition condition) {
  std::size_t winner_count = 0;
  const auto start_racer = [&](std::size_t) {
    return write_probe(writer, key, condition, winner_count);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(kRacerCount, kRacerCount, start_racer));
  if (winner_count == 1) co_return Status();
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
  // A probe that stays behind is harmless; `fenceline verify` lists it.
  std::ignore = co_await writer.delete_objects(keys, make_options());
  co_return status;
}

}  // namespace fenceline
