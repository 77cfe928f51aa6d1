#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <utility>

#include "proxy/proxy.h"
#include "proxy/resend_budget.h"
#include "proxy/server_monitor.h"

namespace fenceline::proxy {

class ClientSession;

/// What all connections of a proxy share.
struct ProxyState {
  ProxyState(const Executor& loop_executor, const ProxyOptions& proxy_options, SSL_CTX& tls_context)
      : executor(loop_executor),
        options(proxy_options),
        tls(tls_context),
        servers(options.servers, options.zone),
        monitor(executor, servers, [this] { wake_clients(); }) {}

  void wake_clients() const {
    for (Waiter* waiter : client_waiters) waiter->wake();
  }

  const Executor executor;
  const ProxyOptions& options;
  SSL_CTX& tls;
  /// One for each client connection.
  absl::flat_hash_set<Waiter*> client_waiters;
  /// By the two numbers of the key that the client has received.
  absl::flat_hash_map<std::pair<std::int32_t, std::int32_t>, ClientSession*> sessions;
  ResendBudget budget;
  bool is_stopping = false;
  ServerTable servers;
  ServerMonitor monitor;
};

}  // namespace fenceline::proxy
