#include "cli/cluster_layout.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "common/cryptography.h"

namespace fenceline {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeLayout, name, is_candidate, sql_port, peer_port, http_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, host, password, store_profile, store_port,
                                   server_arguments, nodes, store_endpoint)

namespace {

namespace ip = boost::asio::ip;

constexpr std::string_view kLayoutFileName = "cluster.json";

/// Finds free ports outside the range that the kernel assigns to outgoing connections, so that they
/// are still free when a node restarts.
class PortAllocator {
 public:
  explicit PortAllocator(ip::address address) : address_(std::move(address)) {
    std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_outgoing_port_ >>
        last_outgoing_port_;
  }

  /// Returns false if `port` is in use or already claimed.
  bool claim_port(std::uint16_t port) {
    ip::tcp::acceptor acceptor(context_, ip::tcp::endpoint(address_, port).protocol());
    acceptor.set_option(ip::tcp::acceptor::reuse_address(true));
    boost::system::error_code error;
    acceptor.bind({address_, port}, error);
    return !error && claimed_ports_.insert(port).second;
  }

  std::uint16_t allocate_port(std::uint16_t preferred_port) {
    if (preferred_port != 0 && claim_port(preferred_port)) return preferred_port;
    // The kernel's range may leave no port.
    constexpr int kMaxAttemptCount = 1000;
    std::uniform_int_distribution<std::uint16_t> distribution(20000, 65535);
    for (int attempt = 0;; ++attempt) {
      const std::uint16_t port = distribution(random_);
      const bool is_outgoing = port >= first_outgoing_port_ && port <= last_outgoing_port_;
      if ((!is_outgoing || attempt >= kMaxAttemptCount) && claim_port(port)) return port;
    }
  }

 private:
  ip::address address_;
  int first_outgoing_port_ = 32768;
  int last_outgoing_port_ = 60999;
  boost::asio::io_context context_;
  std::random_device random_;
  std::set<std::uint16_t> claimed_ports_;
};

Result<std::vector<NodeLayout>> create_nodes(const ClusterOptions& options, PortAllocator& ports) {
  const std::size_t candidate_count = options.standby_count + 1;
  std::vector<NodeLayout> nodes;
  for (std::size_t index = 0; index < candidate_count + options.replica_count; ++index) {
    const bool is_candidate = index < candidate_count;
    const std::size_t port = options.base_port + index;
    if (!std::in_range<std::uint16_t>(port) ||
        !ports.claim_port(static_cast<std::uint16_t>(port))) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot listen on {}:{}; choose another --base-port", options.host, port);
    }
    nodes.push_back({is_candidate ? fmt::format("candidate-{}", index + 1)
                                  : fmt::format("replica-{}", index - candidate_count + 1),
                     is_candidate, static_cast<std::uint16_t>(port)});
  }
  return nodes;
}

}  // namespace

Result<ClusterLayout> read_cluster_layout(const std::filesystem::path& directory) {
  std::ifstream file(directory / kLayoutFileName);
  if (!file) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster; run `fenceline cluster up`",
                      directory.string());
  }
  return nlohmann::json::parse(file).get<ClusterLayout>();
}

Result<ClusterLayout> write_cluster_layout(const std::filesystem::path& directory,
                                           const ClusterOptions& options) {
  boost::system::error_code error;
  const ip::address_v4 address = ip::make_address_v4(options.host, error);
  if (error || !address.is_loopback()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--host {} is not an IPv4 loopback address", options.host);
  }
  const ClusterLayout previous = read_cluster_layout(directory).value_or(
      ClusterLayout{.password = absl::BytesToHexString(generate_random_bytes(12))});
  ClusterLayout layout{options.host, previous.password, options.store_profile, 0,
                       options.server_arguments};
  layout.store_endpoint = options.store_endpoint;
  PortAllocator ports(address);
  ASSIGN_OR_RETURN(layout.nodes, create_nodes(options, ports));
  layout.store_port = ports.allocate_port(previous.store_port);
  for (NodeLayout& node : layout.nodes) {
    const auto match = std::ranges::find(previous.nodes, node.name, &NodeLayout::name);
    const NodeLayout previous_node = match == previous.nodes.end() ? NodeLayout() : *match;
    node.peer_port = ports.allocate_port(previous_node.peer_port);
    node.http_port = ports.allocate_port(previous_node.http_port);
  }

  // The file holds the only copy of the password: restrict it first, and replace it atomically.
  std::filesystem::create_directories(directory);
  const std::filesystem::path temporary_path = directory / "cluster.json.new";
  std::ofstream file(temporary_path);
  using std::filesystem::perms;
  std::filesystem::permissions(temporary_path, perms::owner_read | perms::owner_write);
  if (!(file << nlohmann::json(layout).dump(2) << std::endl)) {
    return make_error(ErrorCode::kIoError, "cannot write {}", temporary_path.string());
  }
  std::filesystem::rename(temporary_path, directory / kLayoutFileName);
  return layout;
}

}  // namespace fenceline
