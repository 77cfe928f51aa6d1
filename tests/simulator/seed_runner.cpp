#include "simulator/seed_runner.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kMaxReportedFailureCount = 20;

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned thread_count = 1;
  bool is_traced = false;
};

thread_local std::uint64_t current_seed = 0;

/// Returns the number of seeds that failed.
std::uint64_t run_seeds(const Options& options, const RunSeed& run_seed) {
  std::atomic<std::uint64_t> next_offset = 0;
  std::mutex mutex;
  Statistics totals;
  std::uint64_t failure_count = 0;
  const auto run_worker = [&] {
    for (auto offset = next_offset++; offset < options.seed_count; offset = next_offset++) {
      current_seed = options.first_seed + offset;
      const SeedResult result = run_seed(current_seed, options.is_traced);
      const std::scoped_lock lock(mutex);
      for (const auto& [name, count] : result.statistics) totals[name] += count;
      if (result.violation && ++failure_count <= kMaxReportedFailureCount) {
        fmt::println(stderr, "seed={}: {}", current_seed, *result.violation);
      }
    }
  };
  {
    std::vector<std::jthread> workers;
    while (workers.size() < options.thread_count) workers.emplace_back(run_worker);
  }
  for (const auto& [name, count] : totals) fmt::println("{:<28}{:>14}", name, count);
  fmt::println("{} of {} seeds failed", failure_count, options.seed_count);
  return failure_count;
}

}  // namespace

int run_seed_program(int argc, char** argv, const std::string& description,
                     const RunSeed& run_seed) {
  Options options;
  CLI::App program(description);
  program.option_defaults()->always_capture_default();
  program.add_option("--seed", options.first_seed, "The first seed");
  program.add_option("--seed-count", options.seed_count, "The number of consecutive seeds");
  program.add_option("--threads", options.thread_count, "The number of seeds to run at once")
      ->check(CLI::Range(1, 1024));
  program.add_flag("--trace", options.is_traced, "Print each request and each fault");
  CLI11_PARSE(program, argc, argv);
  // A failed assertion aborts on the thread that runs the seed.
  std::signal(SIGABRT, [](int) { fmt::println(stderr, "seed={}: aborted", current_seed); });
  return run_seeds(options, run_seed) == 0 ? 0 : 1;
}

}  // namespace fenceline::simulator
