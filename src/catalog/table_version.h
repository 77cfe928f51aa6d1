#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "catalog/partition_map.h"
#include "schema/table_definition.h"

namespace fenceline {

struct IndexCoverage;

/// See merged_segment.h.
struct MergedSegmentReference {
  ColumnId column;
  ObjectReference object;
  /// Lookups ignore one whose merge is in progress.
  bool is_finished = false;

  friend bool operator==(const MergedSegmentReference&, const MergedSegmentReference&) = default;
};

/// The results of `load_index_coverage` for one version. A copy is empty, because a version is
/// copied to be changed.
struct CoverageCache {
  CoverageCache() = default;
  CoverageCache(const CoverageCache&) {}
  // NOLINTNEXTLINE(bugprone-unhandled-self-assignment,cert-oop54-cpp)
  CoverageCache& operator=(const CoverageCache&) {
    coverages.clear();
    return *this;
  }

  std::mutex mutex;
  std::map<ColumnId, std::shared_ptr<const IndexCoverage>> coverages;
};

/// A table's definition and rows at one position of the log. Immutable once shared.
struct TableVersion {
  /// Omits the pages that are objects of their own, which the cache counts separately.
  std::size_t get_memory_size() const;

  std::shared_ptr<const TableDefinition> definition;
  PartitionMap partitions;
  /// Of format 1. A commit derives them from those of its base version; see index_summary.h.
  std::map<ColumnId, ObjectReference> index_summaries;
  /// Selects this table's part of the residency plan.
  TableId table_id;
  /// If this version only changes how rows are indexed: the oldest one with the same rows and
  /// definition.
  std::optional<ObjectReference> origin;
  /// The oldest comes first. A commit takes them from its base version, unless `origin` is set.
  std::vector<MergedSegmentReference> merged_segments;
  mutable CoverageCache coverage_cache;
};

const ResidencyTarget& find_residency_target(const TablePlan& plan, const TableVersion& table,
                                             std::size_t partition_index);

/// If the map has several pages, each must have its reference.
std::string encode_table_version(const TableVersion& version);
std::string encode_partition_page(const PartitionPage& page);

/// A decoded version object. `version` lacks the partitions of `pages`.
struct StoredTableVersion {
  TableVersion version;
  std::vector<ObjectReference> pages;
};

[[nodiscard]] Result<StoredTableVersion> decode_table_version(std::string_view bytes);
[[nodiscard]] Result<PartitionPage> decode_partition_page(std::string_view bytes);

/// Caches an object that the primary has streamed, unless it fails verification. Of a version or a
/// page, only the owner also keeps the stored form, for the other replicas.
void insert_streamed_object(ObjectCache& cache, const StoredObject& object);

/// Returns the verified bytes of a version or a page that `memory` holds in either form.
std::optional<SharedBytes> find_stored_form(MemoryTier& memory, const ObjectReference& reference);

/// Loads the version and all its pages. Pages that are cached are shared.
Task<Result<std::shared_ptr<const TableVersion>>> load_table_version(
    CacheReader cache, ObjectReference reference,
    RequestClass request_class = RequestClass::kMetadata);

}  // namespace fenceline
