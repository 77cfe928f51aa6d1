#include "catalog/slice_totals.h"

#include <map>

#include "block_storage/row_group_slice.h"
#include "common/record_codec.h"
#include "schema/civil_date.h"
#include "support/value_generator.h"

namespace fenceline {
namespace {

constexpr std::array kRoles = {TotalRole::kKey, TotalRole::kMonth, TotalRole::kSum};
const std::array kTypes = {get_chunk_type({TypeId::kText}), get_chunk_type({TypeId::kDate}),
                           get_chunk_type({TypeId::kBigint})};

/// The row count, the value count and the sum, by key and month.
using Totals = std::map<std::pair<std::string, int>, std::array<Int128, 3>>;

void add_totals(const RowBatch& batch, Totals& totals) {
  const auto& columns = batch.columns;
  for (std::size_t row = 0; row < batch.row_count; ++row) {
    const std::string key(columns[0]->is_null(row) ? "NULL" : columns[0]->get_bytes(row));
    auto& [row_count, value_count, sum] =
        totals[{key, get_civil_date(columns[1]->integers[row]).month}];
    const std::int64_t weight = columns.size() > kRoles.size() ? columns[3]->integers[row] : 1;
    row_count += weight;
    value_count += columns[2]->is_null(row) ? 0 : weight;
    sum += columns[2]->integers[row];
  }
}

std::vector<ColumnVector> make_columns() {
  return {ColumnVector(PhysicalType::kBytes), ColumnVector(PhysicalType::kInteger),
          ColumnVector(PhysicalType::kInteger)};
}

bool transfer_rows(std::span<const ColumnVector> columns, TotalsMerger& merger,
                   TotalsCollector& collector) {
  std::string result;
  append_sized_bytes(result, encode_slice(columns));
  append_sized_bytes(result, "");
  const std::string totals = merger.compute_totals(result).value();
  RecordReader fields(totals);
  const std::string_view slice = fields.read_sized_bytes();
  fields.read_sized_bytes();
  return collector.append_rows(slice, fields.read_sized_bytes()).has_value();
}

TEST(SliceTotals, keeps_the_counts_and_sums_of_each_group) {
  check_property([] {
    TotalsMerger merger(kTypes, kRoles);
    TotalsCollector collector(kTypes);
    Totals expected;
    for (int slice_count = 1 + draw_integer(3); slice_count > 0; --slice_count) {
      std::vector<ColumnVector> columns = make_columns();
      Value key;
      for (std::int64_t day = 0, end = 1 + draw_integer(200); day < end; day += draw_integer(5)) {
        if (draw_integer(10) == 0)
          key = draw_boolean() ? Value() : std::string(draw_integer(3U), 'k');
        columns[0].append_value(key);
        columns[1].append_value(day);
        const std::int64_t amount = draw_integer<std::int64_t>() >> draw_integer(8);
        columns[2].append_value(draw_integer(10) == 0 ? Value() : amount);
      }
      RC_ASSERT(transfer_rows(columns, merger, collector));
      add_totals(make_row_batch(std::move(columns)), expected);
    }
    Totals actual;
    add_totals(collector.take_batch(), actual);
    const bool is_equal = actual == expected;
    RC_ASSERT(is_equal);
  });
}

TEST(SliceTotals, returns_one_row_for_each_month) {
  std::vector<ColumnVector> columns = make_columns();
  for (std::int64_t day = 0; day < 90; ++day) {
    columns[0].append_bytes("k");
    columns[1].append_value(day);
    columns[2].append_value(std::int64_t{2});
  }
  TotalsMerger merger(kTypes, kRoles);
  TotalsCollector collector(kTypes);
  ASSERT_TRUE(transfer_rows(columns, merger, collector));
  EXPECT_EQ(collector.take_batch().columns[2]->integers, (std::vector<std::int64_t>{62, 56, 62}));
}

}  // namespace
}  // namespace fenceline
