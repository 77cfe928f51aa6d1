#include "history/source_recorder.h"

#include <algorithm>

#include "catalog/table_version.h"

namespace fenceline {

Task<Result<SharedBytes>> SourceRecorder::load_object(ObjectReference object) {
  CO_ASSIGN_OR_RETURN(SharedBytes bytes, co_await load_object_(object));
  if (object.id.kind == ObjectKind::kTableVersion) {
    CO_ASSIGN_OR_RETURN(const auto stored, decode_table_version(bytes.get_view()));
    for (const auto& page : stored.version.partitions.get_pages()) record_page(*page);
  } else if (object.id.kind == ObjectKind::kPartitionMapPage) {
    CO_ASSIGN_OR_RETURN(const PartitionPage page, decode_partition_page(bytes.get_view()));
    record_page(page);
  }
  co_return bytes;
}

void SourceRecorder::record_page(const PartitionPage& page) {
  for (const PartitionView& partition : page.list_views()) {
    const std::vector<TableId> tables = partition.content.list_source_tables();
    source_tables_.insert(tables.begin(), tables.end());
    const auto is_purged = [&](TableId table) { return purged_tables_.contains(table); };
    if (std::ranges::none_of(tables, is_purged)) continue;
    stale_partitions_.emplace(partition.name);
    if (!std::ranges::all_of(tables, is_purged)) returned_partitions_.emplace(partition.name);
  }
}

}  // namespace fenceline
