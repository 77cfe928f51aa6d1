#pragma once

#include <cstdint>
#include <functional>
#include <random>
#include <vector>

#include "common/clock.h"

namespace fenceline::simulator {

/// The only source of time, order and randomness in a simulation.
class Scheduler {
 public:
  using Action = std::move_only_function<void()>;

  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  /// The true time since the start, which no server can observe.
  Duration get_time() const { return now_; }
  void schedule_action(Duration delay, Action action);
  /// Advances the time to the earliest action, and runs it. Ties run in the order of scheduling.
  void run_next_action();

  // The standard distributions differ between libraries, so a seed would not be portable with them.
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  double draw_fraction() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }
  Duration draw_duration(Duration limit) { return scale_duration(limit, draw_fraction()); }

  static Duration scale_duration(Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  }

 private:
  struct Entry {
    Duration time;
    std::uint64_t sequence;
    std::size_t action_index;

    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  std::mt19937_64 random_;
  Duration now_{};
  std::uint64_t next_sequence_ = 0;
  std::vector<Entry> heap_;
  std::vector<Action> actions_;
  std::vector<std::size_t> free_action_indexes_;
};

}  // namespace fenceline::simulator
