#include "log/effects.h"

namespace fenceline {

void EffectQueue::complete_effect(EffectId id, const EffectResult& result) {
  continuations_.extract(id).mapped()(result);
}

void Effects::request_effect(Effect effect, Continuation continuation) {
  const EffectId id = ++queue_.last_id_;
  queue_.queued_.emplace_back(id, std::move(effect));
  queue_.continuations_[id] = [lifetime = std::weak_ptr(lifetime_),
                               continuation = std::move(continuation)](const EffectResult& result) {
    if (!lifetime.expired()) continuation(result);
  };
}

void Effects::start_timer(Duration delay, std::function<void()> on_expiry) {
  request_effect(TimerEffect{delay},
                 [on_expiry = std::move(on_expiry)](const EffectResult&) { on_expiry(); });
}

}  // namespace fenceline
