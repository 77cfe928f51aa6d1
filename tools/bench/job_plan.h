#pragma once

#include <random>
#include <string>
#include <vector>

#include "bench/database_state.h"

namespace fenceline::bench {

/// Adds, exchanges or drops one partition.
struct Change {
  /// The partition and its generation after the change, which is kAbsent for a drop.
  PartitionContent content;
  Generation previous_generation = 0;
};

/// Changes that commit in this order. The last one is not a drop. No two sequences of a job change
/// the same table.
using ChangeSequence = std::vector<Change>;

/// A recent partition is one of this many newest ones of its table.
inline constexpr std::uint32_t kRecentPartitionCount = 3;
inline constexpr std::uint32_t kMonthEndChangeCount = 6;

/// Plans changes, each of which is valid after those planned before it on its table.
class JobPlanner {
 public:
  JobPlanner(const Dataset& dataset, DatabaseState state, std::uint64_t seed);

  /// Plans `change_count / 3` each of drops, adds and exchanges. Longer sequences come first.
  std::vector<ChangeSequence> plan_job(std::uint32_t change_count);

  /// Plans the exchange of the largest table's newest month, and then one change on each of five
  /// other tables: the exchange of a recent month, and twice a drop of the oldest and an add.
  ChangeSequence plan_month_end_job();

  /// Plans `group_count` times a drop, an add and an exchange.
  ChangeSequence plan_table_changes(std::uint32_t table, std::uint32_t group_count);

  /// Returns the state after all planned changes.
  const DatabaseState& get_final_state() const { return state_; }

 private:
  void append_change(std::uint32_t table, std::uint32_t partition, Generation generation,
                     ChangeSequence& sequence);
  void append_new_rows(std::uint32_t table, std::uint32_t partition, ChangeSequence& sequence);
  void append_drop_and_add(std::uint32_t table, ChangeSequence& sequence);
  std::uint32_t draw_recent_partition(std::uint32_t table, std::uint32_t minimum_age = 0);

  const Dataset& dataset_;
  DatabaseState state_;
  std::mt19937_64 random_;
};

/// Returns the name of the table that holds `content` until it is swapped in.
std::string get_staging_table_name(const PartitionContent& content);

/// Returns the statements that swap in the staging table of `content`, and drop that table.
std::string format_exchange(const Dataset& dataset, const PartitionContent& content);

/// Returns the statements of `change`, which must run in one transaction. They fail if they have
/// committed before, so a retry never applies a change twice.
std::string format_change(const Dataset& dataset, const Change& change);

}  // namespace fenceline::bench
