#include "object_store/credentials.h"

#include <absl/strings/match.h>
#include <aws/auth/credentials.h>
#include <aws/crt/Api.h>
#include <aws/crt/auth/Credentials.h>
#include <aws/http/proxy.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <thread>

#include "common/clock.h"
#include "object_store/aws_profile.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using AwsCredentials = std::shared_ptr<Aws::Crt::Auth::Credentials>;

constexpr Duration kSourceTimeout = 30s;

struct AwsRuntime {
  Aws::Crt::ApiHandle library;
  Aws::Crt::Io::EventLoopGroup event_loop{1};
  Aws::Crt::Io::DefaultHostResolver resolver{event_loop, 4, 30};
  Aws::Crt::Io::ClientBootstrap bootstrap{event_loop, resolver};
  Aws::Crt::Io::TlsContextOptions tls_options =
      Aws::Crt::Io::TlsContextOptions::InitDefaultClient();
  Aws::Crt::Io::TlsContext tls{tls_options, Aws::Crt::Io::TlsMode::CLIENT};
};

AwsRuntime& get_aws_runtime() {
  static auto& runtime = *new AwsRuntime();
  return runtime;
}

/// Keeps a `credential_process` from inheriting what libraries open without close-on-exec.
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

Result<CredentialSource> select_source(const AwsProfile& profile) {
  using enum CredentialSource;
  static constexpr std::array kProfileKeys = {
      "aws_access_key_id", "aws_secret_access_key", "credential_process", "source_profile",
      "credential_source", "sso_session",           "sso_start_url",      "login_session"};
  const auto has_variable = [](const char* name) { return !read_variable(name).empty(); };
  const auto has_setting = [&](const char* key) { return !profile.get_setting(key).empty(); };
  if (has_variable("AWS_ACCESS_KEY_ID") || has_variable("AWS_SECRET_ACCESS_KEY")) return kVariables;
  if (!profile.is_defined() && profile.get_name() != "default") {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "no store credentials: AWS_PROFILE={:?} is in neither AWS profile file",
                      profile.get_name());
  }
  if (std::ranges::any_of(kProfileKeys, has_setting)) return kProfile;
  if (has_setting("role_arn") && has_setting("web_identity_token_file")) return kProfile;
  // This source takes each of its settings from a variable, or else from the profile.
  if (has_variable("AWS_WEB_IDENTITY_TOKEN_FILE") || has_setting("web_identity_token_file") ||
      has_setting("role_arn")) {
    return kWebIdentity;
  }
  if (has_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") ||
      has_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")) {
    return kContainer;
  }
  if (absl::EqualsIgnoreCase(read_variable("AWS_EC2_METADATA_DISABLED", "false"), "false"))
    return kInstanceMetadata;
  return make_error(ErrorCode::kInvalidParameterValue,
                    "no store credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
                    "configure the AWS profile {:?} or an IAM role",
                    profile.get_name());
}

std::string_view describe_source(CredentialSource source) {
  using enum CredentialSource;
  switch (source) {
    case kVariables:
      return "the environment";
    case kProfile:
      return "the AWS profile";
    case kWebIdentity:
      return "the web identity token";
    case kContainer:
      return "the container's endpoint";
    case kInstanceMetadata:
      return "the instance metadata, which applies without AWS_ACCESS_KEY_ID or an AWS profile";
  }
  std::unreachable();
}

/// Returns null if the configuration of `source` is invalid.
aws_credentials_provider* create_provider(CredentialSource source) {
  aws_client_bootstrap* bootstrap = get_aws_runtime().bootstrap.GetUnderlyingHandle();
  aws_tls_ctx* tls = get_aws_runtime().tls.GetUnderlyingHandle();
  const auto create = [&]<typename Options>(aws_credentials_provider* (*constructor)(
                          aws_allocator*, const Options*)) {
    Options options{.bootstrap = bootstrap};
    if constexpr (requires { options.tls_ctx; }) options.tls_ctx = tls;
    // STS is remote, but the endpoints of a container and an instance are local.
    static proxy_env_var_settings proxy_settings{.env_var_type = AWS_HPEV_ENABLE};
    if (source <= CredentialSource::kWebIdentity) options.proxy_ev_settings = &proxy_settings;
    return constructor(Aws::Crt::ApiAllocator(), &options);
  };
  using enum CredentialSource;
  switch (source) {
    case kVariables:
      return nullptr;
    case kProfile:
      return create(aws_credentials_provider_new_profile);
    case kWebIdentity:
      return create(aws_credentials_provider_new_sts_web_identity);
    case kContainer:
      return create(aws_credentials_provider_new_ecs_from_environment);
    case kInstanceMetadata:
      return create(aws_credentials_provider_new_imds);
  }
  std::unreachable();
}

