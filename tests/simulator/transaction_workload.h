#pragma once

#include <list>

#include "simulator/change_builder.h"
#include "simulator/server.h"

namespace fenceline::simulator {

/// The writers of one server. A transaction builds on the pending ones before it, uploads while its
/// intent is appended, and is sometimes rolled back.
class TransactionWorkload {
 public:
  using Script = std::function<void(ChangeBuilder&)>;

  TransactionWorkload(Environment& environment, const ServerBehavior& behavior, Server& server)
      : environment_(environment), behavior_(behavior), server_(server) {}

  /// Call it within an event of the server. Does nothing unless the server is the primary.
  /// With a `script`, the transaction makes that change instead of a random one, and no rollback.
  void start_transaction(Script script = {});
  bool has_pending_commit() const { return !pending_.empty(); }

 private:
  struct Transaction {
    TransactionId id;
    ModelChange change;
    std::size_t running_upload_count = 0;
    bool is_decided = false;
  };
  using TransactionPointer = std::shared_ptr<Transaction>;

  TableStates choose_tables();
  void write_changes(TransactionId id, const Script& script);
  void upload_object(const TransactionPointer& transaction, const ModelObject* object,
                     int attempt_count);
  void report_uploads(const Transaction& transaction, const Status& status);
  void handle_decision(const TransactionPointer& transaction, const Result<Lsn>& result);
  void release_if_finished(const Transaction& transaction);

  Environment& environment_;
  const ServerBehavior& behavior_;
  Server& server_;
  TransactionId last_id_;
  /// The proposals without a decision, oldest first.
  std::list<TransactionPointer> pending_;
};

}  // namespace fenceline::simulator
