#include "cache/cache_pool.h"

#include <algorithm>
#include <ranges>

#include "cache/rendezvous_hashing.h"
#include "common/assertion.h"
#include "common/checksum.h"
#include "common/exceptions.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

/// A waiting request checks this often whether its owner has reported a stall.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(20);

bool has_result(const PeerReply& reply) { return reply && *reply; }

bool has_several_copies(const Placement& placement) {
  return std::min(placement.copy_count, placement.owners.size()) > 1;
}

/// `client` is null for this server.
bool is_member_loading(const CachePool& pool, const PeerClient* client, TimePoint now) {
  return client != nullptr ? client->is_loading(now) : pool.is_loading();
}

}  // namespace

/// The attempts of one request. The first result wins, and the other attempt runs to its end.
class CachePool::Race {
 public:
  struct Outcome {
    PeerReply reply;
    bool is_from_hedge = false;
  };

  static void start_attempt(const Executor& executor, std::shared_ptr<Race> race,
                            Task<PeerReply> attempt, bool is_hedge) {
    ++race->running_count_;
    spawn_task(executor, run_attempt(std::move(race), std::move(attempt), is_hedge));
  }

  /// Set to the first result, or else to the reply of the last attempt that ends.
  AsyncValue<Outcome> outcome;

 private:
  static Task<> run_attempt(std::shared_ptr<Race> race, Task<PeerReply> attempt, bool is_hedge) {
    PeerReply reply;
    try {
      reply = co_await std::move(attempt);
    } catch (...) {
      reply.emplace(translate_current_exception());
    }
    if (has_result(reply) || --race->running_count_ == 0)
      race->outcome.set({std::move(reply), is_hedge});
  }

  std::atomic<int> running_count_ = 0;
};

CachePool::CachePool(ChannelNetwork* network, const PeerTimeouts& timeouts,
                     std::uint64_t background_rate, std::function<bool()> is_stalled)
    : network_(network),
      timeouts_(timeouts),
      is_stalled_(std::move(is_stalled)),
      hedge_policy_(timeouts.min_hedge_delay),
      receive_budget_(static_cast<double>(background_rate)),
      send_budget_(static_cast<double>(background_rate)) {}

MemberId compute_member_id(const NetworkAddress& address) {
  return {compute_checksum(format_as(address)).value};
}

void CachePool::set_members(std::span<const PoolMember> members, const PoolMember& self) {
  FENCELINE_ASSERT(network_ != nullptr);
  const std::scoped_lock lock(mutex_);
  own_id_ = compute_member_id(self.address);
  std::vector<Member> updated;
  for (const auto& [address, zone] : members) {
    Member& member =
        updated.emplace_back(compute_member_id(address), !zone.empty() && zone == self.zone);
    if (member.id == own_id_) continue;
    const auto known = std::ranges::find(members_, member.id, &Member::id);
    member.client = known != members_.end()
                        ? known->client
                        : std::make_shared<PeerClient>(*network_, address, timeouts_);
  }
  std::ranges::sort(updated, {}, &Member::id);
  members_ = std::move(updated);
  static auto& gauge = get_gauge("fenceline_cache_members", "Replicas in the pool, as known here");
  gauge.Set(static_cast<double>(members_.size()));
}

bool CachePool::has_peers() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(members_, [](const Member& member) { return !!member.client; });
}

void CachePool::set_plan(std::shared_ptr<const ResidencyPlan> plan) {
  FENCELINE_ASSERT(plan != nullptr);
  const std::scoped_lock lock(mutex_);
  plan_.swap(plan);
}

std::shared_ptr<const ResidencyPlan> CachePool::get_plan() const {
  const std::scoped_lock lock(mutex_);
  return plan_;
}

Task<PeerReply> CachePool::ask_owner(Placement placement, PeerRequest request) const {
  const bool is_foreground = !is_background(request.request_class);
  if (auto call = is_foreground ? start_call(placement, request) : std::nullopt)
    co_return co_await finish_call(*std::move(call), placement, request);
  const Member first = choose_member(placement);
  const bool is_plain_read =
      request.kind == PeerRequestKind::kExtent || request.kind == PeerRequestKind::kRowGroup;
  if (!first.client &&
      (!is_plain_read || !is_foreground || !can_evaluate(request) || !is_stalled())) {
    co_return std::nullopt;
  }
  const Deadline deadline = make_deadline(timeouts_.request_timeout);
  Task<PeerReply> attempt = send_request(first, request, deadline);
  co_return co_await race_owners(first, std::move(attempt), placement, request, deadline);
}

auto CachePool::start_call(const Placement& placement, const PeerRequest& request) const
    -> std::optional<OwnerCall> {
  Member owner = choose_member(placement);
  if (!owner.client) return std::nullopt;
  PeerClient::PendingRequest pending = owner.client->start_request(request);
  const std::scoped_lock lock(mutex_);
  hedge_policy_.record_request();
  const Deadline hedge_time = pending.start_time + hedge_policy_.get_delay();
  return OwnerCall{std::move(owner), std::move(pending), hedge_time};
}

