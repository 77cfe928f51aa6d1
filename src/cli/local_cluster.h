#pragma once

#include <array>
#include <csignal>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>

#include "cli/cluster_layout.h"
#include "cli/process.h"

namespace fenceline {

inline constexpr std::array kStopSignals = {SIGINT, SIGTERM, SIGHUP};

/// A store emulator and servers on loopback, each in its own process. Every call blocks.
class LocalCluster {
 public:
  LocalCluster(const std::filesystem::path& directory, ClusterLayout layout);

  bool has_running_process() const;

  /// Returns once every server answers and one is the primary. On failure, nothing keeps running.
  /// Fails once one of `kStopSignals` is pending, so the caller should block them.
  [[nodiscard]] Status start_all() const;

  /// Starts one server, or the emulator if `name` is "store". Returns once it answers.
  [[nodiscard]] Status start_node(std::string_view name) const;

  /// Starts `count` further replicas with empty caches. Returns once they answer.
  [[nodiscard]] Status add_replicas(std::size_t count) const;

  /// Asks the primary to step down, and returns the name of its successor.
  [[nodiscard]] Result<std::string> switch_primary() const;

  void stop_all() const;

  nlohmann::json fetch_status() const;

 private:
  BackgroundProcess get_process(std::string_view name) const;
  bool has_emulator() const { return layout_.store_endpoint.empty(); }
  std::string get_store_endpoint() const;
  /// Contains the admin secret.
  std::string get_admin_url() const;
  std::string get_url(std::uint16_t port) const;
  std::string format_dsn(std::span<const NodeLayout> nodes) const;
  ProcessCommand make_server_command(const NodeLayout& node) const;
  std::string fetch_role(const NodeLayout& node) const;
  const NodeLayout* find_primary() const;
  Status start_store() const;
  Status start_servers(std::span<const NodeLayout> nodes) const;
  Status wait_for_url(std::string_view name, const std::string& url) const;

  std::filesystem::path directory_;
  ClusterLayout layout_;
};

}  // namespace fenceline
