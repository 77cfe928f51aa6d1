#include "replication/commit_pipeline.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/assertion.h"
#include "common/checksum.h"
#include "log/history_format.pb.h"

namespace fenceline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr std::string_view kLostLeaseCause = "this server is no longer the primary";

void decide(CommitProposal& proposal, const Result<Lsn>& result) {
  if (const auto on_decision = std::exchange(proposal.on_decision, nullptr)) on_decision(result);
}

std::unexpected<Error> make_abort_error(std::string_view cause) {
  return make_error(ErrorCode::kSerializationFailure,
                    "the transaction was not committed: {}; retry it", cause);
}

std::unexpected<Error> make_unknown_outcome_error(std::string_view cause) {
  return make_error(ErrorCode::kCommitOutcomeUnknown,
                    "the transaction may or may not have committed: {}; check before you retry",
                    cause);
}

proto::LogRecord& add_record(proto::LogSlot& slot, proto::LogRecord::Type type,
                             const CommitProposal& proposal) {
  proto::LogRecord& record = *slot.add_records();
  record.set_type(type);
  record.set_transaction_sequence(proposal.sequence);
  for (const TableChange& change : proposal.changes) encode_change(change, *record.add_changes());
  return record;
}

template <typename Message>
Message parse_proposed_message(const std::string& bytes) {
  Message message;
  FENCELINE_ASSERT(message.ParseFromString(bytes));
  return message;
}

bool is_history_update(const CommitProposal& proposal) { return !proposal.history_update.empty(); }

Status check_history(const HistoryState& history, const CommitProposal& proposal) {
  if (is_history_update(proposal)) {
    return history.check_update(
        parse_proposed_message<proto::HistoryUpdate>(proposal.history_update));
  }
  return history.check_commit(
      parse_proposed_message<proto::CommitDescription>(proposal.description));
}

void add_commit_record(proto::LogSlot& slot, const CommitProposal& proposal, absl::Time time,
                       bool enters_history) {
  proto::LogRecord& record = add_record(slot, proto::LogRecord::COMMIT, proposal);
  if (is_history_update(proposal)) {
    record.set_type(proto::LogRecord::HISTORY);
    record.set_history_update(proposal.history_update);
  } else {
    record.set_time(absl::ToUnixMicros(time));
    if (enters_history) {
      record.set_description(proposal.description);
    } else {
      add_table_links(parse_proposed_message<proto::CommitDescription>(proposal.description),
                      record);
    }
  }
  for (const Garbage& garbage : proposal.garbage) {
    proto::Garbage& message = *record.add_garbage();
    encode_reference(garbage.object, *message.mutable_object());
    message.set_is_recursive(garbage.is_recursive);
  }
}

}  // namespace

CommitPipeline::CommitPipeline(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
                               LeaseKeeper& lease, SlotPublisher& publisher)
    : effects_(queue),
      options_(options),
      log_(log),
      lease_(lease),
      publisher_(publisher),
      epoch_(log.get_state().get_epoch()),
      last_outcome_time_(effects_.get_time()) {
  FENCELINE_ASSERT(epoch_ > Epoch() && log.get_state().pending_intents.empty());
  poll();
}

CommitPipeline::~CommitPipeline() { fail_transactions(); }

bool CommitPipeline::is_superseded() const {
  return is_fenced_ || lease_.get_epoch() != epoch_ || log_.get_state().get_epoch() != epoch_;
}

void CommitPipeline::open_transaction(std::uint64_t sequence, Lsn begin_lsn) {
  FENCELINE_ASSERT(sequence >= next_sequence_);
  FENCELINE_ASSERT(begin_lsn <= log_.get_state().lsn);
  open_transactions_.try_emplace(sequence, begin_lsn);
  next_sequence_ = sequence + 1;
}

void CommitPipeline::close_transaction(std::uint64_t sequence, bool has_objects) {
  const auto open = open_transactions_.find(sequence);
  if (open == open_transactions_.end()) return;
  FENCELINE_ASSERT(!open->second.is_closed);
  open->second.is_closed = true;
  if (open->second.is_proposed) return;
  if (!has_objects) return void(open_transactions_.erase(open));
  abandoned_sequences_.push_back(sequence);
  write_next_slot();
}

