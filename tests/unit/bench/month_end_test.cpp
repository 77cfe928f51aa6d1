#include <gmock/gmock.h>

#include <map>
#include <set>

#include "bench/month_end/corrections.h"
#include "bench/options.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kNewestMonth = 119;

Dataset make_dataset(std::uint64_t row_count) {
  DatasetParameters parameters = make_profile_options("month-end").dataset;
  parameters.row_count = row_count;
  return Dataset(parameters);
}

TEST(MonthEndDataset, grows_through_new_accounts_of_which_a_fifth_close) {
  const Dataset dataset = make_dataset(30'000'000);
  const std::uint32_t account_count = dataset.get_account_count(0);
  std::vector<double> year_sizes(10);
  double closed_count = 0;
  for (std::uint32_t account = 0; account < account_count; ++account) {
    std::vector<std::uint32_t> months;
    for (std::uint32_t month = 0; month <= kNewestMonth; ++month) {
      if (dataset.has_rows(0, month, account)) ++year_sizes[months.emplace_back(month) / 12];
    }
    ASSERT_FALSE(months.empty());
    ASSERT_EQ(months.back() - months.front() + 1, months.size());
    closed_count += months.back() < kNewestMonth;
  }
  EXPECT_NEAR(closed_count / account_count, 0.2, 0.01);
  for (int year = 1; year < 10; ++year)
    EXPECT_NEAR(year_sizes[year] / year_sizes[year - 1], 1.25, 0.01);
  const double total_size = std::ranges::fold_left(year_sizes, 0.0, std::plus());
  EXPECT_NEAR(year_sizes.back() / total_size, 0.22, 0.01);
  EXPECT_NEAR(total_size * 20 / 120 / dataset.estimate_partition_row_count(0), 1, 0.01);
}

TEST(MonthEndTraffic, draws_the_mix_and_only_accounts_with_rows) {
  const Dataset dataset = make_dataset(3'000'000);
  Traffic traffic(dataset, DatabaseState(dataset), make_profile_options("month-end").traffic);
  traffic.announce_partition({0, 0, kAbsent});
  std::mt19937_64 random(1);
  std::map<QueryKind, double> percentages;
  for (int index = 0; index < 100'000; ++index) {
    const Query query = traffic.draw_query(random, 0s, 0);
    percentages[query.kind] += 0.001;
    if (query.end_partition > query.first_partition + 1) continue;
    ASSERT_TRUE(dataset.has_rows(query.table, query.first_partition, query.account));
    ASSERT_FALSE(query.table == 0 && query.first_partition == 0);
  }
  EXPECT_EQ(percentages.size(), 6);
  EXPECT_NEAR(percentages[QueryKind::kAccountLines], 55, 0.5);
  EXPECT_NEAR(percentages[QueryKind::kInvoice], 20, 0.5);
  EXPECT_NEAR(percentages[QueryKind::kMonthlyTotals], 14.95, 0.5);
  EXPECT_NEAR(percentages[QueryKind::kUniformAccountLines], 5, 0.25);
  EXPECT_NEAR(percentages[QueryKind::kLatestLines], 5, 0.25);
  EXPECT_NEAR(percentages[QueryKind::kHistoryTotals], 0.05, 0.025);

  std::set<std::uint32_t> peak_months;
  for (int index = 0; index < 5000; ++index) {
    const Query query = traffic.draw_query(QueryKind::kPeakAccountLines, random, 0s, 0);
    peak_months.insert(query.first_partition);
    ASSERT_TRUE(dataset.has_rows(query.table, query.first_partition, query.account));
    ASSERT_TRUE(dataset.has_rows(query.table, kNewestMonth, query.account));
  }
  EXPECT_THAT(peak_months, ElementsAre(kNewestMonth - 1, kNewestMonth));
}

TEST(MonthEndWrites, change_six_tables_and_correct_only_other_recent_months) {
  const Dataset dataset = make_dataset(3'000'000);
  const DatabaseState state(dataset);
  const ChangeSequence job = JobPlanner(dataset, state, 1).plan_month_end_job();
  std::map<std::uint32_t, std::uint32_t> changed_months;
  std::vector<std::string> operations;
  for (const auto& [content, previous_generation] : job) {
    changed_months[content.table] = content.partition;
    const bool is_drop = content.generation == kAbsent;
    operations.emplace_back(is_drop ? "drop" : previous_generation == kAbsent ? "add" : "exchange");
  }
  EXPECT_THAT(operations, ElementsAre("exchange", "exchange", "drop", "add", "drop", "add"));
  EXPECT_EQ(changed_months.size(), 6);
  EXPECT_EQ(changed_months[0], kNewestMonth);

  const auto corrections = plan_corrections(dataset, state, {&job, 1}, 3600, 1).value();
  EXPECT_EQ(std::set(corrections.begin(), corrections.end()).size(), 3600);
  for (const Correction& correction : corrections) {
    ASSERT_GT(correction.partition, kNewestMonth - kRecentPartitionCount);
    ASSERT_NE(correction.partition, changed_months[correction.table]);
  }
  const Dataset tiny_dataset = make_dataset(1);
  EXPECT_FALSE(plan_corrections(tiny_dataset, DatabaseState(tiny_dataset), {}, 3600, 1));
}

/// The query reads an account of table 0 whose newest month has two corrections. The same month of
/// table 1 has an exchange.
class MonthEndCheckerTest : public testing::TestWithParam<Query> {
 protected:
  void commit_correction(std::uint32_t index, LsnBounds lsn) {
    checker_.get_correction_log().record_submission(index);
    checker_.get_correction_log().record_commit(index, lsn);
  }

