#pragma once

#include <poll.h>

#include "common/result.h"
#include "common/tcp_listener.h"

namespace fenceline {

/// Converts the result of an operation on a client's `socket`. Errors: kTimeout if a deadline
/// canceled the operation; otherwise kConnectionFailure.
inline Status make_socket_status(const boost::system::error_code& error, const TcpSocket& socket) {
  if (!error) return {};
  if (error == asio::error::operation_aborted && socket.is_open())
    return make_error(ErrorCode::kTimeout, "the client sent nothing before the deadline");
  return make_error(ErrorCode::kConnectionFailure, "connection to client lost: {}",
                    error.message());
}

/// Whether the client has sent FIN or RST, even behind unread input.
inline bool has_peer_closed(int descriptor) {
  pollfd request{descriptor, POLLRDHUP, 0};
  return poll(&request, 1, 0) > 0;
}

}  // namespace fenceline
