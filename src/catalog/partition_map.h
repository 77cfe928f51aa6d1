#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/partition_page.h"

namespace fenceline {

/// A table's partitions in the order of their lower bounds, in copy-on-write pages. Copies share
/// pages, and a change replaces one, so it costs the same in a table of any size.
/// Const methods are thread-safe, also while another thread changes a copy.
class PartitionMap {
 public:
  static constexpr std::size_t kMaxPagePartitionCount = 160;
  /// Only a page of one partition is larger.
  static constexpr std::size_t kMaxPageSize = 128 << 10;

  PartitionMap() = default;
  explicit PartitionMap(std::vector<std::shared_ptr<const PartitionPage>> pages);

  std::size_t size() const { return page_ends_.empty() ? 0 : page_ends_.back(); }
  /// The view is valid until the map changes.
  PartitionView get_view(std::size_t index) const;
  /// These two are cheaper. See `PartitionPage`.
  std::string_view get_lower_bound(std::size_t index) const;
  std::optional<std::string_view> find_summaries(std::size_t index) const;
  Partition operator[](std::size_t index) const { return get_view(index).copy_partition(); }
  std::span<const std::shared_ptr<const PartitionPage>> get_pages() const { return pages_; }

  std::optional<std::size_t> find_by_name(std::string_view name) const;
  std::optional<std::size_t> find_default() const;
  bool has_list_partitions() const { return size() > 0 && get_view(size() - 1).is_list(); }
  /// Neither this nor `find_overlapping` finds the DEFAULT partition.
  std::optional<std::size_t> find_by_value(std::string_view value) const;
  /// Appends, in order, the partitions that may hold a value of `range`.
  void find_overlapping(const KeyRange& range, std::vector<std::size_t>& indexes) const;

  /// `partition` must overlap no other.
  void add_partition(const Partition& partition);
  void remove_partition(std::size_t index);
  /// Omits an inline filter if the bounds of its column separate `content` from its neighbours.
  void set_content(std::size_t index, PartitionContent content);
  void set_local_name(std::size_t index, bool has_local_name);

 private:
  /// Whether the nearest partitions with rows exist, and have no values within `bounds`.
  bool is_separate(std::size_t index, const SummaryView& bounds) const;
  std::size_t find_page(std::size_t index) const;
  std::size_t get_page_start(std::size_t page) const {
    return page == 0 ? 0 : page_ends_[page - 1];
  }
  /// Returns the number of partitions whose lower bound is at most `value`.
  std::size_t count_starting_by(std::string_view value) const;
  /// Replaces `removed_count` partitions from `index` on, which are in one page, with `record`.
  void replace_partitions(std::size_t index, std::size_t removed_count, std::string_view record);
  /// Inserts `page` before the page `position`, in several parts if it is too large.
  void insert_page(std::size_t position, PartitionPage page);
  void count_partitions();

  std::vector<std::shared_ptr<const PartitionPage>> pages_;
  /// The number of partitions up to the end of each page.
  std::vector<std::size_t> page_ends_;
};

}  // namespace fenceline
