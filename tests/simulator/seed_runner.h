#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

namespace fenceline::simulator {

/// How often each notable event occurred. Shows that a simulation reached what it is meant to test.
using Statistics = std::map<std::string_view, std::uint64_t>;

struct SeedResult {
  std::optional<std::string> violation;
  Statistics statistics;
};

/// Called on several threads at once.
using RunSeed = std::function<SeedResult(std::uint64_t seed, bool is_traced)>;

/// The `main` of a simulator. Runs the seeds that the command line names, and returns the exit
/// code.
int run_seed_program(int argc, char** argv, const std::string& description,
                     const RunSeed& run_seed);

}  // namespace fenceline::simulator
