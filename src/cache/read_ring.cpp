#include "cache/read_ring.h"

#include <liburing.h>
#include <spdlog/spdlog.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <map>
#include <mutex>

#include "common/event.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kAlignment = 4096;
constexpr unsigned kMaxReadCount = 256;
/// That of an entry whose submission has failed.
constexpr std::uint64_t kWithdrawnReadId = 0;

/// Invariant: the buffer of a read lives until the kernel has completed that read, even if the loop
/// stops and destroys the task that waits for it. Thread-safe.
class ReadRing final : public asio::execution_context::service {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): Asio requires the name.
  using key_type = ReadRing;
  using Completion = AsyncValue<std::optional<SharedBytes>>;

  explicit ReadRing(asio::execution_context& context)
      : service(context), has_ring_(io_uring_queue_init(kMaxReadCount, &ring_, 0) == 0) {}
  ~ReadRing() override {
    if (has_ring_) io_uring_queue_exit(&ring_);
  }

  std::optional<Completion> start_read(const Executor& executor, std::shared_ptr<const File> file,
                                       ByteRange range) {
    const std::uint64_t skipped_size = range.offset % kAlignment;
    const std::uint64_t size =
        (skipped_size + range.length + kAlignment - 1) / kAlignment * kAlignment;
    const std::scoped_lock lock(mutex_);
    if (!has_ring_ || reads_.size() == kMaxReadCount) return std::nullopt;
    // Withdrawn entries can fill the queue.
    if (io_uring_sq_space_left(&ring_) == 0 && !submit_entries()) return std::nullopt;
    if (!descriptor_) descriptor_.emplace(executor, ring_.ring_fd);
    Read prepared{std::move(file), std::string(size + kAlignment, '\0'), skipped_size,
                  range.length};
    Read& read = reads_.emplace(++last_read_id_, std::move(prepared)).first->second;
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_read(entry, read.file->get_descriptor(), &read.buffer[read.get_aligned_offset()],
                       static_cast<unsigned>(size), range.offset - skipped_size);
    io_uring_sqe_set_data64(entry, last_read_id_);
    if (!submit_entries()) {
      // The entry is still queued, and the next submission starts it.
      io_uring_prep_nop(entry);
      io_uring_sqe_set_data64(entry, kWithdrawnReadId);
      reads_.erase(last_read_id_);
      return std::nullopt;
    }
    if (reads_.size() == 1) wait_for_completions();
    return read.completion;
  }

 private:
  struct Read {
    std::size_t get_aligned_offset() const {
      return -reinterpret_cast<std::uintptr_t>(buffer.data()) % kAlignment;
    }

    std::shared_ptr<const File> file;
    std::string buffer;
    std::size_t skipped_size = 0;
    std::size_t size = 0;
    Completion completion;
  };

  /// Returns whether the kernel has taken all queued entries.
  bool submit_entries() {
    const int result = io_uring_submit(&ring_);
    if (io_uring_sq_ready(&ring_) == 0) return true;
    if (!std::exchange(has_logged_failure_, true)) {
      spdlog::warn("io_uring_enter failed with result={}; each read that it refuses uses a thread",
                   result);
    }
    return false;
  }

  void wait_for_completions() {
    descriptor_->async_wait(asio::posix::descriptor_base::wait_read,
                            [this](const boost::system::error_code&) { complete_reads(); });
  }

  void complete_reads() {
    const std::scoped_lock lock(mutex_);
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0;
         io_uring_cqe_seen(&ring_, entry)) {
      const auto node = reads_.extract(io_uring_cqe_get_data64(entry));
      if (node.empty()) continue;
      Read& read = node.mapped();
      const std::size_t offset = read.get_aligned_offset() + read.skipped_size;
      std::optional<SharedBytes> bytes;
      if (std::cmp_greater_equal(entry->res, read.skipped_size + read.size))
        bytes = SharedBytes(std::move(read.buffer)).slice(offset, read.size);
      read.completion.set(std::move(bytes));
    }
    if (!reads_.empty()) wait_for_completions();
  }

  void shutdown() override {
    for (io_uring_cqe* entry = nullptr; !reads_.empty();) {
      if (io_uring_wait_cqe(&ring_, &entry) != 0) continue;
      reads_.erase(io_uring_cqe_get_data64(entry));
      io_uring_cqe_seen(&ring_, entry);
    }
    if (descriptor_) descriptor_->release();
    descriptor_.reset();
  }

  io_uring ring_{};
  const bool has_ring_;
  std::mutex mutex_;
  bool has_logged_failure_ = false;
  /// Is awaited exactly while `reads_` is not empty. Does not own the ring's descriptor.
  std::optional<asio::posix::stream_descriptor> descriptor_;
  std::map<std::uint64_t, Read> reads_;
  std::uint64_t last_read_id_ = kWithdrawnReadId;
};

}  // namespace

bool can_create_ring() {
  io_uring ring{};
  if (io_uring_queue_init(1, &ring, 0) != 0) return false;
  io_uring_queue_exit(&ring);
  return true;
}

Task<std::optional<SharedBytes>> read_through_ring(std::shared_ptr<const File> file,
                                                   ByteRange range) {
  const Executor executor = co_await asio::this_coro::executor;
  auto& ring = asio::use_service<ReadRing>(
      static_cast<asio::execution_context&>(asio::query(executor, asio::execution::context)));
  const auto completion = ring.start_read(executor, std::move(file), range);
  if (!completion) co_return std::nullopt;
  co_return co_await completion->wait();
}

}  // namespace fenceline
