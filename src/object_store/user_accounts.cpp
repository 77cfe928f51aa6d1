#include "object_store/user_accounts.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

namespace fenceline {
namespace {

/// The capacity of a bucket, in seconds of its rate.
constexpr double kUserBurstSeconds = 0.4;
constexpr double kMinUserCapacity = 2;
constexpr double kMinUserRate = 0.01;
/// An account with lower rates is deleted.
constexpr double kMinActiveRate = 0.05;

}  // namespace

void UserAccounts::record_lookup(UserId user, bool is_repeated) {
  if (user == UserId()) return;
  Meters& meters = meters_[user];
  meters.lookups.add_events();
  if (!is_repeated) meters.distinct_lookups.add_events();
}

void UserAccounts::record_statements(UserId user, double statement_count) {
  if (user != UserId()) meters_[user].statements.add_events(statement_count);
}

std::vector<UserDemand> UserAccounts::measure_demands(double elapsed_seconds) {
  const auto get_activity = [](const UserDemand& user) { return user.lookups + user.statements; };
  std::vector<UserDemand> demands;
  for (auto entry = meters_.begin(); entry != meters_.end();) {
    auto& [user, meters] = *entry;
    const UserDemand demand{user, meters.lookups.update_rate(elapsed_seconds),
                            meters.distinct_lookups.update_rate(elapsed_seconds),
                            meters.statements.update_rate(elapsed_seconds), is_limited(user)};
    const bool is_active = get_activity(demand) >= kMinActiveRate;
    if (is_active) demands.push_back(demand);
    entry = is_active ? std::next(entry) : meters_.erase(entry);
  }
  if (demands.size() > kMaxReportedCount) {
    std::ranges::stable_sort(demands, std::greater(), get_activity);
    demands.resize(kMaxReportedCount);
  }
  return demands;
}

void UserAccounts::Limit::update_bucket(double rate_factor, TimePoint now) {
  bucket.add_time(std::chrono::duration<double>(now - std::exchange(fill_time, now)).count());
  bucket.set_limits(std::max(rate * rate_factor, kMinUserRate),
                    std::max(rate * kUserBurstSeconds, kMinUserCapacity));
}

void UserAccounts::set_rates(std::span<const UserRate> rates, TimePoint now) {
  std::map<UserId, Limit> earlier_limits = std::exchange(limits_, {});
  for (const auto& [user, rate] : rates) {
    if (user == UserId()) continue;
    if (auto node = earlier_limits.extract(user)) {
      node.mapped().rate = rate;
      limits_.insert(std::move(node));
      continue;
    }
    // The user has just borrowed, so its bucket starts empty.
    Limit& limit = limits_[user] = {.rate = rate, .fill_time = now};
    limit.update_bucket(1, now);
    limit.bucket.remove_tokens(limit.bucket.get_token_count());
  }
}

double UserAccounts::get_total_rate() const {
  double rate = 0;
  for (const auto& [user, limit] : limits_) rate += limit.rate;
  return rate;
}

TokenBucket* UserAccounts::update_bucket(UserId user, double rate_factor, TimePoint now) {
  const auto entry = limits_.find(user);
  if (entry == limits_.end()) return nullptr;
  entry->second.update_bucket(rate_factor, now);
  return &entry->second.bucket;
}

std::string format_user_id(UserId user) { return fmt::format("the user with id={}", user); }

std::string insert_user_name(std::string_view message, UserId user, std::string_view name) {
  return absl::StrReplaceAll(message,
                             {{format_user_id(user) + " ", fmt::format("user \"{}\" ", name)}});
}

}  // namespace fenceline
