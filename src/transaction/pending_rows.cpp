#include "transaction/pending_rows.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

PendingRowList merge_rows(PendingRowSpan newer, PendingRowSpan older) {
  PendingRowList rows;
  rows.reserve(newer.size() + older.size());
  std::ranges::set_union(newer, older, std::back_inserter(rows), {}, get_row_key, get_row_key);
  return rows;
}

std::size_t get_row_size(const PendingRow& row) {
  std::size_t size = PendingRows::kRowOverhead + row.key.size() + row.values.size() * sizeof(Value);
  for (const Value& value : row.values) {
    if (const auto* bytes = std::get_if<std::string>(&value)) size += bytes->size();
  }
  return size;
}

}  // namespace

std::vector<PendingRowSpan> divide_by_partition(PendingRowSpan rows) {
  std::vector<PendingRowSpan> parts;
  const auto is_same = [](auto& left, auto& right) { return left->partition == right->partition; };
  for (const auto& part : rows | std::views::chunk_by(is_same)) parts.emplace_back(part);
  return parts;
}

PendingRowList count_rows(PendingRowList rows, const LiveRowSize& live_size) {
  for (auto& row : rows) {
    const PendingRow* address = row.get();
    const std::size_t size = get_row_size(*row);
    *live_size += size;
    row = std::shared_ptr<const PendingRow>(
        address,
        [owner = std::move(row), live_size, size](const PendingRow*) { *live_size -= size; });
  }
  return rows;
}

std::size_t PendingRows::get_memory_size() const {
  std::size_t size = 0;
  for (const auto& run : runs_) size += run->memory_size;
  return size;
}

const PendingRow* PendingRows::find_row(const RowKey& key) const {
  for (const auto& run : runs_ | std::views::reverse) {
    const auto rows = std::ranges::equal_range(run->rows, key, {}, get_row_key);
    if (!rows.empty()) return rows.front().get();
  }
  return nullptr;
}

PendingRowList PendingRows::list_rows() const {
  PendingRowList rows;
  for (const auto& run : runs_ | std::views::reverse) rows = merge_rows(rows, run->rows);
  return rows;
}

void PendingRows::add_rows(PendingRowList rows) {
  if (rows.empty()) return;
  for (; !runs_.empty() && runs_.back()->rows.size() <= 2 * rows.size(); runs_.pop_back())
    rows = merge_rows(rows, runs_.back()->rows);
  std::size_t memory_size = 0;
  for (const auto& row : rows) memory_size += get_row_size(*row);
  runs_.push_back(std::make_shared<Run>(std::move(rows), memory_size));
}

PendingRowList PendingRows::take_rows(absl::FunctionRef<bool(std::uint32_t)> is_selected) {
  PendingRowList taken;
  PendingRowList kept;
  for (auto& row : list_rows()) (is_selected(row->partition) ? taken : kept).push_back(row);
  // Savepoints continue to share the runs.
  if (taken.empty()) return taken;
  runs_.clear();
  add_rows(std::move(kept));
  return taken;
}

}  // namespace fenceline
