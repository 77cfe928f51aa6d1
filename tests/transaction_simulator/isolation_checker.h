#pragma once

#include <deque>

#include "log/log_state.h"
#include "transaction_simulator/statement.h"
#include "transaction_simulator/store.h"

namespace fenceline::transaction_simulator {

struct Execution {
  Statement statement;
  StatementResult result;
};

enum class TransactionMode : std::uint8_t { kImplicit, kReadCommitted, kRepeatableRead };

/// What one client has sent and received in one transaction, and its fate in the log.
struct TransactionRecord {
  void define_savepoint() { savepoint = {executions.size(), locked_tables.any()}; }
  void roll_back_to_savepoint();

  std::size_t index = 0;
  std::size_t server_index = 0;
  TransactionMode mode = TransactionMode::kImplicit;
  /// The lowest position that its current statement may read.
  Lsn min_lsn;
  /// The successful statements that are not rolled back.
  std::vector<Execution> executions;
  struct {
    std::size_t execution_count = 0;
    bool keeps_locks = false;
  } savepoint;
  /// The locks that the client knows it holds, and the proposals of their previous holders.
  TableSet locked_tables;
  std::vector<const TransactionRecord*> previous_holders;

  bool is_proposed = false;
  std::optional<Lsn> commit_lsn;
  bool is_acknowledged = false;
  /// Whether the client was told that the transaction has not committed.
  bool is_refused = false;
};

/// Compares each reply with the model, whose states result from executing the committed
/// transactions one after the other in the order of the log. `server_lsn` is the position of the
/// transaction's server at the time of a call.
class IsolationChecker {
 public:
  IsolationChecker(Environment& environment, const Bucket& bucket)
      : environment_(environment), bucket_(bucket) {}

  TransactionRecord& begin_transaction(std::size_t server_index, TransactionMode mode);
  /// Precedes each statement that takes a snapshot, and the commit.
  void require_latest_state(TransactionRecord& transaction, Lsn server_lsn) const {
    transaction.min_lsn = std::max(acknowledged_lsn_, server_lsn);
  }
  void check_statement(TransactionRecord& transaction, const Execution& execution, Lsn server_lsn);
  void check_commit_reply(TransactionRecord& transaction, const Status& status, Lsn server_lsn);

  /// A client does not know its transaction's ID, so it calls the first directly before a proposal.
  void announce_proposal(TransactionRecord& transaction) { proposer_ = &transaction; }
  void record_proposal(TransactionId id);
  /// Adds the next commit of the log, and returns the expected state after it.
  const DatabaseState& apply_commit(TransactionId id, SlotIndex slot);
  Lsn get_last_lsn() const { return Lsn{positions_.size() - 1}; }

  /// Checks what depends on outcomes that were not known at the time of a reply.
  void check_lock_order();

 private:
  struct Position {
    DatabaseState state;
    /// For each table, the successor of the slot that last changed its rows.
    std::array<SlotIndex, kTableCount> next_slots{};
  };

  /// `transaction` has read or committed at `lsn`, with a lock that `holder` had before.
  struct LockHandover {
    const TransactionRecord* holder;
    const TransactionRecord* transaction;
    Lsn lsn;
  };

  /// Returns the last position that explains the results of `executions`, or reports a violation.
  std::optional<Lsn> find_read_position(const TransactionRecord& transaction,
                                        std::span<const Execution> executions, Lsn server_lsn);
  /// An acknowledgment of the rows of `tables` at `lsn` requires that `lease` records them.
  void check_lease_record(const TransactionRecord& transaction, TableSet tables, Lsn lsn);
  void check_empty_commit(const TransactionRecord& transaction, Lsn server_lsn);
  void check_refusal(const TransactionRecord& transaction);
  void record_locks(TransactionRecord& transaction, TableSet tables);
  void record_handovers(const TransactionRecord& transaction, Lsn lsn);

  Environment& environment_;
  const Bucket& bucket_;
  std::deque<TransactionRecord> transactions_;
  TransactionRecord* proposer_ = nullptr;
  std::map<TransactionId, TransactionRecord*> proposals_;
  /// By LSN.
  std::vector<Position> positions_{Position()};
  Lsn acknowledged_lsn_;
  std::vector<LockHandover> handovers_;
};

}  // namespace fenceline::transaction_simulator
