#include <gtest/gtest.h>

#include <map>
#include <ranges>

#include "simulator/server.h"
#include "simulator/simulation.h"

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 200;

SimulationResult run_with_fault(std::optional<HistoryFault> fault, std::uint64_t seed,
                                const ServerBehavior& behavior = {}) {
  Scenario scenario = generate_scenario(seed);
  scenario.faults.clock_jump_rate = 0;
  scenario.history_fault = fault;
  return run_simulation(scenario, seed, behavior);
}

bool has_violation(const SimulationResult& result, std::string_view text) {
  return result.violation && result.violation->message.contains(text);
}

/// Whether one of the first seeds gives a violation whose message contains `text`.
template <typename Defect>
bool is_detected(std::optional<HistoryFault> fault, std::string_view text) {
  return std::ranges::any_of(std::views::iota(0UL, 5 * kSeedCount), [&](std::uint64_t seed) {
    return has_violation(run_with_fault(fault, seed, Defect()), text);
  });
}

/// Applies `change` to a result that holds a `Message`.
template <typename Message>
void rewrite_result(EffectResult& result, const auto& change) {
  if (!result) return;
  Result<Message> message = decode_log_object<Message>(result->bytes);
  if (!message) return;
  change(*message);
  result->bytes = encode_log_object(*message);
}

class DeletesKeysByPrefix final : public ServerBehavior {
  void intercept_effect(Effect& effect, const LogState& /*state*/) const override {
    auto* deletion = std::get_if<DeleteEffect>(&effect);
    if (deletion == nullptr) return;
    for (const std::string& key : listed_keys_) {
      if (key.starts_with(deletion->keys.front())) deletion->keys.push_back(key);
    }
  }
  void intercept_result(const std::string& /*key*/, EffectResult& result) const override {
    if (result && !result->keys.empty()) listed_keys_ = result->keys;
  }

  mutable std::vector<std::string> listed_keys_;
};

class IgnoresIncarnationOfLease final : public ServerBehavior {
  void intercept_result(const std::string& /*key*/, EffectResult& result) const override {
    rewrite_result<proto::Lease>(result, [](auto& lease) { lease.clear_incarnation(); });
  }
};

class IgnoresCheckpointOfOtherIncarnation final : public ServerBehavior {
 public:
  void intercept_result(const std::string& /*key*/, EffectResult& result) const override {
    rewrite_result<proto::CheckpointPointer>(result, [](auto& pointer) {
      if (pointer.incarnation() != kIncarnation.value) pointer.Clear();
    });
  }
};

/// Takes such a lease as a record of the server's own history.
class AcceptsLeaseOfOtherIncarnation final : public ServerBehavior {
 public:
  void intercept_effect(Effect& effect, const LogState& state) const override {
    if (get_key(effect) == kLeaseKey) position_ = {state.get_epoch(), state.next_slot};
  }

  void intercept_result(const std::string& key, EffectResult& result) const override {
    // The violation of a read that finds the end of the log would precede the acknowledgment.
    if (has_accepted_ && key.starts_with(kSlotPrefix) && is_absent(result))
      result = make_error(ErrorCode::kUnavailable, "injected");
    rewrite_result<proto::Lease>(result, [this](auto& lease) {
      if (lease.incarnation() == kIncarnation.value) return;
      has_accepted_ = true;
      lease.set_incarnation(kIncarnation.value);
      lease.clear_is_released();
      lease.set_primary_address("0");
      lease.set_epoch(position_.first.value);
      lease.set_next_slot(position_.second);
      lease.set_renewal_count(std::numeric_limits<std::uint32_t>::max());
    });
  }

 private:
  mutable std::pair<Epoch, SlotIndex> position_;
  mutable bool has_accepted_ = false;
};

class IgnoresOtherIncarnation final : public ServerBehavior {
  void intercept_effect(Effect& effect, const LogState& state) const override {
    lease_defect_.intercept_effect(effect, state);
  }

  void intercept_result(const std::string& key, EffectResult& result) const override {
    IgnoresCheckpointOfOtherIncarnation().intercept_result(key, result);
    lease_defect_.intercept_result(key, result);
  }

  AcceptsLeaseOfOtherIncarnation lease_defect_;
};

/// A slot is immutable, so only a restore exposes this cache.
class CachesSlots final : public ServerBehavior {
  void intercept_result(const std::string& key, EffectResult& result) const override {
    if (!key.starts_with(kSlotPrefix)) return;
    if (result && decode_log_object<proto::LogSlot>(result->bytes)) slots_[key] = *result;
    if (is_absent(result) && slots_.contains(key)) result = slots_.at(key);
  }

