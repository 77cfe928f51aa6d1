// Input: a physical type, a row range, and bytes. They are decoded as a packed column and as the
// directory of a piece, and supply the values of a column, which must survive a round trip.

#include <algorithm>
#include <bit>

#include "block_storage/packed_column.h"
#include "block_storage/packed_integers.h"
#include "cache/packed_piece.h"
#include "common/checksum.h"
#include "fuzzer.h"

namespace fenceline {
namespace {

Value consume_value(FuzzedDataProvider& provider, PhysicalType type) {
  if (type == PhysicalType::kBytes) return provider.ConsumeRandomLengthString(1000);
  const std::int64_t integer =
      provider.ConsumeIntegral<std::int64_t>() >> provider.ConsumeIntegralInRange(0, 63);
  if (type == PhysicalType::kInteger) return integer;
  if (type == PhysicalType::kWideInteger)
    return Int128{integer} << provider.ConsumeIntegralInRange(0, 64);
  return provider.ConsumeBool() ? std::bit_cast<double>(integer)
                                : static_cast<double>(integer) / 100;
}

void check_round_trip(std::string_view input, PhysicalType type, std::size_t row_count,
                      RowRange rows) {
  FuzzedDataProvider provider = make_provider(input);
  ColumnVector column(type);
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::size_t choice = provider.ConsumeIntegral<std::uint8_t>();
    if (choice < std::min(row, 64UZ)) {
      column.append_value(column.get_value(row - choice - 1));
    } else {
      column.append_value(choice == 255 ? Value() : consume_value(provider, type));
    }
  }
  std::string bytes;
  pack_column(column, {0, row_count}, bytes);
  ColumnVector actual(type);
  FENCELINE_ASSERT(unpack_column(bytes, row_count, rows, actual) && actual.size() == rows.size());
  for (std::size_t row = 0; row < rows.size(); ++row) {
    FENCELINE_ASSERT(actual.is_null(row) == column.is_null(rows.first + row));
    FENCELINE_ASSERT(type == PhysicalType::kDouble
                         ? std::bit_cast<std::uint64_t>(actual.doubles[row]) ==
                               std::bit_cast<std::uint64_t>(column.doubles[rows.first + row])
                         : actual.get_value(row) == column.get_value(rows.first + row));
  }
}

/// The directory gets a valid header, because a mutation would otherwise never pass its checksum.
void check_directory(const std::string& directory) {
  std::string piece;
  append_big_endian<std::uint64_t>(piece, 2 * sizeof(std::uint64_t) + directory.size());
  append_big_endian(piece, compute_checksum(directory).value);
  RecordReader input(directory);
  const Checksum fingerprint = PieceLayout::decode_layout(input).compute_fingerprint();
  std::ignore = verify_packed_piece(piece + directory + directory, fingerprint, {});
}

}  // namespace

void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  const PhysicalType type =
      provider.PickValueInArray({PhysicalType::kInteger, PhysicalType::kWideInteger,
                                 PhysicalType::kDouble, PhysicalType::kBytes});
  const auto row_count = provider.ConsumeIntegralInRange<std::size_t>(0, kMaxPackedRowCount);
  const auto end = provider.ConsumeIntegralInRange<std::size_t>(0, row_count);
  const RowRange rows{provider.ConsumeIntegralInRange<std::size_t>(0, end), end};
  const std::string bytes = provider.ConsumeRemainingBytesAsString();
  ColumnVector column(type);
  FENCELINE_ASSERT(!unpack_column(bytes, row_count, rows, column) || column.size() == rows.size());
  check_round_trip(bytes, type, row_count, rows);
  check_directory(bytes);
  std::ignore = parse_pages(SharedBytes(bytes), row_count % 4);
}

}  // namespace fenceline
