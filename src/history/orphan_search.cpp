#include "history/orphan_search.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "catalog/object_graph.h"
#include "common/async_semaphore.h"
#include "common/concurrency.h"
#include "history/history_step.h"
#include "history/object_marks.h"
#include "log/log_format.h"

namespace fenceline {
namespace {

constexpr Duration kPageTimeout = std::chrono::minutes(1);
constexpr Duration kRetryDelay = std::chrono::seconds(1);
/// A search can take hours, so one failed request must not end it.
constexpr int kMaxAttemptCount = 10;
constexpr std::size_t kMaxConcurrentReads = 32;
/// On each of up to three levels.
constexpr std::size_t kMaxConcurrentSubtrees = 16;
constexpr std::uint64_t kBatchCommitCount = 1 << 16;
constexpr std::size_t kMaxOrphanCount = 1 << 20;
/// The bytes of one entry of the garbage queue.
constexpr std::size_t kGarbageEntrySize = 32;

/// An exact set, with about 32 bytes for each 64 consecutive objects of a transaction.
class ObjectBitmap {
 public:
  void add_object(const ObjectId& id) { words_[make_key(id)] |= make_mask(id); }
  bool has_object(const ObjectId& id) const {
    const auto word = words_.find(make_key(id));
    return word != words_.end() && (word->second & make_mask(id)) != 0;
  }

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  static Key make_key(const ObjectId& id) {
    return {id.transaction.sequence,
            std::uint64_t{id.transaction.epoch.value} << 32 | id.counter / 64};
  }
  static std::uint64_t make_mask(const ObjectId& id) { return std::uint64_t{1} << id.counter % 64; }

  absl::btree_map<Key, std::uint64_t> words_;
};

/// What a missing or corrupt object means in the trees that are being marked.
enum class DamagePolicy : std::uint8_t {
  /// It hides references. The operator may yet repair a partition that still exists.
  kAcceptNone,
  /// It has no children if a recovery point has given it up.
  kAcceptLosses,
  /// It has no children.
  kAcceptAll,
};

class OrphanSearch {
 public:
  OrphanSearch(ObjectLoader load_object, std::function<bool()> is_canceled)
      : load_object_(std::move(load_object)), is_canceled_(std::move(is_canceled)) {}

  Task<Result<Orphans>> find_orphans(ObjectWriter& lister, const LogStateSource& fetch_state) {
    do {
      state_ = co_await fetch_state();
      const std::map<ObjectId, Error> earlier_damage = std::exchange(damage_, {});
      CO_RETURN_IF_ERROR(co_await mark_readable_objects());
      // A state that follows the collection of an object does not reference it.
      for (const auto& [id, error] : damage_) {
        if (earlier_damage.contains(id)) co_return std::unexpected(error);
      }
    } while (!damage_.empty());
    CO_RETURN_IF_ERROR(co_await mark_future_garbage());
    co_return co_await list_unmarked_objects(lister);
  }

 private:
  template <typename T>
  Task<Result<T>> retry_request(std::function<Task<Result<T>>()> start_request) const {
    for (int attempt_count = 1;; ++attempt_count) {
      if (is_canceled_()) co_return make_error(ErrorCode::kQueryCanceled, "the search has ended");
      Result<T> result = co_await start_request();
      if (result || is_object_damage(result.error()) || attempt_count == kMaxAttemptCount)
        co_return result;
      co_await sleep_for(kRetryDelay);
    }
  }

  Task<Result<SharedBytes>> load_object(ObjectReference object) {
    CO_ASSIGN_OR_RETURN(const auto permit, co_await reads_.acquire_permit(1, interruption_));
    co_return co_await retry_request<SharedBytes>(std::bind_front(load_object_, object));
  }

  /// Leaves the objects that hide references in `damage_`.
  Task<Status> mark_readable_objects() {
    subtree_results_.clear();
    unreadable_trees_.clear();
    std::vector<ObjectReference> roots;
    for (const auto& [id, entry] : state_.tables) roots.push_back(entry.version);
    CO_RETURN_IF_ERROR(co_await mark_trees(std::exchange(roots, {}), DamagePolicy::kAcceptNone));

    const HistoryState& history = state_.history;
    const HistoryReader reader(
        loader_, std::make_shared<CatalogSnapshot>(CatalogSnapshot().apply_changes(state_.lsn, {})),
        std::make_shared<HistoryState>(history));
    CommitScan scan{.last_lsn = history.released_lsn};
    scan.visit_segment = [&](const auto& reference, const proto::HistorySegment& segment) {
      for (const proto::ObjectReference* message : {&reference.object(), &segment.catalog()}) {
        if (const auto object = decode_reference(*message)) marks_.add_object(object->id);
      }
    };
    scan.handle_damage = [&](const proto::HistorySegmentReference& reference, const Error& error) {
      damage_.emplace(decode_reference(reference.object()).value_or(ObjectReference()).id, error);
    };
    scan.visit_commit = [&](const proto::HistoryCommit& commit) {
      const Lsn previous_lsn{commit.lsn() - 1};
      for (const proto::TableChange& change : commit.undo_changes()) {
        const auto version = decode_reference(change.new_entry().version());
        if (!version || history.is_purged(TableId{change.table_id()}, previous_lsn)) continue;
        (previous_lsn < history.horizon_lsn ? unreadable_trees_ : roots).push_back(*version);
      }
      for (const proto::ObjectReference& message : commit.unused_trees()) {
        if (const auto root = decode_reference(message)) unreadable_trees_.push_back(*root);
      }
      return true;
    };
    while (scan.last_lsn < state_.lsn) {
      scan.first_lsn = scan.last_lsn.get_next();
      scan.last_lsn.value += kBatchCommitCount;
      CO_RETURN_IF_ERROR(co_await reader.scan_commits(scan));
      CO_RETURN_IF_ERROR(
          co_await mark_trees(std::exchange(roots, {}), DamagePolicy::kAcceptLosses));
    }
    co_return Status();
  }

