// For three row group sizes, prints the stored size of billing lines and the CPU time of each way
// to get one account's rows from a row group, and from packed pages.

#include <numeric>
#include <random>

#include "block_storage/packed_column.h"
#include "block_storage/page_packer.h"
#include "block_storage/parquet_codec.h"
#include "block_storage/row_group_slice.h"
#include "throughput.h"

namespace fenceline {
namespace {

constexpr std::size_t kRowCount = 1 << 18;
constexpr std::size_t kRowsPerAccount = 20;
constexpr std::size_t kLookupCount = 20'000;
constexpr std::array<std::size_t, 2> kKeyPositions = {0, 1};
constexpr auto kColumnTypes =
    std::to_array({TypeId::kBigint, TypeId::kDate, TypeId::kBigint, TypeId::kInteger, TypeId::kText,
                   TypeId::kText, TypeId::kInteger, TypeId::kBigint, TypeId::kBigint,
                   TypeId::kTimestamp, TypeId::kInteger});
constexpr std::size_t kAmountPosition = 8;

/// Resembles the rows of `fenceline-bench`.
std::vector<ColumnVector> generate_lines() {
  constexpr std::array kProducts = {"API requests",  "Backup storage", "Compute hours",
                                    "Data transfer", "User licenses",  "Text messages",
                                    "Support hours", "Voice minutes"};
  std::vector<ColumnVector> columns;
  for (const TypeId id : kColumnTypes) columns.emplace_back(DataType{id}.get_physical_type());
  std::mt19937_64 random(kRowCount);
  const auto draw_below = [&](std::uint64_t end) {
    return static_cast<std::int64_t>(random() % end);
  };
  std::int64_t day = 0;
  for (std::int64_t row = 0; std::cmp_less(row, kRowCount); ++row) {
    if (row % 10 == 0) day = 20'000 + row % 20 + draw_below(10);
    const std::string product = kProducts[random() % kProducts.size()];
    const std::int64_t quantity = draw_below(1000);
    const std::int64_t price = draw_below(5'000'000);
    const std::array<Value, kColumnTypes.size()> values = {
        row / std::int64_t{kRowsPerAccount},
        day,
        row / 10,
        row % 10,
        product.substr(0, 5),
        fmt::format("{} {:016x}", product, random()),
        quantity,
        price,
        quantity * price,
        (day * 86'400 + draw_below(86'400)) * 1'000'000,
        std::int64_t{1}};
    for (std::size_t index = 0; index < values.size(); ++index) {
      columns[index].append_value(values[index]);
    }
  }
  return columns;
}

struct Lookup {
  std::string compute_slice(std::span<const ChunkLocation> selected_chunks) const {
    return evaluate_slice(bytes, row_count, selected_chunks, {kKeyPositions, lower, upper}).value();
  }

