#include "cache/disk_tier.h"

#include <boost/asio/post.hpp>

#include "cache/read_ring.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxQueuedWriteSize = 64 << 20;
/// The demand-filled cache keeps at least the capacity divided by this.
constexpr std::uint64_t kMinDemandFraction = 32;

}  // namespace

DiskTier::DiskTier(const std::filesystem::path& directory, std::uint64_t capacity,
                   DiskAdmission admission, std::optional<PieceReadMode> read_mode)
    : capacity_(capacity),
      pieces_(directory / "resident", capacity - capacity / kMinDemandFraction,
              read_mode.value_or(select_read_mode(directory, capacity))),
      cache_(directory, capacity, admission) {
  resize_demand_cache();
}

Task<> DiskTier::erase_demand_cache() {
  const auto erase_entries = [this] {
    cache_.erase_all_entries();
    return true;
  };
  co_await run_on(write_loop_.get_executor(), erase_entries);
}

bool DiskTier::contains(const Extent& extent) const {
  return pieces_.contains_range(extent.object, {extent.offset, extent.size}) ||
         cache_.contains(extent);
}

std::optional<SharedBytes> DiskTier::find_in_page_cache(const Extent& extent) {
  return read_extent(extent, false);
}

Task<std::optional<SharedBytes>> DiskTier::read(Extent extent) {
  if (!contains(extent)) co_return std::nullopt;
  const auto read_entry = [&] { return read_extent(extent, true); };
  co_return co_await run_on(read_loop_.get_executor(), read_entry);
}

Task<std::optional<SharedBytes>> DiskTier::read_derived(PieceId id) {
  if (!pieces_.contains(id)) co_return std::nullopt;
  if (std::optional<SharedBytes> bytes = pieces_.read_derived(id, false)) co_return bytes;
  const auto read_piece = [&] { return pieces_.read_derived(id); };
  co_return co_await run_on(read_loop_.get_executor(), read_piece);
}

Task<std::optional<SharedBytes>> DiskTier::read_piece(StoredPiece piece, ByteRange range) {
  if (std::shared_ptr<const File> file = pieces_.open_piece(piece)) {
    std::optional<SharedBytes> bytes = co_await read_through_ring(std::move(file), range);
    if (bytes) co_return bytes;
  }
  const auto read_range = [&] { return pieces_.read_piece(piece, range, true); };
  co_return co_await run_on(read_loop_.get_executor(), read_range);
}

void DiskTier::start_write(const Extent& extent, SharedBytes bytes) {
  if (queued_write_size_ >= kMaxQueuedWriteSize) return;
  queued_write_size_ += bytes.size();
  asio::post(write_loop_.get_executor(), [this, extent, bytes = std::move(bytes)] {
    cache_.write(extent, bytes.get_view());
    queued_write_size_ -= bytes.size();
  });
}

Task<std::optional<std::string>> DiskTier::read_demand_value(Extent source, std::string parameter) {
  if (!cache_.contains_derived(source, parameter)) co_return std::nullopt;
  if (auto value = cache_.read_derived(source, parameter, false)) co_return value;
  const auto read_value = [&] { return cache_.read_derived(source, parameter); };
  co_return co_await run_on(read_loop_.get_executor(), read_value);
}

void DiskTier::start_value_write(const Extent& source, std::string parameter, std::string value) {
  if (queued_write_size_ >= kMaxQueuedWriteSize ||
      pieces_.contains_range(source.object, {source.offset, source.size})) {
    return;
  }
  const std::size_t size = parameter.size() + value.size();
  queued_write_size_ += size;
  asio::post(write_loop_.get_executor(),
             [this, source, size, parameter = std::move(parameter), value = std::move(value)] {
               cache_.write_derived(source, parameter, value);
               queued_write_size_ -= size;
             });
}

Task<bool> DiskTier::write_piece(PieceId id, SharedBytes bytes) {
  const auto write = [&] {
    const bool is_stored = pieces_.write_piece(id, bytes.get_view());
    resize_demand_cache();
    return is_stored;
  };
  co_return co_await run_on(fill_loop_.get_executor(), write);
}

Task<> DiskTier::erase_pieces(std::vector<PieceId> ids) {
  if (ids.empty()) co_return;
  const auto erase = [&] {
    for (const PieceId& id : ids) pieces_.erase_piece(id);
    resize_demand_cache();
    return true;
  };
  co_await run_on(fill_loop_.get_executor(), erase);
}

Task<std::optional<SharedBytes>> DiskTier::read_resident_range(ObjectId object, ByteRange range) {
  if (!pieces_.contains_range(object, range)) co_return std::nullopt;
  const auto read_range = [&] { return pieces_.read_range(object, range); };
  co_return co_await run_on(fill_loop_.get_executor(), read_range);
}

std::optional<SharedBytes> DiskTier::read_extent(const Extent& extent, bool may_block) {
  std::optional<SharedBytes> bytes = pieces_.read_extent(extent, may_block);
  return bytes ? bytes : cache_.read(extent, may_block);
}

void DiskTier::resize_demand_cache() { cache_.reserve_space(pieces_.get_size()); }

}  // namespace fenceline
