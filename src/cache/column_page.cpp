#include "cache/column_page.h"

namespace fenceline {

void append_page(std::string& output, const ColumnPage& page) {
  append_varint(output, std::uint64_t{page.row_count} << 1 | (page.is_packed ? 1 : 0));
  for (const std::string_view column : page.columns) append_sized_bytes(output, column);
}

bool read_page(RecordReader& input, std::size_t column_count, ColumnPage& page) {
  const std::uint64_t header = input.read_varint();
  page.row_count = static_cast<std::uint32_t>(header >> 1);
  page.is_packed = (header & 1) != 0;
  page.columns.resize(column_count);
  for (std::string_view& column : page.columns) {
    const std::uint64_t size = RecordReader(input).read_varint();
    column = input.read_sized_bytes();
    if (size == 0 || column.size() != size) return false;
  }
  return true;
}

SharedBytes encode_pages(const ColumnPages& pages) {
  constexpr std::size_t kMaxVarintSize = 5;
  std::size_t size = 0;
  for (const ColumnPage& page : pages) {
    size += kMaxVarintSize;
    for (const std::string_view column : page.columns) size += kMaxVarintSize + column.size();
  }
  std::string bytes;
  bytes.reserve(size);
  for (const ColumnPage& page : pages) append_page(bytes, page);
  return SharedBytes(std::move(bytes));
}

std::optional<RowGroupPages> parse_pages(SharedBytes bytes, std::size_t column_count) {
  if (bytes.size() == 0) return std::nullopt;
  RowGroupPages group{std::move(bytes)};
  for (RecordReader input(group.storage.get_view()); !input.is_at_end();) {
    if (!read_page(input, column_count, group.pages.emplace_back())) return std::nullopt;
  }
  return group;
}

}  // namespace fenceline
