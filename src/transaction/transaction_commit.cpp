#include <algorithm>
#include <ranges>

#include "common/metrics.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentTables = 16;

/// False after LOCK TABLE, or a FOR UPDATE of many rows, which no recorded write stands for.
bool holds_only_intention(const LockSet& locks, const LockTarget& target) {
  using enum LockMode;
  return std::ranges::none_of(
      std::array{kShareUpdateExclusive, kShared, kShareRowExclusive, kExclusive, kAccessExclusive},
      [&](LockMode mode) { return locks.holds_lock(target, mode); });
}

/// Returns nothing if the commit also changes `table` in another way than by pending rows.
std::optional<PendingRows> collect_pending_rows(
    TableId table, const WriteSet& leader,
    std::span<const std::shared_ptr<const SharedChanges>> members) {
  PendingRows rows;
  if (leader.is_open(table)) {
    const OpenTable& own = leader.get_table(table);
    if (!own.shared || !own.shared->partitions.empty()) return std::nullopt;
    rows = own.pending_rows;
  }
  for (const auto& member : members) {
    if (const auto entry = member->rows.find(table); entry != member->rows.end())
      rows.add_rows(entry->second.list_rows());
  }
  if (rows.is_empty()) return std::nullopt;
  return rows;
}

}  // namespace

Task<Status> Transaction::apply_deferred_changes() {
  const auto changes = std::exchange(deferred_change_, {});
  for (const auto& [user, change] : changes) CO_RETURN_IF_ERROR(co_await change(*this));
  co_return Status();
}

void Transaction::enter_commit_queue() {
  // A deferred change still has to wait for a lock.
  if (ticket_ || !deferred_change_.empty()) return;
  std::vector<TableId> tables;
  for (const auto& [id, table] : write_set_.get_tables()) {
    if (table.is_changed()) tables.push_back(id);
  }
  ticket_.emplace(manager_.commit_queue_, std::move(tables));
}

Task<Result<TableState>> Transaction::open_for_commit(TableId table) {
  FENCELINE_ASSERT(!ticket_ && write_set_.get_tables().size() == 1 && write_set_.is_shared(table));
  ticket_.emplace(manager_.commit_queue_, std::vector{table});
  CO_RETURN_IF_ERROR(co_await ticket_->wait_for_turn(nullptr, limits_));
  CO_RETURN_IF_ERROR(co_await open_exclusive_table(table));
  co_return *write_set_.get_table(table).current;
}

std::shared_ptr<const SharedChanges> Transaction::make_shared_changes(
    const std::vector<LockUse>& writes) const {
  // The objects and the garbage of a member would be in no commit.
  const Uploader::Mark mark = uploader_->get_mark();
  if (mark.object_count > 0 || mark.garbage_count > 0) return nullptr;
  auto changes = std::make_shared<SharedChanges>(locks_.get_owner().process_id);
  for (const auto& [id, table] : write_set_.get_tables()) {
    if (!table.is_changed()) continue;
    if (!table.shared || !table.shared->partitions.empty()) return nullptr;
    changes->rows.emplace(id, table.pending_rows);
  }
  changes->writes = writes;
  changes->recorder = recorder_;
  changes->check_validity = dependencies_.make_validity_check();
  return changes;
}

Task<Status> Transaction::merge_table(TableId table, PendingRowList member_rows, WriteSet& merged,
                                      std::vector<ProposalPointer>& predecessors) {
  NewestVersion newest = manager_.proposed_versions_.find_newest(table);
  if (newest.proposal) predecessors.push_back(newest.proposal);
  if (write_set_.is_exclusive(table)) co_return Status();
  CO_ASSIGN_OR_RETURN(TableState base, co_await tables_.load_state(table, std::move(newest.state)));
  const OpenTable* own = write_set_.is_open(table) ? &write_set_.get_table(table) : nullptr;
  CO_ASSIGN_OR_RETURN(TableState state,
                      co_await tables_.merge_changes(own, base, std::move(member_rows)));
  merged.open_table(std::move(base));
  merged.set_state(table, std::move(state));
  co_return Status();
}

Task<Result<PreparedCommit>> Transaction::prepare_changes(std::span<const LockUse> writes,
                                                          MemberList members) {
  // Defers the collection of the objects that the merge reads.
  const std::shared_ptr<const CatalogSnapshot> snapshot = manager_.catalog_.get_snapshot();
  std::map<TableId, PendingRowList> member_rows;
  for (const auto& [id, table] : write_set_.get_tables()) {
    if (table.is_changed()) member_rows.try_emplace(id);
  }
  for (const auto& member : members) {
    for (const auto& [id, rows] : member->rows)
      std::ranges::move(rows.list_rows(), std::back_inserter(member_rows[id]));
  }
  WriteSet merged = write_set_;
  std::vector<ProposalPointer> predecessors;
  const auto start_merge = [&](std::size_t) {
    auto table = member_rows.extract(member_rows.begin());
    return merge_table(table.key(), std::move(table.mapped()), merged, predecessors);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(member_rows.size(), kMaxConcurrentTables, start_merge));
  const Executor executor = co_await asio::this_coro::executor;
  uploader_->start_deferred_uploads(executor, 0);

  CO_ASSIGN_OR_RETURN(PreparedCommit prepared,
                      co_await prepare_commit(merged, *uploader_, manager_.cache_));
  for (const auto& [entry, version] : prepared.new_states) {
    std::optional<PendingRows> rows = collect_pending_rows(entry.id, write_set_, members);
    if (!rows || version->definition->primary_key.empty()) continue;
    const TableState& base = merged.get_table(entry.id).base.value();
    if (base.version->index_summaries == version->index_summaries)
      manager_.recent_changes_.add_version(base.entry.version.id, entry.version.id,
                                           *std::move(rows));
  }
  prepared.changes_definitions |= keeps_locks_;
  // Statements are planned and described without a wait for predecessors, so a change of names or
  // definitions gets no proposed version. The other writers of a shared table need one.
  std::erase_if(prepared.new_states, [&](const TableState& state) {
    return prepared.changes_definitions && write_set_.is_exclusive(state.entry.id);
  });
  prepared.predecessors = std::move(predecessors);
  prepared.writes.assign(writes.begin(), writes.end());
  prepared.process_ids = {locks_.get_owner().process_id};
  prepared.description = recorder_.describe_changes(merged);
  for (const auto& member : members) {
    prepared.description += member->recorder.describe_changes(merged);
    std::ranges::copy(member->writes, std::back_inserter(prepared.writes));
    prepared.process_ids.push_back(member->process_id);
  }
  co_return prepared;
}

