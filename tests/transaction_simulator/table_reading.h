#pragma once

#include "catalog/table_scan.h"

namespace fenceline::transaction_simulator {

struct StoredRow {
  RowId id;
  std::int64_t key;
  std::int64_t value;
};

inline Task<Result<std::vector<StoredRow>>> read_table_rows(
    CacheReader cache, std::shared_ptr<const TableVersion> table) {
  const std::array columns{table->definition->columns[0].id, table->definition->columns[1].id};
  const TableScan scan(cache, table, columns, {});
  CO_ASSIGN_OR_RETURN(const auto locations, co_await scan.select_row_groups(scan.get_partitions()));
  CO_ASSIGN_OR_RETURN(const auto batches,
                      co_await scan.read_row_groups(locations, RequestClass::kUpload));
  std::vector<StoredRow> rows;
  for (std::size_t index = 0; index < batches.size(); ++index) {
    const RowBatch& batch = batches[index];
    for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
      rows.push_back({locations[index].get_row_id(row), batch.columns[0]->integers[row],
                      batch.columns[1]->integers[row]});
    }
  }
  co_return rows;
}

}  // namespace fenceline::transaction_simulator
