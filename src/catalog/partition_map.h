#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "block_storage/manifest.h"

namespace fenceline {

struct Partition {
  bool contains(std::string_view value) const;

  /// Empty for the only partition of an unpartitioned table.
  std::string name;
  /// Encoded values of the partition column. A list partition has the bounds of its values.
  KeyRange bounds;
  /// Sorted. Empty unless this is a list partition.
  std::vector<EncodedKey> list_values;
  PartitionContent content;
};

struct PartitionPage {
  std::size_t get_memory_size() const;
  /// Derives `summaries` from `partitions`.
  void summarize_partitions();

  std::vector<Partition> partitions;
  /// Absent until the page is stored as an object of its own.
  std::optional<ObjectReference> reference;
  /// Lets a lookup by index skip the whole page. Not stored, and empty in a page being edited.
  std::vector<ColumnSummary> summaries;
};

/// A table's partitions in the order of their lower bounds, in copy-on-write pages. Copies share
/// pages, and a change replaces one, so it costs the same in a table of any size.
class PartitionMap {
 public:
  static constexpr std::size_t kMaxPageSize = 160;

  PartitionMap() = default;
  explicit PartitionMap(std::vector<std::shared_ptr<const PartitionPage>> pages);

  std::size_t size() const { return page_ends_.empty() ? 0 : page_ends_.back(); }
  const Partition& operator[](std::size_t index) const;
  std::span<const std::shared_ptr<const PartitionPage>> get_pages() const { return pages_; }

  std::optional<std::size_t> find_by_name(std::string_view name) const;
  std::optional<std::size_t> find_by_value(std::string_view value) const;
  /// Appends, in order, the partitions that may hold a value of `range`.
  void find_overlapping(const KeyRange& range, std::vector<std::size_t>& indexes) const;

  /// `partition` must overlap no other.
  void add_partition(Partition partition);
  void remove_partition(std::size_t index);
  void set_content(std::size_t index, PartitionContent content);

 private:
  std::size_t find_page(std::size_t index) const;
  /// Returns the number of partitions whose lower bound is at most `value`.
  std::size_t count_starting_by(std::string_view value) const;
  /// Returns the partitions of a private copy of the page, and makes `index` relative to them.
  std::vector<Partition>& edit_page(std::size_t page, std::size_t& index);
  void count_partitions();

  std::vector<std::shared_ptr<const PartitionPage>> pages_;
  /// The number of partitions up to the end of each page.
  std::vector<std::size_t> page_ends_;
};

}  // namespace fenceline
