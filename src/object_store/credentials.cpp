#include "object_store/credentials.h"

#include <aws/common/string.h>
#include <aws/crt/Api.h>
#include <aws/crt/auth/Credentials.h>
#include <aws/sdkutils/aws_profile.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using AwsCredentials = std::shared_ptr<Aws::Crt::Auth::Credentials>;
using AwsString = std::unique_ptr<aws_string, decltype(&aws_string_destroy)>;

constexpr Duration kSourceTimeout = 30s;
constexpr Duration kMinRefreshDelay = 1s;
/// Also the interval at which a changed profile file is noticed.
constexpr Duration kMaxRefreshDelay = 5min;
constexpr Duration kMaxRetryDelay = 30s;

std::string read_variable(const char* name, std::string_view fallback = "") {
  const char* value = std::getenv(name);
  return std::string(value == nullptr || *value == '\0' ? fallback : value);
}

struct AwsRuntime {
  Aws::Crt::ApiHandle library;
  Aws::Crt::Io::EventLoopGroup event_loop{1};
  Aws::Crt::Io::DefaultHostResolver resolver{event_loop, 4, 30};
  Aws::Crt::Io::ClientBootstrap bootstrap{event_loop, resolver};
};

AwsRuntime& get_aws_runtime() {
  static auto& runtime = *new AwsRuntime();
  return runtime;
}

/// Keeps a `credential_process` from inheriting sockets, which Asio opens without close-on-exec.
void mark_descriptors_close_on_exec() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::atoi(entry.path().filename().c_str());
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
}

/// Kills the processes that the thread `thread_id` has started, and their descendants.
void kill_descendants(pid_t thread_id) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", thread_id));
  for (pid_t child = 0; children >> child;) {
    kill_descendants(child);
    kill(child, SIGKILL);
  }
}

/// Returns null if no source has credentials. Each call builds a new chain, because a chain caches
/// short-lived credentials beyond their expiry and reads the profile files only once.
AwsCredentials query_default_chain() {
  Aws::Crt::Auth::CredentialsProviderChainDefaultConfig options;
  options.Bootstrap = &get_aws_runtime().bootstrap;
  const auto chain =
      Aws::Crt::Auth::CredentialsProvider::CreateCredentialsProviderChainDefault(options);
  const auto promise = std::make_shared<std::promise<AwsCredentials>>();
  std::future<AwsCredentials> result = promise->get_future();
  const auto on_result = [promise](AwsCredentials credentials, int error_code) {
    promise->set_value(error_code == 0 ? std::move(credentials) : nullptr);
  };
  if (!chain) return nullptr;
  // The chain runs a `credential_process` on the calling thread, without a timeout.
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
  std::thread([chain, on_result, thread_id] {
    *thread_id = static_cast<pid_t>(syscall(SYS_gettid));
    mark_descriptors_close_on_exec();
    if (!chain->GetCredentials(on_result)) on_result(nullptr, 0);
    *thread_id = 0;
  }).detach();
  if (result.wait_for(kSourceTimeout) == std::future_status::ready) return result.get();
  if (const pid_t blocked_thread_id = *thread_id) kill_descendants(blocked_thread_id);
  return nullptr;
}

/// Requires `get_aws_runtime` to have run.
std::optional<std::string> read_profile_region() {
  aws_allocator* allocator = Aws::Crt::ApiAllocator();
  const AwsString path(aws_get_config_file_path(allocator, nullptr), aws_string_destroy);
  const AwsString name(aws_get_profile_name(allocator, nullptr), aws_string_destroy);
  const AwsString key(aws_string_new_from_c_str(allocator, "region"), aws_string_destroy);
  if (!path) return std::nullopt;
  const std::unique_ptr<aws_profile_collection, decltype(&aws_profile_collection_release)> profiles(
      aws_profile_collection_new_from_file(allocator, path.get(), AWS_PST_CONFIG),
      aws_profile_collection_release);
  if (!profiles) return std::nullopt;
  const aws_profile* profile = aws_profile_collection_get_profile(profiles.get(), name.get());
  if (profile == nullptr) return std::nullopt;
  const aws_profile_property* region = aws_profile_get_property(profile, key.get());
  if (region == nullptr) return std::nullopt;
  return aws_string_c_str(aws_profile_property_get_value(region));
}

/// Half of the remaining lifetime, which leaves time to retry.
Duration compute_refresh_delay(std::uint64_t expiry_seconds) {
  using Seconds = std::chrono::duration<double>;
  const Seconds lifetime = Seconds(static_cast<double>(expiry_seconds)) -
                           std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::round<Duration>(
      std::clamp<Seconds>(lifetime / 2, kMinRefreshDelay, kMaxRefreshDelay));
}

Status fetch_from_default_chain(StoreCredentials& credentials) {
  const AwsCredentials found = query_default_chain();
  if (!found || !*found) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "no store credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
                      "configure the AWS profile \"{}\" or an IAM role",
                      read_variable("AWS_PROFILE", "default"));
  }
  const auto copy_text = [](aws_byte_cursor text) {
    return std::string(text.ptr, text.ptr + text.len);
  };
  credentials.access_key = copy_text(found->GetAccessKeyId());
  credentials.secret_key = copy_text(found->GetSecretAccessKey());
  credentials.session_token = copy_text(found->GetSessionToken());
  credentials.refresh_delay = compute_refresh_delay(found->GetExpirationTimepointInSeconds());
  if (credentials.region.empty()) credentials.region = read_profile_region().value_or("");
  return {};
}

}  // namespace

Result<StoreCredentials> load_store_credentials() {
  constexpr std::string_view kRedHatBundle = "/etc/pki/tls/certs/ca-bundle.crt";
  StoreCredentials credentials{
      read_variable("AWS_ACCESS_KEY_ID"), read_variable("AWS_SECRET_ACCESS_KEY"),
      read_variable("AWS_SESSION_TOKEN"),
      read_variable("AWS_REGION", read_variable("AWS_DEFAULT_REGION")),
      read_variable("AWS_CA_BUNDLE", std::filesystem::exists(kRedHatBundle)
                                         ? kRedHatBundle
                                         : "/etc/ssl/certs/ca-certificates.crt")};
  // Variables cannot change, so they need neither the AWS runtime's threads nor a refresh.
  if (credentials.access_key.empty() || credentials.secret_key.empty()) {
    RETURN_IF_ERROR(fetch_from_default_chain(credentials));
  }
  if (credentials.region.empty()) credentials.region = "us-east-1";
  return credentials;
}

CredentialRefresher::CredentialRefresher(StoreCredentials initial_credentials)
    : credentials_(std::make_shared<const StoreCredentials>(std::move(initial_credentials))) {
  if (get_credentials()->refresh_delay) {
    thread_ = std::jthread([this](const std::stop_token& stop) { run_refreshes(stop); });
  }
}

void CredentialRefresher::run_refreshes(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any timer;
  Duration delay = get_credentials()->refresh_delay.value_or(kMaxRefreshDelay);
  while (!timer.wait_for(lock, stop, delay, [&] { return stop.stop_requested(); })) {
    Result<StoreCredentials> loaded = load_store_credentials();
    if (!loaded) {
      spdlog::warn("cannot refresh the store credentials: {}", loaded.error().message);
      delay = std::clamp(delay / 2, kMinRefreshDelay, kMaxRetryDelay);
      continue;
    }
    delay = loaded->refresh_delay.value_or(kMaxRefreshDelay);
    credentials_ = std::make_shared<const StoreCredentials>(*std::move(loaded));
  }
}

}  // namespace fenceline
