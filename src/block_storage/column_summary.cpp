#include "block_storage/column_summary.h"

#include <algorithm>

namespace fenceline {

void ColumnSummary::include(const SummaryView& other) {
  has_null |= other.has_null;
  if (other.minimum.empty()) return;
  if (minimum.empty() || other.minimum < minimum) minimum = other.minimum;
  if (other.maximum > maximum) maximum = other.maximum;
}

std::string pack_summaries(std::span<const ColumnSummary> summaries) {
  std::string packed;
  for (const ColumnSummary& summary : summaries) {
    append_varint(packed, std::uint64_t{summary.column.value} << 1 | (summary.has_null ? 1U : 0U));
    append_sized_bytes(packed, summary.minimum);
    append_sized_bytes(packed, summary.maximum);
  }
  return packed;
}

std::vector<ColumnSummary> unpack_summaries(std::string_view packed) {
  std::vector<ColumnSummary> summaries;
  for (RecordReader reader(packed); !reader.is_at_end();) {
    const SummaryView view = read_summary(reader);
    summaries.push_back(
        {view.column, EncodedKey(view.minimum), EncodedKey(view.maximum), view.has_null});
  }
  return summaries;
}

std::optional<SummaryView> find_summary(std::span<const ColumnSummary> summaries, ColumnId column) {
  const auto summary = std::ranges::find(summaries, column, &ColumnSummary::column);
  return summary == summaries.end() ? std::nullopt : std::optional(summary->get_view());
}

}  // namespace fenceline
