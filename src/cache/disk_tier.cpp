#include "cache/disk_tier.h"

#include <boost/asio/post.hpp>

#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxQueuedWriteSize = 64 << 20;

}  // namespace

Task<std::optional<SharedBytes>> DiskTier::read(Extent extent) {
  if (!contains(extent)) co_return std::nullopt;
  // Handing a read to another thread and back costs more than reading from the page cache.
  if (std::optional<SharedBytes> bytes = cache_.read(extent, false)) co_return bytes;
  const auto read_entry = [&] { return cache_.read(extent); };
  co_return co_await run_on(read_loop_.get_executor(), read_entry);
}

void DiskTier::start_write(const Extent& extent, SharedBytes bytes, bool skips_admission) {
  if (queued_write_size_ >= kMaxQueuedWriteSize) return;
  queued_write_size_ += bytes.size();
  asio::post(write_loop_.get_executor(), [this, extent, skips_admission, bytes = std::move(bytes)] {
    cache_.write(extent, bytes.get_view(), skips_admission);
    queued_write_size_ -= bytes.size();
  });
}

}  // namespace fenceline
