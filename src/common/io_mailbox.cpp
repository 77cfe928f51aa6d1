#include "common/io_mailbox.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>

namespace fenceline {
namespace {

thread_local std::shared_ptr<IoMailbox> current_mailbox;

bool has_low_priority() {
  // Linux has a niceness for each thread. That of the process ID is the main thread's.
  thread_local const bool kHasLowPriority =
      getpriority(PRIO_PROCESS, 0) > getpriority(PRIO_PROCESS, static_cast<id_t>(getpid()));
  return kHasLowPriority;
}

}  // namespace

IoMailbox::Scope::Scope(const Executor& executor) {
  const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (descriptor < 0) return;
  current_mailbox = std::make_shared<IoMailbox>(descriptor);
  spawn_task(executor, receive_handlers(current_mailbox));
}

IoMailbox::Scope::~Scope() {
  if (const auto mailbox = std::exchange(current_mailbox, nullptr)) mailbox->deliver_handlers(true);
}

IoMailbox::~IoMailbox() { close(descriptor_); }

std::shared_ptr<IoMailbox> IoMailbox::find_current() { return current_mailbox; }

void IoMailbox::post_handler(IoMailbox* mailbox, const Executor& executor, Handler handler) {
  if (mailbox != nullptr && has_low_priority()) {
    std::unique_lock lock(mailbox->mutex_);
    if (!mailbox->is_closed_) {
      mailbox->handlers_.emplace_back(executor, std::move(handler));
      const bool is_first = mailbox->handlers_.size() == 1;
      lock.unlock();
      if (is_first) eventfd_write(mailbox->descriptor_, 1);
      return;
    }
  }
  asio::post(executor, std::move(handler));
}

Task<> IoMailbox::receive_handlers(std::shared_ptr<IoMailbox> mailbox) {
  const Executor executor = co_await asio::this_coro::executor;
  asio::posix::stream_descriptor stream(executor, mailbox->descriptor_);
  const absl::Cleanup keep_open = [&] { stream.release(); };
  for (eventfd_t count = 0;; mailbox->deliver_handlers(false))
    co_await stream.async_read_some(asio::buffer(&count, sizeof(count)), asio::use_awaitable);
}

void IoMailbox::deliver_handlers(bool is_closing) {
  std::unique_lock lock(mutex_);
  auto handlers = std::exchange(handlers_, {});
  is_closed_ = is_closing;
  lock.unlock();
  for (auto& [executor, handler] : handlers) asio::post(executor, std::move(handler));
}

}  // namespace fenceline
