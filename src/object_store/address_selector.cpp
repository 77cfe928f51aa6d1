#include "object_store/address_selector.h"

#include <algorithm>

namespace fenceline {
namespace {

constexpr Duration kMinExclusionPeriod = std::chrono::seconds(10);
constexpr Duration kMaxExclusionPeriod = std::chrono::minutes(5);
constexpr Duration kAddressRetention = std::chrono::minutes(5);

}  // namespace

void AddressSelector::merge_addresses(const std::vector<std::string>& addresses, TimePoint now) {
  const auto is_listed = [&](const AddressState& state) {
    return std::ranges::contains(addresses, state.address);
  };
  for (AddressState& state : states_) {
    if (is_listed(state)) state.answer_time = now;
  }
  std::erase_if(states_, [&](const AddressState& state) {
    return !is_listed(state) &&
           (state.is_defective || now >= state.answer_time + kAddressRetention);
  });
  // A defective address that is still listed does not keep a new one out.
  std::size_t usable_count = std::ranges::count(states_, false, &AddressState::is_defective);
  for (const std::string& address : addresses) {
    if (usable_count >= addresses.size()) break;
    if (std::ranges::contains(states_, address, &AddressState::address)) continue;
    states_.push_back({address, now});
    ++usable_count;
  }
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

void AddressSelector::record_failure(const std::string& address, TimePoint now,
                                     AddressFailure failure) {
  last_failed_address_ = address;
  const auto state = std::ranges::find(states_, address, &AddressState::address);
  if (state == states_.end()) return;
  if (failure == AddressFailure::kError) state->is_defective = true;
  // Concurrent requests that fail count as one failure.
  if (now < state->exclusion_end_time) return;
  if (state->exclusion_period > Duration::zero()) state->is_defective = true;
  state->exclusion_period =
      std::clamp(2 * state->exclusion_period, kMinExclusionPeriod, kMaxExclusionPeriod);
  state->exclusion_end_time = now + state->exclusion_period;
}

void AddressSelector::record_success(const std::string& address) {
  const auto state = std::ranges::find(states_, address, &AddressState::address);
  if (state == states_.end()) return;
  state->exclusion_period = {};
  state->is_defective = false;
}

}  // namespace fenceline