  std::string_view bytes;
  std::size_t row_count = 0;
  std::vector<ChunkLocation> chunks;
  std::vector<std::optional<ChunkType>> types;
  EncodedKey lower;
  EncodedKey upper;
  std::string slice;
  std::size_t group_index = 0;
};

Lookup make_lookup(const ParquetFile& file, std::size_t group_size, std::size_t row) {
  const RowGroup& group = file.row_groups[row / group_size];
  Lookup lookup{std::string_view(file.bytes).substr(group.extent.offset, group.extent.size),
                group.row_count};
  for (std::size_t offset = 0; const std::size_t size : group.chunk_sizes) {
    lookup.chunks.push_back({offset, size, get_chunk_type({kColumnTypes[lookup.chunks.size()]})});
    lookup.types.emplace_back(lookup.chunks.back().type);
    offset += size;
  }
  const auto account = static_cast<std::int64_t>(row / kRowsPerAccount);
  lookup.lower = encode_key_value(account) + encode_key_value(std::int64_t{0});
  lookup.upper = encode_key_value(account + 1);
  lookup.slice = lookup.compute_slice(lookup.chunks);
  lookup.group_index = row / group_size;
  return lookup;
}

/// `function` returns the size of what it produces.
void measure_lookups(std::string_view name, std::span<const Lookup> lookups, auto function) {
  const double start_time = measure_process_usage().cpu_time_us;
  std::size_t size = 0;
  for (const Lookup& lookup : lookups) size += function(lookup);
  fmt::println("  {}: {:.1f} us, {} bytes", name,
               (measure_process_usage().cpu_time_us - start_time) / kLookupCount,
               size / kLookupCount);
}

/// `function` returns the packed bytes of all rows.
std::string measure_packing(std::string_view name, auto function) {
  const double start_time = measure_process_usage().cpu_time_us;
  std::string bytes = function();
  const auto size = static_cast<double>(bytes.size());
  fmt::println("  {}: {:.2f} bytes per row, {:.0f} MB/s of output", name, size / kRowCount,
               size / (measure_process_usage().cpu_time_us - start_time));
  return bytes;
}

void measure_packed_pages(std::span<const ColumnVector> columns, const ParquetFile& file,
                          std::span<const Lookup> lookups) {
  measure_packing("pack decoded columns", [&] {
    std::string bytes;
    for (const ColumnVector& column : columns) {
      for (std::size_t row = 0; row < kRowCount; row += 256)
        pack_column(column, {row, row + 256}, bytes);
    }
    return bytes;
  });
  PieceLayout layout;
  for (std::uint32_t position = 0; const ChunkLocation& chunk : lookups.front().chunks)
    layout.columns.push_back({position++, std::to_underlying(chunk.type)});
  layout.key_columns = {layout.columns[0]};
  const std::string piece = measure_packing("pack Parquet", [&] {
    const std::size_t offset = file.row_groups.front().extent.offset;
    return pack_piece(layout, file.row_groups, std::string_view(file.bytes).substr(offset)).value();
  });
  const auto directory =
      PieceDirectory::parse_directory(piece, layout.compute_fingerprint()).value();
  for (const ColumnIndexes& indexes :
       {directory.find_columns(layout.columns).value(), ColumnIndexes{0, 1, kAmountPosition}}) {
    SliceTypes types;
    for (const std::uint32_t index : indexes) types.push_back(lookups.front().types[index]);
    const auto read_page = [&](const Lookup& lookup) {
      auto [page, end] = directory.get_pages(lookup.group_index);
      while (page + 1 < end && directory.get_lower_key(page + 1) <= lookup.lower) ++page;
      const std::string_view bytes(piece.data() + directory.get_page_offset(page),
                                   piece.data() + directory.get_page_offset(page + 1));
      ColumnPages pages;
      FENCELINE_ASSERT(directory.verify_pages({page, page + 1}, bytes, indexes, pages));
      return evaluate_slice(pages, types, {kKeyPositions, lookup.lower, lookup.upper})->size();
    };
    measure_lookups(fmt::format("verify a page and evaluate {} columns", indexes.size()), lookups,
                    read_page);
  }
}

void measure_group_size(std::span<const ColumnVector> columns, std::size_t group_size) {
  std::vector<ColumnDefinition> definitions;
  for (const TypeId id : kColumnTypes) {
    definitions.push_back({.name = std::to_string(definitions.size()), .type = {id}});
  }
  std::vector<std::uint32_t> rows(kRowCount);
  std::iota(rows.begin(), rows.end(), 0);
  std::vector<RowList> groups;
  for (std::size_t row = 0; row < kRowCount; row += group_size) {
    groups.push_back(RowList(rows).subspan(row, group_size));
  }
  const ParquetFile file = encode_parquet(definitions, columns, groups);
  const Extent& last_extent = file.row_groups.back().extent;
  fmt::println("{} rows: {:.2f} bytes per row, {:.2f} with the footer", group_size,
               static_cast<double>(last_extent.offset + last_extent.size) / kRowCount,
               static_cast<double>(file.bytes.size()) / kRowCount);
  std::mt19937_64 random(group_size);
  std::vector<Lookup> lookups(kLookupCount);
  for (Lookup& lookup : lookups) lookup = make_lookup(file, group_size, random() % kRowCount);

  measure_lookups("decode the row group", lookups, [](const Lookup& lookup) {
    std::size_t size = 0;
    for (const auto& [offset, chunk_size, type, position] : lookup.chunks) {
      size +=
          decode_column_chunk(lookup.bytes.substr(offset, chunk_size), type, {0, lookup.row_count})
              ->get_memory_size();
    }
    return size;
  });
  measure_lookups("evaluate a slice of 11 columns", lookups,
                  [](const Lookup& lookup) { return lookup.compute_slice(lookup.chunks).size(); });
  measure_lookups("evaluate a slice of 3 columns", lookups, [](const Lookup& lookup) {
    return lookup
        .compute_slice(
            std::array{lookup.chunks[0], lookup.chunks[1], lookup.chunks[kAmountPosition]})
        .size();
  });
  measure_lookups("decode a slice of 11 columns", lookups, [](const Lookup& lookup) {
    const Result<RowBatch> batch = decode_slice(lookup.slice, lookup.types);
    std::size_t size = 0;
    for (const auto& column : batch->columns) size += column->get_memory_size();
    return size;
  });
  measure_packed_pages(columns, file, lookups);
}

}  // namespace
}  // namespace fenceline

int main() {
  const std::vector<fenceline::ColumnVector> columns = fenceline::generate_lines();
  for (const std::size_t group_size : {256UZ, 512UZ, 1024UZ}) {
    fenceline::measure_group_size(columns, group_size);
  }
}
