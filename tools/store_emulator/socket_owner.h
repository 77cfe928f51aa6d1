#pragma once

#include <sys/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <optional>

namespace fenceline::emulator {

/// Returns the user of this machine's open TCP socket with these endpoints; see sock_diag(7). No
/// value if there is none, or the kernel lacks that interface. A listening socket has no `remote`.
std::optional<uid_t> find_socket_owner(const boost::asio::ip::tcp::endpoint& local,
                                       const boost::asio::ip::tcp::endpoint& remote = {});

}  // namespace fenceline::emulator
