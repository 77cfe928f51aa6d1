#include "cache/packed_piece.h"

#include <algorithm>
#include <cstring>

#include "common/assertion.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

/// The size of the header and the directory, and the checksum of the directory.
constexpr std::size_t kHeaderSize = 2 * sizeof(std::uint64_t);
constexpr std::size_t kPageChecksumSize = sizeof(std::uint64_t);

template <typename Array>
void append_array(std::string& output, const Array& values) {
  static_assert(std::has_unique_object_representations_v<typename Array::value_type>);
  append_sized_bytes(
      output, {reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes()});
}

template <typename Array>
void read_array(RecordReader& input, Array& values) {
  const std::string_view bytes = input.read_sized_bytes();
  values.resize(bytes.size() / sizeof(typename Array::value_type));
  std::copy_n(bytes.data(), std::span(values).size_bytes(), reinterpret_cast<char*>(values.data()));
}

}  // namespace

std::string PieceLayout::encode_layout() const {
  std::string bytes;
  append_big_endian(bytes, file_checksum.value);
  append_array(bytes, columns);
  append_array(bytes, key_columns);
  return bytes;
}

PieceLayout PieceLayout::decode_layout(RecordReader& input) {
  PieceLayout layout{{input.read_big_endian()}};
  read_array(input, layout.columns);
  read_array(input, layout.key_columns);
  return layout;
}

Checksum PieceLayout::compute_fingerprint() const {
  return {compute_checksum(encode_layout()).value + kPackedFormatVersion};
}

std::size_t PieceDirectory::read_prefix_size(std::string_view bytes) {
  return RecordReader(bytes).read_big_endian();
}

std::optional<PieceDirectory> PieceDirectory::parse_directory(std::string_view bytes,
                                                              Checksum fingerprint) {
  PieceDirectory directory;
  RecordReader input(bytes.substr(0, read_prefix_size(bytes)));
  directory.prefix_size_ = input.read_big_endian();
  const Checksum checksum{input.read_big_endian()};
  if (checksum != compute_checksum(input.get_remainder())) return std::nullopt;
  directory.layout_ = PieceLayout::decode_layout(input);
  directory.fingerprint_ = directory.layout_.compute_fingerprint();
  read_array(input, directory.groups_);
  read_array(input, directory.pages_);
  directory.keys_ = input.get_remainder();
  if (directory.prefix_size_ > bytes.size() || directory.fingerprint_ != fingerprint ||
      !directory.is_consistent()) {
    return std::nullopt;
  }
  return directory;
}

bool PieceDirectory::is_consistent() const {
  return !groups_.empty() && groups_.front().first_page == 0 &&
         groups_.back().first_page < pages_.size() &&
         std::ranges::adjacent_find(groups_, std::greater_equal(), &GroupEntry::first_page) ==
             groups_.end() &&
         std::ranges::is_sorted(pages_, {}, &PageEntry::end_offset) &&
         std::ranges::is_sorted(pages_, {}, &PageEntry::key_end_offset) &&
         pages_.back().key_end_offset == keys_.size();
}

std::optional<ColumnIndexes> PieceDirectory::find_columns(
    std::span<const FileColumn> columns) const {
  ColumnIndexes indexes;
  for (const FileColumn& column : columns) {
    const auto entry = std::ranges::find(layout_.columns, column);
    if (entry == layout_.columns.end()) return std::nullopt;
    indexes.push_back(static_cast<std::uint32_t>(entry - layout_.columns.begin()));
  }
  return indexes;
}

std::optional<std::size_t> PieceDirectory::find_group(const Extent& extent) const {
  const auto group = std::ranges::lower_bound(groups_, extent.offset, {}, &GroupEntry::offset);
  if (group == groups_.end() || group->offset != extent.offset ||
      group->checksum != extent.checksum) {
    return std::nullopt;
  }
  return group - groups_.begin();
}

PageRange PieceDirectory::get_pages(std::size_t group) const {
  return {groups_[group].first_page,
          group + 1 < groups_.size() ? groups_[group + 1].first_page : pages_.size()};
}

std::string_view PieceDirectory::get_lower_key(std::size_t page) const {
  const std::size_t start = page == 0 ? 0 : pages_[page - 1].key_end_offset;
  return {keys_.data() + start, pages_[page].key_end_offset - start};
}

