#include "sql/engine/scan/substring_filter.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>

namespace fenceline {
namespace {

/// With a larger share of matches, copying them costs more than it saves.
constexpr std::size_t kMinRowsPerMatch = 4;
/// Comparing only this much keeps the time linear in the size of the column.
constexpr std::size_t kMaxComparedSize = 16;

/// Like `text.find(needle, start)`. It tests the first and the last byte at 16 offsets at once.
std::size_t find_substring(std::string_view text, std::string_view needle, std::size_t start) {
  const auto compare_bytes = [&](std::size_t offset, char byte) {
    const auto* source = reinterpret_cast<const __m128i*>(text.data() + offset);
    return _mm_cmpeq_epi8(_mm_loadu_si128(source), _mm_set1_epi8(byte));
  };
  const std::size_t last = needle.size() - 1;
  for (; start + last + sizeof(__m128i) <= text.size(); start += sizeof(__m128i)) {
    auto candidates = static_cast<unsigned>(_mm_movemask_epi8(_mm_and_si128(
        compare_bytes(start, needle.front()), compare_bytes(start + last, needle.back()))));
    for (; candidates != 0; candidates &= candidates - 1) {
      const std::size_t offset = start + std::countr_zero(candidates);
      if (text.substr(offset, needle.size()) == needle) return offset;
    }
  }
  return text.find(needle, start);
}

}  // namespace

RowBatch prune_by_substring(RowBatch batch, std::size_t position, std::string_view needle) {
  needle = needle.substr(0, kMaxComparedSize);
  const ColumnVector& column = *batch.columns[position];
  const auto offsets = std::span(column.offsets).first(batch.offset + batch.row_count + 1);
  const std::string_view text = std::string_view(column.bytes).substr(0, offsets.back());
  std::vector<std::uint32_t> rows;
  for (std::size_t start = offsets[batch.offset];
       (start = find_substring(text, needle, start)) != std::string_view::npos;) {
    const auto row_end = std::ranges::upper_bound(offsets, start);
    rows.push_back(static_cast<std::uint32_t>(row_end - offsets.begin() - 1));
    if (rows.size() * kMinRowsPerMatch > batch.row_count) return batch;
    start = *row_end;
  }
  RowBatch matches{.row_count = rows.size()};
  if (rows.empty()) return matches;
  for (const auto& source : batch.columns) {
    auto target = std::make_shared<ColumnVector>(source->physical_type);
    target->append_rows(*source, rows);
    matches.columns.push_back(std::move(target));
  }
  return matches;
}

}  // namespace fenceline
