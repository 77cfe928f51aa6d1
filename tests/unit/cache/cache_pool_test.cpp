#include "cache/cache_pool.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <future>

#include "cache/extent_request.h"
#include "cache/object_cache.h"
#include "cache/peer_messages.pb.h"
#include "cache/peer_server.h"
#include "common/concurrency.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"
#include "support/waiting.h"
#include "test_objects.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kObjectCount = 120;
const std::string kSecret(32, 's');

Task<Result<SharedBytes>> return_result(Result<SharedBytes> result) { co_return result; }

Task<Status> store_read_result(Task<Result<SharedBytes>> read, Result<SharedBytes>& result) {
  result = co_await std::move(read);
  co_return Status();
}

/// One server's cache on a loopback socket. It has its own copy of the store, to count its reads.
struct Node {
  explicit Node(const PeerTimeouts& timeouts, const std::string& secret = kSecret,
                std::uint16_t port = 0)
      : network(loop.get_executor(), secret), cache(store, &network, {.peer_timeouts = timeouts}) {
    for (std::uint32_t index = 0; index < kObjectCount; ++index) {
      store.put_object(make_test_object(index));
    }
    const auto answer = [this](const std::string& body, RequestOptions options) {
      first_context.set(options);
      ++served_count;
      return forced_reply ? return_result(*forced_reply)
                          : cache.answer_extent_request(body, options);
    };
    serve_peers(network, {{PeerRequestKind::kExtent, answer}}, pool);
    address = {"127.0.0.1", expect_ok(network.listen({"127.0.0.1", port}))};
  }
  ~Node() { loop.stop(); }

  void set_members(const std::vector<PoolMember>& members) { pool.set_members(members, {address}); }

  /// Replaces the answer to every peer's request.
  void force_reply(std::optional<Result<SharedBytes>> reply) {
    asio::post(loop.get_executor(), asio::use_future([&] { forced_reply = reply; })).get();
  }

  Result<SharedBytes> read_object(std::uint32_t index) {
    const Extent extent = make_test_object(index).reference.get_extent();
    return block_on(loop.get_executor(), read_extent(extent));
  }

  Result<SharedBytes> read_placed_object(std::uint32_t index, const Placement& placement) {
    const Extent extent = make_test_object(index).reference.get_extent();
    return block_on(loop.get_executor(), cache.read_extent(extent, placement, {}));
  }

  Task<Result<SharedBytes>> read_extent(const Extent& extent, RequestOptions options = {}) {
    return cache.read_extent(extent, get_default_placement(extent), options);
  }

  /// Reads all objects concurrently, and checks their bytes.
  void read_all_objects() {
    std::vector<Task<Result<SharedBytes>>> reads;
    std::vector<SharedBytes> expected;
    for (std::uint32_t index = 0; index < kObjectCount; ++index) {
      const StoredObject object = make_test_object(index);
      reads.push_back(read_extent(object.reference.get_extent()));
      expected.push_back(object.bytes);
    }
    EXPECT_TRUE(expect_ok(block_on(loop.get_executor(),
                                   await_all(std::move(reads), kObjectCount))) == expected);
  }

  EventLoop loop{"node"};
  MemoryObjectStore store;
  PeerNetwork network;
  ObjectCache cache;
  CachePool& pool = cache.get_pool();
  NetworkAddress address;
  std::atomic<std::size_t> served_count = 0;
  AsyncValue<ReadContext> first_context;
  std::optional<Result<SharedBytes>> forced_reply;
};

/// With these, a healthy owner on a loaded test machine is not bypassed.
constexpr PeerTimeouts kLongTimeouts{
    .probe_timeout = 30s, .request_timeout = 60s, .min_hedge_delay = 30s};
/// A late request is hedged, but a silent owner is not bypassed.
constexpr PeerTimeouts kHedgingTimeouts{.probe_timeout = 30s, .request_timeout = 60s};

class CachePoolTest : public testing::Test {
 protected:
  CachePoolTest() {
    // Creates the logger before any thread does: ThreadSanitizer cannot see spdlog's own guard.
    spdlog::default_logger();
  }

  void start_nodes(std::size_t count, const PeerTimeouts& options = kLongTimeouts) {
    for (std::size_t i = 0; i < count; ++i) nodes_.push_back(std::make_unique<Node>(options));
    publish_members();
  }

