#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "block_storage/manifest.h"

namespace fenceline {

/// A manifest of up to this size is not an object of its own. A cold lookup in a small partition
/// therefore takes one request instead of two in sequence.
inline constexpr std::size_t kMaxInlineManifestSize = 512;

/// Locates one manifest of a partition. It refers to the bytes of the partition's content.
struct ManifestEntry {
  bool is_inline() const { return !inline_bytes.empty(); }

  /// An inline manifest has no ID, only a size and a checksum.
  ObjectReference object;
  std::string_view inline_bytes;
  std::uint64_t row_count = 0;
  /// The size of its blocks.
  std::uint64_t byte_count = 0;
  /// Empty for an inline manifest, and in a table without a primary key.
  std::string_view last_key;
  /// Packed, of indexed columns. Empty for an inline manifest.
  std::string_view summaries;
  /// The ordinal of its first row in the partition. Derived, not stored.
  std::uint64_t first_row = 0;
};

using ManifestEntries = absl::InlinedVector<ManifestEntry, 1>;

/// Where an entry of a manifest list starts, in bytes and in rows.
struct ManifestPosition {
  std::size_t offset = 0;
  std::uint64_t first_row = 0;
};

std::vector<ManifestPosition> list_manifest_positions(std::string_view manifest_list);

/// Also receives the last key of the preceding manifest, which is empty for the first.
using ManifestEntryVisitor = absl::FunctionRef<void(const ManifestEntry&, std::string_view)>;

/// A PartitionContent that refers to the bytes of another object.
struct ContentView {
  bool is_empty() const { return row_count == 0; }
  /// In key order.
  ManifestEntries list_manifests() const;
  /// Visits, in key order, the manifests that may have keys of `ranges`, which are sorted and
  /// disjoint. With `manifest_positions`, it skips the others by binary search.
  void visit_manifests(std::span<const KeyRange> ranges, ManifestEntryVisitor visit) const;
  /// Equal only for contents with the same manifests.
  Checksum compute_identity() const;
  std::vector<TableId> list_source_tables() const;

  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  std::string_view summaries;
  std::string_view inline_manifest;
  std::string_view manifest_list;
  std::string_view indexes;
  std::string_view source_tables;
  bool is_append_only = false;
  /// Empty, or the result of `list_manifest_positions`.
  std::span<const ManifestPosition> manifest_positions;
};

/// What a partition map holds about the rows of a partition: enough to find the one manifest that
/// can hold a key, whatever the size of the partition.
struct PartitionContent {
  bool is_empty() const { return row_count == 0; }
  ContentView get_view() const {
    return {row_count,     byte_count, summaries,     inline_manifest,
            manifest_list, indexes,    source_tables, is_append_only};
  }
  /// Appends `entry`, which is not inline, and counts its rows and bytes.
  void append_manifest(const ManifestEntry& entry);
  void add_source_table(TableId table);

  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  /// Packed. Those of indexed columns let a lookup skip the partition, and those of key columns let
  /// EXCHANGE PARTITION check its bounds, without a manifest. The latter are omitted if the
  /// manifest is inline.
  std::string summaries;
  /// At most one of these two is not empty.
  std::string inline_manifest;
  std::string manifest_list;
  /// Packed. See partition_index.h.
  std::string indexes;
  /// Packed IDs. The files, bounds and indexes can hold former values of these tables, so a purge
  /// of one of them rewrites the partition. A content that is written from no rows has none.
  std::string source_tables;
  /// No row was deleted or updated since the content was written from no rows. False if unknown.
  bool is_append_only = false;
};

/// The form of a reference within a partition's record, which omits its kind.
void append_reference(std::string& record, const ObjectReference& object);
ObjectReference read_reference(RecordReader& reader, ObjectKind kind);

/// Returns null unless the manifest is cached or inline.
std::shared_ptr<const Manifest> find_manifest(ObjectCache& cache, const ManifestEntry& entry);
Task<Result<std::shared_ptr<const Manifest>>> load_manifest(
    CacheReader cache, ManifestEntry entry, RequestClass request_class = RequestClass::kMetadata);

using ManifestList = std::vector<std::shared_ptr<const Manifest>>;

Task<Result<ManifestList>> load_manifests(CacheReader cache, std::span<const ManifestEntry> entries,
                                          RequestClass request_class = RequestClass::kMetadata);

/// Returns the blocks of the manifests `entries`, with row ordinals that count from the start of
/// the partition.
Task<Result<std::vector<ManifestBlock>>> load_manifest_blocks(
    CacheReader cache, std::span<const ManifestEntry> entries,
    RequestClass request_class = RequestClass::kMetadata);

/// Like `load_manifest_blocks`, and decompresses each block.
Task<Result<std::vector<Block>>> load_blocks(CacheReader cache,
                                             std::span<const ManifestEntry> entries,
                                             RequestClass request_class = RequestClass::kMetadata);

/// Returns the objects that `content` references directly.
[[nodiscard]] Result<std::vector<ObjectReference>> list_content_objects(const ContentView& content);

}  // namespace fenceline
