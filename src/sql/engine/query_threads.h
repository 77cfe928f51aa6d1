#pragma once

#include <cstddef>
#include <thread>

#include "common/runtime.h"

namespace fenceline {

/// The low-priority threads of the general path. Planning and some operators occupy a thread to
/// their end, so threads are added while work waits for one. Thread-safe.
class QueryThreads {
 public:
  explicit QueryThreads(std::size_t core_count);

  /// Calls into DuckDB.
  Executor get_executor() const { return loop_.get_executor(); }
  /// Continues scans' reads. It is separate because DuckDB busy-waits for those of a recursive
  /// query.
  Executor get_read_executor() const { return read_loop_.get_executor(); }

 private:
  void add_threads_while_blocked(const std::stop_token& stop_token);

  EventLoop loop_;
  EventLoop read_loop_;
  std::jthread monitor_;
};

}  // namespace fenceline
