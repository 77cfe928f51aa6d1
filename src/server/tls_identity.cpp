#include "server/tls_identity.h"

#include <openssl/x509.h>

#include <array>
#include <boost/asio/ssl/context.hpp>

namespace fenceline {
namespace {

namespace ssl = boost::asio::ssl;

std::string compute_channel_binding(X509* certificate) {
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  const EVP_MD* digest =
      digest_id == NID_md5 || digest_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(digest_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned int size = 0;
  if (digest != nullptr) X509_digest(certificate, digest, hash.data(), &size);
  return {hash.begin(), hash.begin() + size};
}

}  // namespace

Result<std::unique_ptr<TlsIdentity>> TlsIdentity::load(std::string certificate_file,
                                                       std::string key_file) {
  auto identity = std::make_unique<TlsIdentity>();
  identity->certificate_file_ = std::move(certificate_file);
  identity->key_file_ = std::move(key_file);
  RETURN_IF_ERROR(identity->reload_files());
  return identity;
}

Status TlsIdentity::reload_files() {
  const auto make_load_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "cannot load the certificate {} with the key {}: {}", certificate_file_,
                      key_file_, cause);
  };
  const auto context = std::make_shared<ssl::context>(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  // During a reload, a passphrase prompt would block the thread that handles signals.
  if (get_certificate().context) {
    SSL_CTX_set_default_passwd_cb(context->native_handle(),
                                  [](char*, int, int, void*) { return 0; });
  }
  boost::system::error_code error;
  context->use_certificate_chain_file(certificate_file_, error);
  if (!error) context->use_private_key_file(key_file_, ssl::context::pem, error);
  if (error) return make_load_error(error.message());
  // OpenSSL keeps one pair for each algorithm, so it accepts an EC key after an RSA certificate.
  if (SSL_CTX_check_private_key(context->native_handle()) != 1)
    return make_load_error("the key does not belong to the certificate");
  std::string binding = compute_channel_binding(SSL_CTX_get0_certificate(context->native_handle()));
  const std::scoped_lock lock(mutex_);
  certificate_ = {{context, context->native_handle()}, std::move(binding)};
  return {};
}

TlsCertificate TlsIdentity::get_certificate() const {
  const std::scoped_lock lock(mutex_);
  return certificate_;
}

}  // namespace fenceline
