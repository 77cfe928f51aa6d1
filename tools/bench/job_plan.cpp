#include "bench/job_plan.h"

#include <absl/random/distributions.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace fenceline::bench {
namespace {

/// The daily table gets one in this many changes.
constexpr std::uint32_t kDailyChangeInterval = 50;
/// A job with fewer changes than this changes only monthly tables.
constexpr std::uint32_t kMinimumChangeCountForDailyTable = 9;
/// One in this many exchanges replaces the newest month of one of the most popular tables.
constexpr std::uint32_t kPopularExchangeInterval = 10;
/// The fraction of drops that are followed by an add under the same name.
constexpr double kRecreateFraction = 0.25;

}  // namespace

JobPlanner::JobPlanner(const Dataset& dataset, DatabaseState state, std::uint64_t seed)
    : dataset_(dataset), state_(std::move(state)), random_(seed) {}

void JobPlanner::append_change(std::uint32_t table, std::uint32_t partition, Generation generation,
                               ChangeSequence& sequence) {
  sequence.push_back({{table, partition, generation}, state_.get_generation(table, partition)});
  state_.set_generation(sequence.back().content);
}

void JobPlanner::append_new_rows(std::uint32_t table, std::uint32_t partition,
                                 ChangeSequence& sequence) {
  append_change(table, partition, state_.get_highest_generation() + 1, sequence);
}

std::uint32_t JobPlanner::draw_recent_partition(std::uint32_t table, std::uint32_t minimum_age) {
  return state_.get_end_partition(table) - 1 -
         absl::Uniform(random_, minimum_age, kRecentPartitionCount);
}

void JobPlanner::append_drop_and_add(std::uint32_t table, ChangeSequence& sequence) {
  const std::uint32_t recent = draw_recent_partition(table);
  const bool is_recreated = absl::Bernoulli(random_, kRecreateFraction) &&
                            state_.get_generation(table, recent) != kAbsent;
  append_change(table, is_recreated ? recent : state_.find_oldest_partition(table), kAbsent,
                sequence);
  append_new_rows(table, is_recreated ? recent : state_.get_end_partition(table), sequence);
}

ChangeSequence JobPlanner::plan_table_changes(std::uint32_t table, std::uint32_t group_count) {
  ChangeSequence sequence;
  for (std::uint32_t group = 0; group < group_count; ++group) {
    append_drop_and_add(table, sequence);
    append_new_rows(table, draw_recent_partition(table), sequence);
  }
  return sequence;
}

std::vector<ChangeSequence> JobPlanner::plan_job(std::uint32_t change_count) {
  const std::uint32_t daily_table = dataset_.get_daily_table();
  const std::uint32_t group_count = change_count / 3;
  const std::uint32_t daily_group_count =
      change_count < kMinimumChangeCountForDailyTable
          ? 0
          : (group_count + kDailyChangeInterval - 1) / kDailyChangeInterval;
  std::vector<ChangeSequence> sequences(dataset_.get_table_count());
  sequences[daily_table] = plan_table_changes(daily_table, daily_group_count);

  std::vector<std::uint32_t> tables(dataset_.get_parameters().table_count);
  std::iota(tables.begin(), tables.end(), 0);
  std::ranges::shuffle(tables, random_);
  std::size_t table_index = 0;
  const auto get_next_table = [&] { return tables[table_index++ % tables.size()]; };
  for (std::uint32_t group = 0; group < group_count - daily_group_count; ++group) {
    if (group % kPopularExchangeInterval == 0) {
      const std::uint32_t table = group / kPopularExchangeInterval % tables.size();
      append_new_rows(table, state_.get_end_partition(table) - 1, sequences[table]);
    } else {
      const std::uint32_t table = get_next_table();
      // The first group has exchanged the newest month of table 0.
      append_new_rows(table, draw_recent_partition(table, table == 0 ? 1 : 0), sequences[table]);
    }
  }
  for (std::uint32_t group = 0; group < group_count - daily_group_count; ++group) {
    const std::uint32_t table = get_next_table();
    append_drop_and_add(table, sequences[table]);
  }
  std::erase_if(sequences, [](const ChangeSequence& sequence) { return sequence.empty(); });
  std::ranges::stable_sort(sequences, std::greater(), &ChangeSequence::size);
  return sequences;
}

ChangeSequence JobPlanner::plan_month_end_job() {
  std::vector<std::uint32_t> tables(dataset_.get_parameters().table_count - 1);
  std::iota(tables.begin(), tables.end(), 1);
  std::ranges::shuffle(tables, random_);
  ChangeSequence sequence;
  append_new_rows(0, state_.get_end_partition(0) - 1, sequence);
  append_new_rows(tables[0], draw_recent_partition(tables[0]), sequence);
  for (const std::size_t index : {1, 3}) {
    append_change(tables[index], state_.find_oldest_partition(tables[index]), kAbsent, sequence);
    append_new_rows(tables[index + 1], state_.get_end_partition(tables[index + 1]), sequence);
  }
  return sequence;
}

std::string get_staging_table_name(const PartitionContent& content) {
  if (content.generation == 0) {
    return fmt::format("staging_{}_{}", content.table + 1, content.partition);
  }
  return fmt::format("staging_{}", content.generation);
}

std::string format_exchange(const Dataset& dataset, const PartitionContent& content) {
  return fmt::format("ALTER TABLE {0} EXCHANGE PARTITION {1} WITH TABLE {2}; DROP TABLE {2};",
                     dataset.get_table_name(content.table),
                     dataset.get_partition_name(content.table, content.partition),
                     get_staging_table_name(content));
}

std::string format_change(const Dataset& dataset, const Change& change) {
  const PartitionContent& content = change.content;
  const std::string table = dataset.get_table_name(content.table);
  const std::string partition = dataset.get_partition_name(content.table, content.partition);
  if (content.generation == kAbsent) {
    return fmt::format("ALTER TABLE {} DROP PARTITION {};", table, partition);
  }
  const std::string exchange = format_exchange(dataset, content);
  if (change.previous_generation != kAbsent) return exchange;
  return fmt::format("ALTER TABLE {} {}; {}", table,
                     dataset.format_add_partition(content.table, content.partition), exchange);
}

}  // namespace fenceline::bench
