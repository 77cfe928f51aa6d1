#include "transaction_simulator/isolation_checker.h"

#include <algorithm>

namespace fenceline::transaction_simulator {
namespace {

bool is_plain_insert(const Statement& statement) {
  return statement.kind == StatementKind::kInsert || statement.kind == StatementKind::kCopy;
}

/// Applies the protected `executions` to `state`. Returns false if the model has another result.
bool replay_protected(std::span<const Execution> executions, DatabaseState& state) {
  return std::ranges::all_of(executions, [&](const Execution& execution) {
    if (!execution.is_protected()) return true;
    const StatementResult result = apply_statement(execution.statement, state);
    // Other transactions can add rows.
    return execution.statement.kind == StatementKind::kSelectForUpdate
               ? std::ranges::includes(result.rows, execution.result.rows)
               : result == execution.result;
  });
}

/// Applies all `executions` to the `state` of a REPEATABLE READ snapshot.
bool replay_on_snapshot(std::span<const Execution> executions, DatabaseState& state) {
  return std::ranges::all_of(executions, [&](const Execution& execution) {
    const Statement& statement = execution.statement;
    // The key may have been deleted after the snapshot.
    if (is_plain_insert(statement) && statement.table_index != kKeylessTable) {
      std::erase_if(state[statement.table_index],
                    [&](const auto& row) { return row.first == statement.key; });
    }
    return apply_statement(statement, state) == execution.result;
  });
}

bool changes_table(const TransactionRecord& transaction, std::size_t table_index) {
  return std::ranges::any_of(transaction.executions, [&](const Execution& execution) {
    return (execution.result.changed_row_count > 0 ||
            execution.statement.kind > StatementKind::kLockTable) &&
           (execution.statement.get_keys() & make_table_key_set(table_index)).any();
  });
}

/// Whether only the acknowledgment of the commit makes the result definite.
bool is_provisional(const Execution& execution, TransactionMode mode) {
  using enum StatementKind;
  const StatementKind kind = execution.statement.kind;
  if (execution.result.error || kind == kSelect || kind == kSelectForUpdate) return false;
  return mode == TransactionMode::kImplicit || kind < kInsertIfAbsent || kind > kDelete;
}

}  // namespace

KeySet Execution::get_locked_keys() const {
  if (statement.kind >= StatementKind::kLockTable) return statement.get_keys();
  if (statement.table_index == kKeylessTable && is_plain_insert(statement)) return {};
  if (result.changed_row_count > 0) return statement.get_keys();
  KeySet keys;
  if (statement.kind != StatementKind::kSelectForUpdate) return keys;
  for (const auto& [key, value] : result.rows) keys |= make_key_set(statement.table_index, key);
  return keys;
}

void TransactionRecord::roll_back_to_savepoint() {
  executions.resize(savepoint.execution_count);
  previous_holders.resize(savepoint.holder_count);
  locked_keys = savepoint.locked_keys;
}

TransactionRecord& IsolationChecker::begin_transaction(std::size_t server_index,
                                                       TransactionMode mode) {
  return transactions_.emplace_back(
      TransactionRecord{transactions_.size(), server_index, mode, acknowledged_lsn_});
}

std::vector<Lsn> IsolationChecker::find_read_positions(const TransactionRecord& transaction,
                                                       std::size_t earlier_count,
                                                       const Execution& execution, Lsn server_lsn) {
  const auto earlier = std::span(transaction.executions).first(earlier_count);
  // A constraint applies to the newest rows at each isolation level.
  const bool has_one_snapshot =
      transaction.mode == TransactionMode::kRepeatableRead && !is_plain_insert(execution.statement);
  std::vector<Lsn> positions;
  for (Lsn lsn = execution.min_lsn; lsn <= server_lsn; lsn = lsn.get_next()) {
    DatabaseState state = positions_.at(lsn.value).state;
    if ((has_one_snapshot ? replay_on_snapshot(earlier, state)
                          : replay_protected(earlier, state)) &&
        apply_statement(execution.statement, state) == execution.result) {
      positions.push_back(lsn);
    }
  }
  if (!positions.empty()) return positions;
  environment_.report_violation(
      "no committed state from lsn={} to lsn={} explains the replies to transaction={}, which end "
      "with {}",
      execution.min_lsn, server_lsn, transaction.index,
      format_execution(execution.statement, execution.result));
  return {};
}

void IsolationChecker::check_statement(TransactionRecord& transaction, const Execution& execution,
                                       Lsn server_lsn) {
  const auto& [statement, result, min_lsn] = execution;
  if (!is_provisional(execution, transaction.mode)) {
    environment_.count_event("checked_replies");
    const std::vector<Lsn> positions =
        find_read_positions(transaction, transaction.executions.size(), execution, server_lsn);
    if (positions.empty()) return;
    if (result.error == ErrorCode::kUniqueViolation)
      check_lease_record(transaction, statement.get_keys(), positions.front());
    if (statement.kind == StatementKind::kSelect &&
        transaction.mode != TransactionMode::kRepeatableRead)
      record_handovers(transaction, positions.back());
  }
  if (result.error) return;
  transaction.executions.push_back(execution);
  record_locks(transaction, execution.get_locked_keys());
}

void IsolationChecker::record_locks(TransactionRecord& transaction, KeySet keys) {
  const KeySet added_keys = keys & ~transaction.locked_keys;
  transaction.locked_keys |= keys;
  for (const auto& [id, holder] : proposals_) {
    // `min_lsn` covers a holder that is already acknowledged.
    if (holder->server_index == transaction.server_index && !holder->is_acknowledged &&
        !holder->is_refused && (holder->locked_keys & added_keys).any()) {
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

void IsolationChecker::check_lease_record(const TransactionRecord& transaction, KeySet keys,
                                          Lsn lsn) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (keys.test(index)) check_recorded_slot(transaction, positions_[lsn.value].next_slots[index]);
  }
}

void IsolationChecker::check_recorded_slot(const TransactionRecord& transaction,
                                           SlotIndex next_slot) {
  if (next_slot <= bucket_.recorded_next_slot) return;
  environment_.report_violation(
      "the reply to transaction={} acknowledges slot={}, which `lease` does not record",
      transaction.index, next_slot - 1);
}

void IsolationChecker::check_refusal(const TransactionRecord& transaction) {
  if (!transaction.is_refused || !transaction.commit_lsn) return;
  environment_.report_violation("transaction={} was refused, but has committed at lsn={}",
                                transaction.index, *transaction.commit_lsn);
}

void IsolationChecker::check_empty_commit(const TransactionRecord& transaction, Lsn server_lsn) {
  if (transaction.locked_keys.none()) return;
  environment_.count_event("empty_commits");
  // It has no effect in the model, so only the locked rows must be current.
  const Execution commit{{StatementKind::kLockTable}, {}, transaction.min_lsn};
  TransactionRecord unpinned = transaction;
  unpinned.mode = TransactionMode::kReadCommitted;
  const std::vector<Lsn> positions =
      find_read_positions(unpinned, transaction.executions.size(), commit, server_lsn);
  if (!positions.empty()) check_lease_record(transaction, transaction.locked_keys, positions[0]);
}

void IsolationChecker::check_commit_order(const TransactionRecord& transaction) {
  for (std::size_t table_index = 0; table_index < kTableCount; ++table_index) {
    if (!changes_table(transaction, table_index) ||
        commit_times_[table_index] <= transaction.commit_time)
      continue;
    environment_.report_violation("a later COMMIT on {} has overtaken that of transaction={}",
                                  format_table_name(table_index), transaction.index);
  }
}

void IsolationChecker::check_commit_reply(TransactionRecord& transaction, const Status& status,
                                          Lsn server_lsn) {
  if (!status) {
    transaction.is_refused = status.error().code != ErrorCode::kCommitOutcomeUnknown;
    return check_refusal(transaction);
  }
  for (std::size_t index = 0; index < transaction.executions.size(); ++index) {
    const Execution& execution = transaction.executions[index];
    if (execution.result.changed_row_count > 0 && !transaction.is_proposed)
      environment_.report_violation("the changes of transaction={} are lost", transaction.index);
    if (execution.is_protected() || execution.statement.kind <= StatementKind::kSelectForUpdate)
      continue;
    // A retry takes a write without effect as the acknowledgment of its earlier attempt.
    const std::vector<Lsn> positions =
        find_read_positions(transaction, index, execution, server_lsn);
    if (positions.empty()) continue;
    check_lease_record(transaction, execution.statement.get_keys(), positions[0]);
    if (execution.statement.kind != StatementKind::kCreateTableIfAbsent) continue;
    environment_.count_event("checked_conditional_creations");
    const Position& position = positions_[positions[0].value];
    check_recorded_slot(transaction, position.creation_next_slots[execution.statement.table_index]);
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
  check_lease_record(transaction, KeySet().set(), *transaction.commit_lsn);
}

void IsolationChecker::record_proposal(TransactionId id,
                                       std::span<const std::int32_t> process_ids) {
  for (const std::int32_t process_id : process_ids) {
    // The proposals that create the user and the tables have no record.
    if (process_id == 0) continue;
    if (process_id != process_ids[0]) environment_.count_event("shared_commits");
    TransactionRecord& transaction = transactions_.at(static_cast<std::size_t>(process_id - 1));
    transaction.is_proposed = true;
    proposals_.emplace(id, &transaction);
  }
}

const DatabaseState& IsolationChecker::apply_commit(TransactionId id, SlotIndex slot) {
  environment_.count_event("commits");
  Position position = positions_.back();
  auto commit_times = commit_times_;
  for (auto [proposal, end] = proposals_.equal_range(id); proposal != end; ++proposal) {
    TransactionRecord& transaction = *proposal->second;
    transaction.commit_lsn = get_last_lsn().get_next();
    check_refusal(transaction);
    check_commit_order(transaction);
    record_handovers(transaction, *transaction.commit_lsn);
    if (!replay_protected(transaction.executions, position.state)) {
      environment_.report_violation(
          "the replies to transaction={} differ from a serial execution at lsn={}",
          transaction.index, *transaction.commit_lsn);
    }
    for (const Execution& execution : transaction.executions) {
      if (execution.statement.kind == StatementKind::kRecreateTable)
        position.creation_next_slots[execution.statement.table_index] = slot + 1;
    }
    for (std::size_t index = 0; index < kTableCount; ++index) {
      if (changes_table(transaction, index))
        commit_times[index] = std::max(commit_times[index], transaction.commit_time);
    }
  }
  commit_times_ = commit_times;
  for (std::size_t index = 0; index < position.next_slots.size(); ++index) {
    const auto select_key = [&](const Position& source) {
      return select_rows(source.state[index / kKeyCount],
                         static_cast<std::int64_t>(index % kKeyCount));
    };
    if (select_key(position) != select_key(positions_.back()))
      position.next_slots[index] = slot + 1;
  }
  return positions_.emplace_back(std::move(position)).state;
}

}  // namespace fenceline::transaction_simulator
