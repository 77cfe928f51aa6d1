#include "residency/plan_publisher.h"

#include <gtest/gtest.h>

#include "residency/plan_encoding.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr TableId kTable{1};

/// Applies each update, as a follower does.
struct FollowerChannel : Channel {
  void send_message(std::string_view header, std::string_view) override {
    EXPECT_TRUE(header.empty());
  }
  void send_shared_message(SharedBytes message) override {
    proto::PlanUpdate update;
    ASSERT_TRUE(update.ParseFromString(message.get_view()));
    plan = apply_plan_update(*plan, update).value();
    ++update_count;
  }
  void close() override { is_closed = true; }
  Executor get_executor() const override { return {}; }

  std::shared_ptr<const ResidencyPlan> plan = std::make_shared<ResidencyPlan>();
  int update_count = 0;
  bool is_closed = false;
};

proto::ResidencyReport make_report(std::uint64_t member, std::uint64_t capacity = 100) {
  proto::ResidencyReport report;
  report.set_member_id(member);
  report.set_is_replica(true);
  report.set_capacity(capacity);
  return report;
}

void add_reads(proto::ResidencyReport& report, const std::string& lower_bound, float read_count) {
  proto::TableReads& reads = *report.add_reads();
  reads.set_table_id(kTable.value);
  auto& partition = *reads.add_partitions();
  partition.set_lower_bound(lower_bound);
  partition.set_read_count(read_count);
}

class PlanPublisherTest : public testing::Test {
 protected:
  void publish_table(TableId id) {
    plan_.tables[id] = std::make_shared<TablePlan>();
    publisher_.publish_plan(std::make_shared<ResidencyPlan>(plan_));
  }

  std::map<std::string, std::uint64_t> take_counts() {
    std::map<std::string, std::uint64_t> counts;
    for (const auto& count : publisher_.take_read_counts())
      counts[count.lower_bound] = count.sample_count;
    return counts;
  }

  PlanPublisher publisher_;
  ResidencyPlan plan_;
  const std::shared_ptr<FollowerChannel> first_ = std::make_shared<FollowerChannel>();
  const std::shared_ptr<FollowerChannel> second_ = std::make_shared<FollowerChannel>();
};

TEST_F(PlanPublisherTest, IgnoresTheRefillSettingOfAReplicaWithoutAPlan) {
  publisher_.handle_report(first_, make_report(1), {});
  EXPECT_EQ(std::optional<bool>(), publisher_.is_refill_paused());
  proto::ResidencyReport report = make_report(2);
  report.set_is_refill_paused(true);
  publisher_.handle_report(second_, report, {});
  EXPECT_EQ(publisher_.is_refill_paused(), true);
  report = make_report(1);
  report.set_is_refill_paused(false);
  publisher_.handle_report(first_, report, {});
  EXPECT_EQ(publisher_.is_refill_paused(), false);
}

TEST_F(PlanPublisherTest, IgnoresReportsOfACancelledDrain) {
  struct DrainedChannel final : FollowerChannel {
    void send_message(std::string_view, std::string_view) override {}
  };
  const auto channel = std::make_shared<DrainedChannel>();
  const auto is_draining = [&] {
    return publisher_.list_members().at(MemberId{1})->member.is_draining;
  };
  proto::ResidencyReport report = make_report(1);
  report.set_is_draining(true);
  publisher_.handle_report(channel, report, {});
  publisher_.cancel_drain(MemberId{1});
  EXPECT_FALSE(is_draining());
  publisher_.handle_report(channel, report, {});
  EXPECT_FALSE(is_draining());
  publisher_.handle_report(second_, make_report(2), {});
  publisher_.request_drain(MemberId{1});
  publisher_.handle_report(channel, report, {});
  EXPECT_TRUE(is_draining());
}

TEST_F(PlanPublisherTest, EarlyAndLateFollowersReachTheSamePlan) {
  publisher_.handle_report(first_, make_report(1), {});
  EXPECT_EQ(first_->update_count, 0);
  publish_table({1});
  publish_table({2});
  publisher_.handle_report(second_, make_report(2), {});
  EXPECT_EQ(second_->plan->tables.size(), 2U);
  publish_table({3});
  EXPECT_EQ(first_->plan->tables.size(), 3U);
  EXPECT_EQ(second_->plan->tables.size(), 3U);
}

TEST_F(PlanPublisherTest, ListsReconnectedReplicaOnceAndDropsSilentChannel) {
  publisher_.handle_report(first_, make_report(1, 100), TimePoint());
  publisher_.handle_report(second_, make_report(1, 200), TimePoint(10s));
  ASSERT_EQ(publisher_.list_members().size(), 1U);
  EXPECT_EQ(publisher_.list_members().at({1})->member.capacity_bytes, 200U);
  publisher_.close_silent_followers(TimePoint(20s));
  EXPECT_TRUE(first_->is_closed);
  EXPECT_FALSE(second_->is_closed);
}

TEST_F(PlanPublisherTest, CountsReadsOfStandbyWithoutListingIt) {
  proto::ResidencyReport report = make_report(1);
  report.set_is_replica(false);
  add_reads(report, "a", 3);
  add_reads(report, "b", std::numeric_limits<float>::quiet_NaN());
  add_reads(report, "c", -1);
  publisher_.handle_report(first_, report, {});
  EXPECT_TRUE(publisher_.list_members().empty());
  EXPECT_EQ(take_counts(), (std::map<std::string, std::uint64_t>{{"a", 3}}));
}

TEST_F(PlanPublisherTest, ScalesEstimatesToSamplesAndAccumulatesFractions) {
  proto::ResidencyReport report = make_report(1);
  add_reads(report, "a", 3 << 20);
  add_reads(report, "b", 1 << 20);
  publisher_.handle_report(first_, report, {});
  EXPECT_EQ(take_counts(), (std::map<std::string, std::uint64_t>{{"a", 1536}, {"b", 512}}));
  report.clear_reads();
  add_reads(report, "a", 0.125);
  std::uint64_t total = 0;
  for (int index = 0; index < 16; ++index) {
    publisher_.handle_report(first_, report, {});
    total += take_counts()["a"];
  }
  EXPECT_EQ(total, 2U);
}

TEST_F(PlanPublisherTest, AccumulatesChangesOfFillProgress) {
  proto::ResidencyReport report = make_report(1);
  for (const std::uint64_t id : {1U, 2U}) report.add_changed_tables()->set_table_id(id);
  publisher_.handle_report(first_, report, {});
  report = make_report(1);
  report.add_removed_table_ids(1);
  publisher_.handle_report(first_, report, {});
  const auto state = publisher_.list_members().at({1});
  EXPECT_FALSE(state->tables.contains(TableId{1}));
  EXPECT_TRUE(state->tables.contains(TableId{2}));
}

}  // namespace
}  // namespace fenceline
