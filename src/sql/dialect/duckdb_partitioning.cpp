#include "sql/dialect/duckdb_partitioning.h"

#include <duckdb/common/radix_partitioning.hpp>
#include <duckdb/main/database.hpp>
#include <string_view>

#include "common/assertion.h"

namespace fenceline::dialect {

void check_duckdb_version() {
  FENCELINE_ASSERT(std::string_view(duckdb::DuckDB::LibraryVersion()) == "v1.4.3");
}

}  // namespace fenceline::dialect

/// The dynamic linker prefers this definition to that of libduckdb 1.4.3, which leaves
/// `partition_indices` a constant vector after a chunk with one constant key. All later groups of
/// that thread then go to wrong partitions, and GROUP BY and DISTINCT return them twice. No plan
/// can avoid such a chunk. Delete this file with DuckDB 1.5; see journal/sql-dialect.md.
void duckdb::RadixPartitionedTupleData::ComputePartitionIndices(
    PartitionedTupleDataAppendState& state, DataChunk& input, const SelectionVector& append_sel,
    const idx_t append_count) {
  UnifiedVectorFormat format;
  input.data[hash_col_idx].ToUnifiedFormat(input.size(), format);
  const auto* hashes = UnifiedVectorFormat::GetData<hash_t>(format);
  state.partition_indices.SetVectorType(VectorType::FLAT_VECTOR);
  auto* partition_indexes = FlatVector::GetData<idx_t>(state.partition_indices);
  const hash_t mask = RadixPartitioning::Mask(radix_bits);
  const idx_t shift = RadixPartitioning::Shift(radix_bits);
  for (idx_t row = 0; row < append_count; ++row)
    partition_indexes[row] =
        (hashes[format.sel->get_index(append_sel.get_index(row))] & mask) >> shift;
}
