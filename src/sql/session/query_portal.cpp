#include "sql/session/query_portal.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "common/inactive_memory_scope.h"
#include "sql/dialect/foreign_keys/reference_enforcement.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"
#include "sql/session/row_size.h"
#include "sql/session/session_state.h"

namespace fenceline {
namespace {

/// `fill_buffer` stops after the batch that reaches this size.
constexpr std::size_t kMaxBufferedSize = std::size_t{1} << 20;

std::string_view get_command_name(QueryKind kind) {
  constexpr std::array<std::string_view, 6> kNames{"SELECT", "INSERT", "UPDATE",
                                                   "DELETE", "MERGE",  "EXPLAIN"};
  return kNames[std::to_underlying(kind)];
}

}  // namespace

Task<Result<std::shared_ptr<QueryPortal>>> QueryPortal::bind(SessionState& session,
                                                             std::shared_ptr<PlannedQuery> query,
                                                             std::vector<Value> parameters) {
  CO_ASSIGN_OR_RETURN(StatementContext context,
                      co_await session.make_context(query.get(), parameters));
  if (!query->is_current(context))
    CO_RETURN_IF_ERROR(co_await query->update_plan(session, context));
  auto portal = std::make_shared<QueryPortal>(session, std::move(query), std::move(context),
                                              std::move(parameters));
  // Later statements of the transaction must not change what this one reads.
  if (portal->context_.transaction && portal->is_read())
    CO_RETURN_IF_ERROR(co_await portal->start_read_of_own_changes());
  co_return portal;
}

QueryPortal::QueryPortal(SessionState& session, std::shared_ptr<PlannedQuery> query,
                         StatementContext context, std::vector<Value> parameters)
    : session_(session),
      query_(std::move(query)),
      plan_(query_->get_plan()),
      memory_(session.memory->get_user()),
      context_(std::move(context)),
      parameters_(std::move(parameters)) {
  context_.memory = memory_.get_account();
  if (!is_read() || plan_->is_volatile()) context_.sequences = context_.sequences->begin_run();
  pending_memory_.set_account(context_.memory);
  memory_size = sizeof(*this) + plan_->get_memory_size() + get_values_size(parameters_);
}

Task<Result<std::optional<RowBatch>>> QueryPortal::fetch_batch(std::size_t max_row_count) {
  CO_RETURN_IF_ERROR(session_.transaction.check_not_failed());
  session_.resume_statement();
  CO_RETURN_IF_ERROR(context_.check_interrupts());
  if (bound_change_sequence_) resume_read_of_own_changes();
  row_limit_ = max_row_count;
  if (!has_started_ && !is_read()) {
    Status status = co_await execute_write();
    status = redact_column_values(context_, plan_->get_write_target()->name, std::move(status));
    // In a block, the client receives the row count before any commit has validated it.
    Reply success = reply::ProvisionalSuccess();
    if (!plan_->is_blind_insert() && session_.transaction.get_status() != TransactionStatus::kIdle)
      success = reply::RowCount();
    CO_RETURN_IF_ERROR(co_await session_.transaction.finish_write(std::move(status), success));
  } else if (!std::exchange(has_started_, true)) {
    const StatementMemory::ActiveScope activity(memory_);
    memory_.allow_restart();
    std::optional<SessionEffects> effects;
    if (plan_->is_volatile()) effects_ = &effects.emplace(session_, context_, false);
    const absl::Cleanup reset_effects = [this] { effects_ = nullptr; };
    // This is `run_attempt`, without its two coroutine frames.
    Status status;
    if (!stream_) {
      auto stream = co_await plan_->start(context_, parameters_);
      status = std::move(stream).transform([&](auto rows) { stream_ = std::move(rows); });
    }
    if (EagerTask fetch = status ? fetch_first_rows() : EagerTask(); fetch.is_pending())
      status = co_await std::move(fetch).take_task();
    if (!status) status = co_await restart_after_refusal(std::move(status));
    context_.transaction = nullptr;
    CO_RETURN_IF_ERROR(std::move(status));
    if (is_named && pending_rows_) CO_RETURN_IF_ERROR(co_await keep_read_versions());
    memory_.forbid_restart();
  } else if (!pending_rows_ && !buffered_batches_.empty()) {
    buffered_size_ -= buffered_batches_.front().get_memory_size();
    pending_rows_ = std::move(buffered_batches_.front());
    buffered_batches_.pop_front();
  } else if (!pending_rows_ && stream_) {
    const StatementMemory::ActiveScope activity(memory_);
    CO_RETURN_IF_ERROR(co_await fetch_pending_rows());
  }
  if (!pending_rows_) end_execution();
  CO_RETURN_IF_ERROR(pending_memory_.resize(get_retained_size()));
  std::optional<RowBatch> rows = take_rows(pending_rows_, max_row_count);
  if (rows && stream_) stream_->confirm_rows(rows->row_count);
  co_return rows;
}

bool QueryPortal::try_finish() {
  if (!has_started_ || !stream_ || pending_rows_ || !buffered_batches_.empty() ||
      !session_.transaction.check_not_failed() || !context_.check_interrupts() ||
      !stream_->try_fetch_batch(pending_rows_) || pending_rows_) {
    return false;
  }
  end_execution();
  return true;
}

Task<Status> QueryPortal::buffer_rows() {
  // If this is the first fetch, `run_attempt` fills the buffer while the query can restart.
  CO_RETURN_IF_ERROR(co_await fetch_batch(0));
  const StatementMemory::ActiveScope activity(memory_);
  CO_RETURN_IF_ERROR(co_await fill_buffer());
  if (!stream_) end_execution();
  co_return Status();
}

Task<Status> QueryPortal::fill_buffer() {
  while (stream_ && get_retained_size() < kMaxBufferedSize) {
    CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await stream_->fetch_batch());
    if (!batch) {
      stream_.reset();
      break;
    }
    buffered_size_ += batch->get_memory_size();
    buffered_batches_.push_back(*std::move(batch));
    CO_RETURN_IF_ERROR(pending_memory_.resize(get_retained_size()));
  }
  co_return Status();
}

