#include "common/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <unicode/usprep.h>
#include <unicode/ustring.h>

#include <vector>

#include "common/assertion.h"
#include "common/cryptography.h"

namespace fenceline {
namespace {

constexpr std::size_t kSaltSize = 16;

/// Applies SASLprep (RFC 4013), as clients do. They use a password that it rejects unchanged.
std::string normalize_password(std::string_view password) {
  // Normalization expands a character to at most 18.
  const std::size_t capacity = password.size() * 18 + 1;
  std::u16string source(capacity, 0);
  std::u16string prepared(capacity, 0);
  std::string result(capacity, 0);
  const auto limit = static_cast<std::int32_t>(capacity);
  std::int32_t length = 0;
  UErrorCode error = U_ZERO_ERROR;
  const icu::LocalUStringPrepProfilePointer profile(
      usprep_openByType(USPREP_RFC4013_SASLPREP, &error));
  u_strFromUTF8(source.data(), limit, &length, password.data(),
                static_cast<std::int32_t>(password.size()), &error);
  length = usprep_prepare(profile.getAlias(), source.data(), length, prepared.data(), limit,
                          USPREP_DEFAULT, nullptr, &error);
  u_strToUTF8(result.data(), limit, &length, prepared.data(), length, &error);
  if (U_FAILURE(error) != 0 || length == 0) return std::string(password);
  return result.substr(0, static_cast<std::size_t>(length));
}

}  // namespace

ScramVerifier derive_scram_verifier(std::string_view password, std::string salt,
                                    int iteration_count) {
  const std::string normalized = normalize_password(password);
  std::string salted_password(SHA256_DIGEST_LENGTH, '\0');
  FENCELINE_ASSERT(PKCS5_PBKDF2_HMAC(normalized.data(), static_cast<int>(normalized.size()),
                                     reinterpret_cast<const unsigned char*>(salt.data()),
                                     static_cast<int>(salt.size()), iteration_count, EVP_sha256(),
                                     SHA256_DIGEST_LENGTH,
                                     reinterpret_cast<unsigned char*>(salted_password.data())) ==
                   1);
  return {iteration_count, std::move(salt),
          compute_sha256(compute_hmac_sha256(salted_password, "Client Key")),
          compute_hmac_sha256(salted_password, "Server Key")};
}

std::string format_scram_verifier(const ScramVerifier& verifier) {
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", verifier.iteration_count,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

std::optional<ScramVerifier> parse_scram_verifier(std::string_view text) {
  const std::vector<std::string_view> fields = absl::StrSplit(text, absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  if (fields.size() != 5 || fields[0] != "SCRAM-SHA-256" ||
      !absl::SimpleAtoi(fields[1], &verifier.iteration_count) || verifier.iteration_count < 1 ||
      !absl::Base64Unescape(fields[2], &verifier.salt) ||
      !absl::Base64Unescape(fields[3], &verifier.stored_key) ||
      !absl::Base64Unescape(fields[4], &verifier.server_key) ||
      verifier.stored_key.size() != SHA256_DIGEST_LENGTH ||
      verifier.server_key.size() != SHA256_DIGEST_LENGTH) {
    return std::nullopt;
  }
  return verifier;
}

std::string make_scram_verifier(std::string_view password) {
  if (parse_scram_verifier(password)) return std::string(password);
  return format_scram_verifier(derive_scram_verifier(password, generate_random_bytes(kSaltSize),
                                                     ScramVerifier().iteration_count));
}

}  // namespace fenceline
