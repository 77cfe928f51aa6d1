#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "common/task.h"
#include "common/tcp_listener.h"

namespace fenceline {

/// Reads into `buffer` whenever `socket` has input, and calls `on_input` with its size. Returns
/// once that returns false, the stream ends or fails, or `socket` is closed. The caller then closes
/// `socket`, whose executor has one thread.
///
/// Unlike a loop around `async_read_some`, it allocates nothing for a message, and makes no second
/// system call to find the socket empty. See journal/read-path.md.
Task<> read_persistently(TcpSocket& socket, std::span<char> buffer,
                         absl::FunctionRef<bool(std::size_t)> on_input);

}  // namespace fenceline
