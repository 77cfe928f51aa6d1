#include "cache/cache_pool.h"

#include <algorithm>
#include <ranges>

#include "cache/peer_codec.h"
#include "cache/rendezvous_hashing.h"
#include "common/assertion.h"
#include "common/checksum.h"
#include "common/exceptions.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

/// A waiting request checks this often whether it is abandoned, or its owner has reported a stall.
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

/// The attempts of one request, of which the first result wins. Used by one task.
class CachePool::Race {
 public:
  struct Outcome {
    PeerReply reply;
    bool is_from_first = false;
  };

  Race(const CachePool& pool, Executor executor, const PeerRequest& request, Deadline deadline)
      : pool_(pool), executor_(std::move(executor)), request_(request), deadline_(deadline) {}

  /// `member` may be this server if it can evaluate the request. `pending` is set if it is sent.
  void start_attempt(const Member& member, std::optional<PeerClient::PendingRequest> pending = {}) {
    PeerRequest request = request_;
    if (attempt_count_ > 0) --request.context.spare_attempt_count;
    request.context.deadline = std::min(request.context.deadline, deadline_);
    Task<PeerReply> attempt;
    if (member.client) {
      if (!pending) pending = member.client->start_request(request);
      sent_requests_.emplace_back(member.client, *pending);
      attempt = pool_.await_reply(member.client, *std::move(pending), request_.context, deadline_);
    } else {
      request.context.account = local_account_ = std::make_shared<ReadAccount>();
      attempt = pool_.evaluate_request(std::move(request), request_.context);
    }
    ++state_->running_count;
    spawn_task(executor_, run_attempt(state_, std::move(attempt), attempt_count_++ == 0));
  }

  /// Returns the first result, or else the reply of the last attempt that ends, or an empty reply
  /// if the request is abandoned. Then cancels the other attempts. Returns nothing after
  /// `kStallCheckInterval`.
  Task<std::optional<Outcome>> poll_outcome() {
    std::optional<Outcome> outcome;
    if (request_.context.is_abandoned()) {
      outcome.emplace();
    } else {
      outcome = co_await state_->outcome.wait_until(make_deadline(kStallCheckInterval));
    }
    if (outcome) cancel_attempts();
    co_return outcome;
  }

  bool has_outcome() const { return state_->outcome.is_set() || request_.context.is_abandoned(); }

  /// Each attempt still awaits its reply, because only that detects a silent peer.
  void cancel_attempts() {
    for (const auto& [client, pending] : sent_requests_) client->cancel_request(pending);
    if (local_account_) local_account_->abandon();
  }

  /// Forgets the outcome, so that a further attempt can follow those that have failed.
  void reset_outcome() { state_ = std::make_shared<State>(); }

 private:
  struct State {
    AsyncValue<Outcome> outcome;
    std::atomic<int> running_count = 0;
  };

  static Task<> run_attempt(std::shared_ptr<State> state, Task<PeerReply> attempt, bool is_first) {
    PeerReply reply;
    try {
      reply = co_await std::move(attempt);
    } catch (...) {
      reply.emplace(translate_current_exception());
    }
    if (has_result(reply) || --state->running_count == 0)
      state->outcome.set({std::move(reply), is_first});
  }

  const CachePool& pool_;
  const Executor executor_;
  const PeerRequest& request_;
  const Deadline deadline_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::size_t attempt_count_ = 0;
  std::vector<std::pair<std::shared_ptr<PeerClient>, PeerClient::PendingRequest>> sent_requests_;
  std::shared_ptr<ReadAccount> local_account_;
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
  const bool is_foreground = !is_background(request.context.request_class);
  if (auto call = is_foreground ? start_call(placement, request) : std::nullopt)
    co_return co_await finish_call(*std::move(call), placement, request);
  const Member first = choose_member(placement);
  const bool is_plain_read =
      request.kind == PeerRequestKind::kExtent || request.kind == PeerRequestKind::kRowGroup;
  if (!first.client &&
      (!is_plain_read || !is_foreground || !can_evaluate(request) || !is_stalled())) {
    co_return std::nullopt;
  }
  co_return co_await race_owners(first, std::nullopt, placement, request);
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
                                                   const PeerRequest& request,
                                                   const SharedBytes& reply) const {
  // `finish_call` decodes any other reply, whose costs must count only once.
  const std::optional<ReplyHeader> header = decode_reply_header(reply.get_view());
  if (!header || header->outcome != PeerOutcome::kResult) return std::nullopt;
  PeerReply decoded = call.owner.client->decode_reply(call.pending, request.context, reply);
  if (!has_result(decoded)) return std::nullopt;
  call.owner.client->record_timely_reply();
  const std::scoped_lock lock(mutex_);
  if (has_several_copies(placement)) hedge_policy_.record_reply(false);
  return **std::move(decoded);
}

