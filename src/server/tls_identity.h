#pragma once

#include <openssl/types.h>

#include <memory>
#include <mutex>
#include <string>

#include "common/result.h"

namespace fenceline {

/// One certificate with its key.
struct TlsCertificate {
  std::shared_ptr<SSL_CTX> context;
  /// The tls-server-end-point channel binding (RFC 5929), or empty if the certificate has none.
  std::string channel_binding;
};

/// A server's current certificate and key, from two PEM files. Thread-safe.
class TlsIdentity {
 public:
  /// Errors: as for `reload_files`.
  [[nodiscard]] static Result<std::unique_ptr<TlsIdentity>> load(std::string certificate_file,
                                                                 std::string key_file);

  /// Reads both files again, for later connections. Blocks. After an error, nothing has changed.
  /// Errors: kInvalidParameterValue if a file is unreadable, or the key is not the certificate's.
  [[nodiscard]] Status reload_files();

  TlsCertificate get_certificate() const;

 private:
  std::string certificate_file_;
  std::string key_file_;
  mutable std::mutex mutex_;
  TlsCertificate certificate_;
};

}  // namespace fenceline
