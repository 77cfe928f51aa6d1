#pragma once

#include <cstdint>
#include <limits>
#include <string>

#include "common/result.h"

namespace fenceline {

class AwsProfile;

/// The standard AWS sources, in decreasing precedence.
enum class CredentialSource : std::uint8_t {
  kVariables,
  kProfile,
  kWebIdentity,
  kContainer,
  kInstanceMetadata,
};

struct StoreCredentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::string region;
  /// The certificate authorities that may sign the store's certificate.
  std::string ca_file;
  CredentialSource source = CredentialSource::kVariables;
  /// Since the Unix epoch.
  std::uint64_t expiry_seconds = std::numeric_limits<std::uint64_t>::max();
};

/// Asks the first source that is configured, and no other if it fails: another source is another
/// principal. Blocks. Errors: kInvalidParameterValue.
[[nodiscard]] Result<StoreCredentials> load_store_credentials();

/// Whether `load_store_credentials` would assume a role, which needs a request to STS.
bool requires_sts(const AwsProfile& profile);

/// Returns `credentials` with the current keys of their source. Blocks.
/// Errors: kInvalidParameterValue.
[[nodiscard]] Result<StoreCredentials> reload_store_credentials(StoreCredentials credentials);

}  // namespace fenceline
