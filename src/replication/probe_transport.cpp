#include "replication/probe_transport.h"

#include <boost/asio/post.hpp>

namespace fenceline {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(3);
constexpr Duration kReconnectionDelay = std::chrono::milliseconds(200);

}  // namespace

void ProbeTransport::serve_probes(ProbeHandler on_probe) {
  const auto accept = [executor = executor_,
                       on_probe = std::move(on_probe)](const std::shared_ptr<Channel>& channel) {
    const auto on_message = [=](std::string_view bytes) {
      proto::PositionProbe probe;
      if (!probe.ParseFromString(bytes)) return channel->close();
      asio::post(executor, [=] {
        channel->send_shared_message(SharedBytes(on_probe(probe).SerializeAsString()));
      });
    };
    return ChannelHandlers{on_message, [] {}};
  };
  network_.add_service(PeerService::kPositionProbe, accept);
}

void ProbeTransport::send_probe(const std::string& address, const proto::PositionProbe& probe) {
  // This also ends the connections to former candidates.
  std::erase_if(connections_, [now = Clock::now()](const auto& entry) {
    const auto& [channel, deadline] = *entry.second;
    if (now >= deadline && channel) channel->close();
    return now >= deadline;
  });
  std::shared_ptr<Connection>& connection = connections_[address];
  if (!connection) connection = open_connection(address);
  if (connection->channel)
    connection->channel->send_shared_message(SharedBytes(probe.SerializeAsString()));
}

std::shared_ptr<ProbeTransport::Connection> ProbeTransport::open_connection(
    const std::string& address) {
  const auto connection = std::make_shared<Connection>(nullptr, make_deadline(kAnswerTimeout));
  const Result<NetworkAddress> parsed = parse_network_address(address);
  if (!parsed) return connection;
  const std::weak_ptr weak_connection(connection);
  const auto on_message = [=, this](std::string_view bytes) {
    proto::PositionAnswer answer;
    if (!answer.ParseFromString(bytes)) return;
    asio::post(executor_, [=, this, answer = std::move(answer)] {
      if (const auto open = weak_connection.lock()) open->deadline = make_deadline(kAnswerTimeout);
      on_answer_(address, answer);
    });
  };
  const auto on_close = [=, this] {
    asio::post(executor_, [=] {
      if (const auto closed = weak_connection.lock())
        *closed = {nullptr, make_deadline(kReconnectionDelay)};
    });
  };
  connection->channel =
      network_.connect(*parsed, PeerService::kPositionProbe, {on_message, on_close});
  return connection;
}

}  // namespace fenceline
