#include "maintenance/verification.h"

#include <gmock/gmock.h>

#include <fstream>

#include "maintenance/branch_pool.h"
#include "maintenance/object_walk.h"
#include "support/result_matchers.h"
#include "support/synthetic_bucket.h"
#include "support/temporary_directory.h"

namespace fenceline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<VerificationReport> verify_bucket(SyntheticBucket& bucket,
                                         VerificationOptions options = {}) {
  options.listing_delay = {};
  return run_to_completion(verify_database(bucket, bucket, std::move(options)));
}

AuditedLog read_log(SyntheticBucket& bucket) {
  return expect_ok(run_to_completion(audit_stored_log(bucket, &bucket, IncarnationId{1})));
}

TEST(Verification, lists_each_object_once_with_at_most_twice_the_pages) {
  for (const std::size_t keys_per_page : {1, 7, 100}) {
    SyntheticBucket bucket({.table_count = 3,
                            .manifest_count = 50,
                            .block_count = 19,
                            .keys_per_page = keys_per_page});
    const std::string orphan_key = "objects/ffffffff/ffffffffffff/ffffffff.parquet";
    bucket.put_object(orphan_key, SharedBytes("orphan"));
    BulkReader reader(bucket, bucket, {});
    EXPECT_EQ(expect_ok(run_to_completion(reader.list_objects())).get_listed_count(), 3004);
    EXPECT_LE(bucket.page_count, 2 * 3000 / keys_per_page + 2);
    const VerificationReport report = expect_ok(verify_bucket(bucket));
    EXPECT_EQ(report.object_count, 3003);
    EXPECT_THAT(report.problems, ElementsAre());
    EXPECT_THAT(report.orphan_keys, ElementsAre(orphan_key));
    EXPECT_THAT(expect_ok(run_to_completion(find_orphans(bucket, bucket, read_log(bucket), {})))
                    .orphan_keys,
                ElementsAre(orphan_key));
  }
}

TEST(Verification, finds_a_missing_block_of_a_large_database_without_a_request_for_each) {
  SyntheticBucket bucket({.table_count = 4, .manifest_count = 100, .block_count = 64});
  const ObjectId missing_block = bucket.get_object_id(399, 5);
  bucket.absent_objects = {missing_block};
  const VerificationReport report = expect_ok(run_to_completion(find_missing_objects(
      bucket, bucket, read_log(bucket), /*max_verified_size=*/1000, Duration())));
  EXPECT_THAT(report.problems, ElementsAre(HasSubstr(format_object_key(missing_block))));
  EXPECT_THAT(report.damaged_tables, ElementsAre(TableId{4}));
  EXPECT_LT(bucket.read_count, 8192 + 450);
  EXPECT_NEAR(report.unverified_count, 25600 - 8192, 1);
}

TEST(Verification, reads_only_the_selected_table) {
  SyntheticBucket bucket({.table_count = 3, .manifest_count = 2, .block_count = 4});
  bucket.absent_objects = {bucket.get_object_id(0, 0)};
  const VerificationReport report = expect_ok(verify_bucket(bucket, {.table_names = {"table_1"}}));
  EXPECT_EQ(report.object_count, 11);
  EXPECT_THAT(report.problems, ElementsAre());
  EXPECT_THAT(report.orphan_keys, ElementsAre());
  EXPECT_EQ(bucket.page_count, 0);
  EXPECT_EQ(expect_ok(verify_bucket(bucket, {.table_names = {"public.table_0"}})).problems.size(),
            1);
  EXPECT_EQ(verify_bucket(bucket, {.table_names = {"other.table_0"}}).error().code,
            ErrorCode::kUndefinedTable);
}

TEST(Verification, exceeds_the_request_rate_by_at_most_its_burst) {
  SyntheticBucket bucket({.block_count = 50});
  const TimePoint start_time = Clock::now();
  expect_ok(verify_bucket(bucket, {.reading = {.request_rate = 100}}));
  EXPECT_GE(Clock::now() - start_time, std::chrono::milliseconds(250));
}

TEST(Verification, resumes_with_the_manifests_that_were_not_proved_intact) {
  const TemporaryDirectory directory;
  const VerificationOptions options{.state_path = directory.get_path() / "state"};
  SyntheticBucket bucket({.table_count = 2, .manifest_count = 20, .block_count = 50});
  const std::string key = format_object_key(bucket.get_object_id(25, 3));
  bucket.put_object(key, SharedBytes("damaged"));
  bucket.before_request = [&](const std::string& requested_key) {
    return make_ready_task(requested_key == key ? make_error(ErrorCode::kUnavailable, "outage")
                                                : Status());
  };
  EXPECT_EQ(verify_bucket(bucket, options).error().code, ErrorCode::kUnavailable);
  std::ofstream(options.state_path, std::ios::app) << "objects/00000001/0000";
  bucket.before_request = {};
  EXPECT_THAT(expect_ok(verify_bucket(bucket, options)).problems, ElementsAre(HasSubstr(key)));

  VerificationOptions options_of_copy = options;
  options_of_copy.store_name = "copy";
  EXPECT_EQ(verify_bucket(bucket, options_of_copy).error().code, ErrorCode::kInvalidParameterValue);

  bucket.put_object(key, SharedBytes(std::string(100, 'b')));
  bucket.read_count = 0;
  const VerificationReport report = expect_ok(verify_bucket(bucket, options));
  EXPECT_THAT(report.problems, ElementsAre());
  EXPECT_EQ(report.object_count, 2042);
  EXPECT_LT(bucket.read_count, 120);
  EXPECT_FALSE(std::filesystem::exists(options.state_path));
}

TEST(ObjectWalk, reports_the_damage_of_a_shared_tree_for_each_root_and_reads_it_once) {
  SyntheticBucket bucket({.manifest_count = 3, .block_count = 4});
  bucket.absent_objects = {bucket.get_object_id(1, 1)};
  const std::vector roots(5, read_log(bucket).state.tables.begin()->second.version);
  bucket.read_count = 0;
  BulkReader reader(bucket, bucket, {});
  ObjectTable objects;
  ObjectWalk walk(reader, objects, {});
  const auto trees = expect_ok(run_to_completion(walk.check_trees(roots)));
  ASSERT_EQ(trees.size(), 5);
  for (const ObjectWalk::Tree& tree : trees) EXPECT_EQ(tree.damaged_objects, bucket.absent_objects);
  EXPECT_EQ(bucket.read_count, 16);
}

struct CountingRecursion {
  Task<Status> visit_node(int depth) {
    max_running_count = std::max(max_running_count, ++running_count);
    for (int count = 0; count < 20; ++count) co_await yield_executor();
    --running_count;
    ++visit_count;
    const auto start_child = [&](std::size_t) { return visit_node(depth + 1); };
    co_return co_await branches.run_branches(depth < 4 ? 5 : 0, start_child);
  }

  BranchPool branches{12};
  int running_count = 0;
  int max_running_count = 0;
  int visit_count = 0;
};

TEST(BranchPool, reaches_its_concurrency_and_never_exceeds_it) {
  CountingRecursion recursion;
  expect_ok(run_to_completion(recursion.visit_node(0)));
  EXPECT_EQ(recursion.visit_count, 781);
  EXPECT_EQ(recursion.max_running_count, 12);
}

}  // namespace
}  // namespace fenceline
