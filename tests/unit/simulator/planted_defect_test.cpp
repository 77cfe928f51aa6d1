#include <gtest/gtest.h>

#include <ranges>

#include "simulator/simulation.h"

namespace fenceline::simulator {
namespace {

class AppliesVersionsAtIntent final : public ServerBehavior {
  std::vector<TableChange> get_early_changes(const LogState& state) const override {
    std::vector<TableChange> changes;
    for (const proto::LogRecord& intent : state.pending_intents | std::views::values) {
      for (const auto& change : intent.changes()) changes.push_back(decode_change(change).value());
    }
    return changes;
  }
};

class FallsBackToOldVersion final : public ServerBehavior {
  const ModelObject* choose_fallback(const ModelObject* last_read_version) const override {
    return last_read_version;
  }
};

/// Only below the version object, whose key is in the log.
class KeysCacheByName final : public ServerBehavior {
  std::string make_cache_key(const std::string& path, const ModelObject& object) const override {
    return path.contains('/') ? path : object.key;
  }
};

class AcknowledgesBeforeUpload final : public ServerBehavior {
  bool waits_for_uploads() const override { return false; }
};

class AppliesUnconfirmedSlots final : public ServerBehavior {
  bool waits_for_confirmation() const override { return false; }
};

class DeletesFenceSlots final : public ServerBehavior {
  void intercept_effect(Effect& effect, const LogState& state) const override {
    auto* deletion = std::get_if<DeleteEffect>(&effect);
    if (deletion == nullptr || !deletion->keys.front().starts_with(kSlotPrefix)) return;
    for (const EpochState& epoch : state.epochs | std::views::values) {
      if (format_slot_key(epoch.takeover_slot) < deletion->keys.back()) {
        deletion->keys.insert(deletion->keys.begin(), format_slot_key(epoch.takeover_slot));
      }
    }
  }
};

class OmitsLastSlotFromLease final : public ServerBehavior {
  void intercept_effect(Effect& effect, const LogState& /*state*/) const override {
    auto* write = std::get_if<WriteEffect>(&effect);
    if (write == nullptr || write->key != kLeaseKey) return;
    auto lease = decode_log_object<proto::Lease>(write->bytes).value();
    if (lease.next_slot() > 0) lease.set_next_slot(lease.next_slot() - 1);
    write->bytes = encode_log_object(lease);
  }
};

/// The first seed below 500 that breaks `promise`. Without `scenario`, each seed generates one.
std::optional<std::uint64_t> find_failing_seed(const ServerBehavior& defect, Promise promise,
                                               const std::optional<Scenario>& scenario = {}) {
  for (std::uint64_t seed = 1; seed < 500; ++seed) {
    const auto violation =
        run_simulation(scenario.value_or(generate_scenario(seed)), seed, defect).violation;
    if (violation && violation->promise == promise) return seed;
  }
  return std::nullopt;
}

bool is_detected(const ServerBehavior& defect, Promise promise) {
  return find_failing_seed(defect, promise).has_value();
}

TEST(PlantedDefect, DetectsVersionAppliedAtIntent) {
  EXPECT_TRUE(is_detected(AppliesVersionsAtIntent(), Promise::kAtomicity));
}

TEST(PlantedDefect, DetectsFallbackToOldVersion) {
  EXPECT_TRUE(is_detected(FallsBackToOldVersion(), Promise::kFreshness));
}

TEST(PlantedDefect, DetectsCacheKeyedByName) {
  EXPECT_TRUE(is_detected(KeysCacheByName(), Promise::kSingleVersion));
}

TEST(PlantedDefect, DetectsAcknowledgmentBeforeUpload) {
  EXPECT_TRUE(is_detected(AcknowledgesBeforeUpload(), Promise::kDurability));
}

TEST(PlantedDefect, DetectsAcknowledgmentOfUnrecordedSlot) {
  EXPECT_TRUE(is_detected(OmitsLastSlotFromLease(), Promise::kCompleteCopies));
}

TEST(PlantedDefect, DetectsSlotAppliedBeforeConfirmation) {
  EXPECT_TRUE(is_detected(AppliesUnconfirmedSlots(), Promise::kDurability));
}

// The deletion itself is not checked: the violation is a slot that a fenced primary takes as
// durable.
TEST(PlantedDefect, DetectsDeletedFenceSlot) {
  // A pause must outlast a takeover, a checkpoint and the truncation delay.
  const Scenario scenario{.faults = {.slot_pause_rate = 0.02, .max_duration = 10s}};
  const auto failing_seed = find_failing_seed(DeletesFenceSlots(), Promise::kDurability, scenario);
  ASSERT_TRUE(failing_seed.has_value());
  // Control: without the defect, the same scenario and seeds cause no violation.
  for (std::uint64_t seed = 1; seed <= failing_seed; ++seed)
    EXPECT_FALSE(run_simulation(scenario, seed).violation.has_value()) << "seed=" << seed;
}

}  // namespace
}  // namespace fenceline::simulator