void CommitPipeline::propose_commit(CommitProposal proposal) {
  FENCELINE_ASSERT(proposal.on_decision != nullptr);
  FENCELINE_ASSERT(!open_transactions_.at(proposal.sequence).is_proposed);
  open_transactions_.at(proposal.sequence).is_proposed = true;
  pending_.push_back({std::move(proposal), effects_.get_time() + options_.commit_timeout});
  const bool is_update = is_history_update(pending_.back().proposal);
  pending_.back().depends_on_history =
      is_update || has_restore(parse_proposed_message<proto::CommitDescription>(
                       pending_.back().proposal.description));
  if (const GarbageQueue& garbage = log_.get_state().garbage;
      !is_update && garbage.get_byte_count() + log_.get_state().history.recent_byte_count >=
                        options_.max_garbage_queue_size) {
    reject_proposal(pending_.back(),
                    make_error(ErrorCode::kProgramLimitExceeded,
                               "the transaction was not committed: the garbage of {} transactions "
                               "awaits collection, and its list has reached the limit of {} bytes; "
                               "commit less often, lower --retention, or look for failed deletions "
                               "in the primary's log",
                               garbage.size(), options_.max_garbage_queue_size));
  } else if (rejects_proposals_) {
    reject_proposal(
        pending_.back(),
        make_error(ErrorCode::kSerializationFailure,
                   "the transaction was not committed: the server is shutting down; retry it"));
  }
  write_next_slot();
}

void CommitPipeline::finish_uploads(std::uint64_t sequence, const Status& status) {
  for (Pending& pending : pending_) {
    if (pending.proposal.sequence == sequence && !pending.upload_status)
      pending.upload_status = status;
  }
  write_next_slot();
}

bool CommitPipeline::expire_proposals() {
  rejects_proposals_ = true;
  for (Pending& pending : pending_) pending.deadline = effects_.get_time();
  return !pending_.empty();
}

void CommitPipeline::record_collection(std::uint64_t batch_count,
                                       const std::vector<proto::GarbageBatch>& deferred_batches,
                                       std::function<void()> on_durable) {
  FENCELINE_ASSERT(batch_count > 0 && !collection_ && !on_collection_durable_);
  FENCELINE_ASSERT(is_superseded() || batch_count <= log_.get_state().garbage.size());
  proto::LogRecord& record = collection_.emplace();
  record.set_type(proto::LogRecord::COLLECTED);
  record.set_collected_count(batch_count);
  record.mutable_deferred_batches()->Add(deferred_batches.begin(), deferred_batches.end());
  on_collection_durable_ = std::move(on_durable);
  write_next_slot();
}

void CommitPipeline::reject_proposal(Pending& pending, const std::unexpected<Error>& error) {
  pending.upload_status = error;
  decide(pending.proposal, error);
}

void CommitPipeline::report_unknown_outcome(Pending& pending, std::string_view cause) {
  lease_.record_unknown_write(write_index_);
  decide(pending.proposal, make_unknown_outcome_error(cause));
}

/// Enforces the commit timeout, and resumes appending after a late renewal of the lease.
void CommitPipeline::poll() {
  for (Pending& pending : pending_) {
    if (effects_.get_time() < pending.deadline) continue;
    if (pending.lsn) {
      report_unknown_outcome(pending, "the store did not confirm its log slot");
    } else {
      reject_proposal(pending, make_abort_error("the commit timeout expired"));
    }
  }
  write_next_slot();
  effects_.start_timer(kPollInterval, [this] { poll(); });
}

void CommitPipeline::write_next_slot() {
  if (is_writing() || effects_.get_time() >= get_expiry() || lease_.has_contested_slot()) return;
  FENCELINE_ASSERT(log_.get_state().get_epoch() == epoch_ && lease_.get_epoch() == epoch_);
  proto::LogSlot slot = log_.get_state().start_slot(epoch_, options_.writer_id);
  if (const auto range = lease_.get_clock().find_ambiguous_range(log_.get_state())) {
    proto::LogRecord& record = *slot.add_records();
    record.set_type(proto::LogRecord::CLOCK_STEP);
    encode_time_range(*range, *record.mutable_ambiguous_times());
  }
  add_transaction_records(slot);
  for (const std::uint64_t sequence : std::exchange(abandoned_sequences_, {})) {
    add_record(slot, proto::LogRecord::ABANDON, {sequence});
    open_transactions_.erase(sequence);
  }
  if (auto record = std::exchange(collection_, {})) *slot.add_records() = *std::move(record);
  if (slot.records_size() == 0) return;
  slot.set_lowest_open_sequence(open_transactions_.empty() ? next_sequence_
                                                           : open_transactions_.begin()->first);
  FENCELINE_ASSERT(slot.lowest_open_sequence() >=
                   log_.get_state().epochs.at(epoch_).lowest_open_sequence);
  write_time_ = effects_.get_time();
  write_index_ = slot.index();
  const SharedBytes bytes = encode_log_object(slot);
  write_slot(effects_, slot, bytes, get_expiry(),
             std::bind_front(&CommitPipeline::handle_outcome, this, slot.index(), bytes));
  if (bytes.size() >= options_.min_early_slot_size) publisher_.publish_unconfirmed_slot(bytes);
  publish_objects();
}

