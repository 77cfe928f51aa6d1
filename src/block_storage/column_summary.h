#pragma once

#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/record_codec.h"
#include "schema/key_encoding.h"

namespace fenceline {

/// A ColumnSummary that refers to the bytes of another object.
struct SummaryView {
  ColumnId column;
  std::string_view minimum;
  std::string_view maximum;
  bool has_null = false;
};

/// Bounds of one column's values, which need not be tight. Both are empty only if every value is
/// NULL.
struct ColumnSummary {
  SummaryView get_view() const { return {column, minimum, maximum, has_null}; }
  void include(const SummaryView& other);

  ColumnId column;
  EncodedKey minimum;
  EncodedKey maximum;
  bool has_null = false;
};

/// Returns the stored form of a list of summaries, which `find_summary` searches in place.
std::string pack_summaries(std::span<const ColumnSummary> summaries);
std::vector<ColumnSummary> unpack_summaries(std::string_view packed);

inline SummaryView read_summary(RecordReader& reader) {
  const std::uint64_t header = reader.read_varint();
  return {ColumnId{static_cast<std::uint32_t>(header >> 1)}, reader.read_sized_bytes(),
          reader.read_sized_bytes(), (header & 1) != 0};
}

inline std::optional<SummaryView> find_summary(std::string_view packed, ColumnId column) {
  for (RecordReader reader(packed); !reader.is_at_end();) {
    if (const SummaryView summary = read_summary(reader); summary.column == column) return summary;
  }
  return std::nullopt;
}

std::optional<SummaryView> find_summary(std::span<const ColumnSummary> summaries, ColumnId column);

/// Returns the union over `summary_lists`, which may be packed, for those of `columns` that each
/// list has.
std::vector<ColumnSummary> merge_summaries(std::ranges::range auto&& summary_lists,
                                           const std::ranges::range auto& columns) {
  std::vector<ColumnSummary> merged;
  for (const ColumnId column : columns) {
    merged.push_back({column});
    for (const auto& summaries : summary_lists) {
      const std::optional<SummaryView> summary = find_summary(summaries, column);
      if (!summary) {
        merged.pop_back();
        break;
      }
      merged.back().include(*summary);
    }
  }
  return merged;
}

}  // namespace fenceline
