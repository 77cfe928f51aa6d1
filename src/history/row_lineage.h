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
class RowLineage {
 public:
  /// In log order.
  void add_transfer(const proto::RowTransfer& transfer, Lsn lsn);

  /// Returns the tables that have held a lineage that one of `tables` has held, each with the last
  /// commit that took one from it. That is the maximum if the table still holds one.
  std::map<TableId, Lsn> find_holders(const std::set<TableId>& tables) const;

 private:
  struct Period {
    Lsn first_lsn;
    std::size_t lineage = 0;
  };

  /// The result is in log order, and begins with the rows from before the history.
  std::vector<Period>& get_periods(const proto::PartitionLocation& location);

  /// By table and partition name.
  std::map<std::pair<TableId, std::string>, std::vector<Period>> periods_;
  std::size_t lineage_count_ = 0;
};

}  // namespace fenceline
