#pragma once

#include <boost/asio/any_completion_handler.hpp>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "common/task.h"

namespace fenceline {

/// Lets threads of low priority resume the tasks of one I/O thread. Thread-safe.
///
/// `asio::post` wakes the I/O thread while it holds that thread's mutex. On a busy core, the I/O
/// thread preempts the caller and then blocks until the caller runs again, tens of milliseconds
/// later. The mailbox wakes it with no mutex held. See journal/io-threads.md.
class IoMailbox {
 public:
  using Handler = asio::any_completion_handler<void()>;

  /// For its lifetime, gives a mailbox to the calling thread, which alone runs `executor`.
  class Scope {
   public:
    explicit Scope(const Executor& executor);
    Scope(const Scope&) = delete;
    ~Scope();
  };

  /// Takes ownership of `descriptor`, an eventfd.
  explicit IoMailbox(int descriptor) : descriptor_(descriptor) {}
  IoMailbox(const IoMailbox&) = delete;
  ~IoMailbox();

  /// Returns null unless the calling thread has a mailbox.
  static std::shared_ptr<IoMailbox> find_current();
  /// Like `asio::post`. `mailbox` is null or that of the thread that runs `executor`.
  static void post_handler(IoMailbox* mailbox, const Executor& executor, Handler handler);

 private:
  static Task<> receive_handlers(std::shared_ptr<IoMailbox> mailbox);
  /// Passes the queued handlers to their executors.
  void deliver_handlers(bool is_closing);

  const int descriptor_;
  std::mutex mutex_;
  std::vector<std::pair<Executor, Handler>> handlers_;
  bool is_closed_ = false;
};

}  // namespace fenceline
