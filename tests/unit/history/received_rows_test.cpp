#include "history/received_rows.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace fenceline {
namespace {

constexpr TableId kLines{1};
constexpr TableId kPayments{2};
constexpr TableId kStaging{3};

struct Operation {
  TableId table;
  std::string partition_name;
  std::uint64_t rows_after = 0;
  std::string commands{};
};

class ReceivedRowsOfRelease3 : public testing::Test {
 protected:
  /// `transfers` are pairs of a source and a target.
  void add_commit(const std::vector<Operation>& operations,
                  const std::vector<std::pair<TableId, TableId>>& transfers = {}) {
    proto::HistoryCommit commit;
    proto::CommitDescription& description = *commit.mutable_description();
    proto::TransactionDescription& transaction = *description.add_transactions();
    for (const auto& [table, partition_name, rows_after, commands] : operations) {
      proto::HistoryOperation& operation = *transaction.add_operations();
      operation.set_table_id(table.value);
      operation.set_partition_name(partition_name);
      operation.set_rows_after(rows_after);
      operation.set_operation(commands);
    }
    for (const auto& [source, target] : transfers) {
      proto::ContentTransfer& transfer = *description.add_transfers();
      transfer.set_source_table_id(source.value);
      transfer.set_target_table_id(target.value);
    }
    rows_.add_commit(commit);
  }

  void exchange_partition(TableId table, std::uint64_t staging_row_count = 1) {
    add_commit({{table, "p1", 1}, {kStaging, "", staging_row_count}},
               {{table, kStaging}, {kStaging, table}});
  }

  bool has_receiver(TableId source) const { return !rows_.list_stale_partitions({source}).empty(); }

 private:
  HistoryState state_;
  ReceivedRows rows_{state_};
};

TEST_F(ReceivedRowsOfRelease3, keeps_a_receiver_until_it_is_empty) {
  exchange_partition(kLines);
  add_commit({{kStaging, "", 5}});
  EXPECT_TRUE(has_receiver(kLines));
  add_commit({{kStaging, "", 0}});
  EXPECT_FALSE(has_receiver(kLines));
}

TEST_F(ReceivedRowsOfRelease3, omits_a_receiver_that_the_same_commit_has_emptied) {
  exchange_partition(kLines, 0);
  EXPECT_FALSE(has_receiver(kLines));
}

TEST_F(ReceivedRowsOfRelease3, replaces_the_source_at_the_next_exchange) {
  exchange_partition(kLines);
  exchange_partition(kPayments);
  EXPECT_FALSE(has_receiver(kLines));
  EXPECT_TRUE(has_receiver(kPayments));
}

TEST_F(ReceivedRowsOfRelease3, omits_a_receiver_whose_rows_are_replaced) {
  for (const char* commands : {"COPY, TRUNCATE TABLE", "RESTORE TABLE"}) {
    exchange_partition(kLines);
    add_commit({{kStaging, "", 5, commands}});
    EXPECT_FALSE(has_receiver(kLines)) << commands;
  }
}

TEST_F(ReceivedRowsOfRelease3, takes_no_source_from_a_commit_with_two_exchanges) {
  add_commit(
      {{kLines, "p1", 1}, {kPayments, "p1", 1}, {kStaging, "", 1}},
      {{kLines, kStaging}, {kStaging, kLines}, {kPayments, kStaging}, {kStaging, kPayments}});
  EXPECT_FALSE(has_receiver(kLines));
}

/// P903.
TEST_F(ReceivedRowsOfRelease3, expected_failure_follows_a_detach_whose_commit_drops_the_parent) {
  add_commit({{kLines, "", 0}, {kStaging, "", 1}}, {{kLines, kStaging}});
  const bool is_followed = has_receiver(kLines);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_followed), "is_followed");
}

}  // namespace
}  // namespace fenceline
