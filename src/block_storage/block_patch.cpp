#include "block_storage/block_patch.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "block_storage/parquet_splice.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

/// A fuller block is rewritten, which divides it.
constexpr double kMaxPatchedFillRatio = 1.25;
/// So is a block with this many times the row groups that its rows need, which merges them.
constexpr std::size_t kMaxRowGroupExcess = 4;
constexpr std::size_t kMaxInsertedSize = 1 << 20;
/// A block of up to this size stays one file, because slices would save few bytes.
constexpr std::uint64_t kMaxUnslicedSize = 32 << 10;
/// For more row groups of one file, a patch reads the whole file.
constexpr std::size_t kMaxRangedReadCount = 4;
/// The commits of a table wait for each other's patches, and reading a whole file takes as long as
/// several of them. So it starts when this many more patches of the same size would copy the file.
constexpr std::uint64_t kPrefetchDistance = 12;
constexpr std::uint64_t kMinPrefetchedSize = 1 << 20;
/// Excludes large statements, which patch each block once.
constexpr std::size_t kMaxPrefetchChangeCount = 64;

/// Returns the changes to each row group of `block`.
std::vector<RowDelta> divide_delta(const Block& block, RowDelta delta) {
  std::vector<RowDelta> deltas;
  for (const RowGroup& next : block.row_groups | std::views::drop(1))
    deltas.push_back(delta.take_before(next.first_key, next.first_row));
  deltas.push_back(delta);
  return deltas;
}

/// Returns the indexes of the files whose slices are copied. `kept_sizes` has the size of each
/// file's slices, and `new_size` is that of the row groups that are written in any case.
std::vector<std::size_t> select_copied_files(const Block& block,
                                             std::span<const std::uint64_t> kept_sizes,
                                             std::uint64_t new_size) {
  std::vector<std::size_t> copied;
  std::vector<std::size_t> kept;
  for (std::size_t index = 0; index < kept_sizes.size(); ++index) {
    const bool is_sparse = 2 * kept_sizes[index] < block.get_file(index).size;
    (is_sparse || block.get_live_size() <= kMaxUnslicedSize ? copied : kept).push_back(index);
  }
  if (kept.size() < kMaxBlockFileCount) return copied;
  // After the smallest file, each copy at least doubles the size of the file that holds a row
  // group.
  std::ranges::stable_sort(kept, {}, [&](std::size_t index) { return kept_sizes[index]; });
  for (const std::size_t index : kept) {
    if (index != kept.front() && kept_sizes[index] > new_size) break;
    copied.push_back(index);
    new_size += kept_sizes[index];
  }
  return copied;
}

struct FileInput {
  /// Of the row groups that are changed or copied.
  std::vector<std::size_t> ordinals;
  /// Whether this patch or one of the next is likely to copy the file.
  bool is_prefetched = false;
};

/// Returns one element for each file of `block`.
std::vector<FileInput> select_input_groups(const Block& block, const RowDelta& delta) {
  const std::vector<RowDelta> deltas = divide_delta(block, delta);
  // The new file identifies the block, so it needs a row group even if the changed ones all vanish.
  bool needs_row_group =
      std::ranges::equal(deltas, block.row_groups, [](const RowDelta& own, const RowGroup& group) {
        return own.is_empty() || (own.inserted.empty() && own.deleted.size() == group.row_count);
      });
  std::vector<FileInput> selected(block.get_file_count());
  std::vector<std::vector<std::size_t>> kept(block.get_file_count());
  std::vector<std::uint64_t> kept_sizes(block.get_file_count());
  std::vector<std::uint64_t> changed_sizes(block.get_file_count());
  for (std::size_t ordinal = 0; ordinal < deltas.size(); ++ordinal) {
    const Extent& extent = block.row_groups[ordinal].extent;
    const std::size_t file_index = block.get_file_index(extent);
    const bool is_selected = !deltas[ordinal].is_empty() || std::exchange(needs_row_group, false);
    (is_selected ? selected[file_index].ordinals : kept[file_index]).push_back(ordinal);
    (is_selected ? changed_sizes : kept_sizes)[file_index] += extent.size;
  }
  std::uint64_t new_size = 0;
  for (std::size_t index = 0; index < selected.size(); ++index) {
    new_size += changed_sizes[index];
    const std::uint64_t file_size = block.get_file(index).size;
    selected[index].is_prefetched =
        delta.inserted.size() + delta.deleted.size() <= kMaxPrefetchChangeCount &&
        file_size >= kMinPrefetchedSize &&
        kept_sizes[index] < file_size / 2 + kPrefetchDistance * changed_sizes[index];
  }
  for (const std::size_t file_index : select_copied_files(block, kept_sizes, new_size))
    std::ranges::copy(kept[file_index], std::back_inserter(selected[file_index].ordinals));
  return selected;
}

