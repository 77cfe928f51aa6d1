#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "cache/cache_options.h"
#include "cache/peer_client.h"
#include "cache/residency_plan.h"
#include "cache/routing_policy.h"

namespace fenceline {

struct PoolMember {
  NetworkAddress address;
  /// The failure domain. Empty if the server is a zone of its own.
  std::string zone;
};

MemberId compute_member_id(const NetworkAddress& address);

/// Knows the replicas and the residency plan, and routes each request to the owner of its
/// placement. Both are hints: any member is a safe source, because it verifies every extent that it
/// uses. See journal/failover.md. Thread-safe.
class CachePool {
 public:
  enum class Direction : std::uint8_t { kReceived, kSent };

  struct Member {
    MemberId id;
    bool is_in_own_zone = false;
    /// Null for this server.
    std::shared_ptr<PeerClient> client;
  };

  /// A foreground request that has been sent to its first owner.
  struct OwnerCall {
    Member owner;
    PeerClient::PendingRequest pending;
    /// From then on, `finish_call` may ask a second owner.
    Deadline hedge_time;
  };

  /// Without a `network`, the pool never has members. `is_stalled` may be empty, and tells whether
  /// this server's reads of its disk or of the store are stalled.
  explicit CachePool(ChannelNetwork* network, const PeerTimeouts& timeouts = {},
                     std::uint64_t background_rate = kDefaultBackgroundRate,
                     std::function<bool()> is_stalled = {});

  /// `self` need not be one of `members`.
  void set_members(std::span<const PoolMember> members, const PoolMember& self);
  bool has_peers() const;
  /// Lets this server take part in a race with a late owner. Call it before the first request.
  void set_local_handlers(std::shared_ptr<const PeerHandlers> handlers) {
    local_handlers_ = std::move(handlers);
  }

  void set_plan(std::shared_ptr<const ResidencyPlan> plan);
  std::shared_ptr<const ResidencyPlan> get_plan() const;

  const PeerTimeouts& get_timeouts() const { return timeouts_; }
  bool is_stalled() const { return is_stalled_ && is_stalled_(); }
  /// Whether this server lacks much of its part of the plan. Readers then prefer other copies.
  bool is_loading() const { return is_loading_; }
  void set_loading(bool is_loading) { is_loading_ = is_loading; }

  /// Whether this server is the best available member for `placement`, or there is none.
  bool is_owner(const Placement& placement) const { return !find_owner(placement); }
  /// Returns that member, or nothing if `is_owner(placement)`.
  std::optional<MemberId> find_owner(const Placement& placement) const;

  /// Asks the next best member too if the best one fails, or if it is late and either the next one
  /// holds a copy or the best one is stalled. Returns nothing at once if `is_owner(placement)`,
  /// except for an extent while this server is stalled. Cancels the attempt that loses, and all
  /// attempts within 20 ms after the request's account is abandoned.
  Task<PeerReply> ask_owner(Placement placement, PeerRequest request) const;
  /// The steps of `ask_owner`, for a caller that awaits a timely reply itself. The first returns
  /// nothing if `is_owner(placement)`. The third must run unless the second has returned a result.
  std::optional<OwnerCall> start_call(const Placement& placement, const PeerRequest& request) const;
  std::optional<SharedBytes> accept_reply(const OwnerCall& call, const Placement& placement,
                                          const PeerRequest& request,
                                          const SharedBytes& reply) const;
  Task<PeerReply> finish_call(OwnerCall call, const Placement& placement,
                              const PeerRequest& request) const;
  /// Returns nothing at once if `member` is this server, unknown or bypassed. A lookup also gets
  /// nothing if its reply is late while only `member` is stalled.
  Task<PeerReply> ask_member(MemberId member, PeerRequest request) const;

  /// Waits until the byte budget of background traffic has covered `byte_count`.
  Task<> pace_transfer(Direction direction, std::size_t byte_count) const;

 private:
  class Race;

  /// Returns this server if no other member than `excluded` is available.
  Member choose_member(const Placement& placement, std::optional<MemberId> excluded = {}) const;
  /// The callers of these three hold `mutex_`. Each returns null if no such member is available.
  const Member* find_available_member(MemberId id, TimePoint now) const;
  const Member* choose_listed_owner(const Placement& placement, std::optional<MemberId> excluded,
                                    TimePoint now) const;
  const Member* choose_by_hash(std::uint64_t hash, std::optional<MemberId> excluded,
                               TimePoint now) const;
  bool is_stalled(const Member& member, TimePoint now) const;

  /// Continues a request whose reply from `first` is late or unusable. Sends it first, unless
  /// `pending` is set.
  Task<PeerReply> race_owners(Member first, std::optional<PeerClient::PendingRequest> pending,
                              const Placement& placement, const PeerRequest& request) const;
  /// Returns the member to which a late request is sent too.
  std::optional<Member> admit_hedge(const Member& first, const Placement& placement,
                                    const PeerRequest& request) const;
  bool can_evaluate(const PeerRequest& request) const;
  /// Requires `can_evaluate(request)`. Adds the costs in the account of `request` to `parent`.
  Task<PeerReply> evaluate_request(PeerRequest request, ReadContext parent) const;
  Task<PeerReply> await_reply(std::shared_ptr<PeerClient> client,
                              PeerClient::PendingRequest pending, ReadContext context,
                              Deadline deadline) const;

  ChannelNetwork* network_;
  PeerTimeouts timeouts_;
  std::function<bool()> is_stalled_;
  std::atomic<bool> is_loading_ = false;
  std::shared_ptr<const PeerHandlers> local_handlers_;
  mutable std::mutex mutex_;
  /// Sorted by ID.
  std::vector<Member> members_;
  MemberId own_id_;
  std::shared_ptr<const ResidencyPlan> plan_ = std::make_shared<ResidencyPlan>();
  mutable HedgePolicy hedge_policy_;
  mutable ByteBudget receive_budget_;
  mutable ByteBudget send_budget_;
};

}  // namespace fenceline
