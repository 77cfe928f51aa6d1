#include "log/effects.h"

namespace fenceline {

void EffectQueue::complete_effect(EffectId id, const EffectResult& result) {
  if (!stop_reason_) continuations_.extract(id).mapped()(result);
}

void Effects::request_effect(Effect effect, Continuation continuation) {
  if (is_stopped()) return;
  const EffectId id = ++queue_.last_id_;
  queue_.queued_.emplace_back(id, std::move(effect));
  queue_.continuations_[id] = [lifetime = std::weak_ptr(lifetime_),
                               continuation = std::move(continuation)](const EffectResult& result) {
    if (!lifetime.expired()) continuation(result);
  };
}

void Effects::request_with_retries(const Effect& effect, int max_attempt_count,
                                   Continuation continuation) {
  request_effect(effect, [=, this, continuation = std::move(continuation)](const auto& result) {
    if (result || is_absent(result) || max_attempt_count == 1) return continuation(result);
    request_with_retries(effect, max_attempt_count - 1, continuation);
  });
}

void Effects::start_timer(Duration delay, std::function<void()> on_expiry) {
  request_effect(TimerEffect{delay},
                 [on_expiry = std::move(on_expiry)](const EffectResult&) { on_expiry(); });
}

}  // namespace fenceline
