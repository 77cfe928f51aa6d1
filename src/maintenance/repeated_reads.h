#pragma once

#include "history/history_reader.h"

/// A response can be damaged in transit, so a command repeats that one read before it calls an
/// object damaged.
namespace fenceline {

inline constexpr int kMaxReadAttemptCount = 4;

/// Repeats `start_task` after kCorruptData.
template <typename StartTask>
auto retry_after_corruption(StartTask start_task) -> decltype(start_task()) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = co_await start_task();
    if (result || result.error().code != ErrorCode::kCorruptData ||
        attempt_count == kMaxReadAttemptCount) {
      co_return result;
    }
  }
}

bool has_valid_checksum(std::string_view envelope);

/// Repeats `start_read`, which reads an object of the log, while the `bytes` of its result lack a
/// valid checksum. Returns the last result.
template <typename StartRead>
auto retry_until_intact(StartRead start_read) -> decltype(start_read()) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = co_await start_read();
    if (!result || has_valid_checksum(result->bytes.get_view()) ||
        attempt_count == kMaxReadAttemptCount) {
      co_return result;
    }
  }
}

/// Like `make_store_loader`, with `retry_after_corruption`.
ObjectLoader make_retrying_loader(ObjectReader& reader);

}  // namespace fenceline