std::unexpected<Error> make_source_error(CredentialSource source, std::string_view cause) {
  return make_error(ErrorCode::kInvalidParameterValue, "no store credentials from {}: {}",
                    describe_source(source), cause);
}

/// Each call builds a new provider, because a provider reads the profile files only once.
Result<AwsCredentials> query_source(CredentialSource source) {
  const auto provider =
      std::make_shared<Aws::Crt::Auth::CredentialsProvider>(create_provider(source));
  if (!provider->IsValid()) return make_source_error(source, "its settings are absent or invalid");
  const auto promise = std::make_shared<std::promise<Result<AwsCredentials>>>();
  std::future<Result<AwsCredentials>> result = promise->get_future();
  const auto on_result = [promise, source](const AwsCredentials& credentials, int error_code) {
    if (error_code == 0 && credentials && *credentials) return promise->set_value(credentials);
    promise->set_value(make_source_error(source, aws_error_str(error_code)));
  };
  // The provider runs a `credential_process` on the calling thread, without a timeout.
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
  std::thread([provider, on_result, thread_id] {
    *thread_id = static_cast<pid_t>(syscall(SYS_gettid));
    mark_descriptors_close_on_exec();
    if (!provider->GetCredentials(on_result)) on_result(nullptr, aws_last_error());
    *thread_id = 0;
  }).detach();
  if (result.wait_for(kSourceTimeout) == std::future_status::ready) return result.get();
  if (const pid_t blocked_thread_id = *thread_id) kill_descendants(blocked_thread_id);
  return make_source_error(source,
                           fmt::format("no answer after timeout_s={}", kSourceTimeout / 1s));
}

}  // namespace

Result<StoreCredentials> reload_store_credentials(StoreCredentials credentials) {
  // Variables do not need the AWS runtime's threads.
  if (credentials.source == CredentialSource::kVariables) {
    credentials.access_key = read_variable("AWS_ACCESS_KEY_ID");
    credentials.secret_key = read_variable("AWS_SECRET_ACCESS_KEY");
    credentials.session_token = read_variable("AWS_SESSION_TOKEN");
    if (!credentials.access_key.empty() && !credentials.secret_key.empty()) return credentials;
    return make_source_error(credentials.source,
                             "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither");
  }
  ASSIGN_OR_RETURN(const AwsCredentials found, query_source(credentials.source));
  const auto copy_text = [](aws_byte_cursor text) {
    return std::string(text.ptr, text.ptr + text.len);
  };
  credentials.access_key = copy_text(found->GetAccessKeyId());
  credentials.secret_key = copy_text(found->GetSecretAccessKey());
  credentials.session_token = copy_text(found->GetSessionToken());
  credentials.expiry_seconds = found->GetExpirationTimepointInSeconds();
  return credentials;
}

bool requires_sts(const AwsProfile& profile) {
  const Result<CredentialSource> source = select_source(profile);
  return source == CredentialSource::kWebIdentity ||
         (source == CredentialSource::kProfile && !profile.get_setting("role_arn").empty());
}

Result<StoreCredentials> load_store_credentials() {
  constexpr std::string_view kRedHatBundle = "/etc/pki/tls/certs/ca-bundle.crt";
  ASSIGN_OR_RETURN(const AwsProfile profile, AwsProfile::load_files());
  StoreCredentials credentials;
  ASSIGN_OR_RETURN(credentials.source, select_source(profile));
  credentials.region = read_variable("AWS_REGION", read_variable("AWS_DEFAULT_REGION"));
  if (credentials.region.empty() && credentials.source != CredentialSource::kVariables)
    credentials.region = profile.get_setting("region");
  if (credentials.region.empty()) credentials.region = "us-east-1";
  credentials.ca_file = read_variable("AWS_CA_BUNDLE", profile.get_setting("ca_bundle"));
  if (credentials.ca_file.empty()) {
    credentials.ca_file = std::filesystem::exists(kRedHatBundle)
                              ? kRedHatBundle
                              : "/etc/ssl/certs/ca-certificates.crt";
  }
  return reload_store_credentials(std::move(credentials));
}

}  // namespace fenceline
