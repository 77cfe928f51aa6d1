#include "catalog/cached_slice.h"

#include "block_storage/page_decoder.h"
#include "cache/disk_tier.h"
#include "cache/row_group_reads.h"
#include "common/metrics.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

/// Together with the extent of the row group, the result determines the slice.
std::string encode_slice_parameter(const SliceRequest& request) {
  // These bindings fail to compile if a field is added, which the result must then include.
  const auto& [key_positions, lower, upper, filter_position, filter_values, limit] =
      request.selector;
  const auto& [limit_count, is_backward] = limit;
  std::string parameter;
  const auto append_numbers = [&](std::initializer_list<std::uint64_t> numbers) {
    for (const std::uint64_t number : numbers) append_varint(parameter, number);
  };
  // An unlimited count wraps to 0.
  append_numbers({kSliceFormatVersion, request.chunks.size(), key_positions.size(),
                  filter_values.size(), filter_position, limit_count + 1, is_backward});
  for (const auto& [offset, size, type, column_position] : request.chunks)
    append_numbers({size == 0 ? 0 : offset + 1, std::to_underlying(type)});
  for (const std::size_t position : key_positions) append_varint(parameter, position);
  for (const std::string_view value : filter_values) append_sized_bytes(parameter, value);
  append_sized_bytes(parameter, lower);
  if (upper) append_sized_bytes(parameter, *upper);
  return parameter;
}

}  // namespace

Result<std::string> compute_slice(const RowGroupPages& group, const SliceTypes& types,
                                  const RowSelector& selector) {
  static auto& evaluation_count =
      get_counter("fenceline_cache_slice_evaluations_total", "Slices computed from a row group");
  evaluation_count.Increment();
  return evaluate_slice(group.pages, types, selector);
}

Task<Result<std::string>> read_cached_slice(ObjectCache& cache, const SliceRequest& request,
                                            const Placement& placement, ReadContext context) {
  static auto& hit_count =
      get_counter("fenceline_cache_slice_hits_total", "Slices read from the disk cache");
  const Extent& extent = request.row_group.extent;
  ChunkRead read{.extent = extent, .row_count = request.row_group.row_count};
  SliceTypes types;
  for (const ChunkLocation& chunk : request.chunks) {
    types.push_back(chunk.size > 0 ? std::optional(chunk.type) : std::nullopt);
    add_chunk(read, chunk);
  }
  if (const auto bytes = find_in_written_block(cache, request.block, extent))
    co_return compute_slice(read.select_chunks(*bytes), types, request.selector);
  DiskTier* disk = cache.get_local_reader().get_disk();
  std::string parameter;
  if (disk != nullptr) {
    parameter = encode_slice_parameter(request);
    const TimePoint start_time = Clock::now();
    if (std::optional<std::string> slice = co_await disk->read_demand_value(extent, parameter)) {
      hit_count.Increment();
      context.record_wait(WaitReason::kDisk, start_time);
      co_return *std::move(slice);
    }
  }
  CO_ASSIGN_OR_RETURN(const RowGroupPages group,
                      co_await read_row_group_pages(cache, std::move(read), placement, context));
  CO_ASSIGN_OR_RETURN(std::string slice, compute_slice(group, types, request.selector));
  if (disk != nullptr && !slice.empty() && !group.is_resident)
    disk->start_value_write(extent, std::move(parameter), slice);
  co_return slice;
}

}  // namespace fenceline
