#pragma once

#include "log/effects.h"
#include "simulator/environment.h"

namespace fenceline::simulator {

/// An object store with read-after-write consistency by key and conditional writes, behind a faulty
/// network. A request takes effect at one instant, which may be after its reply. A fault can
/// separate that instant from the check of a write's condition.
class Store {
 public:
  using Reply = std::move_only_function<void(Duration delay, EffectResult result)>;

  explicit Store(Environment& environment) : environment_(environment) {}

  /// Calls `reply` once, with the time that the result needs to reach the server.
  void send_request(std::string_view sender, Effect effect, bool is_reachable, Reply reply);

  void start_outage() { outage_end_ = get_time() + environment_.draw_fault_duration(); }
  /// Whether a write that was sent can still take effect.
  bool has_pending_write() const { return get_time() <= last_write_time_; }

 private:
  Duration get_time() const { return environment_.scheduler.get_time(); }
  Duration draw_latency();
  Duration draw_late_write_delay(const Effect& effect);

  bool draw_non_atomic_write(const WriteEffect& write);
  void apply_non_atomically(std::string_view sender, WriteEffect write, Reply reply);
  Status check_condition(const WriteEffect& write) const;

  EffectResult apply_request(std::string_view sender, const Effect& effect);
  EffectResult apply_effect(const ReadEffect& read);
  EffectResult apply_effect(const WriteEffect& write);
  EffectResult apply_effect(const ListEffect& list);
  EffectResult apply_effect(const DeleteEffect& deletion);
  EffectResult apply_effect(const DeleteTreeEffect& deletion);
  bool delete_key(const std::string& key);
  bool delete_tree(const ModelObject* root);

  Environment& environment_;
  Duration outage_end_{};
  Duration last_write_time_{};
};

/// The key that `effect` reads or writes, or the prefix that it lists. Empty for other effects.
std::string_view get_key(const Effect& effect);

}  // namespace fenceline::simulator