  mutable std::map<std::string, EffectOutput> slots_;
};

class IgnoresSlotOfLease final : public ServerBehavior {
  void intercept_result(const std::string& /*key*/, EffectResult& result) const override {
    rewrite_result<proto::Lease>(result, [](auto& lease) { lease.clear_next_slot(); });
  }
};

class SkipsLookahead final : public ServerBehavior {
  void intercept_effect(Effect& effect, const LogState& state) const override {
    auto* read = std::get_if<ReadEffect>(&effect);
    if (read != nullptr && read->key.starts_with(kSlotPrefix) &&
        parse_slot_index(read->key) > state.next_slot) {
      read->key = "absent";
    }
  }
};

TEST(HistoryFault, KeepsPromisesThroughRestoresCopiesAndGaps) {
  using enum HistoryFault;
  Statistics totals;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    for (const HistoryFault fault : {kRestore, kCopy, kDeletedSlot}) {
      const SimulationResult result = run_with_fault(fault, seed);
      ASSERT_FALSE(result.violation) << "seed=" << seed << ": " << result.violation->message;
      for (const auto& [name, count] : result.statistics) totals[name] += count;
    }
  }
  for (const char* name : {"restores", "accepted_copies", "refused_copies", "deleted_slots"})
    EXPECT_GT(totals[name], kSeedCount / 20) << name;
}

TEST(HistoryFault, DetectsDeletionOfForeignKey) {
  EXPECT_TRUE(is_detected<DeletesKeysByPrefix>(std::nullopt, "the foreign key"));
}

TEST(HistoryFault, DetectsTakeoverOfAnotherIncarnation) {
  EXPECT_TRUE(is_detected<IgnoresIncarnationOfLease>(HistoryFault::kRestore, "changes lease"));
}

TEST(HistoryFault, DetectsIgnoredCheckpointOfOtherIncarnation) {
  Scenario scenario{.faults = {.slot_pause_rate = 0.2}, .history_fault = HistoryFault::kRestore};
  scenario.protocol.commit_timeout = 1h;
  const IgnoresCheckpointOfOtherIncarnation defect;
  bool is_defect_detected = false;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_FALSE(run_simulation(scenario, seed).violation) << "seed=" << seed;
    if (is_defect_detected) continue;
    is_defect_detected =
        has_violation(run_simulation(scenario, seed, defect), "takes a discarded slot");
  }
  EXPECT_TRUE(is_defect_detected);
}

TEST(HistoryFault, DetectsCommitAcknowledgedAfterRestore) {
  // The primary must pause before it sends a slot, and its client must still wait afterwards.
  // The violation of a replica would end the simulation before the acknowledgment.
  Scenario scenario{.replica_count = 0,
                    .faults = {.slot_pause_rate = 0.8},
                    .history_fault = HistoryFault::kRestore};
  scenario.protocol.commit_timeout = 1h;
  scenario.protocol.lease_period = 5s;
  int detection_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const auto is_acknowledged = [&](const ServerBehavior& defect) {
      return has_violation(run_simulation(scenario, seed, defect), "is acknowledged");
    };
    EXPECT_FALSE(run_simulation(scenario, seed).violation) << "seed=" << seed;
    if (!is_acknowledged(IgnoresOtherIncarnation())) continue;
    ++detection_count;
    // The check of either `checkpoint` or `lease` alone prevents the acknowledgment.
    EXPECT_FALSE(is_acknowledged(IgnoresCheckpointOfOtherIncarnation())) << "seed=" << seed;
    EXPECT_FALSE(is_acknowledged(AcceptsLeaseOfOtherIncarnation())) << "seed=" << seed;
  }
  EXPECT_GT(detection_count, 0);
}

TEST(HistoryFault, DetectsAnswerFromDiscardedHistory) {
  EXPECT_TRUE(is_detected<CachesSlots>(HistoryFault::kRestore, "takes a discarded slot"));
}

TEST(HistoryFault, DetectsAcceptedIncompleteCopy) {
  EXPECT_TRUE(is_detected<IgnoresSlotOfLease>(HistoryFault::kCopy, "accepts a copy"));
}

TEST(HistoryFault, DetectsAcceptedGap) {
  EXPECT_TRUE(is_detected<SkipsLookahead>(HistoryFault::kDeletedSlot, "accepts a log with a gap"));
}

}  // namespace
}  // namespace fenceline::simulator
