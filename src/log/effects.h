#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/object_reference.h"
#include "object_store/object_store.h"
#include "object_store/store_clock.h"

/// How the protocol's state machines request I/O without performing it. A machine queues an effect
/// with a continuation. The driver, which is either a server or the simulator, performs the effect
/// and reports its result, together with the time, as an event.
namespace fenceline {

struct ReadEffect {
  std::string key;
  /// Only the existence of the object matters, so the driver may return a part of it.
  bool is_probe = false;
};
struct WriteEffect {
  std::string key;
  SharedBytes bytes;
  WriteCondition condition;
};
struct ListEffect {
  std::string prefix;
  std::string start_after;
};
/// Succeeds only if every key is deleted.
struct DeleteEffect {
  std::vector<std::string> keys;
};
/// Deletes `object` and everything reachable from it, children first.
/// Errors: kCorruptData if the children of an object cannot be determined.
struct DeleteTreeEffect {
  ObjectReference object;
  /// Deletes a corrupt object instead of failing. Its descendants remain as orphans.
  bool deletes_corrupt_objects = false;
};
struct TimerEffect {
  Duration delay;
};
/// Work that can take longer than a lease period. It runs on another thread, and may outlive the
/// state machine that requested it.
struct ComputeEffect {
  std::function<void()> work;
};
using Effect = std::variant<ReadEffect, WriteEffect, ListEffect, DeleteEffect, DeleteTreeEffect,
                            TimerEffect, ComputeEffect>;

struct EffectOutput {
  /// Of a read.
  SharedBytes bytes;
  /// Of a read or a write.
  EntityTag entity_tag;
  /// Of a listing.
  std::vector<std::string> keys;
};
using EffectResult = Result<EffectOutput>;
using EffectId = std::uint64_t;
using Continuation = std::function<void(const EffectResult&)>;

/// The condition of a compare-and-swap. An empty `entity_tag` stands for an absent object.
inline WriteCondition make_swap_condition(const EntityTag& entity_tag) {
  if (entity_tag.empty()) return {.must_be_absent = true};
  return {.expected_entity_tag = entity_tag};
}

inline bool is_absent(const EffectResult& result) {
  return !result && result.error().code == ErrorCode::kNotFound;
}

/// Not thread-safe.
class EffectQueue {
 public:
  /// The driver calls this before each event.
  void set_time(TimePoint now) { now_ = now; }
  /// These two clocks only date commits.
  void set_wall_time(absl::Time now) { wall_time_ = now; }
  void set_store_time(std::optional<StoreTime> now) { store_time_ = now; }
  /// Declares that the driver performs listings, which omit a new object for at most `delay`.
  void set_listing_delay(Duration delay) { listing_delay_ = delay; }
  std::vector<std::pair<EffectId, Effect>> take_effects() { return std::exchange(queued_, {}); }
  void complete_effect(EffectId id, const EffectResult& result);
  /// Set once the bucket has proved not to hold the history that the state machines follow. No
  /// effect is queued or completed afterwards, and the driver must stop answering queries.
  const std::optional<std::string>& get_stop_reason() const { return stop_reason_; }

 private:
  friend class Effects;

  std::optional<std::string> stop_reason_;
  TimePoint now_;
  absl::Time wall_time_;
  std::optional<StoreTime> store_time_;
  std::optional<Duration> listing_delay_;
  EffectId last_id_ = 0;
  std::vector<std::pair<EffectId, Effect>> queued_;
  std::map<EffectId, Continuation> continuations_;
};

/// One state machine's access to the queue. Its continuations end with it, although effects that
/// were already requested may still take place.
class Effects {
 public:
  explicit Effects(EffectQueue& queue) : queue_(queue) {}
  Effects(const Effects&) = delete;

  TimePoint get_time() const { return queue_.now_; }
  absl::Time get_wall_time() const { return queue_.wall_time_; }
  const std::optional<StoreTime>& get_store_time() const { return queue_.store_time_; }
  /// See `EffectQueue::set_listing_delay`.
  std::optional<Duration> get_listing_delay() const { return queue_.listing_delay_; }
  void request_effect(Effect effect, Continuation continuation);
  /// Repeats a read or a listing at once after any error but kNotFound, up to `max_attempt_count`
  /// attempts in all.
  void request_with_retries(const Effect& effect, int max_attempt_count, Continuation continuation);
  void start_timer(Duration delay, std::function<void()> on_expiry);
  void read_object(std::string_view key, Continuation continuation) {
    request_effect(ReadEffect{std::string(key)}, std::move(continuation));
  }

  /// Ends the continuations of all earlier requests, as the destructor does.
  void cancel_continuations() { lifetime_ = std::make_shared<const bool>(); }

  /// Permanently stops every state machine of the queue. See `EffectQueue::get_stop_reason`.
  template <typename... Arguments>
  void stop_protocol(fmt::format_string<Arguments...> reason, Arguments&&... arguments) {
    if (is_stopped()) return;
    queue_.stop_reason_ = fmt::format(reason, std::forward<Arguments>(arguments)...);
    queue_.queued_.clear();
  }
  bool is_stopped() const { return queue_.stop_reason_.has_value(); }

 private:
  EffectQueue& queue_;
  std::shared_ptr<const bool> lifetime_ = std::make_shared<const bool>();
};

}  // namespace fenceline
