#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "log/history_format.pb.h"

namespace fenceline {

/// Follows the rows of partitions through the recorded exchanges and restores, whatever statements
/// have changed or rewritten them in between. A *lineage* ends when its partition loses all rows,
/// so a staging table does not connect the tables that it loads one after the other.
///
/// A statement that moves rows between partitions is a *flow* between their lineages. It connects
/// only the earlier holders of its source with the later holders of its target.
class RowLineage {
 public:
  /// The rows that `source` had at some position within the bounds have entered `target` then.
  struct Flow {
    std::size_t source = 0;
    std::size_t target = 0;
    Lsn first_lsn;
    Lsn last_lsn;
  };

  /// `table` has no partitions. Its rows from before the history count as rows of the `tables` of
  /// `find_holders`.
  void add_earlier_holder(TableId table);
  /// In log order.
  void add_transfer(const proto::RowTransfer& transfer, Lsn lsn);

  /// Returns the tables that have held rows that one of `tables` has held, each with the last
  /// commit that took such rows from it. That is the maximum if the table still holds some.
  std::map<TableId, Lsn> find_holders(const std::set<TableId>& tables) const;

 private:
  /// The time for which a partition has held a lineage.
  struct Period {
    bool is_restored() const { return content_lsn < first_lsn; }

    TableId table;
    std::size_t lineage = 0;
    Lsn first_lsn;
    Lsn last_lsn;
    /// The position of its first rows. It precedes `first_lsn` after a restore.
    Lsn content_lsn;
  };

  /// The result is in log order, and begins with the rows from before the history.
  std::vector<Period>& get_periods(const proto::PartitionLocation& location);
  static void begin_period(std::vector<Period>& periods, std::size_t lineage, Lsn lsn);
  void add_flow(const proto::RowTransfer& transfer, Lsn lsn);
  std::vector<Flow> list_flows() const;

  /// By table and partition name.
  std::map<std::pair<TableId, std::string>, std::vector<Period>> periods_;
  /// By source and target.
  std::map<std::pair<std::size_t, std::size_t>, Flow> flows_;
  /// The source of the flows from any partition of a table. Each of its lineages flows into it.
  std::map<TableId, std::size_t> table_lineages_;
  std::vector<std::size_t> earlier_lineages_;
  std::size_t lineage_count_ = 0;
};

}  // namespace fenceline