Task<Result<ProposedCommit>> Transaction::propose_changes(std::span<const LockUse> writes,
                                                          const ClientCheck& check_client) {
  static auto& shared_count = get_counter(
      "fenceline_shared_commits_total", "Transactions that committed as part of another's commit");
  const Executor executor = co_await asio::this_coro::executor;
  const Uploader::Mark mark = uploader_->get_mark();
  std::vector<std::shared_ptr<const SharedChanges>> members = ticket_->add_members();
  while (true) {
    Result<PreparedCommit> prepared = co_await prepare_changes(writes, members);
    // It follows the choice of the base versions, which then include each predecessor.
    Status status = dependencies_.make_validity_check()();
    if (status) status = check_interrupts();
    if (status && check_client) status = check_client();
    if (status && prepared && ticket_->confirm_members()) {
      keeps_locks_ = prepared->changes_definitions;
      Result<ProposedCommit> proposed = ProposedCommit::propose_changes(
          *std::move(prepared), manager_.log_, manager_.proposed_versions_,
          manager_.lock_validator_, uploader_, executor);
      if (proposed) shared_count.Increment(static_cast<double>(members.size()));
      proposed ? ticket_->publish_proposal(*proposed) : ticket_->release_members(false);
      co_return proposed;
    }
    ticket_->release_members(status && !prepared);
    CO_RETURN_IF_ERROR(std::move(status));
    if (std::exchange(members, {}).empty()) co_return std::unexpected(prepared.error());
    uploader_->roll_back(mark);
  }
}

Task<Result<ProposedCommit>> Transaction::wait_for_proposal(const ClientCheck& check_client) {
  std::vector<LockUse> writes;
  for (const OpenTable& table : write_set_.get_tables() | std::views::values) {
    if (table.is_changed())
      std::ranges::move(row_locker_.list_writes(table), std::back_inserter(writes));
  }
  CO_RETURN_IF_ERROR(co_await dependencies_.wait_before_reply(reply::Commit()));
  CO_RETURN_IF_ERROR(check_interrupts());
  // It follows the entry into the queue, so a commit that begins after the close is a later one.
  if (check_client) CO_RETURN_IF_ERROR(check_client());
  CO_ASSIGN_OR_RETURN(std::optional<ProposedCommit> proposed,
                      co_await ticket_->wait_for_turn(make_shared_changes(writes), limits_));
  if (!proposed) {
    CO_ASSIGN_OR_RETURN(ProposedCommit own, co_await propose_changes(writes, check_client));
    proposed.emplace(std::move(own));
  }
  if (keeps_locks_) co_return *std::move(proposed);

  // The next holder of each of these locks finds the proposal. That of any other would miss it.
  for (const LockUse& write : writes) {
    if (write.mode != LockMode::kRowExclusive || holds_only_intention(locks_, write.target))
      locks_.release_lock(write.target);
  }
  for (const OpenTable& table : write_set_.get_tables() | std::views::values) {
    if (!table.is_changed()) continue;
    for (const QualifiedName& name : list_relation_names(table.current->entry)) {
      const LockTarget target{LockKind::kRelation, name};
      if (!table.shared || holds_only_intention(locks_, target)) locks_.release_lock(target);
    }
  }
  co_return *std::move(proposed);
}

Task<Result<Lsn>> Transaction::commit(CommitOptions options) {
  FENCELINE_ASSERT(!is_committing_ && references_.is_empty());
  locks_.begin_commit();
  CO_RETURN_IF_ERROR(locks_.check_validity());
  CO_RETURN_IF_ERROR(co_await apply_deferred_changes());
  enter_commit_queue();
  CO_RETURN_IF_ERROR(co_await tables_.flush_rows());
  is_committing_ = true;
  // Also if no table changed: a cursor WITH HOLD can read a table that was created and dropped.
  const Executor executor = co_await asio::this_coro::executor;
  uploader_->start_deferred_uploads(executor, 0);

  const auto tables = write_set_.get_tables() | std::views::values;
  for (const OpenTable& table : tables) FENCELINE_ASSERT(holds_added_names(table));
  if (std::ranges::none_of(tables, &OpenTable::is_changed)) {
    ticket_.reset();
    CO_RETURN_IF_ERROR(co_await dependencies_.wait_before_reply(options.empty_commit));
    co_return manager_.catalog_.get_snapshot()->get_lsn();
  }
  recorder_.record_scope(write_set_);
  const Result<ProposedCommit> proposed = co_await wait_for_proposal(options.check_client);
  ticket_.reset();
  CO_RETURN_IF_ERROR(proposed);
  const Result<Lsn> lsn = co_await proposed->wait_for_decision(limits_, options.check_client);
  if (lsn) uploader_->evict_replaced_files();
  co_return lsn;
}

}  // namespace fenceline
