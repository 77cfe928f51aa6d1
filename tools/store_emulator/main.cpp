#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "common/resource_limits.h"
#include "common/standard_streams.h"
#include "common/tcp_listener.h"
#include "store_emulator/admin_api.h"
#include "store_emulator/s3_api.h"
#include "store_emulator/s3_operations.h"

namespace fenceline::emulator {
namespace {

struct Options {
  std::filesystem::path directory;
  std::string listen_address = "127.0.0.1:9000";
  std::string profile_name = "s3";
  std::size_t thread_count = std::clamp(read_core_count() / 2, 1UZ, 8UZ);
};

constexpr const char* kCandidateSecretVariable = "FENCELINE_EMULATOR_CANDIDATE_SECRET";
constexpr const char* kReplicaSecretVariable = "FENCELINE_EMULATOR_REPLICA_SECRET";
constexpr const char* kAdminSecretVariable = "FENCELINE_EMULATOR_ADMIN_SECRET";

Account load_account(const std::string& access_key, const char* secret_variable, bool can_write) {
  const char* secret = std::getenv(secret_variable);
  return {access_key, secret != nullptr ? secret : access_key + "-secret", can_write};
}

AdminAccess load_admin_access(const NetworkAddress& address) {
  AdminAccess access;
  if (const char* secret = std::getenv(kAdminSecretVariable)) access.secret = secret;
  if (is_loopback_address(address)) access.loopback_host = address.host;
  return access;
}

Task<HttpReply> handle_request(EmulatorState& state, const AdminAccess& admin_access,
                               HttpRequest& request) {
  std::optional<RequestTarget> target = parse_target(request.target());
  HttpReply reply;
  if (!target) {
    reply.response = make_error_response(
        {http::status::bad_request, "InvalidURI", "the request target is malformed"});
  } else if (target->path.starts_with(kAdminPathPrefix)) {
    reply.response = handle_admin_request(state, admin_access, request, *target);
  } else {
    reply = co_await handle_s3_request(state, request, *std::move(target));
  }
  co_return reply;
}

/// Serves until SIGINT or SIGTERM.
void run_emulator(const Options& options) {
  const Result<NetworkAddress> address = parse_network_address(options.listen_address);
  if (!address) throw std::invalid_argument(address.error().message);
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  raise_file_descriptor_limit();

  umask(S_IRWXG | S_IRWXO);
  std::filesystem::create_directories(options.directory);
  lock_directory(options.directory);
  sync_directory(options.directory / "..");
  const AdminAccess admin_access = load_admin_access(*address);
  const bool has_public_access = admin_access.secret.empty() ||
                                 std::getenv(kCandidateSecretVariable) == nullptr ||
                                 std::getenv(kReplicaSecretVariable) == nullptr;
  const bool is_private = has_public_access && is_loopback_address(*address);
  if (has_public_access && !is_private) {
    fmt::println(stderr, "warning: any client of --listen={} has full access; set {}, {} and {}",
                 options.listen_address, kCandidateSecretVariable, kReplicaSecretVariable,
                 kAdminSecretVariable);
  }
  Runtime runtime(options.thread_count, 0);
  EmulatorState state{.accounts = {load_account("candidate", kCandidateSecretVariable, true),
                                   load_account("replica", kReplicaSecretVariable, false)},
                      .store = SegmentStore(options.directory),
                      .performance = PerformanceModel(*find_profile(options.profile_name))};
  const Result<NetworkAddress> bound_address =
      start_http_server(runtime, *address, is_private,
                        std::bind_front(handle_request, std::ref(state), std::cref(admin_access)));
  if (!bound_address) throw std::runtime_error(bound_address.error().message);
  std::cout << "listening on " << format_as(*bound_address) << std::endl;

  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  runtime.stop();
}

}  // namespace
}  // namespace fenceline::emulator

int main(int argc, char** argv) {
  fenceline::reserve_standard_descriptors();
  fenceline::emulator::Options options;
  CLI::App application("An S3 emulator with latency profiles, statistics and fault injection");
  application.option_defaults()->always_capture_default();
  application.set_version_flag("--version", FENCELINE_VERSION);
  application.add_option("--dir", options.directory, "Data directory")->required();
  application.add_option("--listen", options.listen_address,
                         "HOST:PORT; port 0 selects a free port");
  application.add_option("--profile", options.profile_name, "Latency and rate limit")
      ->check(CLI::IsMember({"fast", "s3", "s3-cold", "slow-map"}));
  application.add_option("--threads", options.thread_count, "Number of event loops")
      ->check(CLI::Range(1, 256));
  CLI11_PARSE(application, argc, argv);
  try {
    fenceline::emulator::run_emulator(options);
  } catch (const std::exception& error) {
    std::cerr << "fenceline-store-emulator: " << error.what() << '\n';
    return 1;
  }
}
