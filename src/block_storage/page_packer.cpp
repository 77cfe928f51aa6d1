#include "block_storage/page_packer.h"

#include <algorithm>
#include <map>

#include "block_storage/packed_column.h"
#include "block_storage/packed_strings.h"

namespace fenceline {
namespace {

constexpr std::size_t kTargetPageRowCount = 256;
/// How far a page's end moves to keep the rows with one value of the first key column together.
constexpr std::size_t kMaxBoundaryShift = 64;
/// Packing may add this many bytes to a row group, and a quarter of its size.
constexpr std::size_t kAllowedGrowth = 512;

class RowGroupPacker {
 public:
  RowGroupPacker(const PieceLayout& layout, const RowGroup& group, std::string_view bytes)
      : layout_(layout), group_(group) {
    for (const std::uint32_t size : group.chunk_sizes) {
      chunks_.push_back(bytes.substr(0, size));
      bytes.remove_prefix(chunks_.back().size());
    }
  }

  Status add_pages(PieceBuilder& builder) {
    builder.add_group(group_.extent);
    ColumnPage parquet{group_.row_count};
    std::size_t parquet_size = 0;
    for (const FileColumn& column : layout_.columns)
      parquet_size += parquet.columns.emplace_back(chunks_.at(column.position)).size();
    ASSIGN_OR_RETURN(const bool is_decoded, decode_columns());
    if (is_decoded) pack_pages(parquet_size);
    if (!is_decoded || packed_.size() > parquet_size + parquet_size / 4 + kAllowedGrowth) {
      builder.add_page(group_.first_key, parquet);
      return {};
    }
    auto end = column_ends_.begin();
    for (const RowRange rows : pages_) {
      ColumnPage page{static_cast<std::uint32_t>(rows.size()), true};
      for (; page.columns.size() < layout_.columns.size(); ++end)
        page.columns.push_back(std::string_view(packed_).substr(end[0], end[1] - end[0]));
      builder.add_page(compute_lower_key(rows.first), page);
    }
    return {};
  }

 private:
  /// Returns false if the row group has too much text for packed pages.
  Result<bool> decode_columns() {
    std::size_t text_size = 0;
    for (const FileColumns* columns : {&layout_.columns, &layout_.key_columns}) {
      for (const auto [position, type_value] : *columns) {
        if (values_.contains(position)) continue;
        const auto type = static_cast<ChunkType>(type_value);
        if (type == ChunkType::kByteArray) {
          ASSIGN_OR_RETURN(const ChunkPages pages, read_chunk_pages(chunks_.at(position)));
          if (text_size + pages.uncompressed_size > kMaxPackedTextSize) return false;
        }
        ASSIGN_OR_RETURN(ColumnVector values,
                         decode_column_chunk(chunks_.at(position), type, {0, group_.row_count}));
        if ((text_size += values.bytes.size()) > kMaxPackedTextSize) return false;
        values_.emplace(position, std::move(values));
      }
    }
    return group_.row_count > 0;
  }

  void pack_pages(std::size_t estimated_size) {
    packed_.reserve(estimated_size);
    for (std::size_t first = 0; first < group_.row_count; first = pages_.back().end) {
      pages_.push_back({first, find_page_end(first)});
      for (const FileColumn& column : layout_.columns) {
        pack_column(values_.at(column.position), pages_.back(), packed_);
        column_ends_.push_back(packed_.size());
      }
    }
  }

  std::size_t find_page_end(std::size_t first) const {
    static_assert(kTargetPageRowCount * 3 / 2 + kMaxBoundaryShift <= kMaxPackedRowCount);
    const std::size_t remaining_count = group_.row_count - first;
    const std::size_t page_count =
        (remaining_count + kTargetPageRowCount / 2) / kTargetPageRowCount;
    if (page_count < 2) return group_.row_count;
    const std::size_t target = first + remaining_count / page_count;
    if (layout_.key_columns.empty()) return target;
    const ColumnVector& keys = values_.at(layout_.key_columns.front().position);
    for (std::size_t shift = 0; shift <= kMaxBoundaryShift; ++shift) {
      for (const std::size_t end : {target - shift, target + shift}) {
        if (compare_key_values(keys, end - 1, end) != 0) return end;
      }
    }
    return target;
  }

  EncodedKey encode_key(std::size_t row) const {
    EncodedKey key;
    for (const FileColumn& column : layout_.key_columns)
      append_key_value(key, values_.at(column.position), row);
    return key;
  }

  /// See `PieceDirectory::get_lower_key`.
  EncodedKey compute_lower_key(std::size_t row) const {
    if (row == 0) return group_.first_key;
    EncodedKey key = encode_key(row);
    const EncodedKey previous = encode_key(row - 1);
    if (previous >= key) return {};
    key.erase(std::ranges::mismatch(key, previous).in1 + 1, key.end());
    return key;
  }

  const PieceLayout& layout_;
  const RowGroup& group_;
  /// Both by the position in the file.
  std::vector<std::string_view> chunks_;
  std::map<std::uint32_t, ColumnVector> values_;
  std::vector<RowRange> pages_;
  /// The columns of each page in turn.
  std::string packed_;
  std::vector<std::size_t> column_ends_ = {0};
};

}  // namespace

Result<std::string> pack_piece(const PieceLayout& layout, std::span<const RowGroup> row_groups,
                               std::string_view bytes) {
  PieceBuilder builder(layout);
  for (const RowGroup& group : row_groups) {
    const std::uint64_t offset = group.extent.offset - row_groups.front().extent.offset;
    RowGroupPacker packer(layout, group, bytes.substr(offset, group.extent.size));
    RETURN_IF_ERROR(packer.add_pages(builder));
  }
  return builder.encode_piece();
}

}  // namespace fenceline
