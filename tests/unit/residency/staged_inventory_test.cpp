#include "residency/staged_inventory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <ranges>
#include <set>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using enum RowOutcome;

constexpr MemberId kSelf{1};
constexpr MemberId kPeer{2};
constexpr TableId kStaging{1};
constexpr TableId kTarget{2};
constexpr std::uint64_t kBlockSize = 4 << 20;
constexpr StagingLimits kLimits{.capacity = 4 * kBlockSize, .max_object_count = 100};
constexpr TableOutcome kLoad{kStaging, kHeld};
constexpr std::array kExchange{TableOutcome{kStaging, kPublished},
                               TableOutcome{kTarget, kPublished, true}};

TransactionId make_transaction(std::uint64_t sequence) { return {Epoch{1}, sequence}; }

ObjectReference make_block(std::uint64_t sequence, std::uint32_t counter = 0) {
  return {{make_transaction(sequence), counter, ObjectKind::kBlock}, kBlockSize};
}

class StagedInventoryTest : public testing::Test {
 protected:
  void announce_block(const ObjectReference& block, bool is_rewrite = false) {
    inventory_.add_object({block, {kSelf}, is_rewrite}, now_);
  }

  void commit_transaction(std::uint64_t sequence, std::span<const TableOutcome> tables) {
    inventory_.apply_commit(make_transaction(sequence), tables, {Lsn{sequence}, now_});
  }

  /// Performs the actions that are due after `duration`, and returns the number of stored objects.
  std::size_t advance_time(Duration duration) {
    inventory_.expire_objects(now_ += duration);
    while (true) {
      const StagingActions actions = inventory_.take_actions(now_);
      for (const ObjectReference& object : actions.erasures) EXPECT_EQ(disk_.erase(object.id), 1);
      if (actions.loads.empty()) return disk_.size();
      for (const auto& [object, is_demanded] : actions.loads) {
        ++load_count_;
        EXPECT_TRUE(disk_.insert(object.id).second);
        inventory_.finish_load(object.id, true);
      }
    }
  }

  TimePoint now_ = TimePoint() + 1h;
  StagedInventory inventory_{kSelf, kLimits};
  std::set<ObjectId> disk_;
  int load_count_ = 0;
};

TEST_F(StagedInventoryTest, keeps_the_newest_objects_that_fit) {
  for (std::uint32_t counter = 0; counter < 10; ++counter) announce_block(make_block(1, counter));
  EXPECT_EQ(advance_time(0s), 4);
  EXPECT_EQ(load_count_, 4);
  announce_block(make_block(2));
  EXPECT_EQ(advance_time(0s), 4);
  EXPECT_EQ(*disk_.begin(), make_block(1, 7).id);
}

TEST_F(StagedInventoryTest, evicts_second_copies_first_and_remembers_their_other_owner) {
  for (std::uint32_t counter = 0; counter < 8; ++counter) {
    const MemberIds owners = counter < 4 ? MemberIds{kSelf, kPeer} : MemberIds{kPeer, kSelf};
    inventory_.add_object({make_block(1, counter), owners}, now_);
  }
  commit_transaction(1, kExchange);
  EXPECT_EQ(advance_time(0s), 4);
  EXPECT_EQ(*disk_.rbegin(), make_block(1, 3).id);
  EXPECT_EQ(inventory_.find_owners(make_block(1, 7).id), MemberIds{kPeer});
  EXPECT_FALSE(inventory_.demand_object(make_block(1, 7).id));
}

TEST_F(StagedInventoryTest, loads_a_published_object_of_another_owner_once_for_all_readers) {
  const ObjectReference block = make_block(1);
  inventory_.add_object({block, {kPeer}}, now_);
  EXPECT_FALSE(inventory_.demand_object(block.id));
  commit_transaction(1, kExchange);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(inventory_.demand_object(block.id));
  EXPECT_EQ(advance_time(0s), 1);
  EXPECT_FALSE(inventory_.demand_object(block.id));
  EXPECT_EQ(load_count_, 1);
}

TEST_F(StagedInventoryTest, remembers_the_owners_of_the_newest_objects) {
  for (std::uint64_t sequence = 1; sequence <= 1000; ++sequence)
    inventory_.add_object({make_block(sequence), {kPeer}}, now_);
  EXPECT_EQ(advance_time(0s), 0);
  EXPECT_EQ(inventory_.get_object_count(), 100);
  EXPECT_EQ(inventory_.find_owners(make_block(901).id), MemberIds{kPeer});
}

TEST_F(StagedInventoryTest, holds_a_staging_table_until_its_exchange_has_been_copied) {
  for (std::uint32_t counter = 0; counter < 3; ++counter) announce_block(make_block(1, counter));
  commit_transaction(1, {&kLoad, 1});
  inventory_.close_transactions(make_transaction(2), {Lsn{1}, now_});
  inventory_.confirm_copies(Lsn{1});
  EXPECT_EQ(advance_time(1h), 3);
  commit_transaction(2, kExchange);
  const TableOutcome drop{kStaging, kDeleted};
  inventory_.apply_commit(std::nullopt, {&drop, 1}, {Lsn{3}, now_});
  EXPECT_EQ(advance_time(9min), 3);
  EXPECT_EQ(inventory_.compute_copied_lsn(Lsn{3}, [](TransactionId) { return true; }), Lsn{1});
  EXPECT_EQ(inventory_.compute_copied_lsn(Lsn{3}, [](TransactionId) { return false; }), Lsn{3});
  inventory_.confirm_copies(Lsn{2});
  EXPECT_EQ(advance_time(0s), 0);
}

