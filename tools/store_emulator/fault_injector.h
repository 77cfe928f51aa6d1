#pragma once

#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>

#include "common/event.h"
#include "store_emulator/s3_request.h"

namespace fenceline::emulator {

/// docs/internals/store-emulator.md describes each action.
enum class FaultAction : std::uint8_t {
  kError,
  kDisconnect,
  kHoldBefore,
  kHoldAfter,
  kLateWrite,
  kLoseReply,
  kCorruptBody,
  kTruncateBody,
  kIgnorePreconditions,
  kNonAtomicPreconditions,
  kFailDeleteKey,
};

struct FaultRule {
  FaultAction action = FaultAction::kError;
  /// Patterns of fnmatch(3) with FNM_EXTMATCH.
  std::string key_pattern;
  std::string method_pattern;
  std::string access_key_pattern;
  /// Restricts the rule to the key of the first log slot that has a record of this type.
  std::optional<std::uint64_t> record_type;
  double probability = 1;
  /// The number of matching requests that pass before the first injection.
  std::uint64_t skip_count = 0;
  std::uint64_t injection_limit = 0;
  http::status status = http::status::internal_server_error;
  /// Empty for the usual S3 error code of `status`.
  std::string error_code;
  std::optional<Duration> delay;
  /// Set when the rule is removed: true if the requests that it holds are to be discarded.
  AsyncValue<bool> release;
  /// The number of requests that wait in `hold_request`.
  std::unique_ptr<std::atomic<int>> held_count = std::make_unique<std::atomic<int>>();

  /// Waits for `delay` or the removal of the rule. Returns false if the request is discarded.
  Task<bool> hold_request() const;
};

/// The rules that apply to one request.
class InjectedFaults {
 public:
  void add_rule(std::shared_ptr<const FaultRule> rule) { rules_.push_back(std::move(rule)); }
  /// Returns null if no rule has `action`.
  const FaultRule* find_rule(FaultAction action) const;

 private:
  std::vector<std::shared_ptr<const FaultRule>> rules_;
};

/// The installed fault rules. Thread-safe.
class FaultInjector {
 public:
  /// Returns the rule's ID. Errors: kInvalidParameterValue.
  [[nodiscard]] Result<std::uint64_t> add_rule(const nlohmann::json& specification);
  /// Removes one rule, or all without `id`, and releases or discards the requests that they hold.
  void remove_rules(std::optional<std::uint64_t> id, bool discards_requests);
  /// Returns the specification and the counters of each rule, by ID.
  nlohmann::json describe_rules() const;

  InjectedFaults select_faults(const S3Request& request, const std::string& access_key,
                               std::string_view body);
  /// Applies the kFailDeleteKey rules to one key of DeleteObjects.
  bool should_fail_deletion(const std::string& key, const std::string& access_key);

 private:
  struct InstalledRule {
    std::shared_ptr<const FaultRule> rule;
    nlohmann::json specification;
    std::mt19937_64 generator;
    std::uint64_t match_count = 0;
    std::uint64_t injection_count = 0;
    std::string last_request;
    /// The key that `FaultRule::record_type` has selected, or empty.
    std::string slot_key;

    bool try_inject(Method method, std::span<const std::string> keys, const std::string& access_key,
                    std::string_view body);
  };

  mutable std::mutex mutex_;
  std::map<std::uint64_t, InstalledRule> rules_;
  std::uint64_t last_id_ = 0;
};

}  // namespace fenceline::emulator