std::optional<SharedBytes> CachePool::accept_reply(const OwnerCall& call,
                                                   const Placement& placement,
                                                   const SharedBytes& reply) const {
  PeerReply decoded = call.owner.client->decode_reply(call.pending, reply);
  if (!has_result(decoded)) return std::nullopt;
  call.owner.client->record_timely_reply();
  const std::scoped_lock lock(mutex_);
  if (has_several_copies(placement)) hedge_policy_.record_reply(false);
  return **std::move(decoded);
}

Task<PeerReply> CachePool::finish_call(OwnerCall call, const Placement& placement,
                                       const PeerRequest& request) const {
  const std::optional<SharedBytes> reply = co_await call.pending.reply.wait_until(call.hedge_time);
  if (auto result = reply ? accept_reply(call, placement, *reply) : std::nullopt)
    co_return *std::move(result);
  const Deadline deadline = call.pending.start_time + timeouts_.request_timeout;
  Task<PeerReply> attempt = PeerClient::finish_request(call.owner.client, call.pending, deadline);
  co_return co_await race_owners(call.owner, std::move(attempt), placement, request, deadline);
}

Task<PeerReply> CachePool::race_owners(Member first, Task<PeerReply> attempt,
                                       const Placement& placement, const PeerRequest& request,
                                       Deadline deadline) const {
  static auto& win_count = get_counter("fenceline_cache_hedge_wins_total",
                                       "Requests that their second owner answered first");
  const Executor executor = co_await asio::this_coro::executor;
  const auto race = std::make_shared<Race>();
  Race::start_attempt(executor, race, std::move(attempt), false);
  std::optional<Race::Outcome> outcome;
  std::optional<Member> second;
  while (!outcome) {
    if (!race->outcome.is_set()) second = admit_hedge(first, placement, request);
    if (second) Race::start_attempt(executor, race, send_request(*second, request, deadline), true);
    outcome = co_await race->outcome.wait_until(second ? kNoDeadline
                                                       : make_deadline(kStallCheckInterval));
  }
  if (has_result(outcome->reply)) {
    if (outcome->is_from_hedge) win_count.Increment();
    if (!first.client || is_background(request.request_class) || !has_several_copies(placement))
      co_return std::move(outcome->reply);
    if (outcome->is_from_hedge) first.client->record_lost_race();
    const std::scoped_lock lock(mutex_);
    if (!outcome->is_from_hedge) hedge_policy_.record_reply(true);
    co_return std::move(outcome->reply);
  }
  // If a healthy owner is out of quota, asking one without a copy would only add to the overload.
  const bool is_overloaded =
      outcome->reply && !has_several_copies(placement) && !is_stalled(first, Clock::now());
  if (second || is_overloaded || Clock::now() >= deadline) co_return std::move(outcome->reply);
  const Member next = choose_member(placement, first.id);
  if (!next.client) co_return std::nullopt;
  co_return co_await send_request(next, request, deadline);
}

auto CachePool::admit_hedge(const Member& first, const Placement& placement,
                            const PeerRequest& request) const -> std::optional<Member> {
  static auto& hedge_count =
      get_counter("fenceline_cache_hedges_total", "Requests that were sent to a second owner too");
  const TimePoint now = Clock::now();
  const bool is_first_stalled = is_stalled(first, now);
  if (is_background(request.request_class) || !(is_first_stalled || has_several_copies(placement)))
    return std::nullopt;
  Member second = choose_member(placement, first.id);
  if (second.id == first.id || (!second.client && !can_evaluate(request))) return std::nullopt;
  // A member without a copy reads the store, which is no faster unless only the first is stalled.
  const bool has_copy =
      (is_member_loading(*this, first.client.get(), now) ||
       !is_member_loading(*this, second.client.get(), now)) &&
      std::ranges::contains(placement.owners | std::views::take(placement.copy_count), second.id);
  if (!has_copy && (!is_first_stalled || is_stalled(second, now))) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  // Every miss of a stalled server needs a hedge, and its own attempt loads no peer.
  if (first.client && !hedge_policy_.admit_hedge()) return std::nullopt;
  hedge_count.Increment();
  return second;
}

bool CachePool::can_evaluate(const PeerRequest& request) const {
  return local_handlers_ && local_handlers_->contains(request.kind);
}

