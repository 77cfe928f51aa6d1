/// Usage: verification_benchmark reincarnate|verify TABLE_COUNT
///
/// Runs the command on a generated bucket, without HTTP. 9,000 tables have the manifests, of their
/// real size, and the number of objects of 250 TB. Blocks are small. For `reincarnate`, the bucket
/// has the latency and the request limit of the `s3` profile. For `verify`, it has neither.

#include <sys/resource.h>

#include "maintenance/reincarnation.h"
#include "maintenance/verification.h"
#include "support/synthetic_bucket.h"

namespace fenceline {
namespace {

Task<Status> delay_request(std::string) {
  static constexpr Duration kRequestInterval = Duration(std::chrono::seconds(1)) / 3500;
  static std::mutex mutex;
  static TimePoint next_start_time;
  const auto reserve_start_time = [] {
    const std::scoped_lock lock(mutex);
    return next_start_time = std::max(next_start_time + kRequestInterval, Clock::now());
  };
  co_await sleep_for(reserve_start_time() + std::chrono::milliseconds(40) - Clock::now());
  co_return Status();
}

int run_benchmark(std::string_view command, std::uint32_t table_count) {
  SyntheticBucket bucket(
      {.table_count = table_count, .manifest_count = 190, .block_count = 38, .entry_size = 9000});
  const TimePoint start_time = Clock::now();
  if (command == "reincarnate") {
    bucket.before_request = delay_request;
    run_to_completion(
        reincarnate_database(bucket, bucket, {.recovery = {.max_verified_size = 200'000}}))
        .value();
  } else if (!run_to_completion(verify_database(bucket, bucket, {})).value().problems.empty()) {
    return 1;
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::println("seconds={:.1f} cpu_seconds={} reads={} listings={} max_resident_mib={}",
               std::chrono::duration<double>(Clock::now() - start_time).count(),
               usage.ru_utime.tv_sec + usage.ru_stime.tv_sec, bucket.read_count.load(),
               bucket.page_count.load(), usage.ru_maxrss >> 10);
  return 0;
}

}  // namespace
}  // namespace fenceline

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  return fenceline::run_benchmark(arguments[1],
                                  static_cast<std::uint32_t>(std::stoul(arguments[2])));
}
