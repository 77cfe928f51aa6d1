#include "sql/copy/chunk_splitter.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/byte_order.h"

namespace fenceline {
namespace {

constexpr std::size_t kExtensionSizeOffset = kBinaryCopySignature.size() + sizeof(std::uint32_t);
constexpr std::size_t kBinaryHeaderSize = kExtensionSizeOffset + sizeof(std::uint32_t);
constexpr std::size_t kNotFound = std::string_view::npos;

}  // namespace

Result<std::optional<std::string>> ChunkSplitter::append_data(std::string_view data) {
  buffer_.append(data);
  if (buffer_.size() < std::max(chunk_size_, kBinaryHeaderSize)) return std::nullopt;
  if (is_header_extension_incomplete()) return std::nullopt;
  if (find_csv_end_marker() != kNotFound && buffer_.size() <= kMaxCopyRowSize) return std::nullopt;
  RETURN_IF_ERROR(remove_preamble());
  switch (format_.encoding) {
    case CopyEncoding::kText:
      scan_text();
      break;
    case CopyEncoding::kCsv:
      scan_csv();
      break;
    case CopyEncoding::kBinary:
      scan_binary();
      break;
  }
  if (buffer_.size() - rows_end_ > kMaxCopyRowSize) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "a COPY row exceeds the limit of {} bytes; check the quotes and line ends",
                      kMaxCopyRowSize);
  }
  if (rows_end_ == 0) return std::nullopt;
  std::string chunk = std::exchange(buffer_, {});
  buffer_.reserve(2 * chunk_size_);
  buffer_.append(chunk, rows_end_);
  chunk.resize(rows_end_);
  scan_offset_ -= std::exchange(rows_end_, 0);
  return chunk;
}

Result<std::string> ChunkSplitter::finish() {
  RETURN_IF_ERROR(remove_preamble());
  buffer_.resize(std::min(buffer_.size(), find_csv_end_marker()));
  return std::move(buffer_);
}

std::size_t ChunkSplitter::find_csv_end_marker() const {
  // With one column, the line is a valid row.
  if (format_.encoding != CopyEncoding::kCsv || format_.columns.size() < 2 ||
      format_.delimiter == '\\' || format_.delimiter == '.')
    return kNotFound;
  for (const std::string_view marker : {"\\.\n", "\\.\r\n"}) {
    if (!buffer_.ends_with(marker)) continue;
    const std::size_t offset = buffer_.size() - marker.size();
    if (offset == 0 || buffer_[offset - 1] == '\n') return offset;
  }
  return kNotFound;
}

bool ChunkSplitter::is_header_extension_incomplete() const {
  if (is_preamble_removed_ || format_.encoding != CopyEncoding::kBinary) return false;
  const auto size = load_big_endian<std::uint32_t>(&buffer_[kExtensionSizeOffset]);
  return size <= kMaxCopyRowSize && size > buffer_.size() - kBinaryHeaderSize;
}

Status ChunkSplitter::remove_preamble() {
  if (std::exchange(is_preamble_removed_, true)) return {};
  if (format_.encoding != CopyEncoding::kBinary) {
    if (!format_.keeps_byte_order_mark && buffer_.starts_with(kByteOrderMark))
      buffer_.erase(0, kByteOrderMark.size());
    return {};
  }
  if (buffer_.size() < kBinaryHeaderSize || !buffer_.starts_with(kBinaryCopySignature)) {
    return make_error(ErrorCode::kBadCopyFileFormat, "COPY file signature not recognized");
  }
  const auto flags = load_big_endian<std::uint32_t>(&buffer_[kBinaryCopySignature.size()]);
  const auto extension_size = load_big_endian<std::uint32_t>(&buffer_[kExtensionSizeOffset]);
  if ((flags >> 16) != 0 || extension_size > buffer_.size() - kBinaryHeaderSize) {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "invalid COPY file header: flags={:#x}, extension_size={}", flags,
                      extension_size);
  }
  buffer_.erase(0, kBinaryHeaderSize + extension_size);
  return {};
}

void ChunkSplitter::scan_text() {
  const std::string_view input = buffer_;
  // A newline ends a row unless an odd number of backslashes precedes it.
  for (std::size_t index = input.size(); index > scan_offset_; --index) {
    if (input[index - 1] != '\n') continue;
    const std::size_t backslashes_start = input.substr(0, index - 1).find_last_not_of('\\') + 1;
    if ((index - 1 - backslashes_start) % 2 == 0) {
      rows_end_ = index;
      break;
    }
  }
  scan_offset_ = input.size();
}

void ChunkSplitter::scan_csv() {
  const std::string_view input = buffer_;
  while (scan_offset_ < input.size()) {
    if (is_in_quotes_ && format_.escape != format_.quote) {
      const char character = input[scan_offset_];
      scan_offset_ += character == format_.escape ? 2 : 1;
      is_in_quotes_ = character != format_.quote;
      continue;
    }
    const std::size_t quote = input.find(format_.quote, scan_offset_);
    if (!is_in_quotes_) {
      const std::size_t newline = input.substr(scan_offset_, quote - scan_offset_).rfind('\n');
      if (newline != kNotFound) rows_end_ = scan_offset_ + newline + 1;
    }
    if (quote != kNotFound) is_in_quotes_ = !is_in_quotes_;
    scan_offset_ = quote == kNotFound ? input.size() : quote + 1;
  }
}

void ChunkSplitter::scan_binary() {
  // `scan_offset_` passes the end of the buffer while a field is incomplete.
  while (scan_offset_ <= buffer_.size()) {
    if (remaining_field_count_ == 0) rows_end_ = scan_offset_;
    if (buffer_.size() - scan_offset_ < sizeof(std::int32_t)) return;
    const char* position = buffer_.data() + scan_offset_;
    if (remaining_field_count_ == 0) {
      remaining_field_count_ = std::max<std::int16_t>(load_big_endian<std::int16_t>(position), 0);
      scan_offset_ += sizeof(std::int16_t);
    } else {
      --remaining_field_count_;
      scan_offset_ += sizeof(std::int32_t) + std::max(load_big_endian<std::int32_t>(position), 0);
    }
  }
}

}  // namespace fenceline
