#include "catalog/table_scan.h"
#include "support/memory_object_store.h"
#include "support/value_generator.h"

namespace fenceline {
namespace {

constexpr std::array kColumns = {ColumnId{1}, ColumnId{2}};

/// Many values have the same first 8 bytes.
Value draw_text() {
  return std::string(draw_integer(10U), 'a') + std::string(draw_integer(10U), '\xff');
}

TEST(PartitionPruning, selects_exactly_the_partitions_whose_summaries_match) {
  MemoryObjectStore store;
  ObjectCache cache(store, nullptr, {});
  check_property([&] {
    ScanConstraints constraints;
    for (int count = 1 + draw_integer(2); count > 0; --count)
      constraints.add_comparison(kColumns[draw_integer(2U)],
                                 static_cast<Comparison>(draw_integer(5)), draw_text());
    const auto table = std::make_shared<TableVersion>(std::make_shared<TableDefinition>());
    std::vector<std::size_t> expected;
    for (std::int64_t index = 0; index < 20; ++index) {
      std::vector<ColumnSummary> summaries;
      for (const ColumnId column : kColumns) {
        summaries.push_back({column});
        for (int count = draw_integer(3); count > 0; --count) {
          const EncodedKey key = encode_key_value(draw_text());
          summaries.back().include({column, key, key});
        }
      }
      const PartitionContent content{draw_integer(5U), 0, pack_summaries(summaries)};
      if (!content.is_empty() && constraints.may_match(content.summaries))
        expected.push_back(index);
      table->partitions.add_partition(
          {.bounds = {encode_key_value(index), encode_key_value(index + 1)}, .content = content});
    }
    RC_ASSERT(std::ranges::equal(TableScan(cache, table, kColumns, constraints).get_partitions(),
                                 expected));
  });
}

}  // namespace
}  // namespace fenceline