  std::string compute_rows(const std::vector<Correction>& corrections,
                           Generation newest_generation = 0) const {
    Query query = query_;
    query.end_partition = kNewestMonth + 1;
    const auto get_generation = [=](std::uint32_t month) {
      return month == kNewestMonth ? newest_generation : 0;
    };
    return compute_answer(dataset_, query, get_generation, corrections);
  }

  /// Each query is sent after the previous answer was received.
  void check_rows(std::string_view rows, std::uint64_t min_lsn = 0) {
    time_ += 2ns;
    query_.min_lsn = min_lsn;
    checker_.check_answer({query_, 0, time_, time_ + 1ns}, rows);
  }

  std::vector<std::string> collect_violations() {
    checker_.check_order();
    return checker_.get_violations();
  }

  const Dataset dataset_ = make_dataset(100'000);
  const DatabaseState state_{dataset_};
  const Correction first_{0, kNewestMonth, 0, 1};
  const Correction second_{0, kNewestMonth, 0, 0};
  const std::vector<ChangeSequence> sequences_ = {{{{1, kNewestMonth, 1}}}};
  AnswerChecker checker_{dataset_, state_, sequences_, 1, {second_, first_}};
  Query query_ = GetParam();
  TimePoint time_;
};

TEST_P(MonthEndCheckerTest, accepts_each_state_in_the_order_of_the_log) {
  commit_correction(0, {20, 20});
  commit_correction(1, {10, 10});
  check_rows(compute_rows({}), 9);
  check_rows(compute_rows({first_}), 19);
  check_rows(compute_rows({first_, second_}), 20);
  EXPECT_THAT(collect_violations(), IsEmpty());
}

TEST_P(MonthEndCheckerTest, rejects_changed_and_short_answers) {
  for (const bool is_corrected : {false, true}) {
    if (is_corrected) commit_correction(1, {10, 10});
    std::string rows = is_corrected ? compute_rows({first_}) : compute_rows({});
    check_rows(rows);
    check_rows(rows.substr(rows.find('\n') + 1));
    rows[rows.size() - 2] ^= 1;
    check_rows(rows);
  }
  EXPECT_THAT(collect_violations(),
              testing::AllOf(testing::SizeIs(4), testing::Each(HasSubstr("no version"))));
}

TEST_P(MonthEndCheckerTest, rejects_answer_without_the_correction_of_min_lsn) {
  commit_correction(1, {10, 10});
  check_rows(compute_rows({}), 10);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("min_lsn=10: stale")));
}

TEST_P(MonthEndCheckerTest, rejects_correction_that_disappears) {
  commit_correction(1, {10, 10});
  check_rows(compute_rows({first_}));
  check_rows(compute_rows({}));
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("stale")));
}

TEST_P(MonthEndCheckerTest, rejects_correction_before_its_commit_was_sent) {
  check_rows(compute_rows({first_}));
  commit_correction(1, {10, 10});
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("no version")));
}

TEST_P(MonthEndCheckerTest, allows_either_state_only_within_the_bounds_of_an_inexact_lsn) {
  commit_correction(1, {10, 20});
  check_rows(compute_rows({}), 19);
  check_rows(compute_rows({first_}), 19);
  check_rows(compute_rows({}), 20);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("min_lsn=20: stale")));
}

TEST_P(MonthEndCheckerTest, rejects_answer_without_the_exchange_of_min_lsn) {
  query_.table = 1;
  checker_.record_submission(1);
  checker_.record_commit(1, {10, 10});
  check_rows(compute_rows({}), 9);
  check_rows(compute_rows({}), 10);
  check_rows(compute_rows({}, 1), 10);
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("min_lsn=10: stale")));
}

constexpr Query make_query(QueryKind kind, std::uint32_t month_count = 1) {
  return {.kind = kind,
          .first_partition = kNewestMonth + 1 - month_count,
          .end_partition = kNewestMonth + 1,
          .invoice = 1};
}

/// The answers to these depend on both corrections.
const auto kQueriesOfBothInvoices = testing::Values(
    make_query(QueryKind::kPeakAccountLines), make_query(QueryKind::kCorrectedLines),
    make_query(QueryKind::kHistoryTotals, kMonthsPerHistory), make_query(QueryKind::kReport),
    make_query(QueryKind::kExport));

std::string get_test_name(const testing::TestParamInfo<Query>& info) {
  return std::string(get_kind_name(info.param.kind));
}

INSTANTIATE_TEST_SUITE_P(BothInvoices, MonthEndCheckerTest, kQueriesOfBothInvoices, get_test_name);
INSTANTIATE_TEST_SUITE_P(LastInvoice, MonthEndCheckerTest,
                         testing::Values(make_query(QueryKind::kInvoice),
                                         Query{.kind = QueryKind::kLatestLines,
                                               .end_partition = kNoEndPartition}),
                         get_test_name);

using CorrectionOrderTest = MonthEndCheckerTest;

TEST_P(CorrectionOrderTest, rejects_later_correction_without_the_earlier_one) {
  commit_correction(1, {10, 10});
  commit_correction(0, {20, 20});
  check_rows(compute_rows({second_}));
  EXPECT_THAT(collect_violations(), ElementsAre(HasSubstr("no version")));
}

INSTANTIATE_TEST_SUITE_P(BothInvoices, CorrectionOrderTest, kQueriesOfBothInvoices, get_test_name);

}  // namespace
}  // namespace fenceline::bench