  void publish_members() {
    std::vector<PoolMember> members;
    for (const auto& node : nodes_) members.push_back({node->address});
    for (const auto& node : nodes_) node->pool.set_members(members, {node->address});
  }

  /// Starts two nodes, of which node 1 owns every extent as far as node 0 knows.
  void start_client_and_owner(const PeerTimeouts& options = kLongTimeouts) {
    start_nodes(2, options);
    nodes_[0]->set_members({{nodes_[1]->address}});
  }

  bool is_served_by_owner() {
    const Extent extent = make_test_object(0).reference.get_extent();
    proto::ExtentRequest request;
    encode_reference({extent.object, extent.size, extent.checksum}, *request.mutable_extent());
    Node& client = *nodes_[0];
    return block_on(client.loop.get_executor(),
                    client.pool.ask_owner({}, {.body = request.SerializeAsString()}))
        .has_value();
  }

  /// Node 0 reads an object of which nodes 1 and 2 are the owners. Node 1 is in its zone.
  Result<SharedBytes> read_from_owners(std::uint32_t index, std::size_t copy_count) {
    const std::vector<PoolMember> members = {
        {nodes_[0]->address, "a"}, {nodes_[1]->address, "a"}, {nodes_[2]->address, "b"}};
    Node& client = *nodes_[0];
    client.pool.set_members(members, members[0]);
    return client.read_placed_object(index, make_placement(copy_count));
  }

  Placement make_placement(std::size_t copy_count) const {
    return {0,
            {compute_member_id(nodes_[1]->address), compute_member_id(nodes_[2]->address)},
            copy_count};
  }

  void read_on_all_nodes() {
    std::vector<std::future<void>> readers;
    for (const auto& node : nodes_) {
      readers.push_back(std::async(std::launch::async, &Node::read_all_objects, node.get()));
    }
    for (auto& reader : readers) reader.get();
  }

  std::size_t count_store_reads() const {
    std::size_t count = 0;
    for (const auto& node : nodes_) count += node->store.get_read_count();
    return count;
  }

  std::vector<std::unique_ptr<Node>> nodes_;
};

TEST_F(CachePoolTest, reads_each_object_from_store_once_when_all_nodes_start_cold) {
  start_nodes(4);
  read_on_all_nodes();
  read_on_all_nodes();
  EXPECT_EQ(count_store_reads(), kObjectCount);
  for (const auto& node : nodes_) EXPECT_GT(node->store.get_read_count(), 0);
}

TEST_F(CachePoolTest, moves_ownership_only_to_node_that_joins) {
  start_nodes(3);
  read_on_all_nodes();
  start_nodes(1);
  read_on_all_nodes();
  EXPECT_EQ(count_store_reads(), kObjectCount + nodes_[3]->store.get_read_count());
}

TEST_F(CachePoolTest, waits_for_owner_whose_store_read_is_slow_and_merges_requests_to_it) {
  start_client_and_owner();
  const AsyncValue<Status> release;
  nodes_[1]->store.before_read = [release] { return release.wait(); };
  Node& client = *nodes_[0];
  for (int index = 0; index < 5; ++index) {
    const RequestOptions options{.deadline = make_deadline(50ms)};
    const Extent extent = make_test_object(0).reference.get_extent();
    EXPECT_FALSE(block_on(client.loop.get_executor(), client.read_extent(extent, options)));
  }
  wait_until([&] { return nodes_[1]->served_count > 0; });
  EXPECT_EQ(nodes_[1]->served_count, 1);
  release.set({});
  EXPECT_EQ(expect_ok(client.read_object(0)), make_test_object(0).bytes);
  EXPECT_EQ(client.store.get_read_count(), 0);
}

TEST_F(CachePoolTest, prefers_the_nearest_copy_and_then_the_next_available_owner) {
  start_nodes(4);
  const std::vector<PoolMember> members = {{nodes_[0]->address, "a"},
                                           {nodes_[1]->address, "b"},
                                           {nodes_[2]->address, "a"},
                                           {nodes_[3]->address, "c"}};
  Node& client = *nodes_[0];
  client.pool.set_members(members, members[0]);
  const MemberIds owners = make_placement(1).owners;
  const auto read_object = [&](std::uint32_t index, std::size_t copy_count) {
    expect_ok(client.read_placed_object(index, {index, owners, copy_count}));
  };
  for (std::uint32_t index = 0; index < 30; ++index) read_object(index, index < 10 ? 1 : 2);
  EXPECT_EQ(nodes_[1]->served_count, 10);
  EXPECT_EQ(nodes_[2]->served_count, 20);
  nodes_[1].reset();
  for (std::uint32_t index = 30; index < 40; ++index) read_object(index, 1);
  EXPECT_EQ(nodes_[2]->served_count, 30);
  EXPECT_EQ(nodes_[3]->served_count, 0);
}

