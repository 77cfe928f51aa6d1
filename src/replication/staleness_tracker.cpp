#include "replication/staleness_tracker.h"

#include <algorithm>
#include <ranges>

#include "common/assertion.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxProbeInterval = 250ms;
constexpr int kMinProbesPerLimit = 8;
/// A read of the log that takes this long counts as failed until it succeeds, because its timeout
/// can exceed `max_staleness`.
constexpr Duration kStalledReadDuration = 500ms;
/// A candidate that announced its stop stays known until member lists have omitted it for this
/// long, which covers its restart. Any other stays known, because it may only be unreachable.
constexpr Duration kOmissionTimeout = 5s;
/// A primary relays the stop of a candidate for this long.
constexpr Duration kStopRelayDuration = 10min;
constexpr std::size_t kMaxPendingPositionCount = 1024;

/// A server without a limit still measures its staleness.
Duration get_effective_limit(const ProtocolOptions& options) {
  return options.has_staleness_limit() ? options.max_staleness : ProtocolOptions().max_staleness;
}

}  // namespace

StalenessTracker::StalenessTracker(EffectQueue& queue, const ProtocolOptions& options,
                                   LogReader& log, ProbeSender& sender,
                                   std::function<TimePoint()> get_lease_expiry)
    : effects_(queue),
      options_(options),
      log_(log),
      sender_(sender),
      get_lease_expiry_(std::move(get_lease_expiry)) {
  if (options.is_candidate) add_candidate(options.peer_address, options.writer_id);
  effects_.start_timer({}, [this] { send_probes(); });
}

Duration StalenessTracker::get_staleness() const {
  return confirmation_ ? get_time() - confirmation_->time : Duration::max();
}

bool StalenessTracker::is_log_read_due() const {
  return get_staleness() > get_effective_limit(options_) / 4;
}

bool StalenessTracker::knows_candidate(const std::string& address) const {
  return candidates_.contains(address);
}

void StalenessTracker::add_candidate(const std::string& address, std::uint64_t writer_id) {
  if (!stops_.contains(writer_id))
    candidates_[address].discovery_times.try_emplace(writer_id, get_time());
}

void StalenessTracker::add_listed_candidates(const proto::PositionAnswer& answer) {
  for (const proto::CandidateProcess& process : answer.candidates())
    add_candidate(process.peer_address(), process.writer_id());
}

void StalenessTracker::record_stop(const std::string& address, std::uint64_t writer_id) {
  stops_.try_emplace(writer_id, address, get_time());
}

/// The process `writer_id` had `address` after `time`, so those that were known there before have
/// ended.
void StalenessTracker::record_running_process(const std::string& address, std::uint64_t writer_id,
                                              TimePoint time) {
  if (const auto stop = stops_.find(writer_id); stop != stops_.end()) {
    if (time <= stop->second.time) return;
    stops_.erase(stop);
  }
  add_candidate(address, writer_id);
  std::erase_if(candidates_[address].discovery_times, [&](const auto& entry) {
    const auto& [other_id, discovery_time] = entry;
    const bool has_ended = other_id != writer_id && discovery_time < time;
    if (has_ended) record_stop(address, other_id);
    return has_ended;
  });
}

bool StalenessTracker::has_running_process(const std::string& address) const {
  return knows_candidate(address) &&
         std::ranges::any_of(
             candidates_.at(address).discovery_times | std::views::keys,
             [this](std::uint64_t writer_id) { return !stops_.contains(writer_id); });
}

void StalenessTracker::list_candidate(const std::string& address,
                                      proto::PositionAnswer& answer) const {
  if (!knows_candidate(address)) return;
  for (const std::uint64_t writer_id : candidates_.at(address).discovery_times | std::views::keys) {
    proto::CandidateProcess& process = *answer.add_candidates();
    process.set_peer_address(address);
    process.set_writer_id(writer_id);
  }
}

void StalenessTracker::set_standbys(std::vector<std::string> addresses) {
  standbys_ = std::move(addresses);
}

