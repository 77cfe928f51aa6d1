#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "residency/planner_types.h"
#include "residency/pool_sizing.h"
#include "residency/popularity_model.h"
#include "residency/range_splitting.h"

namespace fenceline {

struct KeySampleRequest {
  TableId table;
  /// The lower bounds of the partitions to sample.
  std::vector<EncodedKey> partitions;
  /// The number of samples that suffices, for all of `partitions` together.
  std::size_t sample_count = 0;
};

struct PlanningResult {
  /// The same pointer as in the previous result if nothing changed.
  std::shared_ptr<const ResidencyPlan> plan;
  /// The tables that stay in too few ranges until `set_key_samples` is called. Each result repeats
  /// the unanswered requests.
  std::vector<KeySampleRequest> key_sample_requests;
  /// Likewise for `set_column_sizes`. Until then a table is planned by its stored size.
  std::vector<TableId> column_size_requests;
};

/// Decides which replicas own each key range, and how many copies of each partition they hold.
/// Deterministic; performs no I/O. See journal/residency-plan.md.
class ResidencyPlanner {
 public:
  explicit ResidencyPlanner(const PlannerOptions& options = {}) : options_(options) {}

  /// Continues from a plan of an earlier primary. The grace period of its absent owners starts with
  /// the next `make_plan`. Call `PopularityModel::seed_from_plan` too.
  void restore_plan(std::shared_ptr<const ResidencyPlan> plan);

  /// Answers a KeySampleRequest. `samples` may be in any order, and fewer than requested.
  void set_key_samples(TableId table, std::vector<KeySample> samples);
  void set_column_sizes(TableId table, std::vector<ColumnSize> sizes);
  /// Makes the next plan request new samples before it splits a range.
  void discard_key_samples() { sampled_keys_.clear(); }
  /// Returns the lower keys of the table's ranges, except that of the first.
  std::vector<EncodedKey> list_split_keys(TableId table) const;
  /// Makes the next plan merge each range that begins at one of `keys` into its predecessor.
  void remove_split_keys(TableId table, std::vector<EncodedKey> keys);

  /// `members` are the replicas that are connected now. Without any that is not draining, the plan
  /// stays unchanged until the grace period of the others ends, and then uses the draining ones.
  /// `unreadable_tables` exist but are not in `tables`. Each keeps its ranges and its targets, and
  /// `PlannerMember::retained_bytes` reserves their space.
  PlanningResult make_plan(const TableLayouts& tables, const PopularityModel& popularity,
                           std::span<const PlannerMember> members, TimePoint now,
                           std::span<const TableId> unreadable_tables = {});
  /// As of a recent plan: with a million partitions, it is renewed once a minute.
  const CapacityForecast& get_forecast() const { return forecast_; }

 private:
  struct KnownMember {
    PlannerMember member;
    TimePoint last_seen_time;
  };

  /// The properties of a table whose change outdates its key samples.
  struct SamplingState {
    double table_bytes = 0;
    double range_count = 0;
    EncodedKey newest_partition;
  };

  struct SampledKeys {
    KeyDistribution distribution;
    /// Set by the first plan that uses `distribution`.
    std::optional<SamplingState> state;
  };

  struct MeasuredColumns {
    std::vector<ColumnSize> sizes;
    /// Set by the first plan that uses `sizes`.
    std::optional<SamplingState> state;
  };

  /// Returns a draft with the ranges of `plan_`, priorities, and no copies or metadata.
  PlanDraft make_draft(const TableLayouts& tables, const PopularityModel& popularity) const;
  /// Returns the table's ranges in `plan_`, without those of `remove_split_keys`.
  std::vector<OwnedRange> list_remaining_ranges(TableId id) const;
  void add_unreadable_tables(std::span<const TableId> tables, PlanDraft& draft) const;
  std::vector<TableId> list_unmeasured_tables(const TableLayouts& tables, double capacity_bytes);
  /// Returns `connected` and the members in their grace period, except those that drain, sorted by
  /// ID.
  std::vector<PlannerMember> update_members(std::span<const PlannerMember> connected,
                                            TimePoint now);
  /// Merges and splits the table's ranges, or requests the samples that this needs.
  void update_ranges(TableDraft& table, std::span<const PlannerMember> members,
                     std::vector<KeySampleRequest>& requests);
  /// Replaces `plan_`, unless it equals `draft`.
  void publish_draft(PlanDraft& draft);

  PlannerOptions options_;
  std::shared_ptr<const ResidencyPlan> plan_ = std::make_shared<ResidencyPlan>();
  CapacityForecast forecast_;
  TimePoint next_forecast_time_;
  bool is_plan_restored_ = false;
  /// When the moves so far would end at `PlannerOptions::moved_bytes_per_second`.
  TimePoint move_end_time_;
  std::map<MemberId, KnownMember> members_;
  std::map<TableId, SampledKeys> sampled_keys_;
  std::map<TableId, MeasuredColumns> measured_columns_;
  /// `restore_plan` can replace `plan_` before the next plan applies these.
  std::map<TableId, std::vector<EncodedKey>> removed_split_keys_;
};

/// Merges each range that starts at one of `split_keys` into the one before it.
std::shared_ptr<const TablePlan> remove_ranges(TablePlan table,
                                               const std::vector<EncodedKey>& split_keys);

}  // namespace fenceline