TEST_F(CachePoolTest, hedges_to_the_second_copy_and_demotes_a_frozen_owner_until_it_resumes) {
  start_nodes(3, kHedgingTimeouts);
  std::promise<void> resume;
  asio::post(nodes_[1]->loop.get_executor(), [future = resume.get_future()] { future.wait(); });
  for (std::uint32_t index = 0; index < 2; ++index)
    EXPECT_EQ(expect_ok(read_from_owners(index, 2)), make_test_object(index).bytes);
  EXPECT_EQ(nodes_[0]->store.get_read_count(), 0);
  wait_until([&] {
    expect_ok(read_from_owners(0, 2));
    return nodes_[0]->pool.find_owner(make_placement(2)) == compute_member_id(nodes_[2]->address);
  });
  resume.set_value();
  wait_until([&] {
    return nodes_[0]->pool.find_owner(make_placement(2)) == compute_member_id(nodes_[1]->address);
  });
}

TEST_F(CachePoolTest, cancels_the_request_that_loses_a_race) {
  start_nodes(3, kHedgingTimeouts);
  const AsyncValue<Status> release;
  nodes_[1]->store.before_read = [release] { return release.wait(); };
  EXPECT_EQ(expect_ok(read_from_owners(0, 2)), make_test_object(0).bytes);
  const ReadContext loser = run_to_completion(nodes_[1]->first_context.wait());
  const ReadContext winner = run_to_completion(nodes_[2]->first_context.wait());
  wait_until([&] { return loser.is_abandoned(); });
  EXPECT_FALSE(winner.is_abandoned());
  EXPECT_EQ(winner.spare_attempt_count, loser.spare_attempt_count - 1);
  release.set({});
}

TEST_F(CachePoolTest, asks_no_second_owner_without_a_spare_attempt) {
  start_nodes(3);
  expect_ok(read_from_owners(0, 2));
  nodes_[1]->force_reply(make_error(ErrorCode::kUnavailable, "cannot reach the store"));
  const Extent extent = make_test_object(1).reference.get_extent();
  const PeerRequest request{.context = {.spare_attempt_count = 0},
                            .body = encode_extent_request(extent)};
  Node& client = *nodes_[0];
  EXPECT_FALSE(
      block_on(client.loop.get_executor(), client.pool.ask_owner(make_placement(2), request)));
  EXPECT_EQ(nodes_[2]->served_count, 0);
}

TEST_F(CachePoolTest, starts_no_read_that_is_abandoned_or_has_expired) {
  start_nodes(1);
  const ReadContext abandoned{.account = std::make_shared<ReadAccount>()};
  abandoned.account->abandon();
  Node& node = *nodes_[0];
  const Extent extent = make_test_object(0).reference.get_extent();
  for (const ReadContext& context : {abandoned, ReadContext{.deadline = Clock::now()}}) {
    EXPECT_EQ(get_error_code(block_on(node.loop.get_executor(), node.read_extent(extent, context))),
              ErrorCode::kTimeout);
  }
  expect_ok(node.read_object(1));
  EXPECT_EQ(node.store.get_read_count(), 1);
}

TEST_F(CachePoolTest, repeats_a_shared_read_that_the_quota_of_another_user_has_refused) {
  start_nodes(1);
  Node& node = *nodes_[0];
  node.store.before_read = [&node] {
    const bool is_refused = node.store.take_users().contains(UserId{1});
    return make_ready_task(is_refused ? make_error(ErrorCode::kThrottled, "no quota") : Status());
  };
  const Extent extent = make_test_object(0).reference.get_extent();
  std::array<Result<SharedBytes>, 3> results;
  const auto read = [&](std::size_t index) {
    return store_read_result(node.read_extent(extent, {.user = UserId{index < 2 ? 1U : 2U}}),
                             results[index]);
  };
  expect_ok(block_on(node.loop.get_executor(), run_concurrently(results.size(), 3, read)));
  EXPECT_EQ(get_error_code(results[0]), ErrorCode::kThrottled);
  EXPECT_EQ(get_error_code(results[1]), ErrorCode::kThrottled);
  EXPECT_EQ(expect_ok(results[2]), make_test_object(0).bytes);
  EXPECT_EQ(node.store.get_read_count(), 2);
}

