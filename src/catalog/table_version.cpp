#include "catalog/table_version.h"

#include "catalog/table_version.pb.h"
#include "common/concurrency.h"
#include "common/envelope.h"

namespace fenceline {
namespace {

constexpr StoredFormat kVersionFormat{"FLTV", "table version"};
constexpr StoredFormat kPageFormat{"FLPM", "partition map page"};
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
    return page && cache.insert_decoded(extent, *std::move(page));
  }
  Result<StoredTableVersion> stored = decode_table_version(bytes);
  return stored && stored->pages.empty() &&
         cache.insert_decoded(extent, std::move(stored->version));
}

}  // namespace

std::size_t TableVersion::get_memory_size() const {
  std::size_t size =
      sizeof(TableDefinition) + definition->columns.size() * sizeof(ColumnDefinition);
  for (const auto& page : partitions.get_pages()) size += page->get_memory_size();
  return size;
}

std::optional<ObjectReference> TableVersion::find_index_summary(ColumnId column) const {
  const auto summary = index_summaries.find(column);
  return summary == index_summaries.end() ? std::nullopt : std::optional(summary->second);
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
  message.set_table_id(version.table_id.value);
  return encode_envelope(kVersionFormat, message);
}

std::string encode_partition_page(const PartitionPage& page) {
  proto::PartitionPage message;
  message.set_records(page.get_records());
  return encode_envelope(kPageFormat, message);
}

bool have_same_content(const TableVersion& left, const TableVersion& right) {
  return encode_table_version({left.definition, left.partitions}) ==
         encode_table_version({right.definition, right.partitions});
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
  stored.version.table_id = TableId{message.table_id()};
  return stored;
}

Result<PartitionPage> decode_partition_page(std::string_view bytes) {
  proto::PartitionPage message;
  RETURN_IF_ERROR(decode_envelope(kPageFormat, bytes, message));
  return PartitionPage(std::move(*message.mutable_records()));
}

void insert_streamed_object(ObjectCache& cache, const StoredObject& object) {
  if (!insert_decoded_object(cache, object) || cache.is_owner(object.reference.get_extent()))
    cache.insert_object(object);
}

Task<Result<std::shared_ptr<const TableVersion>>> load_table_version(ObjectCache& cache,
                                                                     ObjectReference reference,
                                                                     RequestClass request_class) {
  const Extent extent = reference.get_extent();
  if (auto cached = cache.find_decoded<TableVersion>(extent)) co_return cached;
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
  co_return cache.insert_decoded(extent, std::move(stored.version));
}

}  // namespace fenceline
