#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "catalog/table_version.h"

/// Reads the index summaries of format 1. A summary maps the values of one column to the blocks
/// that may hold them, across the partitions of a table. It states only facts about immutable
/// objects, so a change of the table can leave it incomplete but never wrong.
namespace fenceline {

struct IndexSummary;

/// What a summary states about some values of its column. It excludes only what it covers.
struct SummaryMatches {
  bool excludes_content(const ContentView& content) const;
  bool excludes_block(const Block& block) const;

  std::shared_ptr<const IndexSummary> summary;
  ColumnId column;
  /// The covered blocks that may hold one of the values. Sorted.
  std::vector<std::size_t> block_ordinals;
};

/// Reads one page of each segment for each of `values`, which are the lower bounds of the ranges.
Task<Result<SummaryMatches>> find_summary_matches(CacheReader cache, ObjectReference summary,
                                                  ColumnId column,
                                                  std::span<const KeyRange> values);

/// Returns the index objects of the summary that is stored as `bytes`.
[[nodiscard]] Result<std::vector<ObjectReference>> list_summary_objects(std::string_view bytes);

/// Returns the summaries of `base` that its successor `version` needs: those of the indexed columns
/// for which a partition with rows has no index of format 2.
std::map<ColumnId, ObjectReference> select_required_summaries(const TableVersion& base,
                                                              const TableVersion& version);

}  // namespace fenceline
