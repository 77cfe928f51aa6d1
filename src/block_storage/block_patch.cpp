#include "block_storage/block_patch.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "block_storage/parquet_splice.h"

namespace fenceline {
namespace {

/// A fuller block is rewritten, which divides it.
constexpr double kMaxPatchedFillRatio = 1.25;
/// So is a block with this many times the row groups that its rows need, which merges them.
constexpr std::size_t kMaxRowGroupExcess = 4;
constexpr std::size_t kMaxInsertedSize = 1 << 20;

/// Returns the changes to each row group of `block`.
std::vector<RowDelta> divide_delta(const Block& block, RowDelta delta) {
  std::vector<RowDelta> deltas;
  for (const RowGroup& next : block.row_groups | std::views::drop(1))
    deltas.push_back(delta.take_before(next.first_key, next.first_row));
  deltas.push_back(delta);
  return deltas;
}

/// The row groups of a patched block, and the files that hold their bytes.
class BlockPatch {
 public:
  BlockPatch(const BlockReader& reader, const Block& block, std::string_view bytes)
      : reader_(reader), original_(block), bytes_(bytes), result_{block} {
    result_.block.row_groups.clear();
    // An index of format 1 describes only the original file.
    result_.block.index_object.reset();
    result_.block.indexes.clear();
  }

  Status add_row_group(std::size_t ordinal, const RowDelta& delta) {
    const RowGroup& group = original_.row_groups[ordinal];
    if (delta.is_empty()) {
      result_.block.row_groups.push_back(group);
      sources_.push_back(bytes_);
      return {};
    }
    const TableDefinition& definition = reader_.get_definition();
    ASSIGN_OR_RETURN(const auto stored, reader_.decode_row_groups(original_, {&group, 1}, bytes_));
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
    ASSIGN_OR_RETURN(result_.parquet_bytes, splice_parquet(reader_.get_definition().columns,
                                                           result_.block.row_groups, sources_));
    return std::move(result_);
  }

 private:
  void add_rows(const SortedRows& rows, RowList row_list) {
    const EncodedBlock& part =
        parts_.emplace_back(encode_rows(reader_.get_definition(), rows, row_list));
    Block& block = result_.block;
    for (const RowGroup& group : part.block.row_groups) {
      block.row_groups.push_back(group);
      sources_.emplace_back(part.parquet_bytes);
    }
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
  std::string_view bytes_;
  EncodedBlock result_;
  std::deque<EncodedBlock> parts_;
  std::vector<std::string_view> sources_;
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

Result<EncodedBlock> patch_block(const BlockReader& reader, const Block& block,
                                 std::string_view bytes, RowDelta delta) {
  BlockPatch patch(reader, block, bytes);
  const std::vector<RowDelta> deltas = divide_delta(block, delta);
  for (std::size_t ordinal = 0; ordinal < deltas.size(); ++ordinal)
    RETURN_IF_ERROR(patch.add_row_group(ordinal, deltas[ordinal]));
  return std::move(patch).finish();
}

}  // namespace fenceline