TEST_F(StagedInventoryTest, releases_a_load_that_its_own_transaction_exchanged) {
  announce_block(make_block(1));
  commit_transaction(1, kExchange);
  inventory_.confirm_copies(Lsn{1});
  EXPECT_EQ(advance_time(2s), 1);
  EXPECT_EQ(advance_time(1s), 0);
}

TEST_F(StagedInventoryTest, releases_aborted_and_dropped_objects_at_once) {
  announce_block(make_block(1));
  announce_block(make_block(2));
  commit_transaction(2, {&kLoad, 1});
  EXPECT_EQ(advance_time(0s), 2);
  inventory_.abandon_transaction(make_transaction(1));
  EXPECT_EQ(advance_time(0s), 1);
  const TableOutcome drop{kStaging, kDeleted};
  inventory_.apply_commit(std::nullopt, {&drop, 1}, {Lsn{3}, now_});
  EXPECT_EQ(advance_time(0s), 0);
}

TEST_F(StagedInventoryTest, releases_the_objects_of_a_primary_that_crashed) {
  announce_block(make_block(1));
  EXPECT_EQ(advance_time(1min), 1);
  inventory_.close_transactions({Epoch{2}}, {Lsn{1}, now_});
  inventory_.confirm_copies(Lsn{1});
  EXPECT_EQ(advance_time(10s), 0);
}

TEST_F(StagedInventoryTest, loads_only_the_last_of_many_rewrites) {
  for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
    announce_block(make_block(sequence), true);
    inventory_.remove_object(make_block(sequence - 1).id);
    commit_transaction(sequence, {&kLoad, 1});
    advance_time(200ms);
  }
  announce_block(make_block(101), true);
  commit_transaction(101, {&kExchange[1], 1});
  EXPECT_EQ(advance_time(1s), 1);
  EXPECT_EQ(load_count_, 1);
}

/// Events are lost, repeated, reordered and corrupt, and loads end in any order or fail.
TEST(StagedInventory, keeps_its_limits_and_releases_everything_after_any_events) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    StagedInventory inventory(kSelf, kLimits);
    TimePoint now = TimePoint() + 1h;
    std::map<ObjectId, std::uint64_t> disk;
    std::vector<ObjectId> loads;
    const auto finish_load = [&] {
      std::swap(loads[random() % loads.size()], loads.back());
      const bool is_stored = random() % 4 != 0;
      if (!is_stored) disk.erase(loads.back());
      inventory.finish_load(loads.back(), is_stored);
      loads.pop_back();
    };
    const auto perform_actions = [&] {
      const StagingActions actions = inventory.take_actions(now);
      for (const ObjectReference& object : actions.erasures) ASSERT_EQ(disk.erase(object.id), 1);
      for (const auto& [object, is_demanded] : actions.loads) {
        ASSERT_TRUE(disk.emplace(object.id, object.size).second);
        loads.push_back(object.id);
      }
      ASSERT_LE(std::ranges::fold_left(disk | std::views::values, 0ULL, std::plus()),
                kLimits.capacity);
      ASSERT_LE(inventory.get_object_count(), kLimits.max_object_count);
    };
    const std::vector<MemberIds> owner_lists{{}, {kSelf}, {kPeer}, {kSelf, kPeer}, {kPeer, kSelf}};
    for (int step = 0; step < 2000; ++step) {
      ObjectReference object = make_block(random() % 20, random() % 20);
      object.size = random() % 10 == 0 ? ~(random() % 5000) : random() % (2 * kBlockSize);
      const TableOutcome table{TableId{random() % 3}, static_cast<RowOutcome>(random() % 3),
                               random() % 2 == 0};
      const TransactionId transaction = object.id.transaction;
      switch (random() % 20) {
        case 0:
          inventory.apply_commit(transaction, {&table, 1}, {Lsn{1 + random() % 9}, now});
          break;
        case 1:
          inventory.abandon_transaction(transaction);
          break;
        case 2:
          inventory.close_transactions(transaction, {Lsn{5}, now});
          break;
        case 3:
          inventory.remove_object(object.id);
          break;
        case 4:
          inventory.confirm_copies(Lsn{random() % 10});
          break;
        case 7:
        case 8:
          inventory.demand_object(object.id);
          break;
        case 5:
          inventory.record_absence(object.id, kPeer);
          break;
        case 6:
          inventory.expire_objects(now += std::chrono::milliseconds(random() % 4000));
          break;
        default:
          inventory.add_object(
              {object, owner_lists[random() % owner_lists.size()], random() % 4 == 0}, now);
      }
      if (!loads.empty() && random() % 4 == 0) finish_load();
      if (random() % 2 == 0) perform_actions();
    }
    inventory.expire_objects(now += StagedInventory::kMaxAge);
    while (!loads.empty()) finish_load();
    perform_actions();
    ASSERT_TRUE(disk.empty());
    ASSERT_EQ(inventory.get_object_count(), 0);
  }
}

}  // namespace
}  // namespace fenceline
