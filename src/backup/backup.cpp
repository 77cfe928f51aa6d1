#include "backup/backup.h"

#include <spdlog/spdlog.h>

#include "backup/backup_collection.h"
#include "backup/retained_roots.h"
#include "history/history_reader.h"
#include "maintenance/stored_log.h"

namespace fenceline {
namespace {

constexpr Duration kMinSweepRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxSweepRetryDelay = std::chrono::hours(1);

}  // namespace

Task<Status> Backup::run_pass() {
  const TimePoint start_time = Clock::now();
  const Status status = co_await copy_present_position();
  if (log_ && log_->get_state() != nullptr) status_.lsn = log_->get_state()->lsn;
  if (status) {
    status_.confirmation_time = start_time;
    status_.is_blocked = false;
    damage_messages_.clear();
  } else {
    log_.reset();
    if (!status_.is_blocked && status_.source_lsn > Lsn() && is_object_damage(status.error()))
      status_.is_blocked = !damage_messages_.insert(status.error().message).second;
  }
  co_return status;
}

Task<Result<proto::Lease>> Backup::read_source_lease() {
  CO_ASSIGN_OR_RETURN(const ObjectContent content,
                      co_await read_if_present(source_, std::string(kLeaseKey)));
  if (content.entity_tag.empty())
    co_return make_error(ErrorCode::kNotFound, "--store holds no database: it lacks `lease`");
  CO_ASSIGN_OR_RETURN(proto::Lease lease, decode_log_object<proto::Lease>(content.bytes));
  if (lease.format_version() != kFormatVersion) {
    co_return make_error(ErrorCode::kUnsupportedFormatVersion,
                         "--store does not have format_version={}; upgrade {} first",
                         kFormatVersion,
                         lease.format_version() < kFormatVersion ? "the database" : "this program");
  }
  if (!lease.is_backup()) co_return lease;
  if (!source_end_ || Clock::now() >= source_listing_time_) {
    CO_ASSIGN_OR_RETURN(source_end_, co_await find_last_log_end(source_, source_,
                                                                IncarnationId{lease.incarnation()},
                                                                source_listing_time_));
    source_listing_time_ = make_deadline(options_.listing_delay);
  }
  lease.set_next_slot(std::max(lease.next_slot(), source_end_->next_slot()));
  co_return lease;
}

Task<Status> Backup::record_confirmation() {
  // The source can have lost slots that it has confirmed.
  if (!confirmation_ || log_.value().get_state()->next_slot < confirmation_->next_slot)
    co_return Status();
  co_return co_await target_confirmations_.write_confirmation(*confirmation_,
                                                              log_.value().get_incarnation());
}

Task<> Backup::read_source_confirmation(IncarnationId incarnation) {
  // The commits are copied without it.
  const auto confirmation = co_await source_confirmations_.find_new_confirmation(incarnation);
  if (confirmation && *confirmation) confirmation_ = *confirmation;
}

Task<Status> Backup::copy_present_position() {
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(proto::Lease lease, co_await read_source_lease());
  const bool is_opening = !log_ || log_->get_incarnation().value != lease.incarnation();
  if (is_opening) {
    CO_ASSIGN_OR_RETURN(log_, co_await BackupLog::open_log(target_, lease));
    complete_listing_time_ = make_deadline(options_.listing_delay);
  }
  if (is_opening && log_->get_pointer().next_slot() > 0) {
    // Another run can have advanced the target beyond the first read.
    CO_ASSIGN_OR_RETURN(lease, co_await read_source_lease());
    if (log_->get_incarnation().value != lease.incarnation())
      co_return make_error(ErrorCode::kUnavailable, "--store has got another incarnation");
  }
  const LogState* base = log_->get_state();
  if (base != nullptr) orphan_sweeper_.handle_position(*base);
  if (lease.is_backup()) co_await read_source_confirmation(log_->get_incarnation());
  const bool may_have_other_history = is_opening || lease.holder_id() != compared_holder_id_;
  if (may_have_other_history || base->next_slot != lease.next_slot() || lease.is_backup()) {
    const SlotIndex slot_limit = log_->get_pointer().next_slot() + options_.checkpoint_interval;
    CO_ASSIGN_OR_RETURN(FetchedLog source_log,
                        co_await fetch_log(source_, lease, base, slot_limit));
    // Otherwise the checksum chain of the new slots, or `copy_position`, compares the histories.
    if (may_have_other_history && source_log.continues_base && source_log.slots.empty())
      CO_RETURN_IF_ERROR(co_await log_->check_same_history(source_, lease));
    CO_RETURN_IF_ERROR(co_await copy_position(std::move(source_log)));
    compared_holder_id_ = lease.holder_id();
  }
  if (!lease.is_backup()) confirmation_ = {log_->get_state()->next_slot, start_time};
  orphan_sweeper_.handle_position(*log_->get_state());
  if (is_opening) CO_RETURN_IF_ERROR(co_await log_->record_log_end());
  if (base != nullptr && !has_completed_fences_)
    CO_RETURN_IF_ERROR(co_await log_->complete_fences(source_));
  has_completed_fences_ = true;
  if (const Status status = co_await copy_returned_objects(); !status) {
    returned_objects_.reset_search();
    co_return status;
  }
  status_.held_garbage_ordinal = log_->get_state()->garbage.get_end_ordinal();
  if (log_->get_pointer().needs_sweep() && !sweep_time_) sweep_time_ = complete_listing_time_;
  co_return Status();
}

Task<Status> Backup::copy_position(FetchedLog source_log) {
  const LogState& state = source_log.state;
  const LogState* base = log_->get_state();
  if (state.lsn == Lsn()) co_return make_error(ErrorCode::kNotFound, "--store has no commit yet");
  if (!source_log.continues_base)
    CO_RETURN_IF_ERROR(co_await log_->check_continuation(source_, state));
  if (base != nullptr && base->next_slot == state.next_slot) co_return Status();
  status_.source_lsn = state.lsn;
  const std::uint64_t first_new_ordinal =
      (base != nullptr ? *base : state).garbage.get_end_ordinal();
  status_.held_garbage_ordinal = first_new_ordinal;

  ObjectCopier copier(source_, target_, base, *state.history.lost_objects, options_.get_executor,
                      status_.counts);
  const RootVisitor copy_trees = std::bind_front(&ObjectCopier::copy_trees, &copier);
  CO_ASSIGN_OR_RETURN(auto garbage_trees,
                      co_await visit_retained_roots(source_, state, base, copy_trees));
  if (source_log.continues_base) {
    // A replica of the backup passes these positions. It answers 40001 for a collected version.
    const Status status = co_await copier.copy_trees(source_log.committed_versions);
    if (!status && status.error().code != ErrorCode::kNotFound) co_return status;
  }
  for (const Garbage& garbage : list_queued_garbage(state.garbage, first_new_ordinal, UINT64_MAX)) {
    if (garbage.is_recursive) garbage_trees.push_back(garbage.object);
  }
  CO_ASSIGN_OR_RETURN(const bool has_garbage_trees,
                      co_await copier.copy_garbage_metadata(std::move(garbage_trees)));

  const std::uint64_t collected_count = state.garbage.get_first_ordinal();
  bool has_missed_garbage = !log_->was_empty();
  if (base != nullptr) {
    const Status deletion =
        co_await delete_garbage(target_, list_queued_garbage(base->garbage, 0, collected_count));
    // A target that refuses deletions must still get the commits.
    if (!deletion && !log_->get_pointer().needs_sweep())
      spdlog::warn("cannot delete garbage from the backup: {}", deletion.error().message);
    has_missed_garbage = !deletion || !has_garbage_trees || collected_count > first_new_ordinal;
  }
  if (has_missed_garbage) complete_listing_time_ = make_deadline(options_.listing_delay);
  const bool was_sweep_needed = log_->get_pointer().needs_sweep();
  if (source_log.continues_base && (was_sweep_needed || !has_missed_garbage))
    co_return co_await log_->append_slots(std::move(source_log));
  co_return co_await log_->write_checkpoint(source_, std::move(source_log.state),
                                            was_sweep_needed || has_missed_garbage);
}

Task<Status> Backup::copy_returned_objects() {
  const LogState& state = *log_.value().get_state();
  CO_ASSIGN_OR_RETURN(auto objects, co_await returned_objects_.find_objects(state));
  ObjectCopier copier(source_, target_, nullptr, *state.history.lost_objects, options_.get_executor,
                      status_.counts);
  const Status status = co_await copier.copy_trees(std::move(objects));
  if (status || !is_object_damage(status.error())) co_return status;
  // The backup is as complete as it was.
  spdlog::warn("cannot copy an object that the source has got back: {}", status.error().message);
  co_return Status();
}

Task<LogState> Backup::fetch_target_state() const {
  while (!log_ || log_->get_state() == nullptr) co_await sleep_for(kMinSweepRetryDelay);
  co_return *log_->get_state();
}

std::optional<TimePoint> Backup::get_sweep_time() const {
  return log_ && log_->get_pointer().needs_sweep() ? sweep_time_ : std::nullopt;
}

Task<Status> Backup::run_sweep() {
  const bool is_listing_complete = Clock::now() >= complete_listing_time_;
  Status status = co_await sweep_backup(source_, target_, *log_.value().get_state());
  if (status && is_listing_complete) status = co_await log_->record_sweep();
  if (status) {
    sweep_retry_delay_ = {};
    sweep_time_.reset();
    co_return status;
  }
  sweep_retry_delay_ = std::clamp(2 * sweep_retry_delay_, kMinSweepRetryDelay, kMaxSweepRetryDelay);
  sweep_time_ = make_deadline(sweep_retry_delay_);
  log_.reset();
  co_return status;
}

}  // namespace fenceline
