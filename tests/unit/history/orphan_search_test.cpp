#include <gmock/gmock.h>

#include "catalog/merged_segment.h"
#include "common/concurrency.h"
#include "history/orphan_searcher.h"
#include "support/memory_object_store.h"

namespace fenceline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A merged segment with one shard stands for the version of a table.
class OrphanSearch : public testing::Test {
 protected:
  OrphanSearch() { state_.epochs[Epoch{1}].lowest_open_sequence = 100; }

  ObjectReference put_leaf(std::uint64_t sequence, std::uint32_t counter = 1) {
    const StoredObject leaf =
        make_stored_object({{Epoch{1}, sequence}, counter, ObjectKind::kIndex}, "entries");
    store_.put_object(leaf);
    return leaf.reference;
  }

  StoredObject set_version(std::uint64_t sequence, const ObjectReference& leaf) {
    MergedSegment tree{.source_ids = {{}, {}}, .segment = {.hash_bit_count = 48}};
    tree.segment.shards.push_back({leaf});
    const StoredObject version = make_stored_object(
        {{Epoch{1}, sequence}, 0, ObjectKind::kIndexSummary}, encode_merged_segment(tree));
    state_.tables[TableId{1}].version = version.reference;
    return version;
  }

  Result<std::vector<ObjectId>> find_orphans(const std::function<void()>& after_fetch = [] {}) {
    const LogStateSource fetch_state = [&] {
      LogState state = state_;
      after_fetch();
      return make_ready_task(std::move(state));
    };
    ASSIGN_OR_RETURN(const Orphans orphans,
                     run_to_completion(find_orphaned_objects(make_store_loader(store_), store_,
                                                             fetch_state, [] { return false; })));
    std::vector<ObjectId> ids;
    for (const Garbage& orphan : orphans.objects) ids.push_back(orphan.object.id);
    return ids;
  }

  MemoryObjectStore store_;
  LogState state_;
};

TEST_F(OrphanSearch, spares_referenced_objects_and_those_of_open_transactions) {
  store_.put_object(set_version(1, put_leaf(1)));
  put_leaf(100);
  put_leaf(102);
  state_.epochs[Epoch{1}].committed_sequences.insert(101);
  EXPECT_THAT(find_orphans().value(), IsEmpty());
  const std::array orphans{put_leaf(1, 2).id, put_leaf(1, 65).id, put_leaf(101).id};
  EXPECT_THAT(find_orphans().value(), testing::ElementsAreArray(orphans));
}

TEST_F(OrphanSearch, continues_with_a_newer_state_after_a_version_is_collected) {
  const ObjectReference leaf = put_leaf(1);
  const ObjectReference orphan = put_leaf(2);
  std::uint64_t sequence = 10;
  set_version(sequence, leaf);
  const auto replace_version = [&] {
    if (sequence == 13) return;
    const StoredObject version = set_version(++sequence, leaf);
    if (sequence == 13) store_.put_object(version);
  };
  EXPECT_THAT(find_orphans(replace_version).value(), ElementsAre(orphan.id));
}

TEST_F(OrphanSearch, fails_while_a_lost_object_hides_references) {
  const StoredObject version = set_version(1, put_leaf(1));
  state_.history.lost_objects =
      std::make_shared<std::set<ObjectId>>(std::set{version.reference.id});
  EXPECT_EQ(find_orphans().error().code, ErrorCode::kNotFound);
  store_.put_object(version);
  EXPECT_THAT(find_orphans().value(), IsEmpty());
}

TEST(OrphanStep, counts_the_searched_purges_after_their_orphans_and_ends_after_a_day) {
  const absl::Time purge_time = absl::FromUnixSeconds(1'800'000'000);
  HistoryState state;
  HistoryStep purges(state);
  purges.update.mutable_index()->set_purge_count(4);
  for (int count = 0; count < 3; ++count)
    require_orphan_search(*purges.update.mutable_index(), purge_time);
  state.apply_update(purges.update);
  const auto log_search = [&](FinishedSearch search) {
    std::vector<std::uint64_t> purge_numbers;
    while (const auto step = plan_orphan_step(state, search)) {
      if (!step->garbage.empty()) purge_numbers.push_back(step->update.orphan_purge_number());
      state.apply_update(step->update);
    }
    return purge_numbers;
  };
  const std::vector<Garbage> objects(kMaxStepGarbageCount + 1);
  EXPECT_THAT(log_search({3, purge_time, {objects, false}}), ElementsAre(2, 2));
  EXPECT_EQ(state.index->unsearched_purge_count(), 3);
  EXPECT_THAT(log_search({3, purge_time + absl::Hours(25), {objects}}), ElementsAre(2, 2, 2, 3));
  EXPECT_EQ(state.index->unsearched_purge_count(), 1);
  EXPECT_THAT(log_search({3, purge_time, {objects}}), ElementsAre(4, 4));
  log_search({4, purge_time + absl::Hours(23)});
  EXPECT_EQ(state.index->unsearched_purge_count(), 0);
  EXPECT_NE(state.index->orphan_search_end_time(), 0);
  EXPECT_THAT(log_search({4, purge_time + absl::Hours(24), {objects}}), ElementsAre(0, 0));
  EXPECT_EQ(state.index->orphan_search_end_time(), 0);
}

}  // namespace
}  // namespace fenceline
