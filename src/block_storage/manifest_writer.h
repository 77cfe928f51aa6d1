#pragma once

#include <set>
#include <span>
#include <vector>

#include "block_storage/object_sink.h"
#include "block_storage/partition_content.h"
#include "block_storage/row_delta.h"

namespace fenceline {

/// Replaces some manifests of one partition, and keeps the others without reading them. At
/// first all are selected. Its arguments must outlive it.
class ManifestWriter {
 public:
  ManifestWriter(CacheReader cache, ObjectSink& sink, const TableDefinition& definition,
                 const ContentView& content)
      : cache_(cache),
        sink_(sink),
        definition_(definition),
        content_(content),
        entries_(content.list_manifests()),
        runs_{{0, entries_.size()}} {}

  /// Selects the manifests that `delta` changes, and a small neighbour on each side, so that
  /// deletes leave no series of small manifests and blocks. Returns the changes of each run of
  /// adjacent manifests, with the ordinal that follows its rows. No new block may span two runs.
  std::vector<std::pair<RowDelta, std::uint64_t>> narrow_selection(RowDelta delta);
  /// Selects the manifests with indexes in [first, end).
  void select_manifests(std::size_t first, std::size_t end) { runs_ = {{first, end}}; }
  /// Selects the manifests with the sorted `indexes`, each of which must keep its rows.
  void select_each_manifest(std::span<const std::size_t> indexes);

  /// Returns the blocks of the selected manifests.
  Task<Result<std::vector<ManifestBlock>>> load_blocks() const;

  /// Discards the selected manifests, and returns the content that has `blocks` in their place.
  Task<Result<PartitionContent>> replace_blocks(std::vector<ManifestBlock> blocks) const;

 private:
  /// The manifests with indexes in [first, end).
  struct Run {
    std::size_t first = 0;
    std::size_t end = 0;
    /// That of its new blocks. The last run takes all that remain.
    std::uint64_t row_count = 0;
  };

  ManifestEntries list_selected_entries() const;
  Task<Status> append_manifests(std::span<const ManifestBlock> blocks,
                                PartitionContent& content) const;

  CacheReader cache_;
  ObjectSink& sink_;
  const TableDefinition& definition_;
  ContentView content_;
  ManifestEntries entries_;
  /// In order. Not empty.
  std::vector<Run> runs_;
};

/// Returns the packed union of the summaries of `columns` in `blocks`.
std::string summarize_blocks(std::span<const ManifestBlock> blocks,
                             const std::set<ColumnId>& columns);

/// Appends the manifest `object`, which lists `blocks`, to `content`, and counts their rows and
/// bytes.
void append_manifest_entry(const TableDefinition& definition, const ObjectReference& object,
                           std::span<const ManifestBlock> blocks, PartitionContent& content);

}  // namespace fenceline