std::size_t QueryPortal::get_retained_size() const {
  const bool keeps_rows = pending_rows_ && pending_rows_->row_count > row_limit_;
  return buffered_size_ + (keeps_rows ? pending_rows_->get_memory_size() : 0);
}

Task<Status> QueryPortal::keep_read_versions() {
  if (!stream_ || !kept_versions_.empty()) co_return Status();
  const InactiveMemoryScope scope(context_.memory);
  VersionMemory version_memory(&context_.memory->get_user(), *context_.interruption);
  for (const TableDependency& table : plan_->get_table_dependencies()) {
    const TableEntry* entry = find_table(context_, table.name);
    if (auto version = entry != nullptr ? find_loaded_version(context_, *entry) : nullptr) {
      CO_ASSIGN_OR_RETURN(version, co_await version_memory.keep_version(version));
      kept_versions_.push_back(std::move(version));
    }
  }
  co_return Status();
}

void QueryPortal::end_execution() {
  memory_.release_grant();
  stream_.reset();
  kept_versions_.clear();
  writer_.reset();
  context_.snapshot.reset();
  context_.latest_snapshot.reset();
  context_.past_tables.reset();
}

Task<Status> QueryPortal::start_read_of_own_changes() {
  CO_RETURN_IF_ERROR(co_await session_.transaction.flush_inserts());
  CO_RETURN_IF_ERROR(co_await wait_before_read(context_, get_read_rows()));
  CO_RETURN_IF_ERROR(co_await update_plan());
  if (plan_ != previous_plan_)
    CO_RETURN_IF_ERROR(co_await update_table_views(context_, get_read_rows()));
  const StatementMemory::ActiveScope activity(memory_);
  memory_.allow_restart();
  Status status = co_await start_plan();
  if (!status) status = co_await restart_after_refusal(std::move(status), &QueryPortal::start_plan);
  context_.transaction = nullptr;
  bound_change_sequence_ = session_.transaction.get_change_sequence();
  bound_view_versions_ = list_view_versions();
  CO_RETURN_IF_ERROR(status);
  co_return co_await keep_read_versions();
}

void QueryPortal::resume_read_of_own_changes() {
  if (std::exchange(bound_change_sequence_, {}) == session_.transaction.get_change_sequence() &&
      bound_view_versions_ == list_view_versions()) {
    context_.transaction = session_.transaction.find_writer();
    return;
  }
  // Another attempt would read the changes or the position of later statements.
  has_started_ = true;
  memory_.forbid_restart();
}

reply::Rows QueryPortal::get_read_rows() const {
  reply::Rows rows;
  if (!plan_->reads_catalog()) {
    rows.tables.emplace();
    for (const TableDependency& table : plan_->get_table_dependencies())
      rows.tables->push_back(table.id);
  }
  return rows;
}

std::vector<ObjectReference> QueryPortal::list_view_versions() const {
  std::vector<ObjectReference> versions;
  const WriteSet& write_set = session_.transaction.find_writer()->get_write_set();
  const auto add_version = [&](TableId id) {
    if (write_set.is_shared(id)) versions.push_back(write_set.get_table(id).base->entry.version);
  };
  if (const reply::Rows rows = get_read_rows(); rows.tables) {
    std::ranges::for_each(*rows.tables, add_version);
  } else {
    std::ranges::for_each(write_set.get_tables() | std::views::keys, add_version);
  }
  return versions;
}

