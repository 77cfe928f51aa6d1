#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "common/task.h"

namespace boost::asio {
class io_context;
}

namespace fenceline {

/// Threads that run one event loop. With one thread, its tasks need no locks among themselves.
class EventLoop {
 public:
  /// `name` is the threads' name. `niceness` lowers their scheduling priority.
  explicit EventLoop(std::string name, std::size_t thread_count = 1, int niceness = 0);
  /// Stops the loop and destroys its suspended tasks.
  ~EventLoop();

  Executor get_executor() const;

  /// Only for a loop of several threads. Not concurrently with itself or with `stop`.
  void add_thread();

  /// Joins the threads. Suspended tasks never resume. Stop every loop before destroying the
  /// objects that its tasks use.
  void stop();

 private:
  std::string name_;
  int niceness_;
  std::unique_ptr<asio::io_context> context_;
  std::vector<std::jthread> threads_;
};

/// Event loops of one thread each. Thread-safe.
class EventLoopGroup {
 public:
  /// See `EventLoop` for `name` and `niceness`.
  EventLoopGroup(const std::string& name, std::size_t loop_count, int niceness = 0);
  /// Stops every loop before it destroys the suspended tasks of any.
  ~EventLoopGroup() { stop(); }

  /// Returns the loops in rotation.
  Executor get_next_executor() { return get_executor(next_index_++ % loops_.size()); }
  Executor get_executor(std::size_t index) const { return loops_[index]->get_executor(); }
  std::vector<Executor> get_executors() const;

  /// See `EventLoop::stop`.
  void stop();

 private:
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::atomic<std::size_t> next_index_ = 0;
};

/// The threads that a server's modules share. Thread-safe.
class Runtime {
 public:
  Runtime(std::size_t io_thread_count, std::size_t compute_thread_count);
  ~Runtime();

  /// Returns the single-threaded I/O loops in rotation. Their tasks must not block.
  Executor get_io_executor() { return io_loops_.get_next_executor(); }
  Executor get_io_executor(std::size_t index) const { return io_loops_.get_executor(index); }
  std::vector<Executor> get_io_executors() const { return io_loops_.get_executors(); }

  /// A low-priority pool for long computations, such as sorting and encoding blocks.
  Executor get_compute_executor() const { return compute_loop_.get_executor(); }
  std::size_t get_compute_thread_count() const { return compute_thread_count_; }

  /// See `EventLoop::stop`.
  void stop();

 private:
  EventLoopGroup io_loops_;
  std::size_t compute_thread_count_;
  EventLoop compute_loop_;
};

}  // namespace fenceline
