#include "transaction/transaction.h"

#include <algorithm>
#include <ranges>

#include "catalog/index_summary.h"
#include "common/interruptible_wait.h"
#include "transaction/row_buffer.h"

namespace fenceline {
namespace {

/// An interruption withdraws a proposal only if its uploads take longer, since that also fails the
/// transactions that build on it.
constexpr Duration kMinWithdrawalDelay = std::chrono::seconds(1);

std::vector<std::string> list_index_names(const TableDefinition& definition) {
  std::vector<std::string> names;
  if (!definition.primary_key.empty()) names.push_back(definition.primary_key_name);
  for (const IndexDefinition& index : definition.indexes) names.push_back(index.name);
  return names;
}

std::unexpected<Error> make_failed_base_error() {
  return make_error(ErrorCode::kSerializationFailure,
                    "a change that this transaction was based on failed; retry it");
}

std::unexpected<Error> make_predecessor_timeout_error() {
  return make_error(ErrorCode::kLockNotAvailable,
                    "canceling statement due to lock timeout on the previous writer's commit");
}

/// Reports the end of the uploads, unless the proposal was withdrawn by setting `reported`.
/// It cannot commit before its predecessors, so it stays withdrawable until they have reported.
Task<> report_uploads(CommitLog& log, std::shared_ptr<Uploader> uploader,
                      AsyncValue<Status> reported,
                      std::map<TableId, AsyncValue<Status>> predecessor_reports) {
  Status status = co_await uploader->wait_for_uploads();
  for (const auto& [table, report] : predecessor_reports) {
    if (status) std::ignore = co_await report.wait();
  }
  if (reported.set(status)) log.finish_uploads(uploader->get_transaction_id(), std::move(status));
}

}  // namespace

Result<std::unique_ptr<Transaction>> Transaction::begin(
    TransactionManager& manager, std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
    const Interruption& interruption) {
  ASSIGN_OR_RETURN(auto ticket, manager.log_.begin_transaction());
  return std::unique_ptr<Transaction>(
      new Transaction(manager, std::move(ticket), std::move(pinned_snapshot), interruption));
}

Transaction::Transaction(TransactionManager& manager, std::shared_ptr<TransactionTicket> ticket,
                         std::shared_ptr<const CatalogSnapshot> pinned_snapshot,
                         const Interruption& interruption)
    : manager_(manager),
      begin_lsn_(manager.catalog_.get_snapshot()->get_lsn()),
      uploader_(std::make_shared<Uploader>(manager.cache_, manager.writer_, std::move(ticket),
                                           interruption)),
      pinned_snapshot_(std::move(pinned_snapshot)),
      interruption_(interruption),
      throttle_(get_write_memory_size() / 2) {}

Transaction::~Transaction() { release_all_locks(); }

void Transaction::release_all_locks() {
  release_locks(locked_names_);
  release_locks(locked_dependencies_);
}

void Transaction::confirm_locks() {
  for (const TableId table : predecessors_ | std::views::keys) {
    if (tables_.contains(table)) confirmed_tables_.insert(table);
  }
}

Status Transaction::check_locks() const {
  return manager_.lock_validator_.check_locks(uploader_->get_transaction_id().epoch, begin_lsn_);
}

const TableEntry* Transaction::find_relation(const CatalogSnapshot& snapshot,
                                             const QualifiedName& name) const {
  if (const auto own = names_.find(name); own != names_.end())
    return &tables_.at(own->second).current->entry;
  const TableEntry* entry = snapshot.find_relation(name);
  return entry == nullptr || tables_.contains(entry->id) ? nullptr : entry;
}

std::shared_ptr<const TableVersion> Transaction::find_version(TableId table) const {
  const auto work = tables_.find(table);
  return work == tables_.end() || !work->second.current ? nullptr : work->second.current->version;
}

bool Transaction::has_changed_definition(TableId table) const {
  const auto work = tables_.find(table);
  if (work == tables_.end()) return false;
  const auto& [base, current] = work->second;
  return !base || !current || base->entry.definition_version != current->entry.definition_version;
}

bool Transaction::has_changed_name_or_columns(TableId table) const {
  if (!has_changed_definition(table)) return false;
  const auto& [base, current] = tables_.at(table);
  return !base || !current || base->entry.name != current->entry.name ||
         base->version->definition->columns != current->version->definition->columns;
}

std::vector<const TableEntry*> Transaction::list_tables(const CatalogSnapshot& snapshot) const {
  std::vector<const TableEntry*> entries = snapshot.list_tables();
  std::erase_if(entries, [&](const TableEntry* entry) { return tables_.contains(entry->id); });
  for (const TableWork& work : tables_ | std::views::values) {
    if (work.current) entries.push_back(&work.current->entry);
  }
  return entries;
}

Deadline Transaction::make_lock_deadline() const {
  return lock_timeout_ == Duration::zero() ? kNoDeadline : make_deadline(lock_timeout_);
}

Task<Status> Transaction::acquire_lock(const QualifiedName& name, LockMode mode) {
  return manager_.locks_.acquire_lock(uploader_->get_transaction_id(), name, mode, interruption_,
                                      make_lock_deadline());
}

Task<Status> Transaction::lock_name(const QualifiedName& name) {
  if (locked_names_.contains(name)) co_return Status();
  CO_RETURN_IF_ERROR(co_await acquire_lock(name, LockMode::kExclusive));
  locked_names_.insert(name);
  co_return Status();
}

Task<Status> Transaction::lock_dependency(QualifiedName name, LockMode mode) {
  CO_RETURN_IF_ERROR(co_await acquire_lock(name, mode));
  locked_dependencies_.insert(std::move(name));
  co_return Status();
}

void Transaction::release_locks(std::set<QualifiedName>& names) {
  for (const QualifiedName& name : std::exchange(names, {}))
    manager_.locks_.release_lock(uploader_->get_transaction_id(), name);
}

Task<Result<std::optional<TableState>>> Transaction::lock_relation(QualifiedName name) {
  CO_RETURN_IF_ERROR(co_await lock_name(name));
  while (true) {
    const std::shared_ptr<const CatalogSnapshot> snapshot = manager_.catalog_.get_snapshot();
    const TableEntry* entry = find_relation(*snapshot, name);
    if (entry == nullptr) co_return std::nullopt;
    if (tables_.contains(entry->id)) co_return tables_.at(entry->id).current;
    // `name` may be that of an index, whose table can change until its own name is locked.
    if (locked_names_.contains(entry->name)) {
      CO_RETURN_IF_ERROR(co_await open_table(*entry));
    } else {
      CO_RETURN_IF_ERROR(co_await lock_name(entry->name));
    }
  }
}

Task<Result<bool>> Transaction::lock_unused_name(QualifiedName name) {
  const auto is_unused = [&] {
    return find_relation(*manager_.catalog_.get_snapshot(), name) == nullptr;
  };
  if (!is_unused()) co_return false;
  CO_RETURN_IF_ERROR(co_await lock_name(name));
  co_return is_unused();
}

Task<Status> Transaction::open_table(const TableEntry& committed_entry) {
  const TableId id = committed_entry.id;
  TableState state;
  if (const std::optional<ProposedVersion> proposed = manager_.proposed_versions_.find_newest(id)) {
    state = proposed->state;
    predecessors_.insert_or_assign(id, proposed->decision);
    predecessor_reports_.insert_or_assign(id, proposed->upload_report);
  } else {
    // A durable version is visible before `lease` records its slot.
    if (const auto decision = manager_.proposed_versions_.find_durable_decision(id))
      predecessors_.insert_or_assign(id, *decision);
    // A proposal may have been committed since the caller's snapshot.
    const std::shared_ptr<const CatalogSnapshot> snapshot = manager_.catalog_.get_snapshot();
    if (snapshot->find_table(id) == nullptr) co_return Status();
    state.entry = *snapshot->find_table(id);
    CO_ASSIGN_OR_RETURN(state.version,
                        co_await manager_.catalog_.load_table(state.entry, &interruption_));
  }
  if (pinned_snapshot_) CO_RETURN_IF_ERROR(co_await check_pinned_version(state));
  tables_[id].base = state;
  replace_state(id, std::move(state));
  co_return Status();
}

Task<Status> Transaction::check_pinned_version(const TableState& state) const {
  const TableEntry* pinned = pinned_snapshot_->find_table(state.entry.id);
  if (pinned != nullptr && pinned->definition_version == state.entry.definition_version) {
    if (pinned->version == state.entry.version) co_return Status();
    if (state.version->origin) {
      CO_ASSIGN_OR_RETURN(const auto version,
                          co_await manager_.catalog_.load_table(*pinned, &interruption_));
      if (version->origin.value_or(pinned->version) == state.version->origin) co_return Status();
    }
  }
  co_return make_error(ErrorCode::kSerializationFailure,
                       "could not serialize access due to concurrent update of table \"{}\"",
                       state.entry.name.name);
}

void Transaction::replace_state(TableId table, std::optional<TableState> state) {
  std::optional<TableState>& current = tables_[table].current;
  if (current) {
    for (const QualifiedName& name : list_relation_names(current->entry)) names_.erase(name);
  }
  current = std::move(state);
  if (!current) return;
  current->entry.index_names = list_index_names(*current->version->definition);
  for (const QualifiedName& name : list_relation_names(current->entry)) names_[name] = table;
}

void Transaction::create_table(const QualifiedName& name, TableVersion version) {
  // An epoch belongs to one process, so the pair is never reused.
  const TableId id{std::uint64_t{uploader_->get_transaction_id().epoch.value} << 32 |
                   ++manager_.table_counter_};
  update_table({id, name}, std::move(version), true);
}

void Transaction::update_table(TableEntry entry, TableVersion version, bool changes_structure) {
  const TableId id = entry.id;
  version.table_id = id;
  version.origin.reset();
  if (changes_structure) entry.definition_version = entry.definition_version.get_next();
  replace_state(id,
                TableState{std::move(entry), std::make_shared<TableVersion>(std::move(version))});
}

void Transaction::update_indexes(TableVersion version, const TableEntry& entry) {
  version.table_id = entry.id;
  version.origin = version.origin.value_or(entry.version);
  replace_state(entry.id, TableState{entry, std::make_shared<TableVersion>(std::move(version))});
}

void Transaction::drop_table(TableId table) {
  const PartitionMap& partitions = tables_.at(table).current->version->partitions;
  for (std::size_t index = 0; index < partitions.size(); ++index)
    discard_content(partitions.get_view(index).content);
  replace_state(table, std::nullopt);
}

void Transaction::discard_content(const ContentView& content) {
  // What cannot be decoded stays in the store, where `fenceline verify` lists it.
  for (const ObjectReference& object :
       list_content_objects(content).value_or(std::vector<ObjectReference>())) {
    uploader_->discard_object({object, object.id.kind == ObjectKind::kManifest});
  }
}

Task<Status> Transaction::wait_for_predecessors() {
  return wait_for_used_predecessors(predecessors_ | std::views::keys |
                                    std::ranges::to<std::vector>());
}

Task<Status> Transaction::wait_for_used_predecessors(std::vector<TableId> read_tables) {
  // The lock of a rolled-back table stays, and its previous holder may have changed any table that
  // this transaction has not opened.
  const bool reads_unopened_table =
      std::ranges::any_of(read_tables, [&](TableId table) { return !tables_.contains(table); });
  for (auto entry = predecessors_.begin(); entry != predecessors_.end();) {
    if (!tables_.contains(entry->first) && !reads_unopened_table) {
      ++entry;
      continue;
    }
    if (!entry->second.is_set()) record_transaction_wait("commit");
    const Deadline deadline = make_lock_deadline();
    std::optional<Result<Lsn>> decision;
    while (true) {
      const Deadline check_time = std::min(deadline, get_next_check_time(interruption_));
      decision = co_await entry->second.wait_until(check_time);
      if (decision) break;
      CO_RETURN_IF_ERROR(check_interrupts());
      if (Clock::now() >= deadline) co_return make_predecessor_timeout_error();
    }
    if (!*decision) co_return make_failed_base_error();
    entry = predecessors_.erase(entry);
  }
  co_return check_locks();
}

Task<Status> Transaction::wait_for_visible_definitions() {
  predecessors_ = manager_.proposed_versions_.list_visible_definition_changes();
  lock_timeout_ = Duration::zero();
  co_return co_await wait_for_predecessors();
}

Transaction::Savepoint Transaction::create_savepoint() const {
  FENCELINE_ASSERT(insert_buffer_.is_empty());
  return {tables_, names_, uploader_->get_mark(), deferred_change_};
}

void Transaction::roll_back_to(const Savepoint& savepoint) {
  insert_buffer_.discard_rows();
  tables_ = savepoint.tables;
  names_ = savepoint.names;
  deferred_change_ = savepoint.deferred_change;
  uploader_->roll_back(savepoint.mark);
}

void Transaction::release_replaced_objects() {
  // The buffer checks keys in the version that preceded its own writes.
  if (insert_buffer_.is_empty()) uploader_->release_replaced_objects();
}

/// Writes the pages and the version object that changed, and discards those that they replace.
Task<Result<TableChange>> Transaction::store_table(TableId table, TableWork& work) {
  TableChange change{table};
  std::vector<std::shared_ptr<const PartitionPage>> pages;
  if (work.current) {
    const TableVersion& version = *work.current->version;
    for (const auto& page : version.partitions.get_pages()) {
      pages.push_back(page);
      if (page->reference || version.partitions.get_pages().size() == 1) continue;
      PartitionPage stored = *page;
      CO_ASSIGN_OR_RETURN(stored.reference,
                          co_await uploader_->add_object(ObjectKind::kPartitionMapPage,
                                                         encode_partition_page(stored)));
      const Extent extent = stored.reference->get_extent();
      pages.back() = manager_.cache_.get_memory().insert_decoded(extent, std::move(stored));
    }
    TableVersion stored{
        version.definition, PartitionMap(pages), {}, version.table_id, version.origin};
    if (work.base) stored.index_summaries = select_required_summaries(*work.base->version, stored);
    TableEntry& entry = work.current->entry;
    CO_ASSIGN_OR_RETURN(
        entry.version,
        co_await uploader_->add_object(ObjectKind::kTableVersion, encode_table_version(stored)));
    work.current->version =
        manager_.cache_.get_memory().insert_decoded(entry.version.get_extent(), std::move(stored));
    change.new_entry = entry;
  }
  if (work.base) {
    change.base_version = work.base->entry.version;
    uploader_->discard_object({work.base->entry.version});
    for (const auto& page : work.base->version->partitions.get_pages()) {
      if (page->reference && !std::ranges::contains(pages, page))
        uploader_->discard_object({*page->reference});
    }
    for (const auto& [column, summary] : work.base->version->index_summaries) {
      if (!work.current || !work.current->version->index_summaries.contains(column))
        uploader_->discard_object({summary, true});
    }
  }
  co_return change;
}

Result<AsyncValue<Result<Lsn>>> Transaction::propose_changes(std::vector<TableChange> changes) {
  // Statements are planned and described without a wait for predecessors, so a change of names or
  // definitions keeps its locks until it is decided.
  const bool keeps_definitions =
      !keeps_locks_ && std::ranges::none_of(changes, [&](const TableChange& change) {
        return has_changed_definition(change.id);
      });
  const AsyncValue<Result<Lsn>> decision;
  std::vector<ProposedVersion> versions;
  if (keeps_definitions) {
    for (const TableChange& change : changes)
      versions.push_back({*tables_.at(change.id).current, decision, upload_report_});
  }
  if (!manager_.proposed_versions_.add_proposal(changes, versions)) return make_failed_base_error();
  if (!keeps_definitions) manager_.proposed_versions_.add_definition_change(changes[0], decision);
  CommitProposal proposal{.changes = changes};
  uploader_->fill_proposal(proposal);
  // Later proposals stay valid if the outcome of a durable commit is reported as unknown.
  proposal.on_durable = [&manager = manager_, changes] {
    manager.proposed_versions_.remove_proposal(changes, true);
  };
  proposal.on_decision = [&manager = manager_, decision,
                          changes = std::move(changes)](const Result<Lsn>& result) {
    if (!result && result.error().code == ErrorCode::kCommitOutcomeUnknown)
      manager.lock_validator_.record_unknown_outcome();
    manager.proposed_versions_.remove_proposal(changes, result.has_value());
    decision.set(result);
  };
  manager_.log_.propose_commit(uploader_->get_transaction_id(), std::move(proposal));
  // The next holder of any other lock would find no predecessor, and would miss this commit.
  std::set<QualifiedName> released_names;
  for (const ProposedVersion& version : versions) {
    for (const QualifiedName& name : list_relation_names(version.state.entry))
      released_names.insert(locked_names_.extract(name));
  }
  release_locks(released_names);
  return decision;
}

Task<Result<std::optional<Lsn>>> Transaction::commit(std::function<Status()> check_client) {
  CO_RETURN_IF_ERROR(check_locks());
  if (deferred_change_) CO_RETURN_IF_ERROR(co_await deferred_change_(*this));
  CO_RETURN_IF_ERROR(co_await insert_buffer_.flush_rows());
  // Also if no table changed: a cursor WITH HOLD can read a table that was created and dropped.
  const Executor executor = co_await asio::this_coro::executor;
  uploader_->start_deferred_uploads(executor, 0);
  const auto get_version = [](const std::optional<TableState>& state) {
    return state ? state->version.get() : nullptr;
  };
  // The log checks the base of a changed table. The outcome can also depend on a table that was
  // only examined, and that must be committed as it was seen.
  const auto is_unchanged = [&](const auto& entry) {
    return get_version(entry.second.base) == get_version(entry.second.current);
  };
  // The log orders this commit only with those of its changed tables.
  const auto is_rolled_back = [&](TableId table) {
    return !tables_.contains(table) && predecessors_.contains(table);
  };
  if (std::ranges::any_of(confirmed_tables_, is_rolled_back))
    CO_RETURN_IF_ERROR(co_await wait_for_predecessors());
  if (tables_.empty() || std::ranges::any_of(tables_, is_unchanged)) {
    CO_RETURN_IF_ERROR(co_await wait_for_used_predecessors());
    std::erase_if(tables_, is_unchanged);
  }
  if (tables_.empty()) co_return std::nullopt;
  // A rollback to a savepoint can have removed a table.
  std::erase_if(predecessor_reports_,
                [&](const auto& entry) { return !tables_.contains(entry.first); });

  std::vector<TableChange> changes;
  for (auto& [table, work] : tables_) {
    CO_ASSIGN_OR_RETURN(TableChange change, co_await store_table(table, work));
    changes.push_back(std::move(change));
  }
  CO_RETURN_IF_ERROR(check_interrupts());
  if (check_client) CO_RETURN_IF_ERROR(check_client());
  CO_ASSIGN_OR_RETURN(const auto decision, propose_changes(changes));
  co_return co_await wait_for_decision(changes, decision, check_client);
}

Task<Result<Lsn>> Transaction::wait_for_decision(std::span<const TableChange> changes,
                                                 AsyncValue<Result<Lsn>> decision,
                                                 const std::function<Status()>& check_client) {
  const Executor executor = co_await asio::this_coro::executor;
  const AsyncValue<Status> reported = upload_report_;
  spawn_task(executor, report_uploads(manager_.log_, uploader_, reported, predecessor_reports_));
  const Deadline lock_deadline = make_lock_deadline();
  // The log appends no COMMIT before the uploads are reported, so until then a failure is certain.
  for (Deadline check_time = make_deadline(kMinWithdrawalDelay); !reported.is_set();
       check_time = get_next_check_time(interruption_)) {
    const std::optional<Result<Lsn>> result = co_await decision.wait_until(check_time);
    if (result) co_return *result;
    // A withdrawal is of no use to a lost client, whose next session may already build on this.
    if (check_client && !check_client()) break;
    Status status = check_interrupts();
    if (status && Clock::now() >= lock_deadline &&
        !std::ranges::all_of(predecessor_reports_,
                             [](const auto& entry) { return entry.second.is_set(); })) {
      status = make_predecessor_timeout_error();
    }
    if (!status && reported.set(status)) {
      manager_.log_.finish_uploads(uploader_->get_transaction_id(), status);
      manager_.proposed_versions_.remove_proposal(changes, false);
      co_return std::unexpected(status.error());
    }
  }
  co_return co_await decision.wait();
}

}  // namespace fenceline
