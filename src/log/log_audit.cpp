#include "log/log_audit.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// Listings and the lease both omit the newest slots.
constexpr SlotIndex kLookaheadSlotCount = 4;
/// An audit needs every request to succeed, so each one is retried by itself.
constexpr int kMaxAttemptCount = 8;

/// Runs its requests concurrently. Each continuation shares the ownership of the audit.
class LogAudit : public std::enable_shared_from_this<LogAudit> {
 public:
  LogAudit(Effects& effects, LogReader& log, LogReader::Callback callback)
      : effects_(effects),
        log_(log),
        callback_(std::move(callback)),
        end_slot_(log.get_state().next_slot),
        epoch_(log.get_state().get_epoch()) {}

  void read_lookahead_slots() {
    for (SlotIndex offset = 1; offset <= kLookaheadSlotCount; ++offset)
      read_evidence(format_slot_key(end_slot_ + offset));
  }

  void read_lease() {
    send_request(ReadEffect{std::string(kLeaseKey)}, [this](const EffectResult& result) -> Status {
      if (is_absent(result)) {
        if (end_slot_ == 0) return {};
        effects_.stop_protocol(
            "the bucket lacks `lease`, so any commits after lsn={} cannot be accounted for",
            log_.get_state().lsn);
        return {};
      }
      RETURN_IF_ERROR(result);
      ASSIGN_OR_RETURN(const auto lease, decode_log_object<proto::Lease>(result->bytes));
      // An interrupted reincarnation has not yet replaced the lease of the previous incarnation.
      const bool is_replaced =
          lease.incarnation() != log_.get_state().incarnation.value && lease.epoch() < epoch_.value;
      if (!is_replaced) log_.check_lease(lease);
      return {};
    });
  }

  void list_later_keys(std::string_view prefix) {
    const std::string end_key = format_slot_key(end_slot_).replace(0, kSlotPrefix.size(), prefix);
    send_request(ListEffect{std::string(prefix), end_key}, [this](const EffectResult& listing) {
      return listing.transform([this](const EffectOutput& output) {
        const auto keys = output.keys | std::views::reverse;
        const auto last_key = std::ranges::find_if(
            keys, [this](const std::string& key) { return parse_slot_index(key) > end_slot_; });
        // A listing can include deleted objects.
        if (last_key != keys.end()) read_evidence(*last_key);
      });
    });
  }

 private:
  /// `key` names a slot or a snapshot. If it exists, every slot before it was written.
  void read_evidence(const std::string& key) {
    send_request(ReadEffect{key}, [this, key](const EffectResult& result) -> Status {
      if (is_absent(result)) return {};
      RETURN_IF_ERROR(result);
      if (key.starts_with(kSnapshotPrefix)) {
        // An interrupted reincarnation leaves a snapshot that no checkpoint names.
        ASSIGN_OR_RETURN(const auto snapshot, decode_log_object<proto::LogSnapshot>(result->bytes));
        if (snapshot.incarnation() != log_.get_state().incarnation.value) return {};
      }
      log_.require_slots(parse_slot_index(key).value_or(0), fmt::format("{} exists", key));
      return {};
    });
  }

  void send_request(const Effect& effect,
                    std::function<Status(const EffectResult&)> handle_result) {
    ++pending_count_;
    effects_.request_with_retries(
        effect, kMaxAttemptCount,
        [this, owner = shared_from_this(),
         handle_result = std::move(handle_result)](const EffectResult& result) {
          if (Status status = handle_result(result); !status) status_ = std::move(status);
          if (--pending_count_ == 0) finish_audit();
        });
  }

  void finish_audit() {
    if (effects_.is_stopped()) return;
    // A running primary may have written the required slots since the first pass.
    status_&& log_.lacks_required_slots() ? log_.read_to_end(callback_) : callback_(status_);
  }

  Effects& effects_;
  LogReader& log_;
  LogReader::Callback callback_;
  /// Of the log state before the first request.
  SlotIndex end_slot_;
  Epoch epoch_;
  std::size_t pending_count_ = 0;
  Status status_;
};

LogReader::Callback wrap_callback(Effects& effects, LogReader& log, LogReader::Callback callback,
                                  std::function<void(LogAudit&)> send_requests) {
  return [&effects, &log, callback = std::move(callback),
          send_requests = std::move(send_requests)](const Status& status) {
    if (!status) return callback(status);
    send_requests(*std::make_shared<LogAudit>(effects, log, callback));
  };
}

}  // namespace

LogReader::Callback add_lookahead(Effects& effects, LogReader& log, LogReader::Callback callback) {
  return wrap_callback(effects, log, std::move(callback), &LogAudit::read_lookahead_slots);
}

LogReader::Callback add_audit(Effects& effects, LogReader& log, bool uses_listings,
                              LogReader::Callback callback) {
  return wrap_callback(effects, log, std::move(callback), [uses_listings](LogAudit& audit) {
    audit.read_lookahead_slots();
    audit.read_lease();
    if (!uses_listings) return;
    audit.list_later_keys(kSlotPrefix);
    audit.list_later_keys(kSnapshotPrefix);
  });
}

}  // namespace fenceline
