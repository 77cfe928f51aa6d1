// Measures the cost of a read from a peer, and the store reads that pooling saves.

#include <absl/random/random.h>

#include "cache/object_cache.h"
#include "cache/peer_server.h"
#include "common/checksum.h"
#include "throughput.h"

namespace fenceline {
namespace {

constexpr std::size_t kExtentSize = 30'000;
constexpr std::size_t kThreadCount = 4;

/// Generates each object from its key.
class GeneratedStore final : public ObjectReader {
 public:
  static std::string generate_bytes(std::string key) {
    key.resize(kExtentSize);
    return key;
  }

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions) override {
    ++read_count;
    co_return ObjectContent{SharedBytes(generate_bytes(std::move(key)))};
  }

  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override {
    CO_ASSIGN_OR_RETURN(const ObjectContent content, co_await read_object(key, options));
    co_return content.bytes.slice(range.offset, range.length);
  }

  std::atomic<std::size_t> read_count = 0;
};

struct Node {
  Node(GeneratedStore& store, std::size_t memory_size)
      : cache(store, &network, {.memory_size = memory_size}) {
    serve_peers(
        network,
        {{PeerRequestKind::kExtent, std::bind_front(&ObjectCache::answer_extent_request, &cache)}},
        cache.get_pool());
    address.port = network.listen(address).value();
  }
  ~Node() { loop.stop(); }

  Task<Result<SharedBytes>> read_extent(const Extent& extent) {
    return cache.read_extent(extent, get_default_placement(extent), {});
  }

  EventLoop loop{"peer"};
  PeerNetwork network{loop.get_executor(), std::string(32, 's')};
  ObjectCache cache;
  NetworkAddress address{"127.0.0.1", 0};
};

std::vector<Extent> generate_extents(std::uint32_t count) {
  std::vector<Extent> extents;
  for (std::uint32_t index = 0; index < count; ++index) {
    const ObjectId id{.counter = index, .kind = ObjectKind::kBlock};
    const std::string bytes = GeneratedStore::generate_bytes(format_object_key(id));
    extents.push_back({id, 0, kExtentSize, compute_checksum(bytes)});
  }
  return extents;
}

void measure_peer_reads(Runtime& runtime) {
  const std::vector<Extent> extents = generate_extents(1000);
  GeneratedStore store;
  Node client(store, 0);
  Node owner(store, 1 << 30);
  client.cache.get_pool().set_members(std::array{PoolMember{owner.address}}, {client.address});
  const auto start_read = [&](std::size_t index) {
    return discard_value(client.read_extent(extents[index % extents.size()]));
  };
  measure_throughput(runtime, {"peer read, concurrency=1", 10'000}, start_read);
  measure_throughput(runtime, {"peer read, concurrency=32", 50'000, 1, 32}, start_read);
}

/// Each of 40 nodes can hold 1/125 of the extents, whose popularity follows Zipf's law.
void measure_miss_ratio(Runtime& runtime, bool is_pooled) {
  constexpr std::size_t kNodeCount = 40;
  constexpr std::size_t kReadCount = 400'000;
  const std::vector<Extent> extents = generate_extents(125'000);
  GeneratedStore store;
  std::vector<std::unique_ptr<Node>> nodes;
  std::vector<PoolMember> members;
  for (std::size_t i = 0; i < kNodeCount; ++i) {
    nodes.push_back(std::make_unique<Node>(store, extents.size() / 125 * kExtentSize));
    if (is_pooled) members.push_back({nodes.back()->address});
  }
  for (const auto& node : nodes) node->cache.get_pool().set_members(members, {node->address});
  const auto start_read = [&](std::size_t index) {
    thread_local absl::InsecureBitGen random;
    const Extent& extent = extents[absl::Zipf(random, extents.size() - 1, 1.01)];
    return discard_value(nodes[index % kNodeCount]->read_extent(extent));
  };
  const std::string name = is_pooled ? "pooled" : "private";
  measure_throughput(runtime, {name + ", warm-up", kReadCount, kThreadCount, 8}, start_read);
  store.read_count = 0;
  measure_throughput(runtime, {name, kReadCount, kThreadCount, 8}, start_read);
  fmt::println("{}: {:.3f} store reads per read", name,
               static_cast<double>(store.read_count) / kReadCount);
}

}  // namespace
}  // namespace fenceline

int main() try {
  fenceline::Runtime runtime(fenceline::kThreadCount, 0);
  fenceline::measure_peer_reads(runtime);
  for (const bool is_pooled : {false, true}) fenceline::measure_miss_ratio(runtime, is_pooled);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
