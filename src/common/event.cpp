#include "common/event.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/io_deadlines.h"
#include "common/io_mailbox.h"

namespace fenceline {

/// One suspended `wait`. The event and the timer both try to resume it; the first one does.
struct Event::Waiter {
  void resume() {
    if (!is_resumed.exchange(true))
      IoMailbox::post_handler(mailbox.get(), executor, std::move(handler));
  }

  Executor executor;
  std::shared_ptr<IoMailbox> mailbox = IoMailbox::find_current();
  IoMailbox::Handler handler;
  std::atomic<bool> is_resumed = false;
};

void Event::set() {
  std::list<std::shared_ptr<Waiter>> waiters;
  {
    const std::scoped_lock lock(mutex_);
    is_set_ = true;
    waiters.swap(waiters_);
  }
  for (const auto& waiter : waiters) waiter->resume();
}

bool Event::is_set() const {
  const std::scoped_lock lock(mutex_);
  return is_set_;
}

Task<bool> Event::wait(Deadline deadline) {
  if (is_set()) co_return true;

  const auto waiter = std::make_shared<Waiter>();
  waiter->executor = co_await asio::this_coro::executor;
  std::optional<IoDeadlines::Timer> io_timer;
  std::optional<asio::steady_timer> timer;
  std::list<std::shared_ptr<Waiter>>::iterator position;
  const auto suspend = [&](auto handler) {
    waiter->handler = std::move(handler);
    const std::scoped_lock lock(mutex_);
    if (is_set_) return waiter->resume();
    position = waiters_.insert(waiters_.end(), waiter);
    if (deadline == kNoDeadline) return;
    if (IoDeadlines::current != nullptr) {
      // After a stall, the loop thereby handles the input that has arrived before the task resumes.
      io_timer.emplace(deadline,
                       [waiter] { asio::post(waiter->executor, [waiter] { waiter->resume(); }); });
      return;
    }
    timer.emplace(waiter->executor, deadline);
    timer->async_wait([waiter](boost::system::error_code) { waiter->resume(); });
  };
  co_await asio::async_initiate<const asio::use_awaitable_t<>, void()>(suspend,
                                                                       asio::use_awaitable);

  const std::scoped_lock lock(mutex_);
  if (!is_set_) waiters_.erase(position);
  co_return is_set_;
}

}  // namespace fenceline
