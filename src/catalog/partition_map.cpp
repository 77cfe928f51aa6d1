#include "catalog/partition_map.h"

#include <algorithm>
#include <ranges>

namespace fenceline {

bool Partition::contains(std::string_view value) const {
  return list_values.empty() ? bounds.contains(value)
                             : std::ranges::binary_search(list_values, value);
}

std::size_t PartitionPage::get_memory_size() const {
  std::size_t size = sizeof(*this);
  for (const Partition& partition : partitions) {
    size += sizeof(Partition) + partition.content.inline_manifest.size() +
            partition.content.summaries.size() * sizeof(ColumnSummary) +
            partition.list_values.size() * sizeof(EncodedKey);
  }
  return size;
}

void PartitionPage::summarize_partitions() {
  auto summary_lists =
      partitions | std::views::transform(&Partition::content) |
      std::views::filter([](const PartitionContent& content) { return !content.is_empty(); }) |
      std::views::transform(&PartitionContent::summaries);
  summaries.clear();
  if (summary_lists.empty()) return;
  for (const ColumnSummary& summary : summary_lists.front()) {
    if (auto merged = merge_summaries(summary_lists, summary.column)) {
      summaries.push_back(*std::move(merged));
    }
  }
}

PartitionMap::PartitionMap(std::vector<std::shared_ptr<const PartitionPage>> pages)
    : pages_(std::move(pages)) {
  count_partitions();
}

void PartitionMap::count_partitions() {
  std::erase_if(pages_, [](const auto& page) { return page->partitions.empty(); });
  page_ends_.clear();
  for (const auto& page : pages_) page_ends_.push_back(size() + page->partitions.size());
}

std::size_t PartitionMap::find_page(std::size_t index) const {
  return static_cast<std::size_t>(std::ranges::upper_bound(page_ends_, index) - page_ends_.begin());
}

const Partition& PartitionMap::operator[](std::size_t index) const {
  const std::size_t page = find_page(index);
  return pages_[page]->partitions[index - (page == 0 ? 0 : page_ends_[page - 1])];
}

std::optional<std::size_t> PartitionMap::find_by_name(std::string_view name) const {
  std::size_t index = 0;
  for (const auto& page : pages_) {
    for (const Partition& partition : page->partitions) {
      if (partition.name == name) return index;
      ++index;
    }
  }
  return std::nullopt;
}

std::size_t PartitionMap::count_starting_by(std::string_view value) const {
  const auto starts_by = [&](const Partition& partition) {
    return partition.bounds.lower <= value;
  };
  const auto next_page = std::ranges::partition_point(
      pages_, [&](const auto& page) { return starts_by(page->partitions.front()); });
  if (next_page == pages_.begin()) return 0;
  const auto page = static_cast<std::size_t>(next_page - pages_.begin()) - 1;
  const std::vector<Partition>& partitions = pages_[page]->partitions;
  const auto later_count = partitions.end() - std::ranges::partition_point(partitions, starts_by);
  return page_ends_[page] - static_cast<std::size_t>(later_count);
}

std::optional<std::size_t> PartitionMap::find_by_value(std::string_view value) const {
  // Ranges do not overlap, so only the nearest can match. The values of lists can interleave.
  for (std::size_t index = count_starting_by(value); index-- > 0;) {
    if ((*this)[index].contains(value)) return index;
    if ((*this)[index].list_values.empty()) break;
  }
  return std::nullopt;
}

void PartitionMap::find_overlapping(const KeyRange& range,
                                    std::vector<std::size_t>& indexes) const {
  if (size() == 0) return;
  const bool has_lists = !(*this)[0].list_values.empty();
  const std::size_t first =
      has_lists ? 0 : std::max<std::size_t>(count_starting_by(range.lower), 1) - 1;
  for (std::size_t index = first; index < size(); ++index) {
    const Partition& partition = (*this)[index];
    if (range.upper && partition.bounds.lower >= *range.upper) break;
    const auto value = std::ranges::lower_bound(partition.list_values, range.lower);
    const bool overlaps = has_lists
                              ? value != partition.list_values.end() && range.contains(*value)
                              : !partition.bounds.upper || *partition.bounds.upper > range.lower;
    if (overlaps) indexes.push_back(index);
  }
}

std::vector<Partition>& PartitionMap::edit_page(std::size_t page, std::size_t& index) {
  if (page > 0) index -= page_ends_[page - 1];
  const auto copy = std::make_shared<PartitionPage>(pages_[page]->partitions);
  pages_[page] = copy;
  return copy->partitions;
}

void PartitionMap::add_partition(Partition partition) {
  std::size_t index = count_starting_by(partition.bounds.lower);
  if (pages_.empty()) pages_.push_back(std::make_shared<PartitionPage>());
  const std::size_t page = std::min(find_page(index), pages_.size() - 1);
  std::vector<Partition>& partitions = edit_page(page, index);
  partitions.insert(partitions.begin() + static_cast<std::ptrdiff_t>(index), std::move(partition));
  if (partitions.size() > kMaxPageSize) {
    const auto middle = partitions.begin() + kMaxPageSize / 2;
    pages_.insert(pages_.begin() + static_cast<std::ptrdiff_t>(page + 1),
                  std::make_shared<PartitionPage>(std::vector(middle, partitions.end())));
    partitions.erase(middle, partitions.end());
  }
  count_partitions();
}

void PartitionMap::remove_partition(std::size_t index) {
  std::vector<Partition>& partitions = edit_page(find_page(index), index);
  partitions.erase(partitions.begin() + static_cast<std::ptrdiff_t>(index));
  count_partitions();
}

void PartitionMap::set_content(std::size_t index, PartitionContent content) {
  std::vector<Partition>& partitions = edit_page(find_page(index), index);
  partitions[index].content = std::move(content);
}

}  // namespace fenceline
