#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "cache/cache_options.h"
#include "cache/peer_protocol.h"
#include "cache/routing_policy.h"
#include "common/event.h"
#include "rpc/peer_network.h"

namespace fenceline {

/// Sends requests to one other server, tracks its health, and bypasses it while it is unresponsive.
/// Thread-safe.
class PeerClient : public std::enable_shared_from_this<PeerClient> {
 public:
  struct PendingRequest {
    std::uint64_t id = 0;
    bool is_background = false;
    TimePoint start_time;
    std::optional<Checksum> expected_checksum;
    /// Set to the reply, or to empty bytes if the channel closes.
    AsyncValue<SharedBytes> reply;
  };

  PeerClient(ChannelNetwork& network, NetworkAddress address, const PeerTimeouts& timeouts)
      : network_(network), address_(std::move(address)), timeouts_(timeouts) {}
  ~PeerClient();

  /// Probes a bypassed peer in the background, so that no request waits to find out that it is
  /// back.
  bool check_availability(TimePoint now);

  /// Whether the peer has recently reported that its disk or its store is stalled.
  bool is_stalled(TimePoint now) const { return now < stall_end_time_.load(); }
  /// Likewise for `CachePool::is_loading`.
  bool is_loading(TimePoint now) const { return now < loading_end_time_.load(); }

  /// See PeerRanking for these three.
  bool is_demoted(TimePoint now) const;
  void record_timely_reply();
  void record_lost_race();

  /// Unless its reply is set, the caller passes the result to `finish_request`.
  PendingRequest start_request(const PeerRequest& request);
  /// Asks the peer to reply at once, without a result, unless it has replied.
  void cancel_request(const PendingRequest& request);
  /// Waits for the reply while the peer answers probes, and decodes it.
  static Task<PeerReply> finish_request(std::shared_ptr<PeerClient> client, PendingRequest request,
                                        ReadContext context, Deadline deadline);
  /// Verifies the result against its checksum. Records the wait in `context`, by the peer's
  /// reasons.
  PeerReply decode_reply(const PendingRequest& request, const ReadContext& context,
                         const SharedBytes& reply);

 private:
  struct Connection {
    PeerService service;
    std::shared_ptr<Channel> channel;
    absl::flat_hash_map<std::uint64_t, AsyncValue<SharedBytes>> pending_replies;
  };

  /// Returns empty bytes if the peer does not reply.
  Task<SharedBytes> wait_for_reply(const PendingRequest& request, Deadline deadline);
  Connection& get_connection(const PendingRequest& request) {
    return request.is_background ? background_ : foreground_;
  }
  void start_bypass();
  void end_bypass();
  void send_probe();
  /// The caller holds `mutex_`.
  Channel& open_channel(Connection& connection);
  void handle_reply(Connection& connection, std::string_view message);
  void handle_probe_reply();
  void handle_close(Connection& connection);

  ChannelNetwork& network_;
  NetworkAddress address_;
  PeerTimeouts timeouts_;
  std::atomic<bool> is_bypassed_ = false;
  std::atomic<TimePoint> next_probe_time_;
  std::atomic<TimePoint> last_probe_time_;
  std::atomic<TimePoint> last_reply_time_;
  std::atomic<TimePoint> stall_end_time_;
  std::atomic<TimePoint> loading_end_time_;
  mutable std::mutex mutex_;
  /// Also carries the probes.
  Connection foreground_{PeerService::kCache};
  Connection background_{PeerService::kBackgroundCache};
  std::uint64_t last_request_id_ = 0;
  /// When each unanswered probe was sent, oldest first.
  std::deque<TimePoint> probe_times_;
  PeerRanking ranking_;
};

}  // namespace fenceline
