#include "transaction/spill_file.h"

#include <absl/strings/escaping.h>

#include <cerrno>
#include <system_error>

#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/compression.h"
#include "common/cryptography.h"

namespace fenceline {
namespace {

/// File systems free only whole pages.
constexpr std::size_t kPageSize = 4096;

std::size_t round_to_pages(std::size_t size) {
  return (size + kPageSize - 1) / kPageSize * kPageSize;
}

void visit_arrays(auto& column, auto function) {
  function(column.integers);
  function(column.wide_integers);
  function(column.doubles);
  function(column.offsets);
  function(column.bytes);
  function(column.null_flags);
}

std::string encode_columns(std::span<const ColumnVector> columns) {
  std::string bytes;
  for (const ColumnVector& column : columns) {
    bytes.push_back(static_cast<char>(column.physical_type));
    visit_arrays(column, [&](const auto& values) {
      append_big_endian<std::uint64_t>(bytes, values.size());
      bytes.append(reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes());
    });
  }
  return bytes;
}

/// `bytes` has passed its checksum.
std::vector<ColumnVector> decode_columns(std::string_view bytes) {
  std::vector<ColumnVector> columns;
  while (!bytes.empty()) {
    ColumnVector& column = columns.emplace_back(static_cast<PhysicalType>(bytes.front()));
    bytes.remove_prefix(1);
    visit_arrays(column, [&](auto& values) {
      values.resize(load_big_endian<std::uint64_t>(bytes.data()));
      bytes.remove_prefix(sizeof(std::uint64_t));
      bytes.remove_prefix(
          bytes.copy(reinterpret_cast<char*>(values.data()), std::span(values).size_bytes()));
    });
  }
  return columns;
}

}  // namespace

Result<std::unique_ptr<SpillFile>> SpillFile::create(const std::filesystem::path& directory) {
  const std::filesystem::path path =
      directory / ("fenceline-spill-" + absl::BytesToHexString(generate_random_bytes(16)));
  std::unique_ptr<SpillFile> file(new SpillFile(path));
  const int open_error = errno;
  if (std::error_code error; !std::filesystem::remove(path, error))
    return file->make_write_error(open_error);
  return file;
}

std::unexpected<Error> SpillFile::make_write_error(int error_number) const {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG;
  return make_error(is_full ? ErrorCode::kDiskFull : ErrorCode::kIoError,
                    "cannot write rows to a spill file in \"{}\": {}; free disk space, change "
                    "--spill-dir, or write fewer rows in one statement",
                    directory_, std::generic_category().message(error_number));
}

Result<SpilledChunk> SpillFile::write_chunk(std::span<const ColumnVector> columns) {
  const std::string bytes = encode_columns(columns);
  const std::string frame = compress_bytes(bytes);
  const SpilledChunk chunk{size_.fetch_add(round_to_pages(frame.size())), bytes.size(),
                           compute_checksum(frame), frame.size()};
  // A write that fills the disk is short, and sets no error number.
  errno = ENOSPC;
  if (!file_.write(chunk.offset, {}, frame)) return make_write_error(errno);
  return chunk;
}

Result<std::vector<ColumnVector>> SpillFile::read_chunk(const SpilledChunk& chunk) const {
  const std::optional<std::string> frame = file_.read(chunk.offset, chunk.frame_size);
  const bool is_intact = frame && compute_checksum(*frame) == chunk.checksum;
  const auto bytes = is_intact ? decompress_bytes(*frame, chunk.size) : std::nullopt;
  if (!bytes) {
    return make_error(
        ErrorCode::kIoError,
        "a spill file in \"{}\" is unreadable or damaged at offset={}; check the disk", directory_,
        chunk.offset);
  }
  return decode_columns(*bytes);
}

Result<std::vector<ColumnVector>> SpillFile::take_chunk(const SpilledChunk& chunk) const {
  ASSIGN_OR_RETURN(std::vector<ColumnVector> columns, read_chunk(chunk));
  discard_chunk(chunk);
  return columns;
}

void SpillFile::discard_chunk(const SpilledChunk& chunk) const {
  file_.release_range(chunk.offset, round_to_pages(chunk.frame_size));
}

}  // namespace fenceline
