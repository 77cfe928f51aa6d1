#include "history/received_rows.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace fenceline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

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
                  const std::vector<std::pair<TableId, TableId>>& transfers = {},
                  std::optional<Lsn> restored_lsn = {}) {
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
      if (restored_lsn) transfer.set_source_lsn(restored_lsn->value);
    }
    rows_.add_commit(commit);
  }

  void exchange_partition(TableId table, std::uint64_t staging_row_count = 1) {
    add_commit({{table, "p1", 1}, {kStaging, "", staging_row_count}},
               {{table, kStaging}, {kStaging, table}});
  }

  bool has_receiver(TableId source) const { return !rows_.list_stale_partitions({source}).empty(); }

  /// Those that can still have the content, as the index of the history stores them.
  std::vector<TableId> list_possible_receivers(TableId source) const {
    const auto index = std::make_shared<proto::HistoryIndex>();
    rows_.encode_holders([](TableId) { return false; }, *index);
    HistoryState state;
    state.index = index;
    std::vector<TableId> tables;
    for (const auto& receiver : ReceivedRows(state).find_possible_receivers({source}))
      tables.push_back(receiver.first);
    return tables;
  }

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
  EXPECT_THAT(list_possible_receivers(kLines), ElementsAre(kPayments, kStaging));
}

TEST_F(ReceivedRowsOfRelease3, a_detach_whose_commit_drops_the_parent_has_a_possible_receiver) {
  add_commit({{kLines, "", 0}, {kStaging, "", 1}}, {{kLines, kStaging}});
  EXPECT_THAT(list_possible_receivers(kLines), ElementsAre(kStaging));
  add_commit({{kStaging, "", 0}});
  EXPECT_THAT(list_possible_receivers(kLines), IsEmpty());
}

TEST_F(ReceivedRowsOfRelease3, a_certain_receiver_is_no_possible_one) {
  exchange_partition(kLines);
  EXPECT_THAT(list_possible_receivers(kLines), IsEmpty());
  EXPECT_THAT(list_possible_receivers(kStaging), IsEmpty());
}

TEST_F(ReceivedRowsOfRelease3, a_reloaded_staging_table_passes_on_no_source) {
  for (const TableId table : {kLines, kPayments}) {
    add_commit({{table, "p1", 1}, {kStaging, "", 1, "ALTER TABLE, COPY, TRUNCATE TABLE"}},
               {{table, kStaging}, {kStaging, table}});
    EXPECT_THAT(list_possible_receivers(table), ElementsAre(kStaging));
  }
  EXPECT_THAT(list_possible_receivers(kLines), IsEmpty());
}

TEST_F(ReceivedRowsOfRelease3, a_possible_source_passes_through_a_table_with_partitions) {
  constexpr TableId kDetached{4};
  exchange_partition(kLines);
  exchange_partition(kPayments);
  add_commit({{kStaging, "", 0}});
  EXPECT_THAT(list_possible_receivers(kLines), ElementsAre(kPayments));
  add_commit({{kPayments, "p1", 0}, {kDetached, "", 1}}, {{kPayments, kDetached}});
  EXPECT_THAT(list_possible_receivers(kLines), ElementsAre(kPayments, kDetached));
  add_commit({{kPayments, "", 1, "PURGE HISTORY"}, {kDetached, "", 1, "VACUUM FULL"}});
  EXPECT_THAT(list_possible_receivers(kLines), IsEmpty());
}

TEST_F(ReceivedRowsOfRelease3, a_possible_source_follows_a_later_move) {
  add_commit({{kLines, "", 0}, {kStaging, "", 1}}, {{kLines, kStaging}});
  proto::HistoryCommit commit;
  commit.mutable_description()->set_format_version(4);
  proto::RowTransfer& transfer = *commit.mutable_description()->add_row_transfers();
  transfer.mutable_source()->set_table_id(kStaging.value);
  transfer.mutable_target()->set_table_id(kPayments.value);
  transfer.mutable_target()->set_partition_name("p1");
  rows_.add_commit(commit);
  EXPECT_THAT(list_possible_receivers(kLines), ElementsAre(kPayments));
}

TEST_F(ReceivedRowsOfRelease3, a_restored_receiver_is_a_possible_one) {
  exchange_partition(kLines);
  add_commit({{kStaging, "", 0}});
  add_commit({{kStaging, "", 1, "RESTORE TABLE"}}, {{kStaging, kStaging}}, Lsn{1});
  EXPECT_THAT(list_possible_receivers(kLines), ElementsAre(kStaging));
}

/// P254.
TEST_F(ReceivedRowsOfRelease3, expected_failure_has_no_certain_receiver_after_a_reload_by_delete) {
  exchange_partition(kLines);
  add_commit({{kStaging, "", 5, "DELETE, INSERT"}});
  const bool is_certain = has_receiver(kLines);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_certain), "is_certain");
}

}  // namespace
}  // namespace fenceline
