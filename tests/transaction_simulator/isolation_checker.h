#pragma once

#include <deque>
#include <map>

#include "log/log_state.h"
#include "transaction_simulator/statement.h"
#include "transaction_simulator/store.h"

namespace fenceline::transaction_simulator {

struct Execution {
  /// The keys that the client then knows to be locked.
  KeySet get_locked_keys() const;
  /// Whether the result holds until the transaction ends.
  bool is_protected() const { return result.changed_row_count > 0 || get_locked_keys().any(); }

  Statement statement;
  StatementResult result;
  /// The lowest position that it may have read.
  Lsn min_lsn;
};

enum class TransactionMode : std::uint8_t { kImplicit, kReadCommitted, kRepeatableRead };

/// What one client has sent and received in one transaction, and its fate in the log.
struct TransactionRecord {
  void define_savepoint() { savepoint = {executions.size(), previous_holders.size(), locked_keys}; }
  std::int32_t get_process_id() const { return static_cast<std::int32_t>(index + 1); }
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
    std::size_t holder_count = 0;
    KeySet locked_keys;
  } savepoint;
  /// The locks that the client knows it holds, and the proposals of their previous holders.
  KeySet locked_keys;
  std::vector<const TransactionRecord*> previous_holders;

  /// When the server received its COMMIT.
  TimePoint commit_time;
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

  void record_proposal(TransactionId id, std::span<const std::int32_t> process_ids);
  /// Adds the next commit of the log, and returns the expected state after it.
  const DatabaseState& apply_commit(TransactionId id, SlotIndex slot);
  Lsn get_last_lsn() const { return Lsn{positions_.size() - 1}; }

  /// Checks what depends on outcomes that were not known at the time of a reply.
  void check_lock_order();

 private:
  struct Position {
    DatabaseState state;
    /// For each key, the successor of the slot that last changed its rows.
    std::array<SlotIndex, KeySet().size()> next_slots{};
    /// For each table, the successor of the slot that last created it.
    std::array<SlotIndex, kTableCount> creation_next_slots{};
  };

  /// `transaction` has read or committed at `lsn`, with a lock that `holder` had before.
  struct LockHandover {
    const TransactionRecord* holder;
    const TransactionRecord* transaction;
    Lsn lsn;
  };

  /// Returns the positions that explain `execution` after the first `earlier_count` ones of
  /// `transaction`, in order. Reports a violation if there is none.
  std::vector<Lsn> find_read_positions(const TransactionRecord& transaction,
                                       std::size_t earlier_count, const Execution& execution,
                                       Lsn server_lsn);
  /// An acknowledgment of the rows of `keys` at `lsn` requires that `lease` records them.
  void check_lease_record(const TransactionRecord& transaction, KeySet keys, Lsn lsn);
  void check_recorded_slot(const TransactionRecord& transaction, SlotIndex next_slot);
  void check_empty_commit(const TransactionRecord& transaction, Lsn server_lsn);
  void check_commit_order(const TransactionRecord& transaction);
  void check_refusal(const TransactionRecord& transaction);
  void record_locks(TransactionRecord& transaction, KeySet keys);
  void record_handovers(const TransactionRecord& transaction, Lsn lsn);

  Environment& environment_;
  const Bucket& bucket_;
  std::deque<TransactionRecord> transactions_;
  /// For each table, the latest `commit_time` of the changes up to the last position.
  std::array<TimePoint, kTableCount> commit_times_{};
  std::multimap<TransactionId, TransactionRecord*> proposals_;
  /// By LSN.
  std::vector<Position> positions_{Position()};
  Lsn acknowledged_lsn_;
  std::vector<LockHandover> handovers_;
};

}  // namespace fenceline::transaction_simulator
