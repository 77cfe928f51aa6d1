#pragma once

#include <openssl/bio.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace fenceline {

/// TLS 1.3 with a pre-shared key, which authenticates both sides. Thread-safe.
class TlsContext {
 public:
  /// `secret` has 32 bytes.
  explicit TlsContext(std::string secret);
  TlsContext(TlsContext&&) = delete;

 private:
  friend class TlsSession;

  std::string secret_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> handle_;
};

/// One end of a TLS connection, between memory buffers. Its owner performs the socket I/O, and so
/// can send any number of records in one system call. Not thread-safe.
class TlsSession {
 public:
  enum class Role { kClient, kServer };

  /// RFC 8446, 5.5, allows about 24 million records for one key of AES-GCM.
  static constexpr std::uint64_t kMaxRecordsPerKey = 1 << 23;

  /// `context` must outlive the handshake. A client's first message is in the output at once. The
  /// sending key is renewed once it has encrypted `max_records_per_key` records.
  TlsSession(const TlsContext& context, Role role,
             std::uint64_t max_records_per_key = kMaxRecordsPerKey);
  TlsSession(TlsSession&&) = delete;

  bool is_established() const;

  /// Consumes all of `ciphertext`, which may end within a record, and appends to `plaintext`.
  /// Advances the handshake. Returns false if the peer failed authentication or ended the session.
  [[nodiscard]] bool decrypt_bytes(std::string_view ciphertext, std::string& plaintext);
  /// Appends records to the output. Requires `is_established`.
  [[nodiscard]] bool encrypt_bytes(std::string_view plaintext);

  /// The ciphertext to send. The caller erases what it has sent.
  std::string& get_output() { return output_; }

 private:
  static const BIO_METHOD* get_buffer_method();

  const std::uint64_t max_records_per_key_;
  std::uint64_t record_count_ = 0;
  std::string_view input_;
  std::string output_;
  std::unique_ptr<SSL, void (*)(SSL*)> handle_;
};

}  // namespace fenceline
