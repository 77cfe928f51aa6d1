#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace fenceline {

/// For S3's Content-MD5 and ETag headers. Not collision-resistant.
std::string compute_md5(std::string_view bytes);
std::string compute_sha256(std::string_view bytes);
std::string compute_hmac_sha256(std::string_view key, std::string_view bytes);

/// Cryptographically secure.
std::string generate_random_bytes(std::size_t size);

/// The time taken does not depend on the contents.
bool are_secrets_equal(std::string_view left, std::string_view right);

}  // namespace fenceline