Task<PeerReply> CachePool::send_request(Member member, PeerRequest request,
                                        Deadline deadline) const {
  if (!member.client) {
    const RequestOptions options{request.request_class, deadline};
    Result<SharedBytes> result =
        co_await local_handlers_->at(request.kind)(std::move(request.body), options);
    if (!result && result.error().code != ErrorCode::kThrottled) co_return std::nullopt;
    co_return result;
  }
  const PeerClient::PendingRequest pending = member.client->start_request(request);
  PeerReply reply = co_await PeerClient::finish_request(member.client, pending, deadline);
  if (has_result(reply) && is_background(request.request_class))
    co_await pace_transfer(Direction::kReceived, reply->value().size());
  co_return reply;
}

Task<PeerReply> CachePool::ask_member(MemberId member, PeerRequest request) const {
  std::optional<Member> peer;
  {
    const std::scoped_lock lock(mutex_);
    const Member* available = find_available_member(member, Clock::now());
    if (available != nullptr && available->client) peer = *available;
  }
  if (!peer) co_return std::nullopt;
  const Deadline deadline = make_deadline(timeouts_.request_timeout);
  if (is_background(request.request_class))
    co_return co_await send_request(*std::move(peer), std::move(request), deadline);
  const Executor executor = co_await asio::this_coro::executor;
  const auto race = std::make_shared<Race>();
  Race::start_attempt(executor, race, send_request(*peer, std::move(request), deadline), false);
  for (;;) {
    auto outcome = co_await race->outcome.wait_until(make_deadline(kStallCheckInterval));
    if (outcome) co_return std::move(outcome->reply);
    if (is_stalled(*peer, Clock::now()) && !is_stalled()) co_return std::nullopt;
  }
}

Task<> CachePool::pace_transfer(Direction direction, std::size_t byte_count) const {
  static auto& wait_seconds = get_counter("fenceline_cache_background_wait_seconds_total",
                                          "Time that background transfers waited for their budget");
  Duration wait;
  {
    const std::scoped_lock lock(mutex_);
    ByteBudget& budget = direction == Direction::kSent ? send_budget_ : receive_budget_;
    wait = budget.reserve_bytes(byte_count, hedge_policy_.get_delay_factor(), Clock::now());
  }
  if (wait == Duration()) co_return;
  wait_seconds.Increment(std::chrono::duration<double>(wait).count());
  co_await sleep_for(wait);
}

std::optional<MemberId> CachePool::find_owner(const Placement& placement) const {
  const Member owner = choose_member(placement);
  return owner.client ? std::optional(owner.id) : std::nullopt;
}

auto CachePool::choose_member(const Placement& placement, std::optional<MemberId> excluded) const
    -> Member {
  const TimePoint now = Clock::now();
  const std::scoped_lock lock(mutex_);
  const Member* owner = choose_listed_owner(placement, excluded, now);
  if (owner == nullptr) owner = choose_by_hash(placement.hash, excluded, now);
  return owner != nullptr ? *owner : Member{own_id_};
}

auto CachePool::find_available_member(MemberId id, TimePoint now) const -> const Member* {
  const auto member = std::ranges::lower_bound(members_, id, {}, &Member::id);
  if (member == members_.end() || member->id != id) return nullptr;
  return !member->client || member->client->check_availability(now) ? &*member : nullptr;
}

auto CachePool::choose_listed_owner(const Placement& placement, std::optional<MemberId> excluded,
                                    TimePoint now) const -> const Member* {
  // Servers outside the zones of all copies divide among them by their own ID.
  const auto compute_preference = [&](const Member& member) {
    const bool is_demoted = member.client && member.client->is_demoted(now);
    // Of two owners that are loading, the first one has the data sooner.
    const bool has_data = !is_member_loading(*this, member.client.get(), now);
    return std::tuple(!is_stalled(member, now), has_data, !is_demoted,
                      !has_data && member.id == placement.owners[0], !member.client,
                      member.is_in_own_zone,
                      compute_rendezvous_score(member.id, own_id_.value + placement.hash));
  };
  const Member* best = nullptr;
  for (std::size_t index = 0; index < placement.owners.size(); ++index) {
    if (best != nullptr && index >= placement.copy_count) break;
    if (placement.owners[index] == excluded) continue;
    const Member* owner = find_available_member(placement.owners[index], now);
    if (owner == nullptr) continue;
    if (best == nullptr || compute_preference(*owner) > compute_preference(*best)) best = owner;
  }
  return best;
}

auto CachePool::choose_by_hash(std::uint64_t hash, std::optional<MemberId> excluded,
                               TimePoint now) const -> const Member* {
  const Member* best = nullptr;
  std::uint64_t best_score = 0;
  for (const Member& member : members_) {
    const std::uint64_t score = compute_rendezvous_score(member.id, hash);
    if (score < best_score || member.id == excluded ||
        (member.client && !member.client->check_availability(now))) {
      continue;
    }
    best = &member;
    best_score = score;
  }
  return best;
}

bool CachePool::is_stalled(const Member& member, TimePoint now) const {
  return member.client ? member.client->is_stalled(now) : is_stalled();
}

}  // namespace fenceline
