#include "replication/replication_node.h"

#include <gtest/gtest.h>

#include "support/memory_object_store.h"
#include "support/waiting.h"

namespace fenceline {
namespace {

/// A follower's report arrives at the moment at which the stream service is registered.
class ImmediateFollower final : public ChannelNetwork {
 public:
  void add_service(PeerService service, AcceptHandler accept) override {
    if (service != PeerService::kLogStream) return;
    accept(channel).on_message(proto::FollowerReport().SerializeAsString());
  }

  std::shared_ptr<Channel> connect(const NetworkAddress&, PeerService, ChannelHandlers) override {
    return std::make_shared<SilentChannel>();
  }

  struct SilentChannel final : Channel {
    void send_message(std::string_view, std::string_view) override {}
    void send_shared_message(SharedBytes) override {}
    void close() override { is_closed = true; }
    Executor get_executor() const override { return {}; }

    std::atomic<bool> is_closed = false;
  };

  const std::shared_ptr<SilentChannel> channel = std::make_shared<SilentChannel>();
};

TEST(ReplicationNode, refuses_a_follower_that_reports_during_construction) {
  MemoryObjectStore store;
  ImmediateFollower network;
  ObjectCache cache(store, nullptr, {});
  Catalog catalog(cache);
  AdmissionController admission(100);
  const ReplicationNode node({}, IncarnationId{1},
                             {store, nullptr, network, cache, catalog, admission});
  wait_until([&] { return network.channel->is_closed && node.check_staleness(); });
}

}  // namespace
}  // namespace fenceline
