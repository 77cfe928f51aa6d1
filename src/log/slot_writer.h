#pragma once

#include <functional>

#include "log/effects.h"
#include "log/log_format.h"

namespace fenceline {

enum class SlotOutcome : std::uint8_t {
  /// The slot is part of the log.
  kWritten,
  /// Another writer has the slot, so these bytes will never be part of the log.
  kRejected,
  /// A successor has truncated the log past the slot, which may or may not have held these bytes.
  kTruncated,
};

/// Creates `slot`, and retries until the outcome is known. A write that ends at or after
/// `lease_expiry` may have landed in a restored bucket, so it also checks the incarnation and the
/// previous slot. `on_stored` is optional, and precedes each such check of a slot that holds
/// `bytes`.
void write_slot(Effects& effects, const proto::LogSlot& slot, const SharedBytes& bytes,
                TimePoint lease_expiry, std::function<void(SlotOutcome)> continuation,
                std::function<void()> on_stored = nullptr);

}  // namespace fenceline
