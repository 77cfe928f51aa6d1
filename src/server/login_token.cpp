#include "server/login_token.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <functional>

#include "common/assertion.h"
#include "common/byte_order.h"
#include "common/cryptography.h"
#include "common/scram.h"

namespace fenceline {
namespace {

// A token is the expiry time, a nonce, the encrypted client key, and an HMAC of those and the user.
constexpr std::size_t kTokenHeaderSize = sizeof(std::int64_t) + 16;
constexpr std::size_t kTokenKeySize = 32;
constexpr std::size_t kTokenContentSize = kTokenHeaderSize + kTokenKeySize;

/// Encrypts or decrypts `key`.
std::string apply_key_stream(std::string_view secret, std::string_view header,
                             std::string_view key) {
  std::string result = compute_hmac_sha256(secret, fmt::format("login token key {}", header));
  FENCELINE_ASSERT(key.size() == result.size());
  std::ranges::transform(result, key, result.begin(), std::bit_xor<char>());
  return result;
}

std::string sign_token(std::string_view secret, std::string_view content, std::string_view user) {
  return compute_hmac_sha256(secret, fmt::format("login token tag {}{}", content, user));
}

}  // namespace

std::string seal_login_token(std::string_view cluster_secret, std::string_view user,
                             std::string_view client_key, absl::Time now) {
  std::string content;
  append_big_endian(content, absl::ToUnixSeconds(now + kLoginTokenLifetime));
  content += generate_random_bytes(kTokenHeaderSize - content.size());
  content += apply_key_stream(cluster_secret, content, client_key);
  return absl::Base64Escape(content + sign_token(cluster_secret, content, user));
}

Result<std::string> open_login_token(std::string_view token, std::string_view cluster_secret,
                                     std::string_view user, std::string_view verifier,
                                     absl::Time now) {
  const auto error =
      make_error(ErrorCode::kInvalidPassword,
                 "the login of user \"{}\" has expired, or its password has changed", user);
  std::string bytes;
  if (!absl::Base64Unescape(token, &bytes) || bytes.size() <= kTokenContentSize) return error;
  const std::string_view content = std::string_view(bytes).substr(0, kTokenContentSize);
  if (!are_secrets_equal(bytes.substr(kTokenContentSize),
                         sign_token(cluster_secret, content, user)) ||
      load_big_endian<std::int64_t>(content.data()) <= absl::ToUnixSeconds(now)) {
    return error;
  }
  std::string client_key = apply_key_stream(cluster_secret, content.substr(0, kTokenHeaderSize),
                                            content.substr(kTokenHeaderSize));
  const std::optional<ScramVerifier> parsed = parse_scram_verifier(verifier);
  if (!parsed || !are_secrets_equal(compute_sha256(client_key), parsed->stored_key)) return error;
  return client_key;
}

}  // namespace fenceline
