#include "bench/disturbance/zone_cut.h"

#include <absl/cleanup/cleanup.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <future>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSocketScanInterval = 100ms;
// The toolchain's headers predate these system calls, whose numbers are the same on x86-64 and Arm.
constexpr long kPidfdOpen = 434;
constexpr long kPidfdGetfd = 438;

// The filter of a TCP socket sees a segment from its TCP header on, and drops it by returning 0.
constexpr std::array<sock_filter, 1> kDropAllFilter = {{{BPF_RET | BPF_K, 0, 0, 0}}};
constexpr std::array<sock_filter, 8> kDropDataFilter = {{
    // X = the header's length, which is 4 times the upper half of byte 12.
    {BPF_LD | BPF_B | BPF_ABS, 0, 0, 12},
    {BPF_ALU | BPF_RSH | BPF_K, 0, 0, 4},
    {BPF_ALU | BPF_LSH | BPF_K, 0, 0, 2},
    {BPF_MISC | BPF_TAX, 0, 0, 0},
    {BPF_LD | BPF_W | BPF_LEN, 0, 0, 0},
    {BPF_JMP | BPF_JGT | BPF_X, 0, 1, 0},
    {BPF_RET | BPF_K, 0, 0, 0},
    {BPF_RET | BPF_K, 0, 0, std::numeric_limits<std::uint32_t>::max()},
}};

/// An empty `filter` removes the present one, if any.
Status set_socket_filter(int descriptor, std::span<const sock_filter> filter) {
  const sock_fprog program{static_cast<std::uint16_t>(filter.size()),
                           const_cast<sock_filter*>(filter.data())};
  const int option = filter.empty() ? SO_DETACH_FILTER : SO_ATTACH_FILTER;
  if (setsockopt(descriptor, SOL_SOCKET, option, &program, sizeof(program)) == 0 || errno == ENOENT)
    return {};
  return make_error(ErrorCode::kIoError, "cannot set a socket filter: {}", std::strerror(errno));
}

