// Compares one index for each partition with one index for the table, which is merged from those.
// Both use the production shard format, in memory. See journal/partition-index.md.
//
// Usage: table_index_experiment PARTITION_COUNT ENTRIES_PER_PARTITION

#include <chrono>

#include "block_storage/index_shard.h"
#include "block_storage/partition_index.h"
#include "common/assertion.h"
#include "common/byte_order.h"

namespace fenceline {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kLookupCount = 20'000;

struct Segment {
  ShardDirectory get_directory(std::size_t index) const {
    const std::string_view bytes = shards[index].bytes;
    return ShardDirectory::parse_directory(
               {}, bytes.substr(bytes.size() - shards[index].directory_size))
        .value();
  }
  std::size_t select_shard(std::uint64_t hash) const {
    return get_hash_prefix(hash, layout.shard_bit_count);
  }
  std::size_t get_shard_count() const { return std::size_t{1} << layout.shard_bit_count; }

  SegmentLayout layout;
  std::vector<EncodedShard> shards;
};

std::uint64_t hash_value(std::uint64_t partition, std::uint64_t entry) {
  std::string value;
  append_big_endian(value, partition << 32 | entry);
  return hash_index_value(value);
}

/// An account of a billing table has two invoices.
std::string make_key(std::uint64_t entry) {
  std::string key;
  append_big_endian(key, entry / 2);
  return key;
}

Segment build_partition_segment(std::uint64_t partition, std::uint64_t entry_count) {
  Segment segment{SegmentLayout::choose_layout(entry_count)};
  for (std::size_t shard = 0; shard < segment.get_shard_count(); ++shard) {
    ShardEncoder encoder(segment.layout, shard);
    for (std::uint64_t entry = 0; entry < entry_count; ++entry) {
      const std::string key = make_key(entry);
      encoder.add_entry({hash_value(partition, entry), key, key});
    }
    segment.shards.push_back(std::move(encoder).finish());
  }
  return segment;
}

/// Each locator starts with the number of its partition.
Segment merge_segments(std::span<const Segment> inputs, std::uint64_t entry_count) {
  Segment merged{SegmentLayout::choose_layout(entry_count)};
  const std::uint64_t mask = HashInterval().last >> merged.layout.shard_bit_count;
  for (std::size_t shard = 0; shard < merged.get_shard_count(); ++shard) {
    ShardEncoder encoder(merged.layout, shard);
    const std::uint64_t first_hash = shard * (mask + 1);
    for (std::size_t partition = 0; partition < inputs.size(); ++partition) {
      const Segment& input = inputs[partition];
      const std::size_t index = input.select_shard(first_hash);
      std::string key;
      append_big_endian(key, static_cast<std::uint16_t>(partition));
      const auto add_entry = [&](const IndexEntry& entry) {
        key.replace(sizeof(std::uint16_t), key.npos, entry.first);
        encoder.add_entry({entry.hash, key, key});
      };
      const Status status = input.get_directory(index).scan_entries(
          input.shards[index].bytes, first_hash, first_hash | mask, add_entry);
      FENCELINE_ASSERT(status.has_value());
    }
    merged.shards.push_back(std::move(encoder).finish());
  }
  return merged;
}

/// The extents that lookups read, as `ProbeEvaluator` does.
struct ReadCounts {
  std::uint64_t metadata_count = 0;
  std::uint64_t page_count = 0;
  std::uint64_t match_count = 0;
};

void search_segment(const Segment& segment, std::uint64_t hash, bool reads_filter,
                    ReadCounts& counts) {
  const std::size_t index = segment.select_shard(hash);
  const std::string_view bytes = segment.shards[index].bytes;
  const ShardDirectory directory = segment.get_directory(index);
  ++counts.metadata_count;
  if (!may_contain_hash(directory.get_inline_filter(), hash)) return;
  if (const std::optional<Extent> filter = directory.locate_filter(hash); filter && reads_filter) {
    ++counts.metadata_count;
    if (!may_contain_hash(bytes.substr(filter->offset, filter->size), hash)) return;
  }
  ++counts.page_count;
  const Extent page = directory.locate_page(hash);
  const Status status = directory.find_entries(bytes.substr(page.offset, page.size), hash,
                                               [&](const IndexEntry&) { ++counts.match_count; });
  FENCELINE_ASSERT(status.has_value());
}

void report_design(std::string_view name, std::span<const Segment> segments, bool reads_filters,
                   std::uint64_t partition_count, std::uint64_t entry_count) {
  double page_size = 0;
  double metadata_size = 0;
  for (const Segment& segment : segments) {
    for (std::size_t index = 0; index < segment.shards.size(); ++index) {
      const Extent last_page = segment.get_directory(index).locate_page(HashInterval().last);
      const EncodedShard& shard = segment.shards[index];
      const std::size_t pages_end = last_page.offset + last_page.size;
      page_size += static_cast<double>(pages_end);
      metadata_size += static_cast<double>(reads_filters ? shard.bytes.size() - pages_end
                                                         : shard.directory_size);
    }
  }
  ReadCounts counts;
  const Clock::time_point start = Clock::now();
  for (std::uint64_t lookup = 0; lookup < kLookupCount; ++lookup) {
    const std::uint64_t hash = hash_value(lookup % partition_count, lookup * 7919 % entry_count);
    const std::uint64_t previous_match_count = counts.match_count;
    for (const Segment& segment : segments) search_segment(segment, hash, reads_filters, counts);
    FENCELINE_ASSERT(counts.match_count > previous_match_count);
  }
  const std::chrono::duration<double, std::micro> duration = Clock::now() - start;
  const auto get_mean = [](auto total) { return static_cast<double>(total) / kLookupCount; };
  fmt::println(
      "{}: pages={:.1f}MB metadata={:.2f}MB; each lookup: metadata_extents={:.0f} pages={:.3f} "
      "cpu={:.0f}us",
      name, page_size / 1e6, metadata_size / 1e6, get_mean(counts.metadata_count),
      get_mean(counts.page_count), get_mean(duration.count()));
}

void compare_designs(std::uint64_t partition_count, std::uint64_t entry_count) {
  std::vector<Segment> segments;
  segments.reserve(partition_count);
  for (std::uint64_t partition = 0; partition < partition_count; ++partition)
    segments.push_back(build_partition_segment(partition, entry_count));
  report_design("partition indexes", segments, true, partition_count, entry_count);

  const Clock::time_point start = Clock::now();
  const Segment merged = merge_segments(segments, partition_count * entry_count);
  const std::chrono::duration<double> duration = Clock::now() - start;
  report_design("table index", {&merged, 1}, false, partition_count, entry_count);
  fmt::println("table index: an exchange rewrites shards={} in {:.2f}s", merged.shards.size(),
               duration.count());
}

}  // namespace
}  // namespace fenceline

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  fenceline::compare_designs(std::stoull(arguments[1]), std::stoull(arguments[2]));
}
