#include "catalog/table_version.h"

#include "catalog/table_version.pb.h"
#include "common/concurrency.h"
#include "common/envelope.h"

namespace fenceline {
namespace {

constexpr StoredFormat kVersionFormat{"FLTV", "table version"};
constexpr StoredFormat kPageFormat{"FLPM", "partition map page"};
constexpr std::size_t kMaxConcurrentPageReads = 32;

void encode_page(const PartitionPage& page, proto::PartitionPage& message) {
  for (const Partition& partition : page.partitions) {
    proto::Partition& entry = *message.add_partitions();
    entry.set_name(partition.name);
    entry.set_lower_bound(partition.bounds.lower);
    if (partition.bounds.upper) entry.set_upper_bound(*partition.bounds.upper);
    entry.mutable_list_values()->Add(partition.list_values.begin(), partition.list_values.end());
    encode_content(partition.content, *entry.mutable_content());
  }
}

Result<PartitionPage> decode_page(const proto::PartitionPage& message) {
  PartitionPage page;
  page.partitions.reserve(static_cast<std::size_t>(message.partitions_size()));
  for (const proto::Partition& entry : message.partitions()) {
    Partition& partition =
        page.partitions.emplace_back(entry.name(), KeyRange{entry.lower_bound()});
    if (entry.has_upper_bound()) partition.bounds.upper = entry.upper_bound();
    partition.list_values.assign(entry.list_values().begin(), entry.list_values().end());
    ASSIGN_OR_RETURN(partition.content, decode_content(entry.content()));
  }
  page.summarize_partitions();
  return page;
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
      encode_page(*page, *message.mutable_only_page());
    }
  }
  for (const auto& [column, object] : version.index_summaries) {
    proto::IndexSummaryReference& summary = *message.add_index_summaries();
    summary.set_column_id(column.value);
    encode_reference(object, *summary.mutable_object());
  }
  return encode_envelope(kVersionFormat, message);
}

std::string encode_partition_page(const PartitionPage& page) {
  proto::PartitionPage message;
  encode_page(page, message);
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
  ASSIGN_OR_RETURN(PartitionPage page, decode_page(message.only_page()));
  StoredTableVersion stored{{std::make_shared<TableDefinition>(std::move(definition)),
                             PartitionMap({std::make_shared<PartitionPage>(std::move(page))})}};
  for (const proto::ObjectReference& reference : message.pages()) {
    ASSIGN_OR_RETURN(stored.pages.emplace_back(), decode_reference(reference));
  }
  for (const proto::IndexSummaryReference& summary : message.index_summaries()) {
    ASSIGN_OR_RETURN(stored.version.index_summaries[ColumnId{summary.column_id()}],
                     decode_reference(summary.object()));
  }
  return stored;
}

Result<PartitionPage> decode_partition_page(std::string_view bytes) {
  proto::PartitionPage message;
  RETURN_IF_ERROR(decode_envelope(kPageFormat, bytes, message));
  return decode_page(message);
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
      const auto decode = [page](std::string_view page_bytes) {
        Result<PartitionPage> decoded = decode_partition_page(page_bytes);
        if (decoded) decoded->reference = page;
        return decoded;
      };
      loads.push_back(cache.load_decoded<PartitionPage>(page.get_extent(), options, decode));
    }
    CO_ASSIGN_OR_RETURN(auto pages, co_await await_all(std::move(loads), kMaxConcurrentPageReads));
    stored.version.partitions = PartitionMap(std::move(pages));
  }
  co_return cache.insert_decoded(extent, std::move(stored.version));
}

}  // namespace fenceline
