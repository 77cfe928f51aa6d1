#pragma once

#include <set>
#include <span>
#include <vector>

#include "block_storage/object_sink.h"
#include "block_storage/partition_content.h"
#include "block_storage/row_delta.h"

namespace fenceline {

/// Replaces adjacent manifests of one partition, and keeps the others without reading them. At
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
        end_(entries_.size()) {}

  /// Selects the manifests from the first to the last that `delta` changes, and a small neighbour
  /// on each side, so that deletes leave no series of small manifests and blocks.
  void narrow_selection(const RowDelta& delta);
  /// Selects the manifests with indexes in [first, end).
  void select_manifests(std::size_t first, std::size_t end) {
    first_ = first;
    end_ = end;
  }

  /// Returns the blocks of the selected manifests.
  Task<Result<std::vector<ManifestBlock>>> load_blocks() const {
    return load_manifest_blocks(cache_, get_selection());
  }

  /// Discards the selected manifests, and returns the content that has `blocks` in their place.
  Task<Result<PartitionContent>> replace_blocks(std::vector<ManifestBlock> blocks) const;

 private:
  std::span<const ManifestEntry> get_selection() const {
    return std::span(entries_).subspan(first_, end_ - first_);
  }

  CacheReader cache_;
  ObjectSink& sink_;
  const TableDefinition& definition_;
  ContentView content_;
  ManifestEntries entries_;
  std::size_t first_ = 0;
  std::size_t end_;
};

/// Returns the packed union of the summaries of `columns` in `blocks`.
std::string summarize_blocks(std::span<const ManifestBlock> blocks,
                             const std::set<ColumnId>& columns);

/// Appends the manifest `object`, which lists `blocks`, to `content`, and counts their rows and
/// bytes.
void append_manifest_entry(const TableDefinition& definition, const ObjectReference& object,
                           std::span<const ManifestBlock> blocks, PartitionContent& content);

}  // namespace fenceline
