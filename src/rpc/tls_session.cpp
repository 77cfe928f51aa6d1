#include "rpc/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstdio>

namespace fenceline {
namespace {

unsigned int copy_secret(SSL* connection, const char*, unsigned char* key, unsigned int capacity) {
  const auto& secret =
      *static_cast<const std::string*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(connection)));
  return static_cast<unsigned int>(secret.copy(reinterpret_cast<char*>(key), capacity));
}

unsigned int copy_identity_and_secret(SSL* connection, const char* hint, char* identity,
                                      unsigned int identity_capacity, unsigned char* key,
                                      unsigned int capacity) {
  std::snprintf(identity, identity_capacity, "fenceline");
  return copy_secret(connection, hint, key, capacity);
}

}  // namespace

TlsContext::TlsContext(std::string secret)
    : secret_(std::move(secret)), handle_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = handle_.get();
  SSL_CTX_set_app_data(context, &secret_);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_psk_client_callback(context, copy_identity_and_secret);
  SSL_CTX_set_psk_server_callback(context, copy_secret);
}

const BIO_METHOD* TlsSession::get_buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
    BIO_meth_set_write(created, [](BIO* buffer, const char* data, int size) {
      static_cast<TlsSession*>(BIO_get_data(buffer))->output_.append(data, size);
      return size;
    });
    BIO_meth_set_read(created, [](BIO* buffer, char* data, int capacity) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(buffer))->input_;
      BIO_clear_retry_flags(buffer);
      if (input.empty()) {
        BIO_set_retry_read(buffer);
        return -1;
      }
      const std::size_t size = input.copy(data, capacity);
      input.remove_prefix(size);
      return static_cast<int>(size);
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  return method;
}

TlsSession::TlsSession(const TlsContext& context, Role role, std::uint64_t max_records_per_key)
    : max_records_per_key_(max_records_per_key), handle_(SSL_new(context.handle_.get()), SSL_free) {
  BIO* buffer = BIO_new(get_buffer_method());
  BIO_set_data(buffer, this);
  BIO_set_init(buffer, 1);
  SSL_set_bio(handle_.get(), buffer, buffer);
  if (role == Role::kServer) {
    SSL_set_accept_state(handle_.get());
    return;
  }
  // No certificate is trusted, so a server that offers one in place of the key is refused.
  SSL_set_verify(handle_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_connect(handle_.get());
}

bool TlsSession::is_established() const { return SSL_is_init_finished(handle_.get()) == 1; }

bool TlsSession::decrypt_bytes(std::string_view ciphertext, std::string& plaintext) {
  int result = 1;
  const std::size_t record_size = SSL3_RT_MAX_PLAIN_LENGTH;
  for (input_ = ciphertext; !input_.empty() && result > 0;) {
    const std::size_t size = plaintext.size();
    plaintext.resize_and_overwrite(size + record_size, [&](char* data, std::size_t) {
      result = SSL_read(handle_.get(), data + size, record_size);
      return size + std::max(result, 0);
    });
  }
  // Unlike `SSL_get_error`, this does not depend on errors that other code left on this thread.
  if (result > 0 || (input_.empty() && SSL_want_read(handle_.get()))) return true;
  ERR_clear_error();
  return false;
}

bool TlsSession::encrypt_bytes(std::string_view plaintext) {
  if (record_count_ >= max_records_per_key_) {
    if (SSL_key_update(handle_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return false;
    record_count_ = 0;
  }
  record_count_ += (plaintext.size() + SSL3_RT_MAX_PLAIN_LENGTH - 1) / SSL3_RT_MAX_PLAIN_LENGTH;
  std::size_t written_size = 0;
  return SSL_write_ex(handle_.get(), plaintext.data(), plaintext.size(), &written_size) == 1;
}

}  // namespace fenceline
