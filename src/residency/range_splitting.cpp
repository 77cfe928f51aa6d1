#include "residency/range_splitting.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

namespace fenceline {
namespace {

/// The limits of one range, as fractions of a member's capacity and of its share of the reads.
constexpr double kMaxCapacityFraction = 1.0 / 5;
constexpr double kMaxLoadFraction = 1.0 / 4;
/// No range is split whose part of a partition is smaller. Two owners hold the row group at a
/// boundary, which has about 28 KB.
constexpr double kMinSplitBytes = 512 << 10;
/// That limit falls down to this one for a range that would take over half a disk, because its
/// owner would otherwise limit what the pool holds of the table.
constexpr double kMinForcedSplitBytes = 128 << 10;
/// With fewer ranges for each member, one more is a large imbalance.
constexpr int kMaxCoarseRangeCount = 4;
/// Smaller ranges spread the refill after a member's loss over more members. They are used where a
/// range's part of a partition still has many blocks.
constexpr double kPreferredCapacityFraction = 1.0 / 32;
constexpr double kMinPreferredSplitBytes = 128 << 20;
/// The parts of a split are this much smaller than the limit, so that they can grow.
constexpr double kGrowthFactor = 1.25;
/// Two ranges are merged if together they are this much smaller than the limit. A split leaves no
/// such pair, so noise in the reads causes no cycle of splits and merges.
constexpr double kMergeFactor = 4;
/// A range of a table that is already split may exceed the limit by this factor. Otherwise a pool
/// that grows by half would split every range, and each owner would rewrite all its pieces.
constexpr double kResplitFactor = 1.25;

std::uint64_t get_hash_width(std::span<const OwnedRange> ranges, std::size_t index) {
  const std::uint64_t upper = index + 1 < ranges.size() ? ranges[index + 1].lower_hash
                                                        : std::numeric_limits<std::uint64_t>::max();
  return upper - ranges[index].lower_hash;
}

}  // namespace

KeyDistribution::KeyDistribution(std::vector<KeySample> samples) {
  std::ranges::sort(samples, {}, &KeySample::key);
  double total_bytes = 0;
  for (KeySample& sample : samples) {
    if (sample.bytes == 0) continue;
    if (keys_.empty() || keys_.back() != sample.key) {
      keys_.push_back(std::move(sample.key));
      shares_.push_back(total_bytes);
    }
    total_bytes += static_cast<double>(sample.bytes);
  }
  for (double& share : shares_) share /= total_bytes;
  shares_.push_back(1);
}

double KeyDistribution::get_share_below(std::string_view key) const {
  const auto next = std::ranges::lower_bound(keys_, key, std::less());
  return shares_[static_cast<std::size_t>(next - keys_.begin())];
}

EncodedKey KeyDistribution::find_split_key(double share) const {
  const auto next = std::ranges::lower_bound(shares_, share);
  const auto index = std::min(static_cast<std::size_t>(next - shares_.begin()), keys_.size() - 1);
  if (index == 0) return {};
  // The shortest separator usually ends in the first column, so it divides no account's rows.
  const EncodedKey& key = keys_[index];
  return {key.begin(), std::ranges::mismatch(keys_[index - 1], key).in2 + 1};
}

std::vector<double> compute_range_shares(std::span<const OwnedRange> ranges,
                                         const KeyDistribution* keys) {
  std::vector<double> shares;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (keys == nullptr || keys->empty()) {
      shares.push_back(std::ldexp(static_cast<double>(get_hash_width(ranges, index)), -64));
      continue;
    }
    const double upper =
        index + 1 < ranges.size() ? keys->get_share_below(ranges[index + 1].lower_key) : 1;
    shares.push_back(upper - keys->get_share_below(ranges[index].lower_key));
  }
  return shares;
}