Task<PeerReply> CachePool::finish_call(OwnerCall call, const Placement& placement,
                                       const PeerRequest& request) const {
  const std::optional<SharedBytes> reply = co_await call.pending.reply.wait_until(call.hedge_time);
  if (auto result = reply ? accept_reply(call, placement, request, *reply) : std::nullopt)
    co_return *std::move(result);
  co_return co_await race_owners(call.owner, std::move(call.pending), placement, request);
}

Task<PeerReply> CachePool::race_owners(Member first,
                                       std::optional<PeerClient::PendingRequest> pending,
                                       const Placement& placement,
                                       const PeerRequest& request) const {
  static auto& win_count = get_counter("fenceline_cache_hedge_wins_total",
                                       "Requests that their second owner answered first");
  const Executor executor = co_await asio::this_coro::executor;
  const Deadline deadline =
      (pending ? pending->start_time : Clock::now()) + timeouts_.request_timeout;
  const bool has_spare_attempt = request.context.spare_attempt_count > 0;
  Race race(*this, executor, request, deadline);
  race.start_attempt(first, std::move(pending));
  std::optional<Race::Outcome> outcome;
  std::optional<Member> second;
  while (!outcome) {
    if (!second && has_spare_attempt && !race.has_outcome()) {
      second = admit_hedge(first, placement, request);
      if (second) race.start_attempt(*second);
    }
    outcome = co_await race.poll_outcome();
  }
  if (has_result(outcome->reply)) {
    if (!outcome->is_from_first) win_count.Increment();
    if (!first.client || is_background(request.context.request_class) ||
        !has_several_copies(placement))
      co_return std::move(outcome->reply);
    if (!outcome->is_from_first) first.client->record_lost_race();
    const std::scoped_lock lock(mutex_);
    if (outcome->is_from_first) hedge_policy_.record_reply(true);
    co_return std::move(outcome->reply);
  }
  // If a healthy owner is out of quota, asking one without a copy would only add to the overload.
  const bool is_overloaded =
      outcome->reply && !has_several_copies(placement) && !is_stalled(first, Clock::now());
  if (second || is_overloaded || !has_spare_attempt || request.context.is_abandoned() ||
      Clock::now() >= deadline) {
    co_return std::move(outcome->reply);
  }
  const Member next = choose_member(placement, first.id);
  if (!next.client) co_return std::nullopt;
  race.reset_outcome();
  race.start_attempt(next);
  for (outcome.reset(); !outcome;) outcome = co_await race.poll_outcome();
  co_return std::move(outcome->reply);
}

auto CachePool::admit_hedge(const Member& first, const Placement& placement,
                            const PeerRequest& request) const -> std::optional<Member> {
  static auto& hedge_count =
      get_counter("fenceline_cache_hedges_total", "Requests that were sent to a second owner too");
  const TimePoint now = Clock::now();
  const bool is_first_stalled = is_stalled(first, now);
  if (is_background(request.context.request_class) ||
      !(is_first_stalled || has_several_copies(placement)))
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

Task<PeerReply> CachePool::evaluate_request(PeerRequest request, ReadContext parent) const {
  const TimePoint start_time = Clock::now();
  PeerAnswer answer = local_handlers_->at(request.kind)(std::move(request.body), request.context);
  Result<SharedBytes> result = co_await await_answer(std::move(answer));
  parent.record_wait(WaitReason::kQueue, start_time, request.context.account->get_costs());
  if (!result && result.error().code != ErrorCode::kThrottled) co_return std::nullopt;
  co_return result;
}

Task<PeerReply> CachePool::await_reply(std::shared_ptr<PeerClient> client,
                                       PeerClient::PendingRequest pending, ReadContext context,
                                       Deadline deadline) const {
  PeerReply reply =
      co_await PeerClient::finish_request(std::move(client), pending, context, deadline);
  if (has_result(reply) && pending.is_background) {
    const TimePoint start_time = Clock::now();
    co_await pace_transfer(Direction::kReceived, reply->value().size());
    context.record_wait(WaitReason::kPeer, start_time);
  }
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
  if (is_background(request.context.request_class)) {
    const PeerClient::PendingRequest pending = peer->client->start_request(request);
    co_return co_await await_reply(peer->client, pending, request.context, deadline);
  }
  const Executor executor = co_await asio::this_coro::executor;
  Race race(*this, executor, request, deadline);
  race.start_attempt(*peer);
  for (;;) {
    std::optional<Race::Outcome> outcome = co_await race.poll_outcome();
    if (outcome) co_return std::move(outcome->reply);
    if (is_stalled(*peer, Clock::now()) && !is_stalled()) break;
  }
  race.cancel_attempts();
  co_return std::nullopt;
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
