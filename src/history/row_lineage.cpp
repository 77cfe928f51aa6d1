#include "history/row_lineage.h"

#include <algorithm>
#include <limits>

namespace fenceline {

std::vector<RowLineage::Period>& RowLineage::get_periods(const proto::PartitionLocation& location) {
  std::vector<Period>& periods =
      periods_[{TableId{location.table_id()}, location.partition_name()}];
  if (periods.empty()) periods.push_back({Lsn(), lineage_count_++});
  return periods;
}

void RowLineage::add_transfer(const proto::RowTransfer& transfer, Lsn lsn) {
  std::vector<Period>& target = get_periods(transfer.target());
  if (!transfer.has_source()) return target.push_back({lsn, lineage_count_++});
  std::vector<Period>& source = get_periods(transfer.source());
  if (transfer.has_source_lsn()) {
    const auto successor =
        std::ranges::upper_bound(source, Lsn{transfer.source_lsn()}, {}, &Period::first_lsn);
    return target.push_back({lsn, std::prev(successor)->lineage});
  }
  const std::size_t returned_lineage =
      transfer.is_exchange() ? target.back().lineage : lineage_count_++;
  target.push_back({lsn, source.back().lineage});
  source.push_back({lsn, returned_lineage});
}

std::map<TableId, Lsn> RowLineage::find_holders(const std::set<TableId>& tables) const {
  std::vector<bool> is_held(lineage_count_);
  for (const auto& [location, periods] : periods_) {
    if (!tables.contains(location.first)) continue;
    for (const Period& period : periods) is_held[period.lineage] = true;
  }
  std::map<TableId, Lsn> holders;
  for (const auto& [location, periods] : periods_) {
    for (std::size_t index = 0; index < periods.size(); ++index) {
      if (!is_held[periods[index].lineage]) continue;
      Lsn& end_lsn = holders[location.first];
      end_lsn = index + 1 < periods.size() ? std::max(end_lsn, periods[index + 1].first_lsn)
                                           : Lsn{std::numeric_limits<std::uint64_t>::max()};
    }
  }
  return holders;
}

}  // namespace fenceline