/// Adds the row groups of `file` to `input` with at most one request.
Task<Status> read_input_groups(CacheReader cache, const Block& block, const FileInput& file,
                               RequestClass request_class, PatchInput& input) {
  const std::vector<std::size_t>& ordinals = file.ordinals;
  Extent source = block.row_groups[ordinals.front()].extent;
  if (ordinals.size() > 1) source = block.get_file(block.get_file_index(source)).get_extent();
  LocalReader& reader = cache->get_local_reader();
  const ReadContext context = cache.make_context({request_class});
  auto read = file.is_prefetched ? reader.read_extent(source, context)
                                 : reader.read_uncached(source, context);
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await cache.await_read(std::move(read)));
  for (const std::size_t ordinal : ordinals) {
    const Extent& extent = block.row_groups[ordinal].extent;
    input.emplace(ordinal, bytes.slice(extent.offset - source.offset, extent.size));
  }
  co_return Status();
}

/// The row groups of a patched block, and the bytes of those that its new file holds.
class BlockPatch {
 public:
  BlockPatch(const BlockReader& reader, const Block& block)
      : reader_(reader), original_(block), result_{block} {
    result_.block.row_groups.clear();
    result_.block.sliced_files.clear();
    result_.block.slices_size = 0;
    // An index of format 1 describes only the original file.
    result_.block.index_object.reset();
    result_.block.indexes.clear();
  }

  void keep_row_group(const RowGroup& group) {
    Block& block = result_.block;
    const ObjectReference& file = original_.get_file(original_.get_file_index(group.extent));
    FENCELINE_ASSERT(file.id == group.extent.object);
    if (!std::ranges::contains(block.sliced_files, file)) block.sliced_files.push_back(file);
    block.slices_size += group.extent.size;
    block.row_groups.push_back(group);
  }

  /// `bytes` are those of the row group, and must outlive this object.
  Status write_row_group(std::size_t ordinal, std::string_view bytes, const RowDelta& delta) {
    RowGroup group = original_.row_groups[ordinal];
    if (delta.is_empty()) {
      group.extent.offset = 0;
      add_to_file(std::move(group), bytes);
      return {};
    }
    const TableDefinition& definition = reader_.get_definition();
    std::vector<ColumnVector> stored;
    for (const ColumnDefinition& column : definition.columns) {
      ASSIGN_OR_RETURN(ColumnVector values,
                       reader_.decode_column(original_, group, column.id, bytes));
      stored.push_back(std::move(values));
    }
    std::vector<ColumnVector> columns = make_empty_columns(definition);
    delta.append_surviving_rows(columns, stored, group.first_row);
    delta.append_inserted_rows(columns);
    ASSIGN_OR_RETURN(const SortedRows rows, sort_rows(definition, std::move(columns)));
    result_.block.decoded_size -= get_decoded_size(stored);
    // Halves leave room for further inserts. The last row group stays full, because appends follow.
    RowList remaining = rows.order;
    if (remaining.size() > kRowsPerGroup && ordinal + 1 < original_.row_groups.size()) {
      add_rows(rows, remaining.first(remaining.size() / 2));
      remaining = remaining.subspan(remaining.size() / 2);
    }
    if (!remaining.empty()) add_rows(rows, remaining);
    return {};
  }

  Result<EncodedBlock> finish() && {
    FENCELINE_ASSERT(!file_groups_.empty() && result_.block.get_file_count() <= kMaxBlockFileCount);
    ASSIGN_OR_RETURN(result_.parquet_bytes,
                     splice_parquet(reader_.get_definition().columns, file_groups_, sources_));
    for (auto&& [ordinal, group] : std::views::zip(file_ordinals_, file_groups_))
      result_.block.row_groups[ordinal] = std::move(group);
    return std::move(result_);
  }

