#include "log/incarnation.h"

#include <algorithm>

#include "common/assertion.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::sys_days kTimeOrigin{2026y / 1 / 1};

}  // namespace

IncarnationPlan plan_incarnation(RestoredDatabase database, IncarnationId incarnation,
                                 std::chrono::system_clock::time_point now) {
  const auto elapsed_time = std::max(now - kTimeOrigin, decltype(now)::duration());
  const auto min_slot = static_cast<SlotIndex>(elapsed_time / 1us);
  const Epoch min_epoch{static_cast<std::uint32_t>(elapsed_time / 1s)};

  LogState& state = database.state;
  // The next slot of an incomplete log can exist without following its predecessor.
  if (!database.is_log_complete) state.next_slot = std::max(state.next_slot, min_slot);
  // The next primary collects their uploads.
  for (const Epoch epoch : database.unlogged_epochs)
    state.epochs[epoch].takeover_slot = state.next_slot;
  for (const Epoch epoch : database.epochs_without_fence)
    state.epochs.at(epoch).takeover_slot = state.next_slot;
  const Epoch epoch = std::max({database.lease_epoch, state.get_epoch(), min_epoch}).get_next();
  IncarnationPlan plan{state.make_takeover_slot(epoch, 0, "")};
  FENCELINE_ASSERT(state.apply_slot(plan.fence, encode_log_object(plan.fence)));

  // A server of the old incarnation finds its next slot truncated, and refuses the checkpoint.
  state.next_slot = std::max(state.next_slot + 1, min_slot);
  state.incarnation = incarnation;
  plan.checkpoint = encode_checkpoint(state);
  plan.lease.set_incarnation(incarnation.value);
  plan.lease.set_epoch(epoch.value);
  plan.lease.set_next_slot(state.next_slot);
  plan.lease.set_is_released(true);
  return plan;
}

}  // namespace fenceline
