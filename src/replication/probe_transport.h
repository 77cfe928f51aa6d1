#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "replication/probe_messages.pb.h"
#include "rpc/peer_network.h"

namespace fenceline {

/// Carries the probes of a `StalenessTracker` and their answers. Use it only on its executor's
/// thread, which also runs its handlers. Stop that executor before destroying this.
class ProbeTransport {
 public:
  using AnswerHandler = std::function<void(const std::string&, const proto::PositionAnswer&)>;
  using ProbeHandler = std::function<proto::PositionAnswer(const proto::PositionProbe&)>;

  /// `on_answer` receives the address that was probed, and its answer.
  ProbeTransport(Executor executor, ChannelNetwork& network, AnswerHandler on_answer)
      : executor_(std::move(executor)), network_(network), on_answer_(std::move(on_answer)) {}

  /// Starts to answer the probes of other servers.
  void serve_probes(ProbeHandler on_probe);
  /// Connects if necessary. Drops `probe` if the last connection to `address` has just failed.
  void send_probe(const std::string& address, const proto::PositionProbe& probe);

 private:
  struct Connection {
    std::shared_ptr<Channel> channel;
    /// The connection is replaced at this time, which each answer postpones.
    Deadline deadline;
  };

  std::shared_ptr<Connection> open_connection(const std::string& address);

  const Executor executor_;
  ChannelNetwork& network_;
  const AnswerHandler on_answer_;
  std::map<std::string, std::shared_ptr<Connection>> connections_;
};

}  // namespace fenceline