bool QueryPortal::may_share_slot() const {
  const TableDependency& target = *plan_->get_write_target();
  // A statement that returns no rows and reads no other table can share a log slot with the
  // uncommitted change that it builds on. Two names of one table can diverge during a wait.
  const auto is_target = [&](const TableDependency& table) { return table.name == target.name; };
  return get_result_columns().empty() && !plan_->reads_catalog() &&
         std::ranges::all_of(plan_->get_table_dependencies(), is_target);
}

Task<Status> QueryPortal::lock_write_target() {
  const TableDependency& target = *plan_->get_write_target();
  // EXPLAIN ANALYZE does not see the rows that it would have to lock.
  RelationLock lock = plan_->get_kind() == QueryKind::kExplain ? RelationLock() : kRowChangeLock;
  if (plan_->get_kind() == QueryKind::kSelect) lock.mode = LockMode::kRowShare;
  while (true) {
    CO_ASSIGN_OR_RETURN(const TableState table,
                        co_await lock_table(context_, target.name, target.privileges, lock));
    if (may_share_slot()) co_return Status();
    CO_RETURN_IF_ERROR(co_await wait_before_read(context_, get_read_rows()));
    if (resolves_to_table(context_, target.name, table.entry.id)) co_return Status();
  }
}

Task<Status> QueryPortal::execute_write() {
  has_started_ = true;
  const QueryKind kind = plan_->get_kind();
  CO_ASSIGN_OR_RETURN(writer_,
                      session_.get_writer(kind == QueryKind::kSelect ? "SELECT FOR UPDATE"
                                                                     : get_command_name(kind)));
  context_.transaction = writer_.get();
  if (!plan_->is_blind_insert()) CO_RETURN_IF_ERROR(co_await session_.transaction.flush_inserts());
  CO_RETURN_IF_ERROR(co_await lock_write_target());
  CO_RETURN_IF_ERROR(co_await update_plan());
  {
    const StatementMemory::ActiveScope activity(memory_);
    const auto restart_point = session_.transaction.create_restart_point(
        !plan_->is_blind_insert() &&
        writer_->get_write_set().is_shared(plan_->get_write_target()->id));
    restart_point_ = restart_point ? &*restart_point : nullptr;
    if (restart_point) memory_.allow_restart();
    SessionEffects effects(session_, context_, true);
    effects_ = &effects;
    const absl::Cleanup reset_restart = [this] {
      restart_point_ = nullptr;
      effects_ = nullptr;
    };
    Status status = co_await run_with_account(context_.memory, run_write_attempt());
    if (!status && restart_point)
      status = co_await restart_after_refusal(std::move(status), &QueryPortal::run_write_attempt);
    status&& pending_rows_ ? memory_.forbid_restart() : memory_.release_grant();
    CO_RETURN_IF_ERROR(std::move(status));
  }
  affected_row_count_ = stream_->get_affected_row_count();
  if (affected_row_count_ > 0 && kind != QueryKind::kSelect)
    writer_->get_recorder().record_command(plan_->get_write_target()->id, get_command_name(kind));
  // The user may have changed during a wait for rows.
  CO_RETURN_IF_ERROR(co_await renew_context(context_));
  for (const TableDependency& table : plan_->get_table_dependencies())
    CO_RETURN_IF_ERROR(check_privileges(*context_.authorization, table));
  CommitDependencies& dependencies = writer_->get_dependencies();
  if (kind == QueryKind::kSelect)
    co_return co_await dependencies.wait_before_reply(
        reply::HeldLocks{context_.settings->replay_timeout});
  // A retry changes nothing if its earlier attempt is visible, and takes that as its
  // acknowledgment.
  if (affected_row_count_ == 0) dependencies.add_visible_predecessor(plan_->get_write_target()->id);
  co_return Status();
}

Task<Status> QueryPortal::run_write_attempt() {
  RowLocker& locker = writer_->get_row_locker();
  // In a block, a row count would await all proposals of the table instead of those of its rows.
  locker.begin_statement(
      may_share_slot() && (plan_->is_blind_insert() ||
                           session_.transaction.get_status() == TransactionStatus::kIdle),
      [this] { effects_->discard_run(); });
  while (true) {
    if (!plan_->is_blind_insert())
      CO_RETURN_IF_ERROR(co_await update_table_views(context_, get_read_rows()));
    Status status = co_await run_attempt();
    if (status) locker.admit_writers();
    if (status && !writer_->get_references().statement.is_empty())
      co_return co_await enforce_statement_references(context_,
                                                      session_.transaction.get_constraint_modes());
    if (!locker.take_restart()) co_return status;
    FENCELINE_ASSERT(!status && !stream_ && restart_point_ != nullptr);
    writer_->discard_changes_after(*restart_point_);
    locker.discard_run_effects();
    CO_RETURN_IF_ERROR(context_.check_interrupts());
    CO_RETURN_IF_ERROR(co_await locker.exclude_writers());
    CO_RETURN_IF_ERROR(co_await renew_context(context_));
    const TableDependency target = *plan_->get_write_target();
    CO_RETURN_IF_ERROR(co_await update_plan());
    if (plan_->get_write_target()->id != target.id) {
      co_return make_error(
          ErrorCode::kSerializationFailure,
          "the name \"{}\" refers to another table after a wait; retry the statement", target.name);
    }
  }
}

