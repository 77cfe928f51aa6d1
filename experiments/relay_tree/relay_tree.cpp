// Compares the primary's direct fan-out with a tree in which followers relay the stream. The
// channels are real; each sender's link is modelled, by delaying its messages.
//
// A tree shortens the delivery of large messages, but adds a hop to small ones, and a relay that
// stalls delays its subtree. The product sends directly; see journal/stream-fan-out.md. Consider a
// tree beyond about 1,000 replicas, or with a link below 1 Gbit/s.
//
// ninja -C build relay_tree_experiment && build/experiments/relay_tree/relay_tree_experiment

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <deque>
#include <latch>

#include "common/clock.h"
#include "common/runtime.h"
#include "rpc/peer_network.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kFollowerCount = 200;
constexpr std::size_t kChunkSize = 64 << 10;
constexpr double kLinkBytesPerSecond = 10e9 / 8;
constexpr Duration kOneWayDelay = 500us;
constexpr Duration kStallDuration = 200ms;
constexpr int kRepetitionCount = 9;

Task<> send_at(TimePoint time, std::shared_ptr<Channel> channel, SharedBytes chunk) {
  co_await sleep_for(time - Clock::now());
  channel->send_shared_message(std::move(chunk));
}

struct Node {
  /// Call it on the first of `loops`.
  void forward_chunk(const SharedBytes& chunk) {
    const std::chrono::duration<double> transfer_time(static_cast<double>(chunk.size()) /
                                                      kLinkBytesPerSecond);
    link_idle_time = std::max(link_idle_time, Clock::now());
    for (const auto& child : children) {
      link_idle_time += std::chrono::duration_cast<Duration>(transfer_time);
      spawn_task(child->get_executor(), send_at(link_idle_time + kOneWayDelay, child, chunk));
    }
  }

  explicit Node(std::size_t thread_count)
      : loops("node", thread_count),
        network(loops.get_executor(0), std::string(32, 's'),
                {{PeerService::kLogStream, loops.get_executors()}}) {}

  EventLoopGroup loops;
  PeerNetwork network;
  std::vector<std::shared_ptr<Channel>> children;
  TimePoint link_idle_time;
  std::size_t received_size = 0;
  TimePoint completion_time;
};

class Tree {
 public:
  explicit Tree(std::size_t fan_out) {
    nodes_.emplace_back(4);
    for (std::size_t index = 0; index < kFollowerCount; ++index) {
      Node& node = nodes_.emplace_back(1);
      const ChannelHandlers handlers{std::bind_front(&Tree::receive_chunk, this, std::ref(node)),
                                     [] {}};
      node.network.add_service(PeerService::kLogStream, [=](const auto&) { return handlers; });
      const NetworkAddress address{"127.0.0.1", node.network.listen({"127.0.0.1", 0}).value()};
      Node& parent = nodes_[index / fan_out];
      parent.children.push_back(
          parent.network.connect(address, PeerService::kLogStream, {[](auto) {}, [] {}}));
    }
  }
  ~Tree() {
    for (Node& node : nodes_) node.loops.stop();
  }

  /// Returns the time until 99% of the followers have the whole message.
  Duration deliver_message(std::size_t size, bool stalls_follower) {
    message_size_ = size;
    std::latch& completions = completions_.emplace_back(kFollowerCount);
    if (stalls_follower)
      asio::post(nodes_[1].loops.get_executor(0),
                 [] { std::this_thread::sleep_for(kStallDuration); });
    const TimePoint start_time = Clock::now();
    asio::post(nodes_[0].loops.get_executor(0), [this, size] {
      for (std::size_t offset = 0; offset < size; offset += kChunkSize)
        nodes_[0].forward_chunk(SharedBytes(std::string(std::min(kChunkSize, size - offset), 'x')));
    });
    completions.wait();
    std::vector<TimePoint> times;
    for (std::size_t index = 1; index < nodes_.size(); ++index)
      times.push_back(nodes_[index].completion_time);
    std::ranges::sort(times);
    return times[kFollowerCount * 99 / 100 - 1] - start_time;
  }

 private:
  void receive_chunk(Node& node, std::string_view chunk) {
    if (!node.children.empty()) node.forward_chunk(SharedBytes(std::string(chunk)));
    if ((node.received_size += chunk.size()) < message_size_) return;
    node.received_size = 0;
    node.completion_time = Clock::now();
    completions_.back().count_down();
  }

  std::size_t message_size_ = 0;
  std::deque<std::latch> completions_;
  /// The first is the primary.
  std::deque<Node> nodes_;
};

void print_delivery_times(Tree& tree, std::size_t size, bool stalls_follower) {
  std::vector<double> times_ms;
  times_ms.reserve(kRepetitionCount);
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition)
    times_ms.push_back(tree.deliver_message(size, stalls_follower) / 1.0ms);
  std::ranges::sort(times_ms);
  fmt::println("  size={} stall={}: {:.1f} ms ({:.1f} to {:.1f})", size, stalls_follower,
               times_ms[kRepetitionCount / 2], times_ms.front(), times_ms.back());
}

}  // namespace
}  // namespace fenceline

int main() {
  using namespace fenceline;
  for (const std::size_t fan_out : {kFollowerCount, std::size_t{14}}) {
    fmt::println("fan_out={}", fan_out);
    Tree tree(fan_out);
    // Completes the handshakes.
    tree.deliver_message(1, false);
    for (const std::size_t size : {20, 10'000, 200'000, 4'000'000})
      print_delivery_times(tree, size, false);
    print_delivery_times(tree, 10'000, true);
  }
}