void StalenessTracker::add_suspension(Duration duration) {
  FENCELINE_ASSERT(duration > Duration::zero());
  suspended_duration_ += duration;
  suspended_lease_expiry_ = effects_.get_time() + options_.get_lease_validity();
}

bool StalenessTracker::holds_lease() const {
  return get_lease_expiry_() > std::max(effects_.get_time(), suspended_lease_expiry_);
}

/// Any other candidate may run on a copy of this server's bucket, or on its original.
bool StalenessTracker::has_same_location(const proto::PositionAnswer& answer) const {
  return answer.store_location_hash() == options_.store_location_hash;
}

bool StalenessTracker::has_lost_store() const {
  return has_read_failed_ ||
         (read_start_time_ && get_time() >= *read_start_time_ + kStalledReadDuration);
}

void StalenessTracker::read_log(LogReader::Callback callback) {
  FENCELINE_ASSERT(!read_start_time_);
  read_start_time_ = get_time();
  log_.read_to_end([this, start_time = get_time(), callback](const Status& status) {
    read_start_time_.reset();
    has_read_failed_ = !status;
    if (status) confirm_position(start_time, Evidence::kEndOfLog);
    callback(status);
  });
}

void StalenessTracker::send_probes() {
  effects_.start_timer(
      std::min(kMaxProbeInterval, get_effective_limit(options_) / kMinProbesPerLimit),
      [this] { send_probes(); });
  proto::PositionProbe probe;
  probe.set_send_time(get_time().time_since_epoch() / 1ns);
  probe.set_next_slot(log_.get_state().next_slot);
  // A candidate that uses an alias of the bucket has no stream, so no member list names it.
  if (options_.is_candidate && !is_departing_) {
    probe.mutable_candidate()->set_peer_address(options_.peer_address);
    probe.mutable_candidate()->set_writer_id(options_.writer_id);
  }
  if (options_.is_candidate) handle_answer(options_.peer_address, answer_probe(probe));
  for (const std::string& address : candidates_ | std::views::keys) {
    if (!options_.is_candidate || address != options_.peer_address)
      sender_.send_probe(address, probe);
  }
}

proto::PositionAnswer StalenessTracker::answer_probe(const proto::PositionProbe& probe) const {
  FENCELINE_ASSERT(options_.is_candidate);
  proto::PositionAnswer answer;
  answer.set_send_time(probe.send_time());
  answer.set_lsn(log_.get_state().lsn.value);
  answer.set_store_location_hash(options_.store_location_hash);
  answer.set_writer_id(options_.writer_id);
  if (holds_lease()) {
    answer.set_state(proto::PositionAnswer::LEASE_HOLDER);
    answer.set_epoch(log_.get_state().get_epoch().value);
    list_candidate(options_.peer_address, answer);
    for (const std::string& address : standbys_) list_candidate(address, answer);
    for (const auto& [writer_id, stop] : stops_) {
      // The receiver may not know the next process at that address.
      if (!has_running_process(stop.address)) answer.add_stopped_writer_ids(writer_id);
    }
    return answer;
  }
  if (is_departing_) {
    answer.set_state(proto::PositionAnswer::DEPARTING);
    return answer;
  }
  // Before its first confirmation, a process may lack commits that its predecessor acknowledged.
  if (!confirmation_ || member_list_epoch_ == Epoch() || !has_lost_store()) return answer;
  answer.set_state(proto::PositionAnswer::WITHOUT_STORE);
  for (const std::string& address : candidates_ | std::views::keys) list_candidate(address, answer);
  for (const SharedBytes& slot : log_.get_recent_slots(probe.next_slot()))
    answer.add_slots(slot.get_view());
  return answer;
}

void StalenessTracker::handle_answer(const std::string& address,
                                     const proto::PositionAnswer& answer) {
  const TimePoint send_time{std::chrono::nanoseconds(answer.send_time())};
  if (send_time > get_time()) return;
  if (answer.state() == proto::PositionAnswer::DEPARTING)
    return record_stop(address, answer.writer_id());
  record_running_process(address, answer.writer_id(), send_time);
  if (answer.state() == proto::PositionAnswer::LEASE_HOLDER)
    return handle_lease_holder(send_time, answer);
  if (answer.state() != proto::PositionAnswer::WITHOUT_STORE) return;
  add_listed_candidates(answer);
  // The last slots before an outage may have reached only some servers.
  if (has_same_location(answer)) {
    for (const std::string& slot : answer.slots()) log_.add_durable_slot(SharedBytes(slot));
  }
  std::optional<OutageReport>& report = candidates_[address].report;
  if (!report || report->send_time < send_time) report = {send_time, Lsn{answer.lsn()}};
}

