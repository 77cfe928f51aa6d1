#include "catalog/table_version.h"

#include "catalog/table_version.pb.h"
#include "common/concurrency.h"
#include "common/envelope.h"
#include "schema/definition_size.h"

namespace fenceline {
namespace {

constexpr StoredFormat kVersionFormat{"FLTV", "table version", kFormatVersion};
constexpr StoredFormat kPageFormat{"FLPM", "partition map page", kFormatVersion};
constexpr std::size_t kMaxConcurrentPageReads = 32;

Result<PartitionPage> decode_referenced_page(const ObjectReference& reference,
                                             std::string_view bytes) {
  Result<PartitionPage> page = decode_partition_page(bytes);
  if (page) page->reference = reference;
  return page;
}

/// Returns whether the cache now holds all of `object` in decoded form.
bool insert_decoded_object(ObjectCache& cache, const StoredObject& object) {
  const Extent extent = object.reference.get_extent();
  const std::string_view bytes = object.bytes.get_view();
  if (extent.object.kind > ObjectKind::kPartitionMapPage || !verify_extent(extent, bytes))
    return false;
  if (extent.object.kind == ObjectKind::kPartitionMapPage) {
    Result<PartitionPage> page = decode_referenced_page(object.reference, bytes);
    return page && cache.get_memory().insert_decoded(extent, *std::move(page));
  }
  Result<StoredTableVersion> stored = decode_table_version(bytes);
  return stored && stored->pages.empty() &&
         cache.get_memory().insert_decoded(extent, std::move(stored->version));
}

/// Call it once the decoded form is cached. Only the owner needs both, for the other replicas.
void release_stored_form(ObjectCache& cache, const Extent& extent) {
  if (!cache.get_pool().is_owner(get_default_placement(extent)))
    cache.get_memory().erase_bytes(extent);
}

}  // namespace

std::size_t TableVersion::get_memory_size() const {
  std::size_t size = fenceline::get_memory_size(*definition);
  for (const auto& page : partitions.get_pages())
    size += page->reference ? sizeof(page) : page->get_memory_size();
  return size;
}

const ResidencyTarget& find_residency_target(const TablePlan& plan, const TableVersion& table,
                                             std::size_t partition_index) {
  return plan.find_target(table.partitions.get_lower_bound(partition_index));
}

std::string encode_table_version(const TableVersion& version) {
  proto::TableVersion message;
  encode_definition(*version.definition, *message.mutable_definition());
  for (const auto& page : version.partitions.get_pages()) {
    if (page->reference) {
      encode_reference(*page->reference, *message.add_pages());
    } else {
      message.mutable_only_page()->set_records(page->get_records());
    }
  }
  for (const auto& [column, object] : version.index_summaries) {
    proto::IndexSummaryReference& summary = *message.add_index_summaries();
    summary.set_column_id(column.value);
    encode_reference(object, *summary.mutable_object());
  }
  for (const MergedSegmentReference& reference : version.merged_segments) {
    proto::MergedSegmentReference& merged = *message.add_merged_segments();
    merged.set_column_id(reference.column.value);
    encode_reference(reference.object, *merged.mutable_object());
    merged.set_is_finished(reference.is_finished);
  }
  message.set_table_id(version.table_id.value);
  if (version.origin) encode_reference(*version.origin, *message.mutable_origin());
  return encode_envelope(kVersionFormat, message);
}

std::string encode_partition_page(const PartitionPage& page) {
  proto::PartitionPage message;
  message.set_records(page.get_records());
  return encode_envelope(kPageFormat, message);
}

Result<StoredTableVersion> decode_table_version(std::string_view bytes) {
  proto::TableVersion message;
  RETURN_IF_ERROR(decode_envelope(kVersionFormat, bytes, message));
  ASSIGN_OR_RETURN(TableDefinition definition, decode_definition(message.definition()));
  PartitionPage page(std::move(*message.mutable_only_page()->mutable_records()));
  StoredTableVersion stored{{std::make_shared<TableDefinition>(std::move(definition)),
                             PartitionMap({std::make_shared<PartitionPage>(std::move(page))})}};
  for (const proto::ObjectReference& reference : message.pages()) {
    ASSIGN_OR_RETURN(stored.pages.emplace_back(), decode_reference(reference));
  }
  for (const proto::IndexSummaryReference& summary : message.index_summaries()) {
    ASSIGN_OR_RETURN(stored.version.index_summaries[ColumnId{summary.column_id()}],
                     decode_reference(summary.object()));
  }
  for (const proto::MergedSegmentReference& merged : message.merged_segments()) {
    ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(merged.object()));
    stored.version.merged_segments.push_back(
        {ColumnId{merged.column_id()}, object, merged.is_finished()});
  }
  stored.version.table_id = TableId{message.table_id()};
  if (message.has_origin()) {
    ASSIGN_OR_RETURN(stored.version.origin, decode_reference(message.origin()));
  }
  return stored;
}

Result<PartitionPage> decode_partition_page(std::string_view bytes) {
  proto::PartitionPage message;
  RETURN_IF_ERROR(decode_envelope(kPageFormat, bytes, message));
  return PartitionPage(std::move(*message.mutable_records()));
}

void insert_streamed_object(ObjectCache& cache, const StoredObject& object) {
  if (!insert_decoded_object(cache, object) ||
      cache.get_pool().is_owner(get_default_placement(object.reference.get_extent())))
    cache.get_memory().insert_object(object);
}

std::optional<SharedBytes> find_stored_form(MemoryTier& memory, const ObjectReference& reference) {
  const Extent extent = reference.get_extent();
  if (auto cached = memory.find_bytes(extent)) return cached;
  std::string bytes;
  if (extent.object.kind == ObjectKind::kTableVersion) {
    if (const auto version = memory.find_decoded<TableVersion>(extent))
      bytes = encode_table_version(*version);
  } else if (extent.object.kind == ObjectKind::kPartitionMapPage) {
    if (const auto page = memory.find_decoded<PartitionPage>(extent))
      bytes = encode_partition_page(*page);
  }
  // An object of an earlier format is encoded differently now.
  if (bytes.empty() || !verify_extent(extent, bytes)) return std::nullopt;
  return SharedBytes(std::move(bytes));
}

Task<Result<std::shared_ptr<const TableVersion>>> load_table_version(CacheReader cache,
                                                                     ObjectReference reference,
                                                                     RequestClass request_class) {
  const Extent extent = reference.get_extent();
  if (auto cached = cache->get_memory().find_decoded<TableVersion>(extent)) co_return cached;
  const RequestOptions options{request_class};
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await cache.read_extent(extent, options));
  CO_ASSIGN_OR_RETURN(StoredTableVersion stored, decode_table_version(bytes.get_view()));
  if (!stored.pages.empty()) {
    std::vector<Task<Result<std::shared_ptr<const PartitionPage>>>> loads;
    for (const ObjectReference& page : stored.pages) {
      const auto decode = std::bind_front(decode_referenced_page, page);
      loads.push_back(cache.load_decoded<PartitionPage>(page.get_extent(), options, decode));
    }
    CO_ASSIGN_OR_RETURN(auto pages, co_await await_all(std::move(loads), kMaxConcurrentPageReads));
    stored.version.partitions = PartitionMap(std::move(pages));
  }
  const auto version = cache->get_memory().insert_decoded(extent, std::move(stored.version));
  release_stored_form(*cache, extent);
  for (const ObjectReference& page : stored.pages) release_stored_form(*cache, page.get_extent());
  co_return version;
}

}  // namespace fenceline
