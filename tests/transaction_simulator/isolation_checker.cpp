#include "transaction_simulator/isolation_checker.h"

#include <algorithm>

namespace fenceline::transaction_simulator {
namespace {

/// Applies `executions` to `state`. Returns false if the model gives another result for one.
bool replay_executions(std::span<const Execution> executions, DatabaseState& state) {
  return std::ranges::all_of(executions, [&](const Execution& execution) {
    return apply_statement(execution.statement, state) == execution.result;
  });
}

/// The statements whose results hold until the transaction ends, because they lock their tables.
std::vector<Execution> list_locking_executions(const TransactionRecord& transaction) {
  std::vector<Execution> executions = transaction.executions;
  std::erase_if(executions, [](const Execution& execution) {
    return execution.statement.get_locked_tables().none();
  });
  return executions;
}

TableSet get_open_tables(const TransactionRecord& transaction) {
  TableSet tables;
  for (const Execution& execution : transaction.executions)
    tables |= execution.statement.get_locked_tables();
  return tables;
}

/// Whether only the acknowledgment of the commit makes the result definite.
bool is_provisional(const Execution& execution, TransactionMode mode) {
  using enum StatementKind;
  const StatementKind kind = execution.statement.kind;
  if (execution.result.error || kind == kSelect || kind == kSelectForUpdate) return false;
  return mode == TransactionMode::kImplicit ||
         (kind != kInsertIfAbsent && kind != kUpdate && kind != kDelete);
}

}  // namespace

void TransactionRecord::roll_back_to_savepoint() {
  executions.resize(savepoint.execution_count);
  if (savepoint.keeps_locks) return;
  locked_tables.reset();
  previous_holders.clear();
}

TransactionRecord& IsolationChecker::begin_transaction(std::size_t server_index,
                                                       TransactionMode mode) {
  return transactions_.emplace_back(
      TransactionRecord{transactions_.size(), server_index, mode, acknowledged_lsn_});
}

std::optional<Lsn> IsolationChecker::find_read_position(const TransactionRecord& transaction,
                                                        std::span<const Execution> executions,
                                                        Lsn server_lsn) {
  for (std::uint64_t end = server_lsn.value + 1; end > transaction.min_lsn.value; --end) {
    DatabaseState state = positions_.at(end - 1).state;
    if (replay_executions(executions, state)) return Lsn{end - 1};
  }
  environment_.report_violation(
      "no committed state from lsn={} to lsn={} explains the replies to transaction={}, which end "
      "with {}",
      transaction.min_lsn, server_lsn, transaction.index,
      format_execution(executions.back().statement, executions.back().result));
  return std::nullopt;
}

void IsolationChecker::check_statement(TransactionRecord& transaction, const Execution& execution,
                                       Lsn server_lsn) {
  const auto& [statement, result] = execution;
  if (!is_provisional(execution, transaction.mode)) {
    environment_.count_event("checked_replies");
    const bool has_one_snapshot = transaction.mode == TransactionMode::kRepeatableRead;
    std::vector<Execution> executions =
        has_one_snapshot ? transaction.executions : list_locking_executions(transaction);
    executions.push_back(execution);
    const std::optional<Lsn> lsn = find_read_position(transaction, executions, server_lsn);
    if (lsn && result.error == ErrorCode::kUniqueViolation)
      check_lease_record(transaction, statement.get_locked_tables(), *lsn);
    if (lsn && statement.kind == StatementKind::kSelect && !has_one_snapshot &&
        !get_open_tables(transaction).test(statement.table_index)) {
      record_handovers(transaction, *lsn);
    }
  }
  if (result.error) return;
  transaction.executions.push_back(execution);
  record_locks(transaction, statement.get_locked_tables());
}

void IsolationChecker::record_locks(TransactionRecord& transaction, TableSet tables) {
  const TableSet added_tables = tables & ~transaction.locked_tables;
  transaction.locked_tables |= tables;
  for (const auto& [id, holder] : proposals_) {
    // `min_lsn` covers a holder that is already acknowledged.
    if (holder->server_index == transaction.server_index && !holder->is_acknowledged &&
        !holder->is_refused && (holder->locked_tables & added_tables).any()) {
      transaction.previous_holders.push_back(holder);
    }
  }
}

void IsolationChecker::record_handovers(const TransactionRecord& transaction, Lsn lsn) {
  for (const TransactionRecord* holder : transaction.previous_holders)
    handovers_.push_back({holder, &transaction, lsn});
}

void IsolationChecker::check_lock_order() {
  for (const auto& [holder, transaction, lsn] : handovers_) {
    if (!holder->is_acknowledged) continue;
    environment_.count_event("checked_lock_handovers");
    if (*holder->commit_lsn <= lsn) continue;
    environment_.report_violation(
        "transaction={} at lsn={} precedes the previous lock holder, transaction={} at lsn={}",
        transaction->index, lsn, holder->index, *holder->commit_lsn);
  }
}

void IsolationChecker::check_lease_record(const TransactionRecord& transaction, TableSet tables,
                                          Lsn lsn) {
  for (std::size_t table_index = 0; table_index < kTableCount; ++table_index) {
    const SlotIndex next_slot = positions_[lsn.value].next_slots[table_index];
    if (!tables.test(table_index) || next_slot <= bucket_.recorded_next_slot) continue;
    environment_.report_violation(
        "the reply to transaction={} acknowledges slot={}, which `lease` does not record",
        transaction.index, next_slot - 1);
  }
}

void IsolationChecker::check_refusal(const TransactionRecord& transaction) {
  if (!transaction.is_refused || !transaction.commit_lsn) return;
  environment_.report_violation("transaction={} was refused, but has committed at lsn={}",
                                transaction.index, *transaction.commit_lsn);
}

void IsolationChecker::check_empty_commit(const TransactionRecord& transaction, Lsn server_lsn) {
  const std::vector<Execution> executions = list_locking_executions(transaction);
  if (executions.empty()) return;
  environment_.count_event("empty_commits");
  const std::optional<Lsn> lsn = find_read_position(transaction, executions, server_lsn);
  if (!lsn) return;
  DatabaseState state = positions_[lsn->value].state;
  if (!replay_executions(executions, state) || state != positions_[lsn->value].state)
    environment_.report_violation("the changes of transaction={} are lost", transaction.index);
  check_lease_record(transaction, get_open_tables(transaction), *lsn);
}

void IsolationChecker::check_commit_reply(TransactionRecord& transaction, const Status& status,
                                          Lsn server_lsn) {
  if (!status) {
    transaction.is_refused = status.error().code != ErrorCode::kCommitOutcomeUnknown;
    return check_refusal(transaction);
  }
  if (!transaction.is_proposed) {
    record_handovers(transaction, server_lsn);
    return check_empty_commit(transaction, server_lsn);
  }
  if (!transaction.commit_lsn) {
    return environment_.report_violation("transaction={} is acknowledged, but not in the log",
                                         transaction.index);
  }
  transaction.is_acknowledged = true;
  acknowledged_lsn_ = std::max(acknowledged_lsn_, *transaction.commit_lsn);
  check_lease_record(transaction, get_open_tables(transaction), *transaction.commit_lsn);
}

void IsolationChecker::record_proposal(TransactionId id) {
  // The proposals that create the user and the tables have no record.
  if (proposer_ == nullptr) return;
  proposer_->is_proposed = true;
  proposals_[id] = std::exchange(proposer_, nullptr);
}

const DatabaseState& IsolationChecker::apply_commit(TransactionId id, SlotIndex slot) {
  environment_.count_event("commits");
  Position position = positions_.back();
  if (const auto proposal = proposals_.find(id); proposal != proposals_.end()) {
    TransactionRecord& transaction = *proposal->second;
    transaction.commit_lsn = get_last_lsn().get_next();
    check_refusal(transaction);
    record_handovers(transaction, *transaction.commit_lsn);
    if (!replay_executions(list_locking_executions(transaction), position.state)) {
      environment_.report_violation(
          "the replies to transaction={} differ from a serial execution at lsn={}",
          transaction.index, *transaction.commit_lsn);
    }
  }
  for (std::size_t table_index = 0; table_index < kTableCount; ++table_index) {
    if (position.state[table_index] != positions_.back().state[table_index])
      position.next_slots[table_index] = slot + 1;
  }
  return positions_.emplace_back(std::move(position)).state;
}

}  // namespace fenceline::transaction_simulator
