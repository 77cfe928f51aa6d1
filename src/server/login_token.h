#pragma once

#include <absl/time/time.h>

#include <string>
#include <string_view>

#include "common/result.h"

/// Lets `fenceline proxy` open further connections for a client that has proved its password.
///
/// Invariant: the bucket does not suffice to create a token. It has `cluster_secret` and the user's
/// verifier, but a token also holds the SCRAM client key, of which the verifier is only a hash.
namespace fenceline {

inline constexpr absl::Duration kLoginTokenLifetime = absl::Hours(24);

/// The result is ASCII text. It reveals `client_key` only together with `cluster_secret`.
std::string seal_login_token(std::string_view cluster_secret, std::string_view user,
                             std::string_view client_key, absl::Time now);

/// Returns the client key. `verifier` is empty if `user` may not log in.
/// Errors: kInvalidPassword, also after a change of the password.
[[nodiscard]] Result<std::string> open_login_token(std::string_view token,
                                                   std::string_view cluster_secret,
                                                   std::string_view user, std::string_view verifier,
                                                   absl::Time now);

}  // namespace fenceline
