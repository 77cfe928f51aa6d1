#include "bench/answer_checker.h"

#include <gmock/gmock.h>

#include <map>

namespace fenceline::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kMonth = 11;
constexpr std::uint32_t kPreviousMonth = 10;
constexpr Query kLookup{QueryKind::kAccountLines, 0, kMonth, kMonth + 1};
constexpr Query kOtherTableLookup{QueryKind::kAccountLines, 1, kMonth, kMonth + 1};
constexpr Query kTotals{QueryKind::kMonthlyTotals, 0, 0, kMonthsPerTotal};

Query add_min_lsn(Query query, std::uint64_t min_lsn) {
  query.min_lsn = min_lsn;
  return query;
}

/// Table 0 has four changes: exchanges of kMonth and of kPreviousMonth, a drop of kMonth, and its
/// recreation. Table 1 has one exchange of kMonth.
class AnswerCheckerTest : public testing::Test {
 protected:
  void commit_change(std::uint32_t table, std::uint64_t lsn) {
    checker_.record_submission(table);
    checker_.record_commit(table, {lsn, lsn});
  }

  /// Partitions that `generations` omits have generation 0.
  std::string compute_rows(const Query& query, std::map<std::uint32_t, Generation> generations) {
    return compute_answer(dataset_, query, [&](auto partition) { return generations[partition]; });
  }

  /// The query is sent after the previous answer was received, unless `duration` of that one is
  /// above 1.
  void check_rows(const Query& query, std::string_view rows, std::uint32_t replica = 0,
                  int duration = 1) {
    time_ += Duration(2);
    checker_.check_answer({query, replica, time_, time_ + Duration(duration)}, rows);
  }

  void check_generation(const Query& query, Generation generation, std::uint32_t replica = 0,
                        int duration = 1) {
    check_rows(query, compute_rows(query, {{kMonth, generation}}), replica, duration);
  }

  std::vector<std::string> collect_violations() {
    checker_.check_order();
    return checker_.get_violations();
  }

  const Dataset dataset_{{.seed = 1, .table_count = 2, .month_count = 12, .row_count = 10'000}};
  const DatabaseState state_{dataset_};
  const std::vector<ChangeSequence> sequences_ = {
      {{{0, kMonth, 1}}, {{0, kPreviousMonth, 2}}, {{0, kMonth, kAbsent}}, {{0, kMonth, 3}}},
      {{{1, kMonth, 4}}}};
  AnswerChecker checker_{dataset_, state_, sequences_, 2};
  TimePoint time_;
};

TEST_F(AnswerCheckerTest, accepts_each_version_in_order) {
  for (const std::uint64_t lsn : {10, 20, 30, 40}) commit_change(0, lsn);
  for (const Generation generation : {0, 0, 1, kAbsent, 3}) check_generation(kLookup, generation);
  EXPECT_THAT(collect_violations(), IsEmpty());
}

TEST_F(AnswerCheckerTest, rejects_short_answer) {
  const std::string rows = compute_rows(kLookup, {});
  check_rows(kLookup, rows.substr(0, rows.rfind('\n', rows.size() - 2) + 1));
  check_rows(kLookup, "");
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("no version"), HasSubstr("row_count=0")));
}

TEST_F(AnswerCheckerTest, rejects_any_changed_byte_in_every_kind_of_answer) {
  std::size_t answer_count = 0;
  for (Query query : {kLookup, kTotals, Query{QueryKind::kInvoice, 0, 3, 4},
                      Query{QueryKind::kReport, 0, 3, 4}}) {
    const std::string rows = compute_rows(query, {});
    check_rows(query, rows);
    for (std::size_t index = 0; index < rows.size(); ++index, ++answer_count) {
      std::string changed_rows = rows;
      changed_rows[index] ^= 1;
      check_rows(query, changed_rows);
    }
  }
  EXPECT_GT(answer_count, 1000);
  EXPECT_EQ(checker_.get_violation_count(), answer_count);
}

TEST_F(AnswerCheckerTest, rejects_rows_of_two_generations_of_one_partition) {
  commit_change(0, 10);
  std::string rows;
  dataset_.append_invoice_lines({0, kMonth, 0}, 0, 0, rows);
  dataset_.append_invoice_lines({0, kMonth, 1}, 0, 1, rows);
  check_rows(kLookup, rows);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("no version")));
}

TEST_F(AnswerCheckerTest, rejects_partitions_of_two_table_versions) {
  commit_change(0, 10);
  commit_change(0, 20);
  check_rows(kTotals, compute_rows(kTotals, {{kMonth, 0}, {kPreviousMonth, 2}}));
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("no version")));
}

TEST_F(AnswerCheckerTest, rejects_version_inside_a_transaction) {
  commit_change(0, 10);
  commit_change(0, 10);
  check_rows(kTotals, compute_rows(kTotals, {{kMonth, 1}}));
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("stale")));
}

TEST_F(AnswerCheckerTest, rejects_version_that_was_not_submitted) {
  check_generation(kLookup, 1);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("no version")));
}

TEST_F(AnswerCheckerTest, rejects_answer_older_than_min_lsn) {
  commit_change(0, 10);
  check_generation(add_min_lsn(kLookup, 9), 0);
  check_generation(add_min_lsn(kLookup, 10), 0);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("min_lsn=10: stale")));
}

TEST_F(AnswerCheckerTest, rejects_old_version_after_a_later_commit_on_another_table) {
  commit_change(0, 10);
  commit_change(1, 11);
  check_generation(kOtherTableLookup, 4);
  check_generation(kLookup, 0);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("stale")));
}

TEST_F(AnswerCheckerTest, rejects_old_version_after_min_lsn_on_an_unchanged_table) {
  commit_change(0, 10);
  check_generation(add_min_lsn(kOtherTableLookup, 10), 0);
  check_generation(kLookup, 0);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("stale")));
}

TEST_F(AnswerCheckerTest, rejects_decreasing_position) {
  check_rows({QueryKind::kPosition}, "12\n");
  check_rows({QueryKind::kPosition}, "11\n");
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("stale position=11")));
}

TEST_F(AnswerCheckerTest, accepts_old_version_from_another_replica_or_a_concurrent_query) {
  commit_change(0, 10);
  check_generation(kLookup, 1, 0, /*duration=*/3);
  check_generation(kLookup, 0, 0);
  check_generation(kLookup, 0, 1);
  EXPECT_THAT(collect_violations(), IsEmpty());
}

TEST_F(AnswerCheckerTest, rejects_old_version_after_a_commit_with_inexact_lsn) {
  checker_.record_submission(0);
  checker_.record_commit(0, {10, 20});
  check_generation(add_min_lsn(kLookup, 19), 0);
  check_generation(add_min_lsn(kLookup, 20), 0);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("min_lsn=20: stale")));
}

}  // namespace
}  // namespace fenceline::bench