double compute_max_range_share(const TableDraft& table, std::span<const PlannerMember> members) {
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  if (members.size() < 2) return kUnlimited;
  double read_share = 0;
  double weighted_bytes = 0;
  for (const auto& [partition, size] : std::views::zip(table.partitions, *table.layout)) {
    read_share += partition.read_share;
    weighted_bytes += partition.read_share * static_cast<double>(size.block_bytes);
  }
  if (weighted_bytes == 0) return kUnlimited;
  const double partition_bytes = weighted_bytes / read_share;
  const auto member_count = static_cast<double>(members.size());
  double max_share = kMaxLoadFraction / member_count / read_share;
  double min_share = kMinSplitBytes / partition_bytes;
  if (table.loads[0].bytes > 0) {
    const double capacity_share = sum_capacities(members) / member_count / table.loads[0].bytes;
    max_share = std::min({max_share, kMaxCapacityFraction * capacity_share,
                          std::max(kPreferredCapacityFraction * capacity_share,
                                   kMinPreferredSplitBytes / partition_bytes)});
    min_share = std::clamp(capacity_share / 2, kMinForcedSplitBytes / partition_bytes, min_share);
  }
  return std::max(max_share, min_share);
}

void split_ranges(TableDraft& table, const KeyDistribution& keys, double max_share,
                  std::size_t member_count) {
  if (keys.empty()) return;
  std::vector<OwnedRange> ranges;
  for (std::size_t index = 0; index < table.ranges.size(); ++index) {
    const OwnedRange& original = table.ranges[index];
    ranges.push_back(original);
    const double share = table.range_shares[index];
    if (share <= max_share * (table.ranges.size() > 1 ? kResplitFactor : 1)) continue;
    const double start = keys.get_share_below(original.lower_key);
    auto part_count = static_cast<int>(std::ceil(share / max_share * kGrowthFactor));
    const auto divisor = static_cast<int>(member_count);
    const int count_per_member = (part_count + (divisor - 1) / 2) / divisor;
    if (table.ranges.size() == 1 && count_per_member > 0 && count_per_member < kMaxCoarseRangeCount)
      part_count = count_per_member * divisor;
    const std::uint64_t hash_width = get_hash_width(table.ranges, index);
    for (int part = 1; part < part_count; ++part) {
      EncodedKey key = keys.find_split_key(start + share * part / part_count);
      const double fraction = (keys.get_share_below(key) - start) / share;
      if (key <= ranges.back().lower_key || fraction <= 0 || fraction >= 1 - 1e-9) continue;
      const auto offset = static_cast<std::uint64_t>(fraction * static_cast<double>(hash_width));
      if (offset >= hash_width || original.lower_hash + offset <= ranges.back().lower_hash)
        continue;
      ranges.emplace_back(std::move(key), original.lower_hash + offset, original.owners);
    }
  }
  table.is_split = ranges.size() > table.ranges.size();
  table.ranges = std::move(ranges);
  table.range_shares = compute_range_shares(table.ranges, &keys);
}

void merge_smallest_ranges(TableDraft& table, double max_share) {
  // Without a limit there are too few members or reads to judge the ranges.
  if (table.ranges.size() < 2 || std::isinf(max_share)) return;
  std::vector<double>& shares = table.range_shares;
  const std::vector<double> hash_shares = compute_range_shares(table.ranges, nullptr);
  const auto get_pair_share = [&](std::size_t index) {
    return std::max(shares[index - 1] + shares[index], hash_shares[index - 1] + hash_shares[index]);
  };
  const std::size_t index =
      std::ranges::min(std::views::iota(1UZ, shares.size()), {}, get_pair_share);
  if (get_pair_share(index) * kMergeFactor > max_share) return;
  if (shares[index] > shares[index - 1])
    table.ranges[index - 1].owners = table.ranges[index].owners;
  shares[index - 1] += shares[index];
  shares.erase(shares.begin() + static_cast<std::ptrdiff_t>(index));
  table.ranges.erase(table.ranges.begin() + static_cast<std::ptrdiff_t>(index));
}

}  // namespace fenceline
