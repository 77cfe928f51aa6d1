#include "proxy/connection.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <csignal>
#include <thread>

namespace fenceline::proxy {
namespace {

using ContextPointer = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

/// Has a self-signed certificate for db.internal and 192.0.2.1.
ContextPointer create_server_context() {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_EXTENSION* names =
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "DNS:db.internal,IP:192.0.2.1");
  X509_add_ext(certificate.get(), names, -1);
  X509_EXTENSION_free(names);
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  ContextPointer context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_use_certificate(context.get(), certificate.get());
  SSL_CTX_use_PrivateKey(context.get(), key.get());
  return context;
}

Task<> store_handshake_status(StreamSocket socket, SSL_CTX& context, std::string host,
                              Status& status) {
  const auto waiter = std::make_shared<Waiter>(socket.get_executor());
  Connection connection(std::move(socket), waiter);
  status = co_await connection.start_tls(context, host, make_deadline(std::chrono::minutes(1)));
}

/// The two ends are a socket pair, so `host` is only compared.
Status run_handshake(const std::string& host, bool trusts_certificate) {
  std::signal(SIGPIPE, SIG_IGN);
  const ContextPointer server_context = create_server_context();
  const ContextPointer client_context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (trusts_certificate) {
    X509_STORE_add_cert(SSL_CTX_get_cert_store(client_context.get()),
                        SSL_CTX_get0_certificate(server_context.get()));
  }
  std::array<int, 2> descriptors{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const std::jthread server([&] {
    const std::unique_ptr<SSL, decltype(&SSL_free)> tls(SSL_new(server_context.get()), SSL_free);
    SSL_set_fd(tls.get(), descriptors[1]);
    SSL_accept(tls.get());
    close(descriptors[1]);
  });
  asio::io_context loop;
  Status status;
  spawn_task(loop.get_executor(),
             store_handshake_status(StreamSocket(loop, {AF_UNIX, 0}, descriptors[0]),
                                    *client_context, host, status));
  loop.run();
  return status;
}

TEST(ProxyConnection, verifies_issuer_and_host_of_certificate) {
  EXPECT_TRUE(run_handshake("db.internal", true));
  EXPECT_TRUE(run_handshake("192.0.2.1", true));
  for (const Status& status :
       {run_handshake("db.internal", false), run_handshake("other.internal", true),
        run_handshake("192.0.2.2", true)}) {
    ASSERT_FALSE(status);
    EXPECT_TRUE(status.error().message.contains("cannot verify its certificate"));
  }
}

}  // namespace
}  // namespace fenceline::proxy
