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
#include "common/file.h"

namespace fenceline {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeLayout, name, is_candidate, sql_port, peer_port,
                                                http_port, zone)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoreSecrets, candidate, replica, admin)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterLayout, host, password, store_profile,
                                                store_port, server_arguments, nodes, store_endpoint,
                                                store_secrets, zone_count)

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

std::string generate_secret() { return absl::BytesToHexString(generate_random_bytes(12)); }

StoreSecrets choose_store_secrets(const StoreSecrets& previous) {
  const auto choose_secret = [&](const char* variable, std::string StoreSecrets::* member) {
    const char* value = std::getenv(variable);
    if (value != nullptr && *value != '\0') return std::string(value);
    return previous.*member == StoreSecrets().*member ? generate_secret() : previous.*member;
  };
  return {choose_secret(kCandidateSecretVariable, &StoreSecrets::candidate),
          choose_secret(kReplicaSecretVariable, &StoreSecrets::replica),
          choose_secret(kAdminSecretVariable, &StoreSecrets::admin)};
}

NodeLayout make_node(bool is_candidate, std::size_t index_in_role, std::size_t zone_count,
                     std::uint16_t sql_port) {
  NodeLayout node{fmt::format("{}-{}", is_candidate ? "candidate" : "replica", index_in_role + 1),
                  is_candidate, sql_port};
  if (zone_count > 0) node.zone = fmt::format("zone-{}", index_in_role % zone_count + 1);
  return node;
}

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
    const std::size_t index_in_role = is_candidate ? index : index - candidate_count;
    nodes.push_back(make_node(is_candidate, index_in_role, options.zone_count,
                              static_cast<std::uint16_t>(port)));
  }
  return nodes;
}

}  // namespace

Status save_layout(const std::filesystem::path& directory, const ClusterLayout& layout) {
  // The file holds the only copy of the password: replace it atomically.
  std::filesystem::create_directories(directory);
  const std::filesystem::path temporary_path = directory / "cluster.json.new";
  std::filesystem::remove(temporary_path);
  const File file(temporary_path);
  if (!file.write(0, nlohmann::json(layout).dump(2), "\n") || !file.synchronize()) {
    return make_error(ErrorCode::kIoError, "cannot write {}", temporary_path.string());
  }
  std::filesystem::rename(temporary_path, directory / kLayoutFileName);
  if (File::open_existing(directory).synchronize()) return {};
  return make_error(ErrorCode::kIoError, "cannot synchronize {}", directory.string());
}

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
  const ClusterLayout previous =
      read_cluster_layout(directory).value_or(ClusterLayout{.password = generate_secret()});
  ClusterLayout layout{options.host, previous.password, options.store_profile, 0,
                       options.server_arguments};
  layout.store_endpoint = options.store_endpoint;
  layout.store_secrets = choose_store_secrets(previous.store_secrets);
  layout.zone_count = options.zone_count;
  PortAllocator ports(address);
  ASSIGN_OR_RETURN(layout.nodes, create_nodes(options, ports));
  layout.store_port = ports.allocate_port(previous.store_port);
  for (NodeLayout& node : layout.nodes) {
    const auto match = std::ranges::find(previous.nodes, node.name, &NodeLayout::name);
    const NodeLayout previous_node = match == previous.nodes.end() ? NodeLayout() : *match;
    node.peer_port = ports.allocate_port(previous_node.peer_port);
    node.http_port = ports.allocate_port(previous_node.http_port);
  }

  RETURN_IF_ERROR(save_layout(directory, layout));
  return layout;
}

Status check_free_ports(const ClusterLayout& layout, std::initializer_list<std::uint16_t> ports) {
  PortAllocator allocator(ip::make_address(layout.host));
  for (const std::uint16_t port : ports) {
    if (allocator.claim_port(port)) continue;
    return make_error(ErrorCode::kUnavailable,
                      "another process listens on {}:{}; `cluster up` chooses free ports",
                      layout.host, port);
  }
  return {};
}

Result<ClusterLayout> add_replica_layouts(const std::filesystem::path& directory,
                                          std::size_t count) {
  ASSIGN_OR_RETURN(ClusterLayout layout, read_cluster_layout(directory));
  PortAllocator ports(ip::make_address(layout.host));
  // A server that is down will need its ports again.
  for (const NodeLayout& node : layout.nodes) {
    for (const std::uint16_t port : {node.sql_port, node.peer_port, node.http_port})
      ports.claim_port(port);
  }
  for (; count > 0; --count) {
    const auto index = std::ranges::count(layout.nodes, false, &NodeLayout::is_candidate);
    NodeLayout node = make_node(
        false, static_cast<std::size_t>(index), layout.zone_count,
        ports.allocate_port(static_cast<std::uint16_t>(layout.nodes.back().sql_port + 1)));
    node.peer_port = ports.allocate_port(0);
    node.http_port = ports.allocate_port(0);
    layout.nodes.push_back(std::move(node));
  }
  RETURN_IF_ERROR(save_layout(directory, layout));
  return layout;
}

}  // namespace fenceline
