#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>

#include "block_storage/partition_content.h"
#include "catalog/fragment.h"

/// How an owner reads the rows of a `RowQuery` in one manifest.
namespace fenceline {

class PieceReader;

/// The arguments of `encode_fragment`, which all manifests of a request share.
struct RowRequest {
  RowQuery query;
  /// One for each column of `query`.
  absl::InlinedVector<ChunkType, 32> types;
  /// Empty if they equal the key ranges.
  std::vector<KeyRange> search_ranges;
  KeyRange bounds;
  /// Only the first available owner reads the store, so that the pool caches a miss once.
  Placement placement;
  ReadContext context;
};

/// Reads the manifests of one request, concurrently or not. Used from one thread at a time. Its
/// arguments must outlive it.
///
/// A read appends one result of a `FragmentReply` to `output`.
class ManifestRowReader {
 public:
  ManifestRowReader(ObjectCache& cache, const RowRequest& request, std::size_t manifest_count);

  /// Appends nothing and returns false, unless the rows are in a few resident pages that `pieces`
  /// can read without waiting.
  bool find_rows(PieceReader& pieces, const ManifestEntry& manifest, std::string& output);

  /// Follows a call of `find_rows` that has failed with the same arguments, to which the task
  /// refers. Asks peers only for row groups. Keeps the code of an error.
  Task<Status> read_rows(PieceReader& pieces, const ManifestEntry& manifest, std::string& output);

  /// True once the request would read too much. Every output is then incomplete.
  bool is_declined() const { return is_declined_; }

 private:
  struct SelectedGroup {
    std::shared_ptr<const Block> block;
    const RowGroup* row_group = nullptr;
    /// Both are empty until the row group is read.
    std::string slice;
    std::string absent_columns;
  };

  using SelectedGroups = absl::InlinedVector<SelectedGroup, 1>;

  /// Enables `find_rows` for `manifest`, if one of `groups` is resident.
  Status cache_runs(const ManifestEntry& manifest, const Manifest& section,
                    const SelectedGroups& groups);
  /// Returns a proto::AbsentColumns, or no bytes if `block` stores all columns of the query.
  std::string encode_absent_columns(const Block& block) const;
  std::span<const KeyRange> get_searched_ranges() const {
    return request_.search_ranges.empty() ? query_.key_ranges : request_.search_ranges;
  }
  bool may_match_filter(const auto& summaries) const;
  /// Returns them in the direction of `limit`.
  Result<SelectedGroups> select_row_groups(const std::shared_ptr<const Manifest>& section);
  /// Adds the rows that certainly match to `match_count`.
  Task<Status> read_slice(SelectedGroup& group, std::size_t& match_count);

  ObjectCache& cache_;
  const RowRequest& request_;
  const RowQuery& query_;
  std::string encoded_bounds_;
  std::size_t max_row_group_count_;
  std::size_t row_group_count_ = 0;
  std::size_t read_size_ = 0;
  bool is_declined_ = false;
};

}  // namespace fenceline