/// Returns 0 unless `get_address` gives an IP address.
std::uint16_t get_socket_port(int descriptor, int (*get_address)(int, sockaddr*, socklen_t*)) {
  // The port has the same offset in an IPv4 address.
  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
  if (get_address(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) return 0;
  const bool is_ip = address.sin6_family == AF_INET || address.sin6_family == AF_INET6;
  return is_ip ? ntohs(address.sin6_port) : 0;
}

struct ServerSocket {
  /// A duplicate of the server's descriptor.
  int descriptor = -1;
  /// "socket:[INODE]".
  std::string name;
  std::uint16_t local_port = 0;
  /// 0 if it is not connected.
  std::uint16_t remote_port = 0;
};

/// Calls `visit` for each socket of `server` whose name is not in `skipped_names`. A server that
/// has ended has none.
Status visit_sockets(const LocalServer& server, const std::set<std::string>& skipped_names,
                     const std::function<Status(const ServerSocket&)>& visit) {
  const auto make_access_error = [&] {
    return make_error(ErrorCode::kIoError,
                      "--disturbance=half-cut-zone cannot access the sockets of {}: {}; it needs "
                      "Linux 5.6, and root or kernel.yama.ptrace_scope=0",
                      server.name, std::strerror(errno));
  };
  const auto process = static_cast<int>(syscall(kPidfdOpen, server.process_id, 0));
  if (process < 0) return errno == ESRCH ? Status() : make_access_error();
  const absl::Cleanup close_process = [process] { close(process); };
  const auto read_name = [](const std::filesystem::path& path) {
    std::error_code error;
    return std::filesystem::read_symlink(path, error).string();
  };
  std::error_code error;
  for (std::filesystem::directory_iterator
           entry(fmt::format("/proc/{}/fd", server.process_id), error),
       end;
       entry != end; entry.increment(error)) {
    const std::string name = read_name(entry->path());
    if (!name.starts_with("socket:") || skipped_names.contains(name)) continue;
    const auto descriptor =
        static_cast<int>(syscall(kPidfdGetfd, process, std::stoi(entry->path().filename()), 0));
    if (descriptor < 0 && (errno == EBADF || errno == ESRCH)) continue;
    if (descriptor < 0) return make_access_error();
    const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
    // The server may have reused the descriptor's number since `name` was read.
    RETURN_IF_ERROR(visit({descriptor, read_name(fmt::format("/proc/self/fd/{}", descriptor)),
                           get_socket_port(descriptor, getsockname),
                           get_socket_port(descriptor, getpeername)}));
  }
  return {};
}

class ZoneCut final : public Disturbance {
 public:
  ZoneCut(const DisturbanceContext& context, std::string zone)
      : context_(context), zone_(std::move(zone)) {}
  ~ZoneCut() override { std::ignore = end_cut(); }

  Status prepare_database() override {
    const auto layout =
        nlohmann::json::parse(std::ifstream(context_.cluster.directory / "cluster.json"));
    for (const nlohmann::json& node : layout.at("nodes")) {
      for (const LocalServer& server : context_.cluster.local_servers) {
        if (server.name == node.at("name").get<std::string>())
          servers_by_peer_port_[node.at("peer_port").get<std::uint16_t>()] = &server;
      }
    }
    // A missing permission then ends the run before its warm-up.
    return remove_filters();
  }

  Status start_disturbance() override {
    for (const LocalServer& server : context_.cluster.local_servers) {
      if (server.zone == zone_ && server.replica_number > 0)
        context_.measurement.get_record().faulty_replicas.push_back(server.replica_number);
    }
    scans_ = std::async(std::launch::async, [this] { return repeat_scans(); });
    return {};
  }

  Status stop_disturbance() override { return end_cut(); }

 private:
  bool is_across_cut(const LocalServer& first, const LocalServer& second) const {
    return (first.zone == zone_) != (second.zone == zone_);
  }

  Status repeat_scans() {
    for (; !is_stopped_; std::this_thread::sleep_for(kSocketScanInterval)) {
      for (const LocalServer& server : context_.cluster.local_servers) {
        RETURN_IF_ERROR(visit_sockets(server, classified_names_, [&](const ServerSocket& socket) {
          return filter_socket(server, socket);
        }));
      }
    }
    return {};
  }

  /// Leaves `socket` to a later scan if its other end is not known yet.
  Status filter_socket(const LocalServer& server, const ServerSocket& socket) {
    std::span<const sock_filter> filter;
    if (!servers_by_peer_port_.contains(socket.local_port)) {
      if (socket.remote_port == 0) return {};
      if (const auto peer = servers_by_peer_port_.find(socket.remote_port);
          peer != servers_by_peer_port_.end()) {
        connecting_servers_[{socket.local_port, socket.remote_port}] = &server;
        if (is_across_cut(server, *peer->second)) filter = kDropAllFilter;
      }
    } else if (socket.remote_port == 0) {
      // Each socket that this listener accepts inherits its filter.
      filter = kDropDataFilter;
    } else {
      const auto peer = connecting_servers_.extract({socket.remote_port, socket.local_port});
      if (peer.empty()) return {};
      if (is_across_cut(server, *peer.mapped())) filter = kDropAllFilter;
    }
    classified_names_.insert(socket.name);
    return set_socket_filter(socket.descriptor, filter);
  }

  Status remove_filters() const {
    const auto remove_filter = [](const ServerSocket& socket) {
      return socket.local_port == 0 ? Status() : set_socket_filter(socket.descriptor, {});
    };
    for (const LocalServer& server : context_.cluster.local_servers)
      RETURN_IF_ERROR(visit_sockets(server, {}, remove_filter));
    return {};
  }

  Status end_cut() {
    if (!scans_.valid()) return {};
    is_stopped_ = true;
    const Status status = scans_.get();
    RETURN_IF_ERROR(remove_filters());
    // The first pass misses a socket that inherited a filter, but was not yet accepted.
    std::this_thread::sleep_for(kSocketScanInterval);
    RETURN_IF_ERROR(remove_filters());
    return status;
  }

  DisturbanceContext context_;
  std::string zone_;
  std::map<std::uint16_t, const LocalServer*> servers_by_peer_port_;
  /// By a connection's source and destination port, until its accepted socket is classified.
  std::map<std::pair<std::uint16_t, std::uint16_t>, const LocalServer*> connecting_servers_;
  std::set<std::string> classified_names_;
  std::atomic<bool> is_stopped_ = false;
  std::future<Status> scans_;
};

}  // namespace

std::unique_ptr<Disturbance> make_zone_cut(const DisturbanceContext& context, std::string zone) {
  return std::make_unique<ZoneCut>(context, std::move(zone));
}

}  // namespace fenceline::bench
