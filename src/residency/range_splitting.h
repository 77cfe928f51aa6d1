#pragma once

#include <span>
#include <vector>

#include "residency/planner_types.h"

namespace fenceline {

/// How a table's bytes divide over its primary key.
class KeyDistribution {
 public:
  /// `samples` may be in any order.
  explicit KeyDistribution(std::vector<KeySample> samples);

  bool empty() const { return keys_.empty(); }
  /// Returns the fraction of the bytes that have a key below `key`.
  double get_share_below(std::string_view key) const;
  /// Returns a short key whose `get_share_below` is near `share`. Requires `!empty()`.
  EncodedKey find_split_key(double share) const;

 private:
  /// Sorted and distinct.
  std::vector<EncodedKey> keys_;
  /// `get_share_below` of each of `keys_`, followed by 1.
  std::vector<double> shares_;
};

/// Returns the fraction of a table in each of its `ranges`. If `keys` is null, that is the width of
/// the range's hash interval, which `split_ranges` keeps in proportion.
std::vector<double> compute_range_shares(std::span<const OwnedRange> ranges,
                                         const KeyDistribution* keys);

/// Returns the fraction of `table` above which a range should be split. Uses `table.loads`.
double compute_max_range_share(const TableDraft& table, std::span<const PlannerMember> members);

/// Splits the ranges that exceed `max_share`, as far as `keys` has distinct keys. Each part keeps
/// the owners of its range. A first split into few parts makes a multiple of `member_count`.
/// Updates `table.range_shares`.
void split_ranges(TableDraft& table, const KeyDistribution& keys, double max_share,
                  std::size_t member_count);

/// Merges the adjacent pair of ranges that is smallest by keys and by hashes, if it is far below
/// `max_share`. The larger one's owners get the result, and one call moves little data. Updates
/// `table.range_shares`.
void merge_smallest_ranges(TableDraft& table, double max_share);

}  // namespace fenceline