void StalenessTracker::handle_lease_holder(TimePoint send_time,
                                           const proto::PositionAnswer& answer) {
  if (!has_same_location(answer)) {
    if (Epoch{answer.epoch()} == log_.get_state().get_epoch())
      update_member_list(send_time, answer);
    return;
  }
  has_read_failed_ = false;
  update_member_list(send_time, answer);
  TimePoint& time = pending_positions_.try_emplace(Lsn{answer.lsn()}, send_time).first->second;
  time = std::max(time, send_time);
  if (pending_positions_.size() > kMaxPendingPositionCount)
    pending_positions_.erase(std::prev(pending_positions_.end()));
}

void StalenessTracker::update_member_list(TimePoint send_time,
                                          const proto::PositionAnswer& answer) {
  const Epoch epoch{answer.epoch()};
  if (epoch < member_list_epoch_ || send_time < member_list_time_) return;
  // Only an uninterrupted series of one primary's lists shows that a candidate has left.
  const bool is_continuation = epoch == member_list_epoch_ && member_list_time_ &&
                               send_time < *member_list_time_ + kOmissionTimeout / 2;
  member_list_epoch_ = epoch;
  member_list_time_ = send_time;
  add_listed_candidates(answer);
  for (auto& [address, candidate] : candidates_) {
    // An earlier report must not become sufficient through the removal of another candidate.
    if (candidate.report && candidate.report->send_time <= send_time) candidate.report.reset();
    if (std::ranges::contains(answer.candidates(), address,
                              &proto::CandidateProcess::peer_address) ||
        (options_.is_candidate && address == options_.peer_address)) {
      candidate.omission_time.reset();
    } else if (!is_continuation || !candidate.omission_time) {
      candidate.omission_time = send_time;
    }
  }
  std::erase_if(candidates_, [&](const auto& entry) {
    const Candidate& candidate = entry.second;
    if (!candidate.omission_time || send_time < *candidate.omission_time + kOmissionTimeout)
      return false;
    return std::ranges::all_of(
        candidate.discovery_times | std::views::keys, [&](std::uint64_t writer_id) {
          return stops_.contains(writer_id) ||
                 std::ranges::contains(answer.stopped_writer_ids(), writer_id);
        });
  });
  std::erase_if(stops_, [&](const auto& entry) {
    const auto& [writer_id, stop] = entry;
    return send_time >= stop.time + kStopRelayDuration &&
           !(knows_candidate(stop.address) &&
             candidates_.at(stop.address).discovery_times.contains(writer_id));
  });
}

void StalenessTracker::update_confirmation() {
  FENCELINE_ASSERT(!options_.is_candidate || knows_candidate(options_.peer_address));
  const Lsn lsn = log_.get_state().lsn;
  while (!pending_positions_.empty() && pending_positions_.begin()->first <= lsn) {
    confirm_position(pending_positions_.begin()->second, Evidence::kLeaseHolder);
    pending_positions_.erase(pending_positions_.begin());
  }
  if (candidates_.empty()) return;
  TimePoint earliest_send_time = TimePoint::max();
  for (const Candidate& candidate : candidates_ | std::views::values) {
    if (!candidate.report || candidate.report->lsn > lsn) return;
    earliest_send_time = std::min(earliest_send_time, candidate.report->send_time);
  }
  confirm_position(earliest_send_time, Evidence::kCandidatesWithoutStore);
}

void StalenessTracker::confirm_position(TimePoint time, Evidence evidence) {
  if (!confirmation_ || time > confirmation_->time) confirmation_ = {time, evidence};
}

}  // namespace fenceline
