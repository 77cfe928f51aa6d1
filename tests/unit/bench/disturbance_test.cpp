#include <gmock/gmock.h>

#include <fstream>

#include "bench/month_end/sample_file.h"
#include "bench/options.h"
#include "bench/report.h"
#include "support/temporary_directory.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

/// Each phase takes 20 s from `start_time`.
RunRecord make_phased_record(TimePoint start_time, std::initializer_list<const char*> names) {
  RunRecord record;
  for (const char* name : names) {
    record.phases.push_back({name, 0, {start_time}, {start_time + 20s}});
    start_time += 20s;
  }
  return record;
}

/// Adds 100 lookups in each second of `phase`, and returns the first.
Sample& add_phase_lookups(RunRecord& record, const char* phase, float wait_ms, bool is_resident) {
  const TimePoint start_time = record.find_phase(phase)->start.time;
  for (int index = 0; index < 2000; ++index)
    record.samples.push_back({.arrival_time = start_time + index * 10ms,
                              .wait_ms = wait_ms,
                              .is_resident = is_resident});
  return record.samples[record.samples.size() - 2000];
}

RunRecord make_disturbed_record() {
  RunRecord record =
      make_phased_record({}, {kWarmUpPhase, kBasePhase, kControlPhase, kIndexBuildPhase,
                              kDisturbancePhase, kRecoveryPhase, kPeakPhase});
  for (const char* phase : {kBasePhase, kControlPhase, kDisturbancePhase, kRecoveryPhase})
    add_phase_lookups(record, phase, 2, /*is_resident=*/true);
  add_phase_lookups(record, kControlPhase, 30, /*is_resident=*/false);
  add_phase_lookups(record, kIndexBuildPhase, 5000, /*is_resident=*/false);
  return record;
}

TEST(DisturbanceReport, compares_each_group_with_its_own_control) {
  RunRecord record = make_disturbed_record();
  add_phase_lookups(record, kDisturbancePhase, 300, /*is_resident=*/false).outcome =
      Outcome::kRefused;
  record.disturbance.other_users.push_back({"other", {{TimePoint(85s), 900.0F}}});
  const Json report = build_month_end_report(record);

  const Json& disturbance = report["disturbance"];
  EXPECT_EQ(disturbance["start_second"], 40);
  EXPECT_EQ(disturbance["resident"]["all_replicas"]["worst_10s_ratio"], 1);
  EXPECT_EQ(disturbance["misses"]["all_replicas"]["worst_10s_ratio"], 10);
  EXPECT_EQ(disturbance["other_users"]["other"]["disturbance"]["max_ms"], 900);
  const Json& portal = disturbance["portal"];
  EXPECT_EQ(portal["control"]["p99_ms"], 30);
  EXPECT_EQ(portal["disturbance"]["max_ms"], 300);
  EXPECT_EQ(portal["disturbance"]["timely_answers_per_second"], 100);
  EXPECT_EQ(portal["disturbance"]["unanswered"], 1);
  EXPECT_EQ(portal["after_detection"]["unanswered"], 0);
  EXPECT_EQ(report["answers"]["passed"], true);
}

TEST(DisturbanceReport, fails_a_run_with_refusals_outside_the_disturbance) {
  RunRecord record = make_disturbed_record();
  add_phase_lookups(record, kPeakPhase, 1, /*is_resident=*/true).outcome = Outcome::kRefused;
  EXPECT_EQ(build_month_end_report(record)["answers"]["passed"], false);
}

TEST(Residency, requires_the_columns_that_a_query_reads_in_each_of_its_months) {
  const Dataset dataset({.table_count = 1, .month_count = 12, .row_count = 1000, .day_count = 0});
  std::string rows;
  for (std::uint32_t month = 0; month < 12; ++month) {
    const char* state = month >= 10 ? "2\tt\tt" : month >= 6 ? "0\tf\tt" : "0\tf\tf";
    rows += fmt::format("{}\t{}\t100\t{}\n", dataset.get_table_name(0),
                        dataset.get_partition_name(0, month), state);
  }
  const Residency residency(dataset, rows + "another_table\tp1\t100\t2\tt\tt\n");

  EXPECT_TRUE(residency.is_resident({QueryKind::kAccountLines, 0, 10, 11}));
  EXPECT_TRUE(residency.is_resident({QueryKind::kAccountLines, 0, 12, 13}));
  EXPECT_FALSE(residency.is_resident({QueryKind::kAccountLines, 0, 9, 10}));
  EXPECT_TRUE(residency.is_resident({QueryKind::kMonthlyTotals, 0, 6, 12}));
  EXPECT_FALSE(residency.is_resident({QueryKind::kMonthlyTotals, 0, 5, 12}));
  EXPECT_TRUE(residency.is_resident({QueryKind::kLatestLines, 0, 0, kNoEndPartition}));
  EXPECT_EQ(residency.get_plan_size().partition_count, 2);
  EXPECT_EQ(residency.get_plan_size().second_copy_bytes, 200);
}

class SampleFiles : public testing::Test {
 protected:
  /// The lookups of the base phase take `first_wait_ms`, and then `step_ms` more each.
  std::filesystem::path write_client(std::uint32_t index, float first_wait_ms, float step_ms) {
    // Each machine's monotonic clock has another origin.
    RunRecord record = make_phased_record(TimePoint(index * 1h), {kWarmUpPhase, kBasePhase});
    record.client_count = 2;
    add_phase_lookups(record, kBasePhase, first_wait_ms, /*is_resident=*/true);
    for (std::size_t sample = 0; sample < record.samples.size(); ++sample)
      record.samples[sample].wait_ms += step_ms * static_cast<float>(sample);
    Json report = {{"seed", 1}, {"client_index", index}};
    report.update(build_month_end_report(record));
    std::filesystem::path path = directory_.get_path() / std::to_string(index);
    std::ofstream output(path, std::ios::binary);
    EXPECT_TRUE(write_sample_file(output, record, report));
    return path;
  }

  TemporaryDirectory directory_;
};

TEST_F(SampleFiles, give_the_percentiles_of_all_clients_together) {
  const Result<Json> report =
      merge_sample_files(std::array{write_client(1, 1, 1), write_client(0, 0.5, 0)});
  ASSERT_TRUE(report);
  const Json& lookups = (*report)["phases"][1]["lookups"];
  EXPECT_EQ(lookups["count"], 4000);
  EXPECT_EQ(lookups["p50_ms"], 0.5);
  EXPECT_EQ(lookups["p99_ms"], 1960);
  EXPECT_EQ((*report)["clients"][1]["phases"][1]["lookups"]["p99_ms"], 1980);
  EXPECT_EQ((*report)["answers"]["queries"], 4000);
}

TEST_F(SampleFiles, are_rejected_if_one_is_missing_repeated_or_truncated) {
  const std::filesystem::path first = write_client(0, 1, 0);
  const std::filesystem::path second = write_client(1, 1, 0);
  EXPECT_FALSE(merge_sample_files(std::array{first}));
  EXPECT_FALSE(merge_sample_files(std::array{first, first}));
  std::filesystem::resize_file(second, std::filesystem::file_size(second) - 1);
  EXPECT_FALSE(merge_sample_files(std::array{first, second}));
}

}  // namespace
}  // namespace fenceline::bench
