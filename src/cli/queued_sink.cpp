#include "cli/queued_sink.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/pattern_formatter.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "common/metrics.h"

namespace fenceline {
namespace {

constexpr std::size_t kLogQueueSize = 2 << 20;
/// The rest of the queue is for warnings and errors.
constexpr std::size_t kInfoQueueSize = kLogQueueSize * 7 / 8;
constexpr std::chrono::milliseconds kFileWriteTimeout{50};
constexpr std::chrono::milliseconds kLogFlushTimeout{1000};

/// Writes each line with its own call, which is atomic on a pipe that several processes share.
/// An error, such as that of a closed pipe, discards the line.
void write_lines(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const std::size_t line_size = std::min(text.find('\n'), text.size() - 1) + 1;
    if (const ssize_t size = write(descriptor, text.data(), line_size); size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd request{descriptor, POLLOUT, 0};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      text.remove_prefix(line_size);
    }
  }
}

bool is_file_descriptor_regular(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

class QueuedSink final : public spdlog::sinks::sink {
 public:
  explicit QueuedSink(int descriptor)
      : descriptor_(descriptor), is_file_(is_file_descriptor_regular(descriptor)) {
    // No statement's memory limit can then fail the growth of the queue.
    queue_.reserve(kLogQueueSize);
  }

  void log(const spdlog::details::log_msg& event) override {
    std::unique_lock lock(mutex_);
    if (!append_event(event)) {
      if (dropped_count_++ == 0) logger_name_ = fmt::to_string(event.logger_name);
      dropped_counter_.Increment();
    }
    has_work_.notify_one();
    // A file has no reader to wait for, so it gets the event before a crash can lose it.
    if (is_file_ && !is_file_stalled_ && !wait_for_writes(lock, kFileWriteTimeout))
      is_file_stalled_ = true;
  }

  void flush() override {
    std::unique_lock lock(mutex_);
    wait_for_writes(lock, kLogFlushTimeout);
  }

  void set_pattern(const std::string& pattern) override {
    set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
  }

  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    const std::scoped_lock lock(mutex_);
    formatter_ = std::move(formatter);
  }

  [[noreturn]] void run_writer() {
    pthread_setname_np(pthread_self(), "log");
    std::string batch;
    batch.reserve(kLogQueueSize);
    for (std::unique_lock lock(mutex_);; batch.clear()) {
      if (queue_.empty()) is_file_stalled_ = false;
      has_work_.wait(lock, [this] { return !queue_.empty() || dropped_count_ > 0; });
      batch.swap(queue_);
      if (dropped_count_ > 0) {
        const std::string text =
            fmt::format("the output of the log was blocked: dropped_event_count={}",
                        std::exchange(dropped_count_, 0));
        append_event({logger_name_, spdlog::level::warn, text});
      }
      lock.unlock();
      write_lines(descriptor_, batch);
      lock.lock();
      written_size_ += batch.size();
      has_written_.notify_all();
    }
  }

 private:
  /// Returns false if the queue has no capacity for `event`.
  bool append_event(const spdlog::details::log_msg& event) {
    spdlog::memory_buf_t line;
    formatter_->format(event, line);
    const std::size_t limit = event.level >= spdlog::level::warn ? kLogQueueSize : kInfoQueueSize;
    if (queue_.size() + line.size() > limit) return false;
    queue_.append(line.data(), line.size());
    appended_size_ += line.size();
    return true;
  }

  bool wait_for_writes(std::unique_lock<std::mutex>& lock, std::chrono::milliseconds timeout) {
    return has_written_.wait_for(lock, timeout,
                                 [this, size = appended_size_] { return written_size_ >= size; });
  }

  const int descriptor_;
  const bool is_file_;
  prometheus::Counter& dropped_counter_ =
      get_counter("fenceline_log_dropped_events_total", "Events that a blocked log has lost");

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_written_;
  std::unique_ptr<spdlog::formatter> formatter_ = std::make_unique<spdlog::pattern_formatter>();
  std::string queue_;
  std::uint64_t appended_size_ = 0;
  std::uint64_t written_size_ = 0;
  /// From a timeout until the queue is empty.
  bool is_file_stalled_ = false;
  /// Since the last report, and the logger of the first of those events.
  std::uint64_t dropped_count_ = 0;
  std::string logger_name_;
};

}  // namespace

std::shared_ptr<spdlog::sinks::sink> create_queued_sink(int descriptor) {
  const auto sink = std::make_shared<QueuedSink>(descriptor);
  // The thread inherits this mask, so that it receives no signal that another one waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  std::thread(&QueuedSink::run_writer, sink).detach();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return sink;
}

}  // namespace fenceline
