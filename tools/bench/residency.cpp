#include "bench/residency.h"

#include <map>
#include <sstream>

#include "bench/primary_client.h"

namespace fenceline::bench {

Result<Residency> Residency::fetch_residency(const std::string& primary_dsn,
                                             const Dataset& dataset) {
  // The fraction stays just below 1 while corrections replace parts of a partition.
  ASSIGN_OR_RETURN(const std::string rows,
                   execute_script(primary_dsn,
                                  "SELECT table_name, partition_name, bytes, target_copies, "
                                  "target_copies > 0 AND cached_fraction >= 0.99, "
                                  "coalesce(narrow_copies > 0 AND cached_fraction >= 0.99 AND "
                                  "narrow_columns LIKE '%amount%', false) "
                                  "FROM fenceline.cache WHERE partition_name IS NOT NULL"));
  return Residency(dataset, rows);
}

Residency::Residency(const Dataset& dataset, std::string_view rows)
    : dataset_(dataset), held_columns_(dataset.get_table_count()) {
  // Each run adds at most two partitions to a table.
  constexpr std::uint32_t kMaximumAddedPartitionCount = 1000;
  std::map<std::pair<std::string, std::string>, PartitionContent> partitions;
  for (std::uint32_t table = 0; table < dataset.get_parameters().table_count; ++table) {
    for (std::uint32_t partition = 0;
         partition < dataset.get_partition_count(table) + kMaximumAddedPartitionCount;
         ++partition) {
      partitions[{dataset.get_table_name(table), dataset.get_partition_name(table, partition)}] = {
          table, partition};
    }
  }
  std::istringstream stream{std::string(rows)};
  std::pair<std::string, std::string> names;
  std::uint64_t byte_count = 0;
  int copy_count = 0;
  char holds_all = 0;
  char holds_totals = 0;
  while (stream >> names.first >> names.second >> byte_count >> copy_count >> holds_all >>
         holds_totals) {
    const auto entry = partitions.find(names);
    if (entry == partitions.end()) continue;
    const std::uint32_t partition = entry->second.partition;
    std::vector<HeldColumns>& held = held_columns_[entry->second.table];
    if (partition >= held.size()) held.resize(partition + 1, HeldColumns::kAll);
    if (holds_all != 't')
      held[partition] = holds_totals == 't' ? HeldColumns::kTotals : HeldColumns::kNone;
    plan_size_.partition_count += copy_count > 0 ? 1 : 0;
    plan_size_.second_copy_bytes += copy_count > 1 ? byte_count : 0;
  }
}

bool Residency::is_resident(const Query& query) const {
  const std::vector<HeldColumns>& held = held_columns_[query.table];
  if (held.empty()) return false;
  const std::uint32_t newest_partition = held.size() - 1;
  if (query.kind == QueryKind::kLatestLines) {
    // An account has at least half of `kLatestLineCount` lines in each of its months.
    int month_count = 0;
    for (std::uint32_t partition = held.size(); partition-- > 0 && month_count < 2;) {
      if (held[partition] != HeldColumns::kAll) return false;
      month_count += dataset_.has_rows(query.table, partition, query.account) ? 1 : 0;
    }
    return true;
  }
  const bool reads_totals =
      query.kind == QueryKind::kMonthlyTotals || query.kind == QueryKind::kHistoryTotals;
  for (auto partition = query.first_partition; partition < query.end_partition; ++partition) {
    if (held[std::min(partition, newest_partition)] <
        (reads_totals ? HeldColumns::kTotals : HeldColumns::kAll))
      return false;
  }
  return true;
}

}  // namespace fenceline::bench