TEST_F(CachePoolTest, prefers_a_distant_copy_to_a_near_one_that_is_still_loading) {
  start_nodes(3);
  nodes_[1]->pool.set_loading(true);
  expect_ok(read_from_owners(0, 2));
  EXPECT_EQ(nodes_[0]->pool.find_owner(make_placement(2)), compute_member_id(nodes_[2]->address));
  EXPECT_EQ(nodes_[0]->pool.find_owner(make_placement(1)), compute_member_id(nodes_[1]->address));
}

TEST_F(CachePoolTest, sends_no_duplicate_of_a_late_request_to_an_owner_that_is_loading) {
  start_nodes(3, kHedgingTimeouts);
  nodes_[1]->pool.set_loading(true);
  const TimePoint start_time = Clock::now();
  expect_ok(read_from_owners(0, 1));
  nodes_[2]->store.before_read = []() -> Task<Status> {
    co_await sleep_for(50ms);
    co_return Status();
  };
  expect_ok(read_from_owners(1, 2));
  // On a slow machine, node 2 reports a stall or the state of node 1 expires.
  if (Clock::now() - start_time >= 300ms) GTEST_SKIP() << "the test was stalled";
  EXPECT_EQ(nodes_[1]->served_count, 1);
}

TEST_F(CachePoolTest, asks_the_second_copy_if_the_first_owner_is_out_of_quota) {
  start_nodes(3);
  nodes_[1]->force_reply(make_error(ErrorCode::kThrottled, "the quota is used"));
  EXPECT_EQ(expect_ok(read_from_owners(0, 2)), make_test_object(0).bytes);
  EXPECT_EQ(get_error_code(read_from_owners(1, 1)), ErrorCode::kThrottled);
}

TEST_F(CachePoolTest, asks_the_next_owner_for_misses_of_an_owner_whose_store_is_stalled) {
  start_nodes(3, kHedgingTimeouts);
  expect_ok(read_from_owners(0, 1));
  const AsyncValue<Status> release;
  nodes_[1]->store.before_read = [release] { return release.wait(); };
  EXPECT_EQ(expect_ok(read_from_owners(1, 1)), make_test_object(1).bytes);
  EXPECT_EQ(nodes_[2]->store.get_read_count(), 1);
  const Extent extent = make_test_object(3).reference.get_extent();
  const PeerRequest request{.body = encode_extent_request(extent)};
  const MemberId stalled = compute_member_id(nodes_[1]->address);
  EXPECT_FALSE(
      block_on(nodes_[0]->loop.get_executor(), nodes_[0]->pool.ask_member(stalled, request)));
  // The stalled owner's own misses go there too, and its cached data stays in use.
  EXPECT_EQ(expect_ok(nodes_[1]->read_placed_object(2, make_placement(1))),
            make_test_object(2).bytes);
  EXPECT_EQ(nodes_[2]->store.get_read_count(), 2);
  EXPECT_EQ(nodes_[0]->pool.find_owner(make_placement(1)), compute_member_id(nodes_[1]->address));
  release.set({});
}

TEST_F(CachePoolTest, gives_extents_with_one_placement_to_one_owner) {
  start_nodes(4);
  for (std::uint32_t index = 0; index < kObjectCount; ++index) {
    Node& node = *nodes_[index % nodes_.size()];
    const Extent extent = make_test_object(index).reference.get_extent();
    expect_ok(block_on(node.loop.get_executor(), node.cache.read_extent(extent, Placement{7}, {})));
  }
  const auto get_read_count = [](const auto& node) { return node->store.get_read_count(); };
  EXPECT_EQ(std::ranges::count(nodes_, kObjectCount, get_read_count), 1);
}

TEST_F(CachePoolTest, serves_nodes_that_disagree_on_owner) {
  start_client_and_owner();
  nodes_[1]->set_members({{nodes_[0]->address}});
  read_on_all_nodes();
}

