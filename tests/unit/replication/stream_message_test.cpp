#include <boost/asio/io_context.hpp>

#include "replication/quota_messages.h"
#include "replication/stream_publisher.h"
#include "replication/stream_subscriber.h"
#include "support/memory_network.h"
#include "support/memory_object_store.h"
#include "support/property.h"

namespace fenceline {
namespace {

/// A publisher with one subscriber, whose cache has no other source.
struct Stream {
  Stream() {
    network.add_service(PeerService::kLogStream, [this](const std::shared_ptr<Channel>& channel) {
      return ChannelHandlers{[this, channel](std::string_view bytes) {
        proto::FollowerReport report;
        RC_ASSERT(report.ParseFromString(bytes));
        publisher.handle_report(channel, report);
      }};
    });
    subscriber.open_stream("primary:1");
  }

  void deliver_messages() {
    context.restart();
    context.run();
  }

  void send_report(const proto::FollowerReport& report) {
    subscriber.send_report(report);
    deliver_messages();
  }

  asio::io_context context;
  MemoryNetwork network{context.get_executor()};
  MemoryObjectStore store;
  ObjectCache cache{store, nullptr, {}};
  StreamPublisher publisher;
  std::vector<proto::StreamMessage> received;
  StreamSubscriber subscriber{
      context.get_executor(), network, cache, {}, [this](const auto& message) {
        received.push_back(message);
      }};
};

/// Repeats its content, so that compression changes its size.
StoredObject draw_object() {
  const std::string part = "x" + draw_bytes();
  std::string content;
  for (int count = draw_integer(50); count >= 0; --count) content += part;
  return make_stored_object(draw_reference().id, std::move(content));
}

struct Publication {
  std::vector<StoredObject> objects;
  std::string slot;
};

TEST(StreamMessages, slots_and_objects_round_trip_from_the_reported_slot) {
  check_property([] {
    const std::vector<Publication> publications = draw_list(
        1, 6, [] { return Publication{draw_list(0, 3, draw_object), "x" + draw_bytes()}; });
    // The follower connects before `connection_index` is published, and lacks `first_index` on.
    const std::size_t connection_index = draw_integer(publications.size());
    const std::size_t first_index = draw_integer(connection_index + 1);
    const SlotIndex base_slot = draw_integer<SlotIndex>() / 2;
    proto::FollowerReport report;
    report.set_next_slot(base_slot + first_index);

    Stream stream;
    for (std::size_t index = 0; index < publications.size(); ++index) {
      if (index == connection_index) stream.send_report(report);
      stream.publisher.publish_objects(
          base_slot + index,
          encode_streamed_objects(publications[index].objects, {}, stream.cache.get_memory()));
      stream.publisher.publish_slot(base_slot + index, SharedBytes(publications[index].slot));
    }
    stream.deliver_messages();

    RC_ASSERT(stream.received.size() == publications.size() - first_index);
    for (std::size_t index = first_index; index < publications.size(); ++index) {
      RC_ASSERT(stream.received[index - first_index].slot() == publications[index].slot);
      for (const auto& [reference, bytes] : publications[index].objects)
        RC_ASSERT(stream.cache.get_memory().find_bytes(reference.get_extent()) == bytes);
    }
  });
}

proto::FollowerReport draw_report() {
  proto::FollowerReport report;
  report.set_name(draw_name());
  report.set_peer_address(draw_name());
  report.set_is_candidate(draw_boolean());
  report.set_replay_lsn(draw_integer<std::uint64_t>());
  report.set_oldest_pinned_lsn(draw_integer<std::uint64_t>());
  const auto draw_rate = [] { return draw_integer(100'000) / 7.0; };
  const StoreUsage usage{{draw_rate(),
                          draw_rate(),
                          draw_rate(),
                          {draw_rate(), draw_rate(), draw_rate(), draw_rate()},
                          draw_rate(),
                          {{UserId{draw_integer<std::uint32_t>()}, draw_rate(), draw_rate(),
                            draw_rate(), draw_boolean()}}},
                         {draw_rate(), draw_rate(), draw_rate(), draw_boolean(), draw_boolean(),
                          draw_boolean(), draw_rate()}};
  encode_usage(usage, report);
  RC_ASSERT(decode_usage(report) == usage);
  // A quota would depend on the time in which the activity was reported.
  encode_usage({usage.demand}, report);
  return report;
}

TEST(StreamMessages, reports_round_trip) {
  check_property([] {
    Stream stream;
    for (const proto::FollowerReport& report : draw_list(1, 3, draw_report)) {
      stream.send_report(report);
      const std::vector<ReplicaStatus> replicas = stream.publisher.get_replicas();
      RC_ASSERT(replicas.size() == 1U);
      const ReplicaStatus& status = replicas.front();
      RC_ASSERT(status.name == report.name());
      RC_ASSERT(status.peer_address == report.peer_address());
      RC_ASSERT(status.role ==
                (report.is_candidate() ? ServerRole::kStandby : ServerRole::kReplica));
      RC_ASSERT(status.replay_lsn.value == report.replay_lsn());
      RC_ASSERT(status.oldest_pinned_lsn.value == report.oldest_pinned_lsn());
      RC_ASSERT(status.store_demand == decode_usage(report).demand.lookups);
    }
  });
}

TEST(StreamMessages, heartbeats_round_trip) {
  check_property([] {
    const proto::FollowerReport report = draw_report();
    const double request_limit = 100 + draw_integer(10'000);
    const StoreUsage own_usage{{.lookups = draw_integer(100'000) / 7.0}};
    const auto next_slot = draw_integer<SlotIndex>();
    Stream stream;
    stream.send_report(report);
    QuotaDivider divider(request_limit);
    // The first primary of a database sends the membership without a delay.
    stream.publisher.send_heartbeats(1, divider, own_usage);
    stream.publisher.send_heartbeats(next_slot, divider, own_usage);
    stream.deliver_messages();

    RC_ASSERT(stream.received.size() == 2U);
    RC_ASSERT(stream.received[0].heartbeat().has_membership());
    const auto& addresses = stream.received[0].heartbeat().membership().replica_addresses();
    RC_ASSERT(std::vector(addresses.begin(), addresses.end()) ==
              std::vector(report.is_candidate() ? 0 : 1, report.peer_address()));
    const proto::Heartbeat& heartbeat = stream.received[1].heartbeat();
    const StoreQuota expected =
        QuotaDivider(request_limit)
            .divide_limit(std::array{decode_usage(report).demand, own_usage.demand}, {},
                          Clock::now())
            .front();
    RC_ASSERT(heartbeat.next_slot() == next_slot);
    RC_ASSERT(decode_quota(heartbeat) == expected);
    RC_ASSERT(heartbeat.server_count() == 2U);
    RC_ASSERT(!heartbeat.has_membership());
  });
}

}  // namespace
}  // namespace fenceline
