#include "catalog/partition_map.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <ranges>

#include "block_storage/partition_index.h"

namespace fenceline {

PartitionMap::PartitionMap(std::vector<std::shared_ptr<const PartitionPage>> pages)
    : pages_(std::move(pages)) {
  count_partitions();
}

void PartitionMap::count_partitions() {
  std::erase_if(pages_, [](const auto& page) { return page->size() == 0; });
  page_ends_.clear();
  for (const auto& page : pages_) page_ends_.push_back(size() + page->size());
}

std::size_t PartitionMap::find_page(std::size_t index) const {
  return static_cast<std::size_t>(std::ranges::upper_bound(page_ends_, index) - page_ends_.begin());
}

PartitionView PartitionMap::get_view(std::size_t index) const {
  const std::size_t page = find_page(index);
  return pages_[page]->get_view(index - get_page_start(page));
}

std::string_view PartitionMap::get_lower_bound(std::size_t index) const {
  const std::size_t page = find_page(index);
  return pages_[page]->get_lower_bound(index - get_page_start(page));
}

std::optional<std::string_view> PartitionMap::find_summaries(std::size_t index) const {
  const std::size_t page = find_page(index);
  return pages_[page]->find_summaries(index - get_page_start(page));
}

std::optional<std::size_t> PartitionMap::find_by_name(std::string_view name) const {
  std::size_t index = 0;
  for (const auto& page : pages_) {
    for (const PartitionView& partition : page->list_views()) {
      if (partition.name == name) return index;
      ++index;
    }
  }
  return std::nullopt;
}

std::size_t PartitionMap::count_starting_by(std::string_view value) const {
  const auto next_page = std::ranges::partition_point(
      pages_, [&](const auto& page) { return page->get_lower_bound(0) <= value; });
  if (next_page == pages_.begin()) return 0;
  const auto page = static_cast<std::size_t>(next_page - pages_.begin()) - 1;
  const auto indexes = std::views::iota(std::size_t{0}, pages_[page]->size());
  const auto next = std::ranges::partition_point(
      indexes, [&](std::size_t index) { return pages_[page]->get_lower_bound(index) <= value; });
  return get_page_start(page) + static_cast<std::size_t>(next - indexes.begin());
}

std::optional<std::size_t> PartitionMap::find_default() const {
  const std::size_t count = count_starting_by(kDefaultPartitionBound);
  return count > 0 && get_view(count - 1).is_default() ? std::optional(count - 1) : std::nullopt;
}

std::optional<std::size_t> PartitionMap::find_by_value(std::string_view value) const {
  const KeyRange point{EncodedKey(value), EncodedKey(value) + '\0'};
  // Ranges do not overlap, so only the nearest can match. The values of lists can interleave.
  for (std::size_t index = count_starting_by(value); index-- > 0;) {
    const PartitionView partition = get_view(index);
    if (partition.overlaps(point)) return index;
    if (!partition.is_list() && !partition.is_default()) break;
  }
  return std::nullopt;
}

void PartitionMap::find_overlapping(const KeyRange& range,
                                    std::vector<std::size_t>& indexes) const {
  if (size() == 0) return;
  const std::size_t count = has_list_partitions() ? 0 : count_starting_by(range.lower);
  // The second partition may be the DEFAULT one, within the range of the first.
  const std::size_t first = count <= 2 ? 0 : count - 1;
  for (std::size_t index = first; index < size(); ++index) {
    const PartitionView partition = get_view(index);
    if (range.upper && partition.lower_bound >= *range.upper) break;
    if (partition.overlaps(range)) indexes.push_back(index);
  }
}

void PartitionMap::insert_page(std::size_t position, PartitionPage page) {
  if (page.size() > kMaxPagePartitionCount ||
      (page.size() > 1 && page.get_records().size() > kMaxPageSize)) {
    const std::size_t middle = page.size() / 2;
    insert_page(position, PartitionPage(std::string(page.get_records(middle, page.size()))));
    insert_page(position, PartitionPage(std::string(page.get_records(0, middle))));
    return;
  }
  pages_.insert(pages_.begin() + static_cast<std::ptrdiff_t>(position),
                std::make_shared<PartitionPage>(std::move(page)));
}

void PartitionMap::replace_partitions(std::size_t index, std::size_t removed_count,
                                      std::string_view record) {
  if (pages_.empty()) pages_.push_back(std::make_shared<PartitionPage>());
  const std::size_t position = std::min(find_page(index), pages_.size() - 1);
  index -= get_page_start(position);
  const PartitionPage& page = *pages_[position];
  PartitionPage edited(absl::StrCat(page.get_records(0, index), record,
                                    page.get_records(index + removed_count, page.size())));
  pages_.erase(pages_.begin() + static_cast<std::ptrdiff_t>(position));
  insert_page(position, std::move(edited));
  count_partitions();
}

void PartitionMap::add_partition(const Partition& partition) {
  replace_partitions(count_starting_by(partition.bounds.lower), 0, encode_partition(partition));
}

void PartitionMap::remove_partition(std::size_t index) { replace_partitions(index, 1, {}); }

bool PartitionMap::is_separate(std::size_t index, const SummaryView& bounds) const {
  constexpr std::size_t kMaxDistance = 32;
  bool has_neighbour = false;
  for (const bool is_before : {true, false}) {
    const std::size_t count = std::min(is_before ? index : size() - index - 1, kMaxDistance);
    for (std::size_t distance = 1; distance <= count; ++distance) {
      const ContentView other = get_view(is_before ? index - distance : index + distance).content;
      if (other.is_empty()) continue;
      const std::optional<SummaryView> summary = find_summary(other.summaries, bounds.column);
      // While CREATE INDEX runs, a neighbour may not have its summary yet.
      if (!summary) continue;
      if (summary->minimum <= bounds.maximum && summary->maximum >= bounds.minimum) return false;
      has_neighbour = true;
      break;
    }
  }
  return has_neighbour;
}

void PartitionMap::set_content(std::size_t index, PartitionContent content) {
  std::vector<PartitionIndex> indexes = unpack_indexes(content.indexes);
  for (PartitionIndex& own : indexes) {
    const std::optional<SummaryView> bounds = find_summary(content.summaries, own.column);
    if (!own.filter.empty() && bounds && is_separate(index, *bounds)) own.filter.clear();
  }
  content.indexes = pack_indexes(indexes);
  Partition partition = (*this)[index];
  partition.content = std::move(content);
  replace_partitions(index, 1, encode_partition(partition));
}

void PartitionMap::set_local_name(std::size_t index, bool has_local_name) {
  if (get_view(index).has_local_name == has_local_name) return;
  Partition partition = (*this)[index];
  partition.has_local_name = has_local_name;
  replace_partitions(index, 1, encode_partition(partition));
}

}  // namespace fenceline