TEST_F(CachePoolTest, bypasses_dead_owner_until_it_restarts) {
  start_client_and_owner();
  ASSERT_TRUE(is_served_by_owner());
  const std::uint16_t port = nodes_[1]->address.port;
  nodes_[1].reset();
  nodes_[0]->read_all_objects();
  nodes_[1] = std::make_unique<Node>(kLongTimeouts, kSecret, port);
  wait_until([&] { return is_served_by_owner(); });
}

TEST_F(CachePoolTest, bypasses_paused_owner_and_sends_it_no_read_until_it_resumes) {
  start_client_and_owner({});
  wait_until([&] { return is_served_by_owner(); });
  std::promise<void> resume;
  asio::post(nodes_[1]->loop.get_executor(), [future = resume.get_future()] { future.wait(); });
  const std::size_t served_count = nodes_[1]->served_count;
  expect_ok(nodes_[0]->read_object(1));
  // Longer than the interval between the probes of a bypassed owner.
  for (const Deadline end = make_deadline(1500ms); Clock::now() < end;) {
    ASSERT_FALSE(is_served_by_owner());
  }
  nodes_[0]->read_all_objects();
  resume.set_value();
  wait_until([&] { return is_served_by_owner(); });
  EXPECT_LT(nodes_[1]->served_count - served_count, 10);
}

TEST_F(CachePoolTest, ends_all_lookups_of_an_owner_once_one_finds_it_silent) {
  start_nodes(2);
  nodes_[1]->loop.stop();
  const auto client =
      std::make_shared<PeerClient>(nodes_[0]->network, nodes_[1]->address, PeerTimeouts());
  const PeerClient::PendingRequest first = client->start_request({});
  const PeerClient::PendingRequest second = client->start_request({});
  EXPECT_FALSE(block_on(nodes_[0]->loop.get_executor(),
                        PeerClient::finish_request(client, first, {}, kNoDeadline)));
  EXPECT_TRUE(second.reply.is_set());
}

TEST_F(CachePoolTest, scan_does_not_bypass_owner_after_one_probe_timeout) {
  start_client_and_owner({.probe_timeout = 300ms, .request_timeout = 60s});
  wait_until([&] { return is_served_by_owner(); });
  asio::post(nodes_[1]->loop.get_executor(), [] { std::this_thread::sleep_for(900ms); });
  const Extent extent = make_test_object(1).reference.get_extent();
  Node& client = *nodes_[0];
  expect_ok(
      block_on(client.loop.get_executor(), client.read_extent(extent, {RequestClass::kScan})));
  EXPECT_EQ(client.store.get_read_count(), 0);
}

TEST_F(CachePoolTest, bypasses_owner_that_returns_corrupt_bytes) {
  start_client_and_owner();
  nodes_[1]->force_reply(make_test_object(kObjectCount).bytes);
  nodes_[0]->read_all_objects();
  EXPECT_EQ(nodes_[0]->store.get_read_count(), kObjectCount);
  nodes_[1]->force_reply(std::nullopt);
  wait_until([&] { return is_served_by_owner(); });
}

TEST_F(CachePoolTest, bypasses_node_of_other_database) {
  start_nodes(1);
  nodes_.push_back(std::make_unique<Node>(kLongTimeouts, std::string(32, 'x')));
  publish_members();
  read_on_all_nodes();
  EXPECT_EQ(nodes_[0]->served_count + nodes_[1]->served_count, 0);
}

TEST_F(CachePoolTest, reads_store_itself_if_owner_cannot) {
  start_client_and_owner();
  nodes_[1]->force_reply(make_error(ErrorCode::kUnavailable, "cannot reach the store"));
  nodes_[0]->read_all_objects();
}

TEST_F(CachePoolTest, does_not_add_to_overload_that_owner_reports) {
  start_client_and_owner();
  nodes_[1]->force_reply(make_error(ErrorCode::kThrottled, "the quota is used"));
  EXPECT_EQ(get_error_code(nodes_[0]->read_object(0)), ErrorCode::kThrottled);
  EXPECT_EQ(count_store_reads(), 0);
}

TEST_F(CachePoolTest, returns_right_bytes_while_membership_changes) {
  start_nodes(4);
  const std::jthread publisher([&](const std::stop_token& stop) {
    for (std::minstd_rand random; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      Node& node = *nodes_[random() % 4];
      node.set_members({{nodes_[random() % 2]->address}, {nodes_[2 + random() % 2]->address}});
    }
  });
  for (int round = 0; round < 30; ++round) read_on_all_nodes();
}

}  // namespace
}  // namespace fenceline
