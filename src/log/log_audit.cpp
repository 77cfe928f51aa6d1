#include "log/log_audit.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// Listings and the lease both omit the newest slots.
constexpr SlotIndex kLookaheadSlotCount = 4;
/// An audit needs every request to succeed, so each one is retried by itself.
constexpr int kMaxAttemptCount = 8;

/// Returns how many slots were at least written before `key`. An upload follows a TAKEOVER.
SlotIndex count_preceding_slots(std::string_view key) {
  return parse_object_key(key) ? 1 : parse_slot_index(key).value_or(0);
}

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

  void read_lease(std::optional<Duration> listing_delay) {
    send_request(
        ReadEffect{std::string(kLeaseKey)}, [=, this](const EffectResult& result) -> Status {
          if (is_absent(result)) {
            lacks_lease_ = end_slot_ > 0;
            return {};
          }
          RETURN_IF_ERROR(result);
          ASSIGN_OR_RETURN(const auto lease, decode_log_object<proto::Lease>(result->bytes));
          // An interrupted reincarnation has not yet replaced the lease of the previous
          // incarnation.
          const bool is_replaced = lease.incarnation() != log_.get_state().incarnation.value &&
                                   lease.epoch() < epoch_.value;
          if (lease.is_backup() && log_.get_state().lsn == Lsn()) {
            effects_.stop_protocol(
                "the first copy of this backup is incomplete; run `fenceline backup` again");
          }
          is_backup_ = lease.is_backup();
          if (is_backup_ && listing_delay) require_published_slots();
          if (!is_replaced) log_.check_lease(lease);
          // Without `checkpoint`, a truncated log of release 1 looks like a new one.
          if (listing_delay && lease.incarnation() == 0 && log_.get_state().lsn == Lsn()) {
            send_request(TimerEffect{*listing_delay}, [this](const EffectResult&) {
              list_evidence();
              return Status();
            });
          }
          return {};
        });
  }

  void list_evidence() {
    list_later_keys(kSlotPrefix);
    list_later_keys(kSnapshotPrefix);
    if (end_slot_ == 0) list_later_keys(kObjectPrefix);
  }

 private:
  void require_published_slots() {
    const ListEffect list{std::string(kLogEndPrefix),
                          format_log_end_key(end_slot_, Epoch{UINT32_MAX})};
    send_request(list, [this](const EffectResult& listing) {
      return listing.transform(
          [this](const EffectOutput& output) { read_last_log_end(output.keys); });
    });
  }

  void read_last_log_end(std::vector<std::string> keys) {
    while (!keys.empty() && !parse_log_end_key(keys.back())) keys.pop_back();
    if (keys.empty()) return;
    const std::string key = keys.back();
    keys.pop_back();
    send_request(ReadEffect{key}, [this, key, keys](const EffectResult& result) -> Status {
      if (!result && !is_absent(result)) return std::unexpected(result.error());
      if (!result || is_foreign_log_end(result->bytes, log_.get_state().incarnation)) {
        read_last_log_end(keys);
      } else {
        log_.require_slots(parse_log_end_key(key).value().next_slot(),
                           fmt::format("{} exists", key));
      }
      return {};
    });
  }

  void list_later_keys(std::string_view prefix) {
    const std::string end_key =
        end_slot_ == 0 ? "" : format_slot_key(end_slot_).replace(0, kSlotPrefix.size(), prefix);
    send_request(ListEffect{std::string(prefix), end_key}, [this](const EffectResult& listing) {
      return listing.transform([this](const EffectOutput& output) {
        const auto keys = output.keys | std::views::reverse;
        const auto last_key = std::ranges::find_if(keys, [this](const std::string& key) {
          return count_preceding_slots(key) > end_slot_;
        });
        // A listing can include deleted objects.
        if (last_key != keys.end()) read_evidence(*last_key);
      });
    });
  }

  void read_evidence(const std::string& key) {
    send_request(ReadEffect{key}, [this, key](const EffectResult& result) -> Status {
      if (is_absent(result)) return {};
      RETURN_IF_ERROR(result);
      if (key.starts_with(kSnapshotPrefix)) {
        // An interrupted reincarnation leaves a snapshot that no checkpoint names.
        const auto snapshot = decode_log_object<proto::LogSnapshot>(result->bytes);
        if (!snapshot) {
          return make_error(snapshot.error().code, "cannot decode {}: {}", key,
                            snapshot.error().message);
        }
        if (snapshot->incarnation() != log_.get_state().incarnation.value) return {};
      }
      later_keys_.push_back(key);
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
    // A backup writes them before the slot or the pointer that leads to them.
    if (is_backup_ || !status_) later_keys_.clear();
    for (const std::string& key : later_keys_)
      log_.require_slots(count_preceding_slots(key), fmt::format("{} exists", key));
    // A gap has priority over an absent lease, whose replacement alone loses no commit.
    const auto conclude = [this, owner = shared_from_this()](const Status& status) {
      if (!status || !lacks_lease_) return callback_(status);
      effects_.stop_protocol(
          "the bucket lacks `lease`, so any commits after lsn={} cannot be accounted for",
          log_.get_state().lsn);
    };
    // A running primary may have written the required slots since the first pass.
    if (status_ && log_.lacks_required_slots()) return log_.read_to_end(conclude);
    conclude(status_);
  }

  Effects& effects_;
  LogReader& log_;
  LogReader::Callback callback_;
  /// Of the log state before the first request.
  SlotIndex end_slot_;
  Epoch epoch_;
  std::size_t pending_count_ = 0;
  bool lacks_lease_ = false;
  bool is_backup_ = false;
  std::vector<std::string> later_keys_;
  Status status_;
};

void start_lookahead(Effects& effects, LogReader& log, LogReader::Callback callback) {
  std::make_shared<LogAudit>(effects, log, std::move(callback))->read_lookahead_slots();
}

}  // namespace

bool is_foreign_log_end(const SharedBytes& bytes, IncarnationId incarnation) {
  const auto log_end = decode_log_object<proto::LogEnd>(bytes);
  return log_end && IncarnationId{log_end->incarnation()} != incarnation;
}

void read_with_lookahead(Effects& effects, LogReader& log, const LogReader::Callback& callback) {
  // The state is usually at the end already, so both run concurrently.
  const auto first_status = std::make_shared<std::optional<Status>>();
  const SlotIndex end_slot = log.get_state().next_slot;
  const auto handle_status = [=, &effects, &log](const Status& status) {
    if (!*first_status) return void(*first_status = status);
    if (!**first_status) return callback(**first_status);
    if (!status || log.get_state().next_slot == end_slot) return callback(status);
    start_lookahead(effects, log, callback);
  };
  log.read_to_end(handle_status);
  start_lookahead(effects, log, handle_status);
}

LogReader::Callback add_audit(Effects& effects, LogReader& log,
                              std::optional<Duration> listing_delay, LogReader::Callback callback) {
  return [&effects, &log, listing_delay, callback = std::move(callback)](const Status& status) {
    if (!status) return callback(status);
    const auto audit = std::make_shared<LogAudit>(effects, log, callback);
    audit->read_lookahead_slots();
    audit->read_lease(listing_delay);
    if (listing_delay) audit->list_evidence();
  };
}

}  // namespace fenceline
