#include "bench/archive/archive_indexes.h"

#include <random>

#include "block_storage/segment_writer.h"
#include "common/checksum.h"
#include "maintenance/merge_policy.h"

namespace fenceline::bench {
namespace {

/// Of a segment of a partition.
constexpr std::size_t kMaxShardCount = 64;

std::uint32_t count_segments(std::uint64_t entry_count) {
  return static_cast<std::uint32_t>(entry_count / kMaxMergedEntryCount + 1);
}

}  // namespace

std::uint64_t ArchiveIndexes::count_entries(const PartitionContent& content) const {
  return std::uint64_t{layout_.get_block_count(content.table)} *
         layout_.get_parameters().block_account_count * kInvoicesPerAccount;
}

void ArchiveIndexes::add_indexed_block(const PartitionContent& content, ObjectKey& key) const {
  if (!layout_.has_invoice_numbers(content)) return;
  key.blocks.push_back({layout_.get_first_file(content),
                        layout_.get_dataset().format_start_date(content.table, content.partition),
                        key.source_count});
}

auto ArchiveIndexes::plan_segment(std::uint64_t entry_count, const ObjectKey& key) -> SegmentPlan {
  SegmentLayout layout = SegmentLayout::choose_layout(key.entry_count);
  layout.hash_bit_count = key.hash_bit_count;
  layout.has_filters = key.source_count == 0;
  const auto [known, is_new] = object_numbers_.try_emplace(key, objects_.size());
  if (is_new) objects_.push_back({key, layout});
  FENCELINE_ASSERT(known->second >> kObjectNumberBitCount == 0);
  return {entry_count, layout, known->second};
}

auto ArchiveIndexes::plan_partition_segments(const PartitionContent& content)
    -> std::vector<SegmentPlan> {
  const std::uint32_t segment_count = count_segments(count_entries(content));
  const std::uint64_t entry_count = count_entries(content) / segment_count;
  // All segments with one layout share objects, whose pages are three quarters full.
  ObjectKey key{768ULL << SegmentLayout::choose_layout(entry_count).page_bit_count};
  std::vector plans(segment_count, plan_segment(entry_count, key));
  add_indexed_block(content, key);
  const bool has_distinct_shards = layout_.get_parameters().runs_job && content.generation == 1;
  if (has_distinct_shards) key.shard_index = 0;
  plans.front() = plan_segment(entry_count, key);
  plans.front().has_distinct_shards = has_distinct_shards;
  for (std::uint64_t index = 1;
       has_distinct_shards && index >> plans.front().layout.shard_bit_count == 0; ++index) {
    key.shard_index = index;
    plan_segment(entry_count, key);
  }
  return plans;
}

auto ArchiveIndexes::plan_merged_segment(std::span<const PartitionContent> contents,
                                         std::size_t live_count, std::size_t partition_count)
    -> SegmentPlan {
  const std::uint64_t entry_count = count_entries(contents.front());
  ObjectKey key{entry_count * live_count, choose_hash_bit_count(entry_count * partition_count)};
  for (const PartitionContent& content : contents) {
    add_indexed_block(content, key);
    key.source_count += count_segments(entry_count);
  }
  return plan_segment(key.entry_count, key);
}

SharedBytes ArchiveIndexes::encode_object(std::size_t number, std::span<const ArchiveFile> files) {
  auto& [key, layout, shard] = objects_[number];
  ShardEncoder encoder(layout, key.shard_index.value_or(0));
  const std::uint64_t low_mask = HashInterval().last >> layout.shard_bit_count;
  const std::uint64_t first_hash = key.shard_index.value_or(0) * (low_mask + 1);
  std::uint64_t entry_count = 0;
  for (const IndexedBlock& block : key.blocks) {
    const EncodedKey prefix = encode_key_prefix(0, parse_period(block.period));
    files[block.file].entries.visit_entries([&](const IndexEntry& entry) {
      if (key.shard_index && (entry.hash & ~low_mask) != first_hash) return;
      encoder.add_entry({first_hash | (entry.hash & low_mask),
                         EncodedKey(prefix).append(entry.first),
                         EncodedKey(prefix).append(entry.last), block.source});
      ++entry_count;
    });
  }
  std::mt19937_64 random(number);
  const std::uint32_t account_count = layout_.get_parameters().block_account_count;
  for (; entry_count < key.entry_count >> layout.shard_bit_count; ++entry_count) {
    const auto account = static_cast<std::uint32_t>(random() % account_count);
    const EncodedKey locator =
        encode_key_prefix(static_cast<std::uint16_t>(random()), std::int64_t{0}) +
        encode_key_value(static_cast<std::int64_t>(Dataset::get_account_id(account)));
    encoder.add_entry({first_hash | random() >> layout.shard_bit_count, locator, locator,
                       static_cast<std::uint32_t>(random() % std::max(key.source_count, 1U))});
  }
  EncodedShard encoded = std::move(encoder).finish();
  const std::size_t size = encoded.bytes.size();
  shard = {{{}, size, compute_checksum(encoded.bytes)},
           {{}, size - encoded.directory_size, encoded.directory_size, encoded.directory_checksum}};
  return SharedBytes(std::move(encoded.bytes));
}

IndexSegment ArchiveIndexes::make_segment(const SegmentPlan& plan, TransactionId writer,
                                          std::size_t ordinal) const {
  IndexSegment segment{plan.entry_count, {}, plan.layout.hash_bit_count};
  auto serial = static_cast<std::uint32_t>(ordinal * kMaxShardCount);
  for (std::uint32_t index = 0; index >> plan.layout.shard_bit_count == 0; ++index) {
    const std::uint32_t number = plan.object_number + (plan.has_distinct_shards ? index : 0);
    IndexShard& shard = segment.shards.emplace_back(objects_[number].shard);
    shard.directory.object =
        shard.object.id = {writer, serial++ << kObjectNumberBitCount | number, ObjectKind::kIndex};
  }
  return segment;
}

}  // namespace fenceline::bench