  /// Marks what the collector will reach. Some of it is already deleted.
  Task<Status> mark_future_garbage() {
    for (std::size_t index = 0; index < state_.garbage.size(); ++index) {
      for (const Garbage& garbage : decode_garbage(state_.garbage.get_batch(index).objects())) {
        // The deletion of an object by itself hides its children from the collector.
        if (garbage.is_recursive) {
          unreadable_trees_.push_back(garbage.object);
        } else {
          marks_.add_object(garbage.object.id);
        }
      }
    }
    CO_RETURN_IF_ERROR(co_await mark_trees(std::move(unreadable_trees_), DamagePolicy::kAcceptAll));
    co_return Status();
  }

  /// Returns whether each of `roots` is marked. An object is marked only after its descendants.
  Task<Result<bool>> mark_trees(std::vector<ObjectReference> roots, DamagePolicy policy) {
    std::erase_if(roots, [&](const ObjectReference& root) {
      if (!has_child_objects(root.id.kind)) marks_.add_object(root.id);
      return marks_.has_object(root.id);
    });
    const auto start_tree = [&](std::size_t index) { return mark_tree_once(roots[index], policy); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(roots.size(), kMaxConcurrentSubtrees, start_tree));
    co_return std::ranges::all_of(
        roots, [&](const ObjectReference& root) { return marks_.has_object(root.id); });
  }

  Task<Status> mark_tree_once(ObjectReference root, DamagePolicy policy) {
    if (marks_.has_object(root.id)) co_return Status();
    const auto [entry, is_first] = subtree_results_.try_emplace(root.id);
    const AsyncValue<Status> result = entry->second;
    if (!is_first) co_return co_await result.wait();
    const Status status = co_await mark_tree(root, policy);
    if (marks_.has_object(root.id)) subtree_results_.erase(root.id);
    result.set(status);
    co_return status;
  }

  Task<Status> mark_tree(ObjectReference root, DamagePolicy policy) {
    Result<std::vector<ObjectReference>> children = co_await load_child_objects(loader_, root);
    bool is_complete = false;
    if (children) {
      CO_ASSIGN_OR_RETURN(is_complete, co_await mark_trees(*std::move(children), policy));
    } else if (!is_object_damage(children.error())) {
      co_return std::unexpected(children.error());
    } else {
      is_complete =
          policy == DamagePolicy::kAcceptAll ||
          (policy == DamagePolicy::kAcceptLosses && state_.history.lost_objects->contains(root.id));
      if (!is_complete) damage_.emplace(root.id, children.error());
    }
    if (is_complete) marks_.add_object(root.id);
    co_return Status();
  }

  Task<Result<Orphans>> list_unmarked_objects(ObjectWriter& lister) const {
    // A full queue would refuse commits.
    const std::size_t queued_count =
        std::min(state_.garbage.get_byte_count() / kGarbageEntrySize, kMaxPurgedObjectCount);
    const std::size_t max_count = std::min(kMaxOrphanCount, kMaxPurgedObjectCount - queued_count);
    Orphans orphans{.epoch = state_.get_epoch()};
    std::string start_after;
    const std::function<Task<Result<ListingPage>>()> start_listing = [&] {
      return lister.list_page(std::string(kObjectPrefix), start_after,
                              {RequestClass::kCollection, make_deadline(kPageTimeout)});
    };
    while (true) {
      CO_ASSIGN_OR_RETURN(const ListingPage page, co_await retry_request(start_listing));
      for (const ListedObject& object : page.objects) {
        const std::optional<ObjectId> id = parse_object_key(object.key);
        if (!id || !is_decided(state_, *id) || marks_.has_object(*id)) continue;
        orphans.is_complete = orphans.objects.size() < max_count;
        if (!orphans.is_complete) co_return orphans;
        orphans.objects.push_back({{*id}});
      }
      if (!page.is_truncated || page.objects.empty()) co_return orphans;
      start_after = page.objects.back().key;
    }
  }

  const ObjectLoader load_object_;
  const std::function<bool()> is_canceled_;
  const ObjectLoader loader_ = std::bind_front(&OrphanSearch::load_object, this);
  const Interruption interruption_;
  AsyncSemaphore reads_{kMaxConcurrentReads};
  LogState state_;
  /// Also has objects of earlier states.
  ObjectBitmap marks_;
  std::map<ObjectId, Error> damage_;
  /// The trees whose marking is in progress, or has met damage.
  std::map<ObjectId, AsyncValue<Status>> subtree_results_;
  /// Expired versions and unused trees, which a release needs to reach their children.
  std::vector<ObjectReference> unreadable_trees_;
};

}  // namespace

Task<Result<Orphans>> find_orphaned_objects(ObjectLoader load_object, ObjectWriter& lister,
                                            LogStateSource fetch_state,
                                            std::function<bool()> is_canceled) {
  OrphanSearch search(std::move(load_object), std::move(is_canceled));
  co_return co_await search.find_orphans(lister, fetch_state);
}

}  // namespace fenceline
