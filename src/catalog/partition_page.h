#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "block_storage/partition_content.h"

namespace fenceline {

/// Both bounds of the DEFAULT partition. No encoded value is that short, so its range is empty, and
/// only a partition from MINVALUE precedes it.
inline constexpr std::string_view kDefaultPartitionBound{"\0", 1};

struct Partition {
  bool is_default() const { return bounds.lower == kDefaultPartitionBound; }
  /// False for the DEFAULT partition.
  bool contains(std::string_view value) const;

  /// Empty for the only partition of an unpartitioned table.
  std::string name;
  /// Encoded values of the partition column. A list partition has the bounds of its values.
  KeyRange bounds;
  /// Sorted. Empty unless this is a list partition.
  std::vector<EncodedKey> list_values;
  PartitionContent content;
  /// Exempts it from `TableDefinition::has_partition_tables`.
  bool has_local_name = false;
};

/// A Partition that refers to the bytes of its page.
struct PartitionView {
  bool is_list() const { return !list_values.empty(); }
  bool is_default() const { return lower_bound == kDefaultPartitionBound; }
  /// Whether the partition may hold a value of `range`.
  bool overlaps(const KeyRange& range) const;
  Partition copy_partition() const;

  std::string_view name;
  std::string_view lower_bound;
  /// Empty if there is none.
  std::string_view upper_bound;
  /// Each value is preceded by its size.
  std::string_view list_values;
  ContentView content;
  bool has_local_name = false;
};

/// Returns the first 8 bytes of `key`, padded with zeros. A smaller result implies a smaller key.
std::uint64_t get_key_prefix(std::string_view key);

/// The `get_key_prefix` of a summary's bounds. The defaults stand for no values.
struct BoundPrefixes {
  std::uint64_t minimum = ~std::uint64_t{0};
  std::uint64_t maximum = 0;
};

/// Returns the record of `partition`. The records of a page are concatenated.
std::string encode_partition(const Partition& partition);

/// Adjacent partitions in their stored form, which is read in place: a server can hold a million
/// partitions, and most of them are never read. Immutable once shared.
class PartitionPage {
 public:
  explicit PartitionPage(std::string records = {});

  std::size_t size() const { return offsets_.size() - 1; }
  std::size_t get_memory_size() const;

  PartitionView get_view(std::size_t index) const;
  auto list_views() const {
    return std::views::iota(std::size_t{0}, size()) |
           std::views::transform([this](std::size_t index) { return get_view(index); });
  }
  /// These two are cheaper than `get_view`.
  std::string_view get_lower_bound(std::size_t index) const;
  /// Returns the packed summaries of the content, or nothing if it is empty.
  std::optional<std::string_view> find_summaries(std::size_t index) const;

  /// The records of the partitions [first, end).
  std::string_view get_records(std::size_t first, std::size_t end) const {
    return std::string_view(records_).substr(offsets_[first], offsets_[end] - offsets_[first]);
  }
  const std::string& get_records() const { return records_; }

  /// Packed. Lets a lookup by index skip the whole page.
  std::string_view get_summaries() const { return summaries_; }
  /// Returns one element for each partition, which the first call computes. Returns none if the
  /// page is small, or `get_summaries` lacks `column`. Thread-safe.
  std::span<const BoundPrefixes> find_bound_prefixes(ColumnId column) const;

  /// Absent until the page is stored as an object of its own.
  std::optional<ObjectReference> reference;

 private:
  struct PrefixCache {
    std::mutex mutex;
    std::map<ColumnId, std::vector<BoundPrefixes>> columns;
  };

  RecordReader open_record(std::size_t index) const;
  void summarize_partitions();

  std::string records_;
  /// Where each record starts, and where the last one ends.
  std::vector<std::uint32_t> offsets_;
  std::string summaries_;
  /// Null for a small page. It has a key for each column of `summaries_`.
  std::shared_ptr<PrefixCache> prefixes_;
  /// By partition, up to the last one with a long manifest list.
  std::vector<std::vector<ManifestPosition>> manifest_positions_;
};

}  // namespace fenceline
