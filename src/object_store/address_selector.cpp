#include "object_store/address_selector.h"

#include <algorithm>

namespace fenceline {
namespace {

constexpr Duration kMinExclusionPeriod = std::chrono::seconds(10);
constexpr Duration kMaxExclusionPeriod = std::chrono::minutes(5);

}  // namespace

void AddressSelector::set_addresses(const std::vector<std::string>& addresses) {
  std::vector<AddressState> states;
  for (const std::string& address : addresses) {
    if (std::ranges::contains(states, address, &AddressState::address)) continue;
    const auto previous = std::ranges::find(states_, address, &AddressState::address);
    states.push_back(previous == states_.end() ? AddressState{address} : *previous);
  }
  states_ = std::move(states);
}

std::optional<std::string> AddressSelector::select_address(TimePoint now) {
  if (states_.empty()) return std::nullopt;
  const bool are_all_excluded = !has_available_address(now);
  while (true) {
    const AddressState& state = states_[next_index_++ % states_.size()];
    const bool is_eligible = are_all_excluded
                                 ? states_.size() == 1 || state.address != last_failed_address_
                                 : state.exclusion_end_time <= now;
    if (is_eligible) return state.address;
  }
}

bool AddressSelector::has_available_address(TimePoint now) const {
  return std::ranges::any_of(
      states_, [&](const AddressState& state) { return state.exclusion_end_time <= now; });
}

void AddressSelector::record_failure(const std::string& address, TimePoint now) {
  last_failed_address_ = address;
  const auto state = std::ranges::find(states_, address, &AddressState::address);
  // Concurrent requests that fail count as one failure.
  if (state == states_.end() || now < state->exclusion_end_time) return;
  state->exclusion_period =
      std::clamp(2 * state->exclusion_period, kMinExclusionPeriod, kMaxExclusionPeriod);
  state->exclusion_end_time = now + state->exclusion_period;
}

void AddressSelector::record_success(const std::string& address) {
  const auto state = std::ranges::find(states_, address, &AddressState::address);
  if (state != states_.end()) state->exclusion_period = {};
}

}  // namespace fenceline
