#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "block_storage/manifest.h"
#include "block_storage/row_selector.h"
#include "cache/object_cache.h"

/// A fragment is the part of a lookup that the owner of one key range evaluates, on the manifests
/// that the request names. It describes its columns itself, so the owner never consults its own
/// catalog, which may be at another position. See journal/owner-evaluation.md.
namespace fenceline {

/// A request that would read more row groups than this, beyond one for each manifest, is declined.
inline constexpr std::size_t kMaxExtraRowGroupCount = 32;

/// How an aggregation uses a column. See slice_totals.h.
enum class TotalRole : std::uint8_t {
  kUnused,
  kKey,    ///< It groups by the value.
  kMonth,  ///< It groups by the month of a date.
  kSum,    ///< It counts or sums the values.
};

/// A superset of the rows that a lookup needs. Its positions are indexes into its columns.
struct RowQuery {
  /// Returns the selector of the rows between `first_key` and `last_key`, which one of `key_ranges`
  /// overlaps. It omits a bound that excludes no row.
  RowSelector make_selector(std::string_view first_key, std::string_view last_key) const;

  std::vector<ColumnId> columns;
  /// The leading columns of the primary key, which `key_ranges` restrict.
  std::vector<std::size_t> key_positions;
  /// Sorted and disjoint.
  std::vector<KeyRange> key_ranges;
  /// An equality or a list that `key_ranges` do not enforce. See RowSelector.
  std::size_t filter_position = 0;
  std::vector<std::string_view> filter_values;
  /// Applies to each manifest: its rows begin, in the direction of `limit`, with the first
  /// `limit.count` matches. Unlimited unless every row of the only key range matches.
  MatchLimit limit;
  /// Empty, or one for each column, and an owner then returns totals. Empty unless every row of the
  /// only key range matches.
  std::vector<TotalRole> total_roles;
};

/// Calls `select(block, row_group)` for the row groups of `manifest` that overlap `ranges`, in the
/// direction of `limit`, until those for which it returns true certainly hold `limit.count`
/// matches. Skips a block for which `may_match(stored_block)` is false.
Status visit_row_groups(
    ObjectCache& cache, const std::shared_ptr<const Manifest>& manifest,
    std::span<const KeyRange> ranges, MatchLimit limit,
    absl::FunctionRef<bool(const ManifestBlock&)> may_match,
    absl::FunctionRef<bool(const std::shared_ptr<const Block>&, const RowGroup&)> select);

/// `types` are those of the columns of `query`. Only the row groups that overlap `search_ranges`,
/// which lie within the key ranges, are read. Of several ranges that overlap a row group, the one
/// whose `bounds` hold its first searched key returns its rows. Equal arguments give equal bytes.
std::string encode_fragment(const RowQuery& query, std::span<const ChunkType> types,
                            std::span<const KeyRange> search_ranges, const KeyRange& bounds);

/// A record with a sized result for each input of a request. A result has the matches in one
/// manifest, in key order: two sized fields for each row group, which are its slice
/// (row_group_slice.h) and a proto::AbsentColumns. With totals, a third field has the weights of
/// the rows, or is empty if they are not merged.
struct FragmentReply {
  std::size_t get_memory_size() const { return sizeof(std::string) + bytes.size(); }

  SharedBytes bytes;
};

/// The handler of PeerRequestKind::kFragment, which returns the bytes of a FragmentReply, or none
/// if the request would read too much. It asks peers only for extents. Keeps the code of an error.
/// Creates no task if each result is in memory, or in resident pages that need no wait.
PeerAnswer answer_fragment_request(ObjectCache& cache, std::string body, ReadContext context);

}  // namespace fenceline
