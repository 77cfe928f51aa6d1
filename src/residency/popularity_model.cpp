#include "residency/popularity_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "catalog/read_sampling.h"
#include "residency/column_selection.h"
#include "residency/read_priority.h"

namespace fenceline {
namespace {

/// The weight of each prior, in samples: counts of this size move an estimate halfway from it.
constexpr double kAgePriorWeight = 50;
constexpr double kTablePriorWeight = 24;
constexpr double kPartitionPriorWeight = 8;
constexpr double kColumnPriorWeight = 2;
/// A further set of a table replaces its least read one.
constexpr std::size_t kMaxColumnSetCount = 16;
/// Decay visits every count, so it runs only this often in a half-life.
constexpr int kDecayStepCount = 32;

/// The number of samples that decay leaves, and that a seed consists of.
double compute_retained_total(const TableLayouts& tables) {
  std::size_t partition_count = 0;
  for (const auto& layout : tables | std::views::values) partition_count += layout->size();
  return std::max(1000.0, static_cast<double>(partition_count));
}

double sum_values(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

/// The posterior mean of a Poisson rate with a gamma prior whose mean is `expected`. That prior
/// would discount any count if `expected` is near 0, so the discount has a limit.
double shrink_count(double count, double expected, double prior_weight) {
  return std::max(expected * (count + prior_weight) / (expected + prior_weight),
                  count - 2 * prior_weight);
}

}  // namespace

void PopularityModel::record_reads(const TableLayouts& tables,
                                   std::span<const PartitionReadCount> counts, TimePoint now) {
  decay_counts(tables, now);
  for (const auto& [table, lower_bound, sample_count, columns] : counts) {
    const auto entry = tables.find(table);
    if (entry == tables.end()) continue;
    if (lower_bound == kIndexProbeBound) {
      index_usage_.add_probes(table, columns, static_cast<double>(sample_count));
      continue;
    }
    const TableLayout& layout = *entry->second;
    const auto partition =
        std::ranges::lower_bound(layout, lower_bound, {}, &PartitionSize::lower_bound);
    if (partition == layout.end() || partition->lower_bound != lower_bound) continue;
    const auto age = static_cast<std::size_t>(layout.end() - partition) - 1;
    add_count(table, age, columns, static_cast<double>(sample_count));
    index_usage_.add_partition_reads(table, static_cast<double>(sample_count));
    added_total_ += static_cast<double>(sample_count);
  }
}

void PopularityModel::add_count(TableId table, std::size_t age, ColumnMask columns, double count) {
  auto& sets = column_counts_[table];
  if (sets.size() == kMaxColumnSetCount && !sets.contains(columns)) {
    sets.erase(
        std::ranges::min_element(sets, {}, [](const auto& set) { return sum_values(set.second); }));
  }
  for (std::vector<double>* counts : {&counts_[table], &sets[columns]}) {
    if (counts->size() <= age) counts->resize(age + 1);
    (*counts)[age] += count;
  }
}

void PopularityModel::scale_counts(double factor) {
  using std::views::join, std::views::values;
  for (double& count : counts_ | values | join) count *= factor;
  for (double& count : column_counts_ | values | join | values | join) count *= factor;
}

void PopularityModel::decay_counts(const TableLayouts& tables, TimePoint now) {
  const Duration elapsed = now - decay_time_.value_or(now);
  if (decay_time_ && elapsed < half_life_ / kDecayStepCount) return;
  decay_time_ = now;
  const double total = decayed_total_ + std::exchange(added_total_, 0);
  const double retained_total = compute_retained_total(tables);
  decayed_total_ = total;
  if (total <= retained_total) return;
  const double factor = std::max(std::exp2(-std::chrono::duration<double>(elapsed) / half_life_),
                                 retained_total / total);
  decayed_total_ *= factor;
  const auto is_dropped = [&](const auto& entry) { return !tables.contains(entry.first); };
  absl::erase_if(counts_, is_dropped);
  absl::erase_if(column_counts_, is_dropped);
  scale_counts(factor);
  index_usage_.decay_counts(factor, is_dropped);
}

void PopularityModel::seed_from_plan(const TableLayouts& tables, const ResidencyPlan& plan) {
  counts_.clear();
  column_counts_.clear();
  double total = 0;
  for (const auto& [table, layout] : tables) {
    const auto table_plan = plan.tables.find(table);
    if (table_plan == plan.tables.end()) continue;
    const TablePlan& planned = *table_plan->second;
    const double total_size = sum_column_sizes(planned.column_sizes, kAllColumns);
    const double narrow_share =
        total_size > 0 ? sum_column_sizes(planned.column_sizes, planned.narrow_columns) / total_size
                       : 0;
    for (std::size_t age = 0; const PartitionSize& partition : *layout | std::views::reverse) {
      const ResidencyTarget& target = planned.find_target(partition.lower_bound);
      const auto add_reads = [&](ColumnMask columns, std::uint8_t priority, double share) {
        const double count =
            get_read_density(priority) * share * static_cast<double>(partition.block_bytes + 1);
        add_count(table, age, columns, count);
        total += count;
      };
      add_reads(kAllColumns, target.priority, 1 - narrow_share);
      if (narrow_share > 0)
        add_reads(planned.narrow_columns, std::max(target.priority, target.narrow_priority),
                  narrow_share);
      ++age;
    }
  }
  added_total_ = 0;
  decayed_total_ = total == 0 ? 0 : compute_retained_total(tables);
  if (total > 0) scale_counts(decayed_total_ / total);
}

std::map<ColumnMask, double> PopularityModel::estimate_column_shares(TableId table) const {
  std::map<ColumnMask, double> shares;
  const auto sets = column_counts_.find(table);
  if (sets == column_counts_.end()) return shares;
  const double total = sum_values(counts_.at(table)) + kTablePriorWeight;
  for (const auto& [columns, counts] : sets->second) shares[columns] = sum_values(counts) / total;
  return shares;
}

std::vector<float> PopularityModel::estimate_narrow_fractions(TableId table,
                                                              std::size_t partition_count,
                                                              ColumnMask columns) const {
  std::vector<float> fractions(partition_count);
  const auto sets = column_counts_.find(table);
  if (sets == column_counts_.end() || columns == 0) return fractions;
  const std::span<const double> totals = get_counts(table, partition_count);
  // The prior of each age is the estimate of the next newer one.
  double fraction = 0;
  for (std::size_t age = 0; age < partition_count; ++age) {
    double count = fraction * kColumnPriorWeight;
    for (const auto& [read_columns, counts] : sets->second) {
      if (age < counts.size() && is_subset(read_columns, columns)) count += counts[age];
    }
    fraction =
        std::min(1.0, count / ((age < totals.size() ? totals[age] : 0) + kColumnPriorWeight));
    fractions[age] = static_cast<float>(fraction);
  }
  return fractions;
}

std::span<const double> PopularityModel::get_counts(TableId table,
                                                    std::size_t partition_count) const {
  const auto entry = counts_.find(table);
  if (entry == counts_.end()) return {};
  return std::span(entry->second).first(std::min(partition_count, entry->second.size()));
}

std::vector<double> PopularityModel::estimate_age_profile(const TableLayouts& tables) const {
  // Each age is compared with the newer ones of only those tables that have it (the Lynden-Bell
  // estimator). Otherwise the reads of unpartitioned tables would count as a preference for age 0.
  std::vector<double> age_counts(1);
  std::vector<double> newer_counts(1);
  for (const auto& [table, layout] : tables) {
    age_counts.resize(std::max(age_counts.size(), layout->size()));
    newer_counts.resize(age_counts.size());
    const std::span<const double> counts = get_counts(table, layout->size());
    double newer_count = 0;
    for (std::size_t age = 0; age < layout->size(); ++age) {
      const double count = age < counts.size() ? counts[age] : 0;
      age_counts[age] += count;
      newer_counts[age] += newer_count;
      newer_count += count;
    }
  }
  std::vector<double> profile = {1};
  double profile_sum = 1;
  double prior_sum = kAgePriorWeight;
  for (std::size_t age = 1; age < age_counts.size(); ++age) {
    const double prior = kAgePriorWeight / static_cast<double>((age + 1) * (age + 1));
    profile.push_back(profile_sum * (age_counts[age] + prior) / (newer_counts[age] + prior_sum));
    profile_sum += profile.back();
    prior_sum += prior;
  }
  return profile;
}

std::vector<float> PopularityModel::estimate_read_shares(const TableLayouts& tables) const {
  const std::vector<double> profile = estimate_age_profile(tables);
  std::vector<double> table_bytes;
  double total_count = 1;
  for (const auto& [table, layout] : tables) {
    table_bytes.push_back(sum_bytes(*layout) + 1);
    total_count += sum_values(get_counts(table, layout->size()));
  }
  const double count_per_byte = total_count / sum_values(table_bytes);

  std::vector<float> shares;
  double total_estimate = 0;
  for (const auto& [entry, bytes] : std::views::zip(tables, table_bytes)) {
    const std::size_t partition_count = entry.second->size();
    const std::span<const double> counts = get_counts(entry.first, partition_count);
    const double table_estimate =
        shrink_count(sum_values(counts), count_per_byte * bytes, kTablePriorWeight);
    const double scale = table_estimate / sum_values(std::span(profile).first(partition_count));
    for (std::size_t age = partition_count; age-- > 0;) {
      const double count = age < counts.size() ? counts[age] : 0;
      const double estimate = shrink_count(count, scale * profile[age], kPartitionPriorWeight);
      shares.push_back(static_cast<float>(estimate));
      total_estimate += estimate;
    }
  }
  for (float& share : shares) share = static_cast<float>(share / total_estimate);
  return shares;
}

}  // namespace fenceline
