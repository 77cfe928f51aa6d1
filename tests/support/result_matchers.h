#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <stdexcept>

#include "common/result.h"

namespace fenceline {

/// Returns the value of `result`, or fails the test with its error message.
template <typename T>
T expect_ok(Result<T> result) {
  if (!result) throw std::runtime_error("unexpected error: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

/// Returns nothing if `result` is a success.
template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace fenceline
