#pragma once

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
  ManifestWriter(ObjectCache& cache, ObjectSink& sink, const TableDefinition& definition,
                 const ContentView& content)
      : cache_(cache),
        sink_(sink),
        definition_(definition),
        content_(content),
        entries_(content.list_manifests()),
        end_(entries_.size()) {}

  /// Selects the manifests from the first to the last that `delta` changes.
  void narrow_selection(const RowDelta& delta);

  /// Returns the blocks of the selected manifests.
  Task<Result<std::vector<Block>>> load_blocks();
  /// Returns the stored form of the loaded blocks. It is valid as long as this writer.
  StoredBlocks list_stored_blocks() const;

  /// Discards the selected manifests, and returns the content that has `blocks` in their place.
  /// For `unchanged`, see `encode_manifest`.
  Task<Result<PartitionContent>> replace_blocks(std::vector<Block> blocks,
                                                StoredBlocks unchanged) const;

 private:
  std::span<const ManifestEntry> get_selection() const {
    return std::span(entries_).subspan(first_, end_ - first_);
  }

  ObjectCache& cache_;
  ObjectSink& sink_;
  const TableDefinition& definition_;
  ContentView content_;
  ManifestEntries entries_;
  std::size_t first_ = 0;
  std::size_t end_;
  ManifestList loaded_manifests_;
};

/// Appends the manifest `object`, which lists `blocks`, to `content`, and counts their rows and
/// bytes.
void append_manifest_entry(const TableDefinition& definition, const ObjectReference& object,
                           std::span<const Block> blocks, PartitionContent& content);

}  // namespace fenceline