/// Their transfer overlaps the slot's write, so it does not delay the commits in that slot.
void CommitPipeline::publish_objects() {
  std::vector<StoredObject> objects;
  std::vector<TableChange> changes;
  for (Pending& pending : pending_) {
    if (pending.proposal.streamed_objects.empty()) continue;
    std::ranges::copy(pending.proposal.changes, std::back_inserter(changes));
    std::ranges::move(std::exchange(pending.proposal.streamed_objects, {}),
                      std::back_inserter(objects));
  }
  if (!objects.empty()) publisher_.publish_objects(objects, changes);
}

void CommitPipeline::add_transaction_records(proto::LogSlot& slot) {
  // The versions after the commits added so far, and the tables of earlier undecided proposals.
  std::map<TableId, std::optional<ObjectReference>> versions;
  std::set<TableId> blocked_tables;
  const auto is_blocked = [&](const TableChange& change) {
    return blocked_tables.contains(change.id);
  };
  const auto has_current_base = [&](const TableChange& change) {
    return versions.try_emplace(change.id, log_.get_state().find_version(change.id))
               .first->second == change.base_version;
  };
  Lsn lsn = log_.get_state().lsn;
  CommitClock& clock = lease_.get_clock();
  absl::Time commit_time =
      log_.get_state().history.find_last_commit_time(lsn).value_or(absl::UnixEpoch());
  // A slot has one record that depends on the history, which the applied state can thus validate.
  bool has_history_dependent = false;
  bool has_restore_record = false;
  // It must not follow a commit that skips the history either, since that advances the horizon.
  const bool skips_history = options_.history_retention == Duration() &&
                             !log_.get_state().history.is_active(log_.get_state().lsn);
  for (Pending& pending : pending_) {
    CommitProposal& proposal = pending.proposal;
    FENCELINE_ASSERT(pending.phase != Phase::kDecisionSent && !pending.lsn);
    FENCELINE_ASSERT((pending.phase == Phase::kIntentSent) ==
                     log_.get_state().pending_intents.contains(proposal.sequence));
    const bool has_failed = pending.upload_status && !*pending.upload_status;
    const bool is_update = is_history_update(proposal);
    const bool is_ready =
        (pending.phase == Phase::kIntentSent || is_update) && pending.upload_status &&
        std::ranges::none_of(proposal.changes, is_blocked) &&
        !(pending.depends_on_history &&
          (has_history_dependent || (skips_history && lsn > log_.get_state().lsn)));
    if (!has_failed && !is_ready) {
      if (is_update) continue;
      if (pending.phase == Phase::kQueued)
        add_record(slot, proto::LogRecord::INTENT, proposal)
            .set_time(absl::ToUnixMicros(clock.read_time()));
      pending.phase = Phase::kIntentSent;
      for (const TableChange& change : proposal.changes) blocked_tables.insert(change.id);
      continue;
    }
    pending.phase = Phase::kDecisionSent;
    if (has_failed) {
      add_abort_record(slot, proposal, pending.upload_status->error().message);
      continue;
    }
    if (open_transactions_.at(proposal.sequence).begin_lsn < late_commit_lsn_ ||
        !std::ranges::all_of(proposal.changes, has_current_base)) {
      add_abort_record(slot, proposal, "a concurrent change failed or timed out");
      continue;
    }
    if (pending.depends_on_history) {
      if (const Status status = check_history(log_.get_state().history, proposal); !status) {
        add_abort_record(slot, proposal, status.error().message);
        continue;
      }
      has_history_dependent = true;
      has_restore_record = !is_update;
    }
    if (!is_update) commit_time = clock.get_next_commit_time(commit_time);
    add_commit_record(slot, proposal, commit_time, !skips_history || has_restore_record);
    FENCELINE_ASSERT(proposal.on_decision != nullptr);
    open_transactions_.erase(proposal.sequence);
    pending.lsn = lsn = is_update ? lsn : lsn.get_next();
    for (const TableChange& change : proposal.changes) {
      versions[change.id] =
          change.new_entry.transform([](const auto& entry) { return entry.version; });
    }
  }
}

