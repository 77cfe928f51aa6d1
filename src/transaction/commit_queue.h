#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "transaction/change_recorder.h"
#include "transaction/proposed_commit.h"

/// Invariant: two commits that change one table are proposed in the order in which they began, or
/// together, and only one transaction at a time derives the next version of a table.
///
/// The race: key locks do not order the writers of different rows. A client that has lost its
/// connection commits another change, and concludes that what is absent then never appears. Its
/// first COMMIT must not be overtaken while it reads row groups or awaits a predecessor.
namespace fenceline {

/// The changes of a transaction that has only pending rows, which another one can write for it.
struct SharedChanges {
  std::int32_t process_id = 0;
  std::map<TableId, PendingRows> rows;
  std::vector<LockUse> writes;
  /// Fails if the transaction has lost its locks or a predecessor. Any thread may call it.
  std::function<Status()> check_validity;
  ChangeRecorder recorder;
};

/// A commit that is the first of each of its tables is a *leader*. It proposes its changes together
/// with those of the commits directly behind it, its *members*. A commit in the queue awaits no
/// lock, and all tables have one order, so there is no deadlock. Thread-safe.
class CommitQueue {
  struct Entry;

 public:
  /// The position of one commit, until `leave_queue` or its destruction.
  class Ticket {
   public:
    Ticket(CommitQueue& queue, std::vector<TableId> tables);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave_queue(); }

    /// Returns the proposal that includes `changes`, or nothing once this commit is a leader.
    /// `changes` may be null. Errors, after which no proposal includes them: kQueryCanceled;
    /// kLockNotAvailable.
    Task<Result<std::optional<ProposedCommit>>> wait_for_turn(
        std::shared_ptr<const SharedChanges> changes, const WaitLimits& limits);

    /// The other functions are for a leader.
    std::vector<std::shared_ptr<const SharedChanges>> add_members();
    /// Returns false if a member has left or is invalid. Otherwise none can leave any more.
    [[nodiscard]] bool confirm_members();
    /// Ends their membership. With `may_cause_error`, each of them then commits alone.
    void release_members(bool may_cause_error);
    /// Passes `proposed` to the members, and leaves the queue.
    void publish_proposal(const ProposedCommit& proposed);

   private:
    /// Returns false for a confirmed member.
    bool try_cancel();
    void leave_queue();

    CommitQueue& queue_;
    std::shared_ptr<Entry> entry_;
    std::vector<std::shared_ptr<Entry>> members_;
  };

 private:
  bool is_first(const Entry& entry) const;
  void remove_entry(const Entry& entry);

  std::mutex mutex_;
  /// No queue is empty.
  std::map<TableId, std::deque<std::shared_ptr<Entry>>> tables_;
};

}  // namespace fenceline
