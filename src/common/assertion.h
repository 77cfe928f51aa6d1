#pragma once

#include <source_location>
#include <string_view>

namespace fenceline {

/// Logs `condition` and its location, then aborts the process.
[[noreturn]] void fail_assertion(std::string_view condition,
                                 std::source_location location = std::source_location::current());

}  // namespace fenceline

/// Checks an internal invariant, in release builds too. Never use it for input or I/O errors.
#define FENCELINE_ASSERT(...)                    \
  do {                                           \
    if (!(__VA_ARGS__)) [[unlikely]]             \
      ::fenceline::fail_assertion(#__VA_ARGS__); \
  } while (false)
