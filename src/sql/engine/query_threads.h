#pragma once

#include <cstddef>
#include <thread>

#include "common/runtime.h"

namespace fenceline {

/// The low-priority threads on which calls into DuckDB block. A slow statement occupies one to its
/// end, so threads are added while work waits for one. Thread-safe.
class QueryThreads {
 public:
  explicit QueryThreads(std::size_t core_count);

  Executor get_executor() const { return loop_.get_executor(); }

 private:
  void add_threads_while_blocked(const std::stop_token& stop_token);

  EventLoop loop_;
  std::jthread monitor_;
};

}  // namespace fenceline