Task<Status> QueryPortal::start_plan() {
  CO_ASSIGN_OR_RETURN(stream_, co_await plan_->start(context_, parameters_));
  co_return Status();
}

Task<Status> QueryPortal::run_attempt() {
  if (!stream_) CO_RETURN_IF_ERROR(co_await start_plan());
  CO_COMPLETE(fetch_first_rows());
  co_return Status();
}

Task<Status> QueryPortal::fetch_pending_rows() {
  CO_ASSIGN_OR_RETURN(pending_rows_, co_await stream_->fetch_batch());
  co_return Status();
}

EagerTask QueryPortal::fetch_first_rows() {
  EagerTask fetch = stream_->try_fetch_batch(pending_rows_) ? EagerTask() : fetch_pending_rows();
  return std::move(fetch).continue_with([this]() -> EagerTask {
    if (!pending_rows_) return {};
    RETURN_IF_ERROR(reserve_long_rows(*pending_rows_));
    RETURN_IF_ERROR(pending_memory_.resize(get_retained_size()));
    return row_limit_ == 0 ? fill_buffer() : EagerTask();
  });
}

Status QueryPortal::reserve_long_rows(const RowBatch& batch) {
  const std::size_t batch_size = batch.get_memory_size();
  if (batch_size <= kMaxShortRowSize / 2) return {};
  std::size_t row_size = 0;
  for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row)
    row_size = std::max(row_size, estimate_row_size(get_result_columns(), batch, row));
  if (row_size <= kMaxShortRowSize) return {};
  // The allocator rounds a size up by at most a quarter.
  return memory_.reserve_result(batch_size, get_retained_size() + row_size + row_size / 4);
}

void QueryPortal::release_sent_rows() {
  if (!pending_rows_ && buffered_batches_.empty()) memory_.release_result();
}

Task<Status> QueryPortal::restart_after_refusal(Status status, Attempt attempt) {
  while (!status && status.error().code == ErrorCode::kOutOfMemory) {
    pending_rows_.reset();
    buffered_batches_.clear();
    buffered_size_ = 0;
    pending_memory_.set_account(nullptr);
    stream_.reset();
    context_.memory.reset();
    if (effects_ != nullptr && !effects_->discard_run()) break;
    if (restart_point_ != nullptr) writer_->roll_back_to(*restart_point_);
    CO_RETURN_IF_ERROR(co_await memory_.wait_for_restart(status.error(), *context_.interruption));
    context_.memory = memory_.get_account();
    pending_memory_.set_account(context_.memory);
    status = co_await run_with_account(context_.memory, (this->*attempt)());
  }
  co_return status;
}

Task<Status> QueryPortal::update_plan() {
  CO_RETURN_IF_ERROR(co_await query_->update_plan(session_, context_));
  if (query_->get_plan()->get_result_columns() != get_result_columns()) {
    co_return make_error(
        ErrorCode::kSerializationFailure,
        "the result columns changed while the statement waited; retry the statement");
  }
  if (const TableDependency* target = plan_->get_write_target();
      target != nullptr && target->name != query_->get_plan()->get_write_target()->name) {
    co_return make_error(
        ErrorCode::kSerializationFailure,
        "the table was attached or detached while the statement waited; retry the statement");
  }
  // The caller may hold a reference to the columns of the first plan.
  if (!previous_plan_) previous_plan_ = plan_;
  plan_ = query_->get_plan();
  co_return Status();
}

std::string QueryPortal::get_command_tag(std::uint64_t sent_row_count) const {
  const QueryKind kind = plan_->get_kind();
  std::string tag(get_command_name(kind));
  if (kind == QueryKind::kExplain) return tag;
  tag.append(kind == QueryKind::kInsert ? " 0 " : " ");
  const bool has_sent_rows = kind == QueryKind::kSelect || !get_result_columns().empty();
  const fmt::format_int count(has_sent_rows ? sent_row_count : affected_row_count_);
  tag.append(count.data(), count.size());
  return tag;
}

}  // namespace fenceline