void CommitPipeline::add_abort_record(proto::LogSlot& slot, CommitProposal& proposal,
                                      std::string_view cause) {
  add_record(slot, proto::LogRecord::ABORT, {proposal.sequence});
  OpenTransaction& transaction = open_transactions_.at(proposal.sequence);
  FENCELINE_ASSERT(transaction.is_proposed);
  transaction.is_proposed = false;
  if (transaction.is_closed) abandoned_sequences_.push_back(proposal.sequence);
  decide(proposal, make_abort_error(cause));
}

void CommitPipeline::handle_outcome(SlotIndex index, const SharedBytes& bytes,
                                    SlotOutcome outcome) {
  FENCELINE_ASSERT(is_writing() && !is_fenced_);
  // A candidate sends a fence only after the lease has expired, to the first slot that is absent.
  const bool is_uncontested =
      lease_.is_valid_since(std::exchange(last_outcome_time_, effects_.get_time())) &&
      !is_superseded();
  write_time_.reset();
  if (outcome != SlotOutcome::kWritten) {
    is_fenced_ = true;
    if (outcome == SlotOutcome::kRejected) abort_commits(index);
    return fail_transactions();
  }
  const auto& epochs = log_.get_state().epochs;
  if (const auto successor = epochs.upper_bound(epoch_);
      successor != epochs.end() && successor->second.takeover_slot <= index) {
    return effects_.stop_protocol(
        "the bucket was restored or damaged: it no longer has the fence {}",
        format_slot_key(successor->second.takeover_slot));
  }
  log_.add_durable_slot(bytes);
  if (effects_.is_stopped()) return;
  if (is_uncontested) lease_.finalize_slots(index + 1);
  if (bytes.size() >= options_.min_early_slot_size) {
    publisher_.publish_confirmation(compute_checksum(bytes.get_view()));
  } else {
    publisher_.publish_slot(bytes);
  }
  for (Pending& pending : pending_) {
    if (!pending.lsn) continue;
    FENCELINE_ASSERT(pending.phase == Phase::kDecisionSent);
    const bool is_update = is_history_update(pending.proposal);
    FENCELINE_ASSERT(is_update || late_commit_lsn_ < *pending.lsn);
    FENCELINE_ASSERT(*pending.lsn <= log_.get_state().lsn);
    if (pending.proposal.on_decision) {
      acknowledge_commit(index, pending);
    } else if (!is_update) {
      late_commit_lsn_ = *pending.lsn;
      lease_.record_unknown_outcomes();
    }
  }
  pending_.remove_if([](const Pending& pending) { return pending.phase == Phase::kDecisionSent; });
  if (on_collection_durable_ && !collection_) std::exchange(on_collection_durable_, nullptr)();
  write_next_slot();
}

/// The listing of a copy can omit the newest slots, so only `lease` shows that the copy lacks them.
void CommitPipeline::acknowledge_commit(SlotIndex index, Pending& pending) {
  if (pending.proposal.on_durable) pending.proposal.on_durable();
  auto on_outcome = [on_decision = std::exchange(pending.proposal.on_decision, nullptr),
                     lsn = *pending.lsn, epoch = epoch_](std::optional<Epoch> recorded_epoch) {
    if (recorded_epoch == epoch) return on_decision(lsn);
    on_decision(make_unknown_outcome_error("no renewal of the lease recorded its log slot"));
  };
  lease_.wait_for_slot(index, pending.deadline, std::move(on_outcome));
  lease_.request_renewal();
}

/// An attempt that timed out can still replace the successor's fence, until that is final.
void CommitPipeline::abort_commits(SlotIndex rejected_index) {
  for (Pending& pending : pending_) {
    if (!pending.lsn || !pending.proposal.on_decision) continue;
    auto on_outcome = [on_decision = std::exchange(pending.proposal.on_decision, nullptr),
                       epoch = epoch_](std::optional<Epoch> recorded_epoch) {
      on_decision(recorded_epoch > epoch ? make_abort_error(kLostLeaseCause)
                                         : make_unknown_outcome_error(kLostLeaseCause));
    };
    lease_.wait_for_slot(rejected_index, pending.deadline, std::move(on_outcome));
  }
}

void CommitPipeline::fail_transactions() {
  for (Pending& pending : std::exchange(pending_, {})) {
    if (pending.lsn) {
      report_unknown_outcome(pending, kLostLeaseCause);
    } else {
      decide(pending.proposal, make_abort_error(kLostLeaseCause));
    }
  }
}

}  // namespace fenceline
