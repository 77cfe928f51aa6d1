#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "common/result.h"
#include "common/task.h"

namespace fenceline {

struct StoreCredentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::string region;
  /// The certificate authorities that may sign the store's certificate.
  std::string ca_file;
  /// How soon to load them again. Absent if they cannot change.
  std::optional<Duration> refresh_delay;
};

/// Asks the standard AWS sources in their usual order: variables, the profile files, a web identity
/// token, the container endpoint and, unless AWS_EC2_METADATA_DISABLED is true, the instance
/// metadata service. Blocks. Errors: kInvalidParameterValue if no source has credentials.
[[nodiscard]] Result<StoreCredentials> load_store_credentials();

/// Replaces credentials in the background before they expire, so that no request waits for their
/// source. While the source fails, the last credentials stay in use. Thread-safe.
class CredentialRefresher {
 public:
  explicit CredentialRefresher(StoreCredentials initial_credentials);

  std::shared_ptr<const StoreCredentials> get_credentials() const { return credentials_; }

 private:
  void run_refreshes(const std::stop_token& stop);

  std::atomic<std::shared_ptr<const StoreCredentials>> credentials_;
  std::jthread thread_;
};

}  // namespace fenceline
