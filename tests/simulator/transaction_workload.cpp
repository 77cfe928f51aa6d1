#include "simulator/transaction_workload.h"

#include <ranges>

namespace fenceline::simulator {
namespace {

constexpr std::size_t kTableNameCount = 4;
constexpr int kMaxUploadAttemptCount = 3;

}  // namespace

void TransactionWorkload::start_transaction(Script script) {
  if (!server_.is_primary()) return;
  CommitPipeline& pipeline = server_.get_node().get_term()->pipeline;
  if (last_id_.epoch != pipeline.get_epoch()) last_id_ = {pipeline.get_epoch()};
  pipeline.open_transaction(++last_id_.sequence, server_.get_snapshot()->lsn);
  // Transactions are therefore proposed out of sequence.
  const bool is_delayed = environment_.scheduler.draw_chance(0.2);
  server_.post_event(
      is_delayed ? environment_.scheduler.draw_duration(500ms) : Duration(),
      [this, id = last_id_, script = std::move(script)] { write_changes(id, script); });
}

TableStates TransactionWorkload::choose_tables() {
  TableStates tables;
  for (std::size_t count = 1 + environment_.scheduler.draw_index(3); count > 0; --count) {
    tables[fmt::format("t{}", environment_.scheduler.draw_index(kTableNameCount))];
  }
  for (const TableEntry& entry : server_.get_snapshot()->entries | std::views::values) {
    if (tables.contains(entry.name.name)) tables[entry.name.name] = entry;
  }
  for (const TransactionPointer& transaction : pending_) {
    for (const auto& [name, result] : transaction->change.results) {
      if (!tables.contains(name)) continue;
      tables[name] = result;
      // A name stays locked until the drop of its table is decided.
      if (!result) tables.erase(name);
    }
  }
  return tables;
}

void TransactionWorkload::write_changes(TransactionId id, const Script& script) {
  ChangeBuilder builder(environment_, id);
  script ? script(builder) : builder.change_randomly(choose_tables());
  const auto transaction = std::make_shared<Transaction>(id, builder.take_change());
  const std::vector<const ModelObject*>& objects = transaction->change.new_objects;
  transaction->running_upload_count = objects.size();
  const bool is_slow = environment_.scheduler.draw_chance(environment_.faults.slow_upload_rate);
  for (const ModelObject* object : objects) {
    const bool is_delayed = is_slow && object == objects.back();
    server_.post_event(is_delayed ? environment_.scenario.slow_upload_duration : Duration(),
                       [=, this] { upload_object(transaction, object, 1); });
  }
  CommitPipeline* pipeline = server_.find_pipeline(id.epoch);
  if (pipeline == nullptr || transaction->change.results.empty() ||
      (!script && environment_.scheduler.draw_chance(0.1))) {
    environment_.count_event("rollbacks");
    transaction->is_decided = true;
    return release_if_finished(*transaction);
  }
  pending_.push_back(transaction);
  CommitProposal proposal = transaction->change.proposal;
  proposal.on_decision = std::bind_front(&TransactionWorkload::handle_decision, this, transaction);
  pipeline->propose_commit(std::move(proposal));
  if (objects.empty() || !behavior_.waits_for_uploads()) report_uploads(*transaction, {});
}

void TransactionWorkload::upload_object(const TransactionPointer& transaction,
                                        const ModelObject* object, int attempt_count) {
  const auto handle_result = [=, this](const EffectResult& result) {
    if (!result && attempt_count < kMaxUploadAttemptCount) {
      return upload_object(transaction, object, attempt_count + 1);
    }
    --transaction->running_upload_count;
    if (!result) {
      report_uploads(*transaction, std::unexpected(result.error()));
    } else if (transaction->running_upload_count == 0) {
      // Ignored after a failure.
      report_uploads(*transaction, {});
    }
    release_if_finished(*transaction);
  };
  server_.send_request(WriteEffect{object->key, object->stored.bytes}, handle_result);
}

void TransactionWorkload::report_uploads(const Transaction& transaction, const Status& status) {
  if (CommitPipeline* pipeline = server_.find_pipeline(transaction.id.epoch)) {
    pipeline->finish_uploads(transaction.id.sequence, status);
  }
}

void TransactionWorkload::handle_decision(const TransactionPointer& transaction,
                                          const Result<Lsn>& result) {
  pending_.remove(transaction);
  // No client learns of the decisions that the destruction of a crashed process makes.
  if (!server_.is_running()) return;
  environment_.checker.check_decision(transaction->id, result);
  if (result) environment_.staleness_checker.record_acknowledgment(*result, server_.get_address());
  const bool is_unknown = !result && result.error().code == ErrorCode::kCommitOutcomeUnknown;
  const std::string_view outcome = result ? "commits" : is_unknown ? "unknown_outcomes" : "aborts";
  environment_.count_event(outcome);
  environment_.trace_event("{} counts epoch={} sequence={} among the {}", server_.get_name(),
                           transaction->id.epoch, transaction->id.sequence, outcome);
  server_.post_event({}, [=, this] {
    transaction->is_decided = true;
    release_if_finished(*transaction);
  });
}

void TransactionWorkload::release_if_finished(const Transaction& transaction) {
  if (!transaction.is_decided || transaction.running_upload_count > 0) return;
  if (CommitPipeline* pipeline = server_.find_pipeline(transaction.id.epoch)) {
    pipeline->close_transaction(transaction.id.sequence, !transaction.change.new_objects.empty());
  }
}

}  // namespace fenceline::simulator
