#include "common/cryptography.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/md5.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/assertion.h"

namespace fenceline {
namespace {

const unsigned char* get_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* get_buffer(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

}  // namespace

std::string compute_md5(std::string_view bytes) {
  std::string digest(MD5_DIGEST_LENGTH, '\0');
  FENCELINE_ASSERT(
      EVP_Digest(bytes.data(), bytes.size(), get_buffer(digest), nullptr, EVP_md5(), nullptr) == 1);
  return digest;
}

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  FENCELINE_ASSERT(SHA256(get_data(bytes), bytes.size(), get_buffer(digest)) != nullptr);
  return digest;
}

std::string compute_hmac_sha256(std::string_view key, std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  FENCELINE_ASSERT(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_data(bytes),
                        bytes.size(), get_buffer(digest), nullptr) != nullptr);
  return digest;
}

std::string generate_random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  FENCELINE_ASSERT(RAND_bytes(get_buffer(bytes), static_cast<int>(size)) == 1);
  return bytes;
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace fenceline
