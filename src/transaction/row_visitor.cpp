#include "transaction/row_visitor.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 64;
/// In stored bytes. One row group may exceed it.
constexpr std::size_t kMaxReadSize = 2 << 20;

}  // namespace

std::shared_ptr<const TableVersion> select_partition(const TableVersion& table,
                                                     std::size_t partition) {
  TableVersion selected{.definition = table.definition, .table_id = table.table_id};
  selected.partitions.add_partition(table.partitions[partition]);
  return std::make_shared<const TableVersion>(std::move(selected));
}

Task<Status> visit_partition_rows(
    const TableScan& scan, std::size_t partition,
    const std::function<Task<Status>(std::span<const RowBatch>)>& visit) {
  for (const ManifestCandidate& manifest : scan.select_manifests({&partition, 1})) {
    const std::vector<ManifestCandidate> manifests{manifest};
    CO_ASSIGN_OR_RETURN(const auto locations, co_await scan.search_manifests(manifests));
    for (std::span remaining(locations); !remaining.empty();) {
      CO_RETURN_IF_ERROR(scan.find_interruption()->check());
      std::size_t count = 0;
      for (std::size_t size = 0;
           count < std::min(remaining.size(), kMaxConcurrentReads) && size < kMaxReadSize; ++count)
        size += remaining[count].row_group->extent.size;
      CO_ASSIGN_OR_RETURN(const auto batches, co_await scan.read_row_groups(remaining.first(count),
                                                                            RequestClass::kUpload));
      CO_RETURN_IF_ERROR(co_await visit(batches));
      remaining = remaining.subspan(count);
    }
  }
  co_return Status();
}

}  // namespace fenceline
