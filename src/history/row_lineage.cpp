#include "history/row_lineage.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace fenceline {
namespace {

constexpr Lsn kMaxLsn{std::numeric_limits<std::uint64_t>::max()};

/// Reverses the order of positions.
Lsn invert_lsn(Lsn lsn) { return Lsn{kMaxLsn.value - lsn.value}; }

/// `pending` has the positions from which lineages hold certain rows. Returns the first such
/// position of each lineage that `flows` can have given those rows.
std::map<std::size_t, Lsn> follow_flows(std::vector<RowLineage::Flow> flows,
                                        std::set<std::pair<Lsn, std::size_t>> pending) {
  std::ranges::sort(flows, {}, &RowLineage::Flow::source);
  std::map<std::size_t, Lsn> first_lsns;
  while (!pending.empty()) {
    const auto [lsn, lineage] = pending.extract(pending.begin()).value();
    if (!first_lsns.emplace(lineage, lsn).second) continue;
    for (const RowLineage::Flow& flow :
         std::ranges::equal_range(flows, lineage, {}, &RowLineage::Flow::source)) {
      if (lsn <= flow.last_lsn) pending.emplace(std::max(lsn, flow.first_lsn), flow.target);
    }
  }
  return first_lsns;
}

}  // namespace

std::vector<RowLineage::Period>& RowLineage::get_periods(const proto::PartitionLocation& location) {
  const TableId table{location.table_id()};
  std::vector<Period>& periods = periods_[{table, location.partition_name()}];
  if (periods.empty()) periods.push_back({table, lineage_count_++, Lsn(), kMaxLsn, Lsn()});
  return periods;
}

void RowLineage::begin_period(std::vector<Period>& periods, std::size_t lineage, Lsn lsn) {
  periods.back().last_lsn = lsn;
  periods.push_back({periods.back().table, lineage, lsn, kMaxLsn, lsn});
}

void RowLineage::add_earlier_holder(TableId table) {
  proto::PartitionLocation location;
  location.set_table_id(table.value);
  earlier_lineages_.push_back(get_periods(location).front().lineage);
}

void RowLineage::add_transfer(const proto::RowTransfer& transfer, Lsn lsn) {
  if (transfer.is_partial()) return add_flow(transfer, lsn);
  std::vector<Period>& target = get_periods(transfer.target());
  if (!transfer.has_source()) return begin_period(target, lineage_count_++, lsn);
  std::vector<Period>& source = get_periods(transfer.source());
  if (transfer.has_source_lsn()) {
    const Lsn source_lsn{transfer.source_lsn()};
    const auto successor = std::ranges::upper_bound(source, source_lsn, {}, &Period::first_lsn);
    begin_period(target, std::prev(successor)->lineage, lsn);
    target.back().content_lsn = source_lsn;
    return;
  }
  const std::size_t returned_lineage =
      transfer.is_exchange() ? target.back().lineage : lineage_count_++;
  begin_period(target, source.back().lineage, lsn);
  begin_period(source, returned_lineage, lsn);
}

void RowLineage::add_flow(const proto::RowTransfer& transfer, Lsn lsn) {
  const std::size_t target = get_periods(transfer.target()).back().lineage;
  const std::size_t source =
      transfer.has_source()
          ? get_periods(transfer.source()).back().lineage
          : table_lineages_.try_emplace(TableId{transfer.target().table_id()}, lineage_count_++)
                .first->second;
  flows_.try_emplace({source, target}, source, target, lsn).first->second.last_lsn = lsn;
}

std::vector<RowLineage::Flow> RowLineage::list_flows() const {
  auto flows = flows_ | std::views::values | std::ranges::to<std::vector>();
  for (const Period& period : periods_ | std::views::values | std::views::join) {
    if (const auto table = table_lineages_.find(period.table); table != table_lineages_.end())
      flows.push_back({period.lineage, table->second, period.first_lsn, period.last_lsn});
  }
  return flows;
}

std::map<TableId, Lsn> RowLineage::find_holders(const std::set<TableId>& tables) const {
  const auto periods = periods_ | std::views::values | std::views::join;
  std::set<std::pair<Lsn, std::size_t>> starts;
  std::set<std::pair<Lsn, std::size_t>> inverted_ends;
  for (const Period& period : periods) {
    if (!tables.contains(period.table)) continue;
    starts.emplace(period.content_lsn, period.lineage);
    inverted_ends.emplace(invert_lsn(period.last_lsn), period.lineage);
  }
  // The search for the rows' origins is that for their destinations, backwards in time.
  std::vector<Flow> inverted_flows = list_flows();
  for (Flow& flow : inverted_flows)
    flow = {flow.target, flow.source, invert_lsn(flow.last_lsn), invert_lsn(flow.first_lsn)};
  const auto origins = follow_flows(std::move(inverted_flows), std::move(inverted_ends));
  const auto is_origin = [&](const Period& period) {
    const auto origin = origins.find(period.lineage);
    return origin != origins.end() && period.content_lsn <= invert_lsn(origin->second);
  };
  // A restore has copied the rows, and the copy can take other flows.
  for (const Period& period : periods) {
    if (period.is_restored() && is_origin(period))
      starts.emplace(period.content_lsn, period.lineage);
  }
  for (const std::size_t lineage : earlier_lineages_) starts.emplace(Lsn(), lineage);
  const auto destinations = follow_flows(list_flows(), std::move(starts));
  std::map<TableId, Lsn> holders;
  for (const Period& period : periods) {
    const auto destination = destinations.find(period.lineage);
    if (is_origin(period) ||
        (destination != destinations.end() && period.last_lsn >= destination->second)) {
      holders[period.table] = std::max(holders[period.table], period.last_lsn);
    }
  }
  return holders;
}

}  // namespace fenceline
