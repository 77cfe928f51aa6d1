#include "simulator/scheduler.h"

#include <algorithm>

namespace fenceline::simulator {

void Scheduler::schedule_action(Duration delay, Action action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::size_t index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[index] = std::move(action);
  heap_.push_back({now_ + delay, next_sequence_++, index});
  std::ranges::push_heap(heap_, std::greater());
}

void Scheduler::run_next_action() {
  std::ranges::pop_heap(heap_, std::greater());
  const Entry entry = heap_.back();
  heap_.pop_back();
  now_ = entry.time;
  Action action = std::move(actions_[entry.action_index]);
  free_action_indexes_.push_back(entry.action_index);
  action();
}

}  // namespace fenceline::simulator
