#include "proxy/proxy.h"

#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <cstdlib>

#include "proxy/listeners.h"

namespace fenceline::proxy {
namespace {

/// How long open transactions may continue after a signal.
constexpr Duration kStopTimeout = std::chrono::seconds(5);

using TlsContext = std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)>;

Result<TlsContext> create_tls_context(const std::string& ca_file) {
  TlsContext context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) != 1)
    return make_error(ErrorCode::kInternal, "cannot initialize TLS");
  if (!ca_file.empty() && SSL_CTX_load_verify_file(context.get(), ca_file.c_str()) != 1)
    return make_error(ErrorCode::kIoError, "cannot read PEM certificates from {}", ca_file);
  return context;
}

Task<> stop_after_signal(ProxyState& state, asio::signal_set& signals) {
  co_await signals.async_wait(asio::use_awaitable);
  spdlog::info("stopping");
  state.is_stopping = true;
  state.wake_clients();
  const Deadline deadline = make_deadline(kStopTimeout);
  while (!state.client_waiters.empty() && Clock::now() < deadline)
    co_await sleep_for(std::chrono::milliseconds(10));
  spdlog::shutdown();
  // The destructor of the event loop would wait for a name lookup.
  std::_Exit(0);
}

}  // namespace

Status run_proxy(const ProxyOptions& options) {
  ASSIGN_OR_RETURN(const TlsContext tls, create_tls_context(options.tls_ca_file));
  asio::io_context context(1);
  ProxyState state(context.get_executor(), options, *tls);
  asio::signal_set signals(context, SIGTERM, SIGINT);
  RETURN_IF_ERROR(listen_for_clients(state, Port::kRead, options.read_address));
  RETURN_IF_ERROR(listen_for_clients(state, Port::kWrite, options.write_address));
  RETURN_IF_ERROR(listen_for_http(state));
  spawn_task(state.executor, stop_after_signal(state, signals));
  spdlog::info("ready: listen={} write_listen={} http_url=http://{}", options.read_address,
               options.write_address, options.http_address);
  context.run();
  return {};
}

}  // namespace fenceline::proxy
