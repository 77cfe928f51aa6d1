#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>

#include "common/network_address.h"
#include "common/task.h"

namespace fenceline {

using TcpSocket = asio::ip::tcp::socket;

/// Listens on `address` for as long as `executor` runs, and returns the bound endpoint.
/// `choose_executor` gives each connection its executor, on which `serve` then runs.
[[nodiscard]] Result<asio::ip::tcp::endpoint> start_tcp_listener(
    const Executor& executor, const NetworkAddress& address,
    std::function<Executor()> choose_executor, std::function<Task<>(TcpSocket)> serve);

/// Whether `address` resolves to the loopback interface.
bool is_loopback_address(const NetworkAddress& address);

}  // namespace fenceline