 private:
  void add_to_file(RowGroup group, std::string_view source) {
    group.extent.object = {};
    file_groups_.push_back(std::move(group));
    sources_.push_back(source);
    file_ordinals_.push_back(result_.block.row_groups.size());
    result_.block.row_groups.emplace_back();
  }

  void add_rows(const SortedRows& rows, RowList row_list) {
    const EncodedBlock& part =
        parts_.emplace_back(encode_rows(reader_.get_definition(), rows, row_list));
    Block& block = result_.block;
    for (const RowGroup& group : part.block.row_groups) add_to_file(group, part.parquet_bytes);
    block.decoded_size += part.block.decoded_size;
    // The bounds of deleted values remain, which only weakens pruning.
    std::erase_if(block.summaries, [&](const ColumnSummary& summary) {
      return !find_summary(part.block.summaries, summary.column);
    });
    for (ColumnSummary& summary : block.summaries)
      summary.include(*find_summary(part.block.summaries, summary.column));
  }

  const BlockReader& reader_;
  const Block& original_;
  EncodedBlock result_;
  std::deque<EncodedBlock> parts_;
  /// For each row group of the new file: its entry, its source, and its ordinal in the block.
  std::vector<RowGroup> file_groups_;
  std::vector<std::string_view> sources_;
  std::vector<std::size_t> file_ordinals_;
};

}  // namespace

bool can_patch_block(const TableDefinition& definition, const Block& block, const RowDelta& delta) {
  if (!std::ranges::equal(block.column_ids, definition.columns, {}, {}, &ColumnDefinition::id) ||
      get_fill_ratio(block, block.get_row_count()) > kMaxPatchedFillRatio ||
      block.row_groups.size() > kMaxRowGroupExcess * estimate_row_group_count(block) ||
      get_decoded_size(delta.new_rows->columns, delta.inserted) > kMaxInsertedSize) {
    return false;
  }
  const auto unchanged_count =
      std::ranges::count_if(divide_delta(block, delta), &RowDelta::is_empty);
  return 2 * unchanged_count > std::ssize(block.row_groups);
}

Task<Result<PatchInput>> read_patch_input(CacheReader cache, const Block& block, RowDelta delta,
                                          RequestClass request_class) {
  const Executor executor = co_await asio::this_coro::executor;
  LocalReader& reader = cache->get_local_reader();
  PatchInput input;
  std::vector<FileInput> reads;
  for (auto&& [index, file] : std::views::enumerate(select_input_groups(block, delta))) {
    file.is_prefetched &= !cache->get_memory().is_scarce();
    // The statements have just read the changed row groups.
    std::erase_if(file.ordinals, [&](std::size_t ordinal) {
      const Extent& extent = block.row_groups[ordinal].extent;
      std::optional<SharedBytes> bytes = find_in_written_block(*cache, block, extent);
      if (!bytes) bytes = reader.find_extent(extent);
      return bytes && input.emplace(ordinal, *std::move(bytes)).second;
    });
    if (file.ordinals.size() > kMaxRangedReadCount) {
      reads.push_back(std::move(file));
      continue;
    }
    for (const std::size_t ordinal : file.ordinals) reads.push_back({{ordinal}});
    if (file.is_prefetched) {
      const Extent extent = block.get_file(static_cast<std::size_t>(index)).get_extent();
      start_in_background(executor,
                          reader.read_extent(extent, cache.make_context({request_class})));
    }
  }
  const auto start_read = [&](std::size_t index) {
    return read_input_groups(cache, block, reads[index], request_class, input);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(reads.size(), kMaxBlockFileCount, start_read));
  co_return input;
}

Result<EncodedBlock> patch_block(const BlockReader& reader, const Block& block,
                                 const PatchInput& input, RowDelta delta) {
  BlockPatch patch(reader, block);
  const std::vector<RowDelta> deltas = divide_delta(block, delta);
  for (std::size_t ordinal = 0; ordinal < deltas.size(); ++ordinal) {
    if (const auto bytes = input.find(ordinal); bytes != input.end()) {
      RETURN_IF_ERROR(patch.write_row_group(ordinal, bytes->second.get_view(), deltas[ordinal]));
    } else {
      FENCELINE_ASSERT(deltas[ordinal].is_empty());
      patch.keep_row_group(block.row_groups[ordinal]);
    }
  }
  return std::move(patch).finish();
}

}  // namespace fenceline
