#include "transaction/commit_queue.h"

#include <algorithm>

#include "common/interruptible_wait.h"

namespace fenceline {
namespace {

/// A leader adds no member once it has this many writes, which bounds its time and memory.
constexpr std::size_t kMaxSharedWriteCount = 2048;

}  // namespace

struct CommitQueue::Entry {
  std::vector<TableId> tables;
  /// Null unless it can become a member.
  std::shared_ptr<const SharedChanges> changes;
  bool is_member = false;
  bool is_confirmed = false;
  /// A member that has left keeps its position, so that its tables keep their definitions for as
  /// long as the leader writes its rows.
  bool has_left = false;
  AsyncValue<std::optional<ProposedCommit>> turn;
};

bool CommitQueue::is_first(const Entry& entry) const {
  return std::ranges::all_of(
      entry.tables, [&](TableId table) { return tables_.at(table).front().get() == &entry; });
}

void CommitQueue::remove_entry(const Entry& entry) {
  for (const TableId table : entry.tables) {
    auto& entries = tables_.at(table);
    entries.erase(std::ranges::find(entries, &entry, &std::shared_ptr<Entry>::get));
    if (entries.empty()) {
      tables_.erase(table);
    } else if (!entries.front()->is_member && is_first(*entries.front())) {
      entries.front()->turn.set(std::nullopt);
    }
  }
}

CommitQueue::Ticket::Ticket(CommitQueue& queue, std::vector<TableId> tables)
    : queue_(queue), entry_(std::make_shared<Entry>(std::move(tables))) {
  const std::scoped_lock lock(queue_.mutex_);
  for (const TableId table : entry_->tables) queue_.tables_[table].push_back(entry_);
  if (queue_.is_first(*entry_)) entry_->turn.set(std::nullopt);
}

Task<Result<std::optional<ProposedCommit>>> CommitQueue::Ticket::wait_for_turn(
    std::shared_ptr<const SharedChanges> changes, const WaitLimits& limits) {
  {
    const std::scoped_lock lock(queue_.mutex_);
    entry_->changes = std::move(changes);
  }
  const Deadline deadline =
      std::max(limits.make_lock_deadline(), make_deadline(kMinWithdrawalDelay));
  Deadline check_time = get_next_check_time(limits.interruption);
  while (true) {
    auto turn = co_await entry_->turn.wait_until(check_time);
    if (turn) co_return *std::move(turn);
    Status status = limits.interruption.check();
    if (status && Clock::now() >= deadline) status = make_predecessor_timeout_error();
    if (!status && try_cancel()) co_return std::unexpected(status.error());
    // An expired deadline would make a confirmed member spin.
    check_time = status ? get_next_check_time(limits.interruption)
                        : make_deadline(std::chrono::milliseconds(1));
  }
}

bool CommitQueue::Ticket::try_cancel() {
  const std::scoped_lock lock(queue_.mutex_);
  if (entry_->is_confirmed) return false;
  entry_->has_left = true;
  if (!entry_->is_member) queue_.remove_entry(*entry_);
  return true;
}

void CommitQueue::Ticket::leave_queue() {
  release_members(true);
  const std::scoped_lock lock(queue_.mutex_);
  if (!std::exchange(entry_->has_left, true) && !entry_->is_member) queue_.remove_entry(*entry_);
}

std::vector<std::shared_ptr<const SharedChanges>> CommitQueue::Ticket::add_members() {
  const std::scoped_lock lock(queue_.mutex_);
  FENCELINE_ASSERT(members_.empty() && queue_.is_first(*entry_));
  if (!entry_->changes) return {};
  std::vector<std::shared_ptr<const SharedChanges>> changes;
  std::size_t write_count = entry_->changes->writes.size();
  // How many of the first entries of each table are this one or its members.
  std::map<TableId, std::size_t> included_counts;
  for (const TableId table : entry_->tables) included_counts[table] = 1;
  const auto find_next = [&](TableId table) {
    const auto& entries = queue_.tables_.at(table);
    const std::size_t index = included_counts[table];
    return index < entries.size() ? entries[index] : nullptr;
  };
  std::vector<TableId> tables = entry_->tables;
  for (std::size_t index = 0; index < tables.size() && write_count < kMaxSharedWriteCount;
       ++index) {
    const std::shared_ptr<Entry> next = find_next(tables[index]);
    if (!next || !next->changes || !next->changes->check_validity() ||
        !std::ranges::all_of(next->tables, [&](TableId id) { return find_next(id) == next; })) {
      continue;
    }
    FENCELINE_ASSERT(!next->is_member);
    next->is_member = true;
    members_.push_back(next);
    write_count += changes.emplace_back(next->changes)->writes.size();
    for (const TableId table : next->tables) ++included_counts[tables.emplace_back(table)];
  }
  return changes;
}

bool CommitQueue::Ticket::confirm_members() {
  const std::scoped_lock lock(queue_.mutex_);
  return std::ranges::all_of(members_, [](const std::shared_ptr<Entry>& member) {
    member->is_confirmed = !member->has_left && member->changes->check_validity();
    return member->is_confirmed;
  });
}

void CommitQueue::Ticket::release_members(bool may_cause_error) {
  const std::scoped_lock lock(queue_.mutex_);
  for (const std::shared_ptr<Entry>& member : std::exchange(members_, {})) {
    member->is_member = member->is_confirmed = false;
    if (may_cause_error) member->changes.reset();
    if (member->has_left) {
      queue_.remove_entry(*member);
    } else if (queue_.is_first(*member)) {
      // It shares no table with this leader, only with a member that has left.
      member->turn.set(std::nullopt);
    }
  }
}

void CommitQueue::Ticket::publish_proposal(const ProposedCommit& proposed) {
  for (const std::shared_ptr<Entry>& member : std::exchange(members_, {})) {
    const std::scoped_lock lock(queue_.mutex_);
    FENCELINE_ASSERT(member->is_confirmed);
    member->turn.set(proposed);
    queue_.remove_entry(*member);
  }
  leave_queue();
}

}  // namespace fenceline
