#include "catalog/partition_page.h"

#include <algorithm>

namespace fenceline {
namespace {

/// Stands for `Partition::has_local_name`, before the indexes.
constexpr char kLocalNameTag = 'L';
/// Stands for `PartitionContent::is_append_only`.
constexpr char kAppendOnlyTag = 'A';
/// Precedes `PartitionContent::source_tables`.
constexpr char kSourceTablesTag = 'S';
/// Precedes the indexes. A record of format 1 has none, and an inline manifest begins with 'F'.
constexpr char kIndexesTag = 'I';
/// A manifest list of up to this size is searched sequentially.
constexpr std::size_t kMaxSequentialListSize = 1024;
/// The summaries of fewer partitions are searched without their prefixes.
constexpr std::size_t kMinPrefixCount = 16;

/// Returns whether the next byte of `reader` was `tag`.
bool consume_tag(RecordReader& reader, char tag) {
  if (!reader.get_remainder().starts_with(tag)) return false;
  reader.read_varint();
  return true;
}

}  // namespace

std::uint64_t get_key_prefix(std::string_view key) {
  char bytes[sizeof(std::uint64_t)] = {};
  key.copy(bytes, sizeof(bytes));
  return load_big_endian<std::uint64_t>(bytes);
}

bool Partition::contains(std::string_view value) const {
  return list_values.empty() ? bounds.contains(value)
                             : std::ranges::binary_search(list_values, value);
}

bool PartitionView::overlaps(const KeyRange& range) const {
  if ((range.upper && lower_bound >= *range.upper) ||
      (!upper_bound.empty() && upper_bound <= range.lower)) {
    return false;
  }
  for (RecordReader reader(list_values); !reader.is_at_end();) {
    const std::string_view value = reader.read_sized_bytes();
    if (value >= range.lower) return range.contains(value);
  }
  return !is_list() && !is_default();
}

Partition PartitionView::copy_partition() const {
  Partition partition{
      std::string(name),
      {EncodedKey(lower_bound)},
      {},
      {content.row_count, content.byte_count, std::string(content.summaries),
       std::string(content.inline_manifest), std::string(content.manifest_list),
       std::string(content.indexes), std::string(content.source_tables), content.is_append_only},
      has_local_name};
  if (!upper_bound.empty()) partition.bounds.upper = upper_bound;
  for (RecordReader reader(list_values); !reader.is_at_end();)
    partition.list_values.emplace_back(reader.read_sized_bytes());
  return partition;
}

std::string encode_partition(const Partition& partition) {
  std::string list_values;
  for (const EncodedKey& value : partition.list_values) append_sized_bytes(list_values, value);
  // What pruning reads comes first.
  std::string fields;
  append_sized_bytes(fields, partition.bounds.lower);
  append_varint(fields, partition.content.row_count);
  append_sized_bytes(fields, partition.content.summaries);
  append_sized_bytes(fields, partition.bounds.upper.value_or(""));
  append_sized_bytes(fields, partition.name);
  append_varint(fields, partition.content.byte_count);
  append_sized_bytes(fields, list_values);
  append_sized_bytes(fields, partition.content.manifest_list);
  if (partition.has_local_name) fields += kLocalNameTag;
  if (partition.content.is_append_only) fields += kAppendOnlyTag;
  if (!partition.content.source_tables.empty()) {
    fields += kSourceTablesTag;
    append_sized_bytes(fields, partition.content.source_tables);
  }
  if (!partition.content.indexes.empty()) {
    fields += kIndexesTag;
    append_sized_bytes(fields, partition.content.indexes);
  }
  fields += partition.content.inline_manifest;
  std::string record;
  append_sized_bytes(record, fields);
  return record;
}

PartitionPage::PartitionPage(std::string records) : records_(std::move(records)), offsets_{0} {
  for (RecordReader reader(records_); !reader.is_at_end();) {
    reader.read_sized_bytes();
    offsets_.push_back(static_cast<std::uint32_t>(records_.size() - reader.get_remainder().size()));
  }
  summarize_partitions();
  for (std::size_t index = 0; index < size(); ++index) {
    if (get_records(index, index + 1).size() <= kMaxSequentialListSize) continue;
    const std::string_view list = get_view(index).content.manifest_list;
    if (list.size() <= kMaxSequentialListSize) continue;
    manifest_positions_.resize(index + 1);
    manifest_positions_.back() = list_manifest_positions(list);
  }
}

void PartitionPage::summarize_partitions() {
  std::vector<std::string_view> summary_lists;
  for (std::size_t index = 0; index < size(); ++index) {
    if (const auto summaries = find_summaries(index)) summary_lists.push_back(*summaries);
  }
  if (summary_lists.empty()) return;
  const std::vector<ColumnSummary> first = unpack_summaries(summary_lists.front());
  const std::vector<ColumnSummary> merged =
      merge_summaries(summary_lists, first | std::views::transform(&ColumnSummary::column));
  summaries_ = pack_summaries(merged);
  if (size() < kMinPrefixCount) return;
  prefixes_ = std::make_shared<PrefixCache>();
  for (const ColumnSummary& summary : merged) prefixes_->columns.try_emplace(summary.column);
}

std::span<const BoundPrefixes> PartitionPage::find_bound_prefixes(ColumnId column) const {
  if (!prefixes_) return {};
  const auto entry = prefixes_->columns.find(column);
  if (entry == prefixes_->columns.end()) return {};
  const std::scoped_lock lock(prefixes_->mutex);
  if (!entry->second.empty()) return entry->second;
  entry->second.resize(size());
  for (std::size_t index = 0; index < size(); ++index) {
    const auto summary = find_summary(find_summaries(index).value_or(""), column);
    if (summary && !summary->minimum.empty())
      entry->second[index] = {get_key_prefix(summary->minimum), get_key_prefix(summary->maximum)};
  }
  return entry->second;
}

std::size_t PartitionPage::get_memory_size() const {
  std::size_t size = sizeof(*this) + records_.capacity() +
                     offsets_.capacity() * sizeof(offsets_[0]) + summaries_.capacity();
  if (prefixes_) size += prefixes_->columns.size() * offsets_.size() * sizeof(BoundPrefixes);
  for (const std::vector<ManifestPosition>& positions : manifest_positions_)
    size += sizeof(std::vector<ManifestPosition>) + positions.capacity() * sizeof(ManifestPosition);
  return size;
}

RecordReader PartitionPage::open_record(std::size_t index) const {
  return RecordReader(RecordReader(get_records(index, index + 1)).read_sized_bytes());
}

std::string_view PartitionPage::get_lower_bound(std::size_t index) const {
  return open_record(index).read_sized_bytes();
}

std::optional<std::string_view> PartitionPage::find_summaries(std::size_t index) const {
  RecordReader reader = open_record(index);
  reader.read_sized_bytes();
  return reader.read_varint() == 0 ? std::nullopt : std::optional(reader.read_sized_bytes());
}

PartitionView PartitionPage::get_view(std::size_t index) const {
  RecordReader reader = open_record(index);
  PartitionView view;
  view.lower_bound = reader.read_sized_bytes();
  view.content.row_count = reader.read_varint();
  view.content.summaries = reader.read_sized_bytes();
  view.upper_bound = reader.read_sized_bytes();
  view.name = reader.read_sized_bytes();
  view.content.byte_count = reader.read_varint();
  view.list_values = reader.read_sized_bytes();
  view.content.manifest_list = reader.read_sized_bytes();
  view.has_local_name = consume_tag(reader, kLocalNameTag);
  view.content.is_append_only = consume_tag(reader, kAppendOnlyTag);
  if (consume_tag(reader, kSourceTablesTag)) view.content.source_tables = reader.read_sized_bytes();
  if (consume_tag(reader, kIndexesTag)) view.content.indexes = reader.read_sized_bytes();
  view.content.inline_manifest = reader.get_remainder();
  if (index < manifest_positions_.size())
    view.content.manifest_positions = manifest_positions_[index];
  return view;
}

}  // namespace fenceline