std::uint64_t PieceDirectory::get_page_offset(std::size_t page) const {
  return prefix_size_ + (page == 0 ? 0 : pages_[page - 1].end_offset);
}

std::uint64_t PieceDirectory::compute_page_checksum(std::size_t page,
                                                    std::string_view bytes) const {
  const GroupEntry& group =
      *std::prev(std::ranges::upper_bound(groups_, page, {}, &GroupEntry::first_page));
  return compute_checksum(bytes).value ^ fingerprint_.value ^
         (group.checksum.value + page - group.first_page);
}

bool PieceDirectory::verify_pages(PageRange range, std::string_view bytes,
                                  std::span<const std::uint32_t> columns,
                                  ColumnPages& pages) const {
  if (bytes.size() != get_page_offset(range.end) - get_page_offset(range.first)) return false;
  ColumnPage whole;
  for (std::size_t index = range.first; index < range.end; ++index) {
    const std::size_t size = get_page_offset(index + 1) - get_page_offset(index);
    if (size <= kPageChecksumSize) return false;
    RecordReader input(bytes.substr(0, size - kPageChecksumSize));
    if (load_big_endian<std::uint64_t>(&bytes[size - kPageChecksumSize]) !=
            compute_page_checksum(index, input.get_remainder()) ||
        !read_page(input, layout_.columns.size(), whole)) {
      return false;
    }
    ColumnPage& page = pages.emplace_back(whole.row_count, whole.is_packed);
    for (const std::uint32_t column : columns) page.columns.push_back(whole.columns[column]);
    bytes.remove_prefix(size);
  }
  return true;
}

PieceBuilder::PieceBuilder(PieceLayout layout) {
  directory_.fingerprint_ = layout.compute_fingerprint();
  directory_.layout_ = std::move(layout);
}

void PieceBuilder::add_group(const Extent& extent) {
  PieceDirectory::GroupEntry group{extent.checksum, extent.offset,
                                   static_cast<std::uint32_t>(extent.size),
                                   static_cast<std::uint32_t>(directory_.pages_.size())};
  if (!directory_.groups_.empty()) {
    const PieceDirectory::GroupEntry& previous = directory_.groups_.back();
    FENCELINE_ASSERT(previous.first_page < group.first_page);
    group.end_row = previous.end_row;
    group.gap_count =
        previous.gap_count + (previous.offset + previous.size != group.offset ? 1 : 0);
  }
  directory_.groups_.push_back(group);
}

void PieceBuilder::add_page(std::string_view lower_key, const ColumnPage& page) {
  FENCELINE_ASSERT(page.columns.size() == directory_.layout_.columns.size());
  const std::size_t start = pages_.size();
  append_page(pages_, page);
  append_big_endian(pages_, directory_.compute_page_checksum(
                                directory_.pages_.size(), std::string_view(pages_).substr(start)));
  directory_.keys_ += lower_key;
  directory_.groups_.back().end_row += page.row_count;
  directory_.pages_.push_back({static_cast<std::uint32_t>(pages_.size()),
                               static_cast<std::uint32_t>(directory_.keys_.size())});
}

std::string PieceBuilder::encode_piece() const {
  std::string directory = directory_.layout_.encode_layout();
  append_array(directory, directory_.groups_);
  append_array(directory, directory_.pages_);
  directory += directory_.keys_;
  std::string piece;
  piece.reserve(kHeaderSize + directory.size() + pages_.size());
  append_big_endian<std::uint64_t>(piece, kHeaderSize + directory.size());
  append_big_endian(piece, compute_checksum(directory).value);
  piece += directory;
  piece += pages_;
  return piece;
}

bool verify_packed_piece(std::string_view bytes, Checksum fingerprint,
                         std::span<const Extent> extents) {
  const auto directory = PieceDirectory::parse_directory(bytes, fingerprint);
  if (!directory) return false;
  const PageRange range{0, directory->get_pages(directory->get_groups().size() - 1).end};
  ColumnPages pages;
  return directory->verify_pages(range, bytes.substr(directory->get_page_offset(0)), {}, pages) &&
         std::ranges::all_of(extents, [&](const Extent& extent) {
           return directory->find_group(extent).has_value();
         });
}

}  // namespace fenceline
