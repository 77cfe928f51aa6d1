#include "simulator/store.h"

#include <absl/functional/overload.h>

#include <algorithm>
#include <array>

#include "common/checksum.h"

namespace fenceline::simulator {
namespace {

std::unexpected<Error> make_failure(ErrorCode code) { return std::unexpected(Error{code}); }

/// As in S3, equal contents have equal entity tags.
EntityTag compute_entity_tag(const SharedBytes& bytes) {
  return fmt::format("{:x}", compute_checksum(bytes.get_view()).value >> 4);
}

bool is_renewal(const Bucket& bucket, const WriteEffect& write) {
  const auto stored = bucket.find(kLeaseKey);
  return write.key == kLeaseKey && stored != bucket.end() &&
         decode_log_object<proto::Lease>(stored->second.bytes).value().epoch() ==
             decode_log_object<proto::Lease>(write.bytes).value().epoch();
}

}  // namespace

std::string_view get_key(const Effect& effect) {
  return std::visit<std::string_view>(
      absl::Overload{[](const ReadEffect& read) -> auto& { return read.key; },
                     [](const WriteEffect& write) -> auto& { return write.key; },
                     [](const ListEffect& list) -> auto& { return list.prefix; },
                     [](const auto&) { return ""; }},
      effect);
}

Duration Store::draw_latency() {
  Scheduler& scheduler = environment_.scheduler;
  if (scheduler.draw_chance(environment_.faults.stall_rate)) {
    return environment_.draw_fault_duration();
  }
  return scheduler.draw_duration(environment_.scenario.max_store_latency / 2);
}

/// An upload that lands more than the retention period after its timeout can remain as an orphan.
/// The protocol's own objects may land at any time.
Duration Store::draw_late_write_delay(const Effect& effect) {
  if (!parse_object_key(get_key(effect))) return environment_.draw_fault_duration();
  return environment_.scheduler.draw_duration(environment_.scenario.protocol.retention * 9 / 10);
}

void Store::send_request(std::string_view sender, Effect effect, bool is_reachable, Reply reply) {
  Scheduler& scheduler = environment_.scheduler;
  const Faults& faults = environment_.faults;
  environment_.count_event("store_requests");
  Duration delay = draw_latency();
  if (!is_reachable || get_time() < outage_end_ || scheduler.draw_chance(faults.error_rate)) {
    return reply(delay, make_failure(ErrorCode::kUnavailable));
  }
  const bool is_write =
      !std::holds_alternative<ReadEffect>(effect) && !std::holds_alternative<ListEffect>(effect);
  if (is_write && scheduler.draw_chance(faults.late_write_rate)) {
    environment_.count_event("late_writes");
    std::exchange(reply, [](Duration, const EffectResult&) {})(delay,
                                                               make_failure(ErrorCode::kTimeout));
    delay += draw_late_write_delay(effect);
  }
  if (is_write && get_key(effect) != kLeaseKey) {
    last_write_time_ = std::max(last_write_time_, get_time() + delay);
  }
  const bool loses_reply = is_write && scheduler.draw_chance(faults.lost_reply_rate);
  scheduler.schedule_action(
      delay, [=, this, effect = std::move(effect), reply = std::move(reply)] mutable {
        if (const auto* write = std::get_if<WriteEffect>(&effect);
            write != nullptr && draw_non_atomic_write(*write) && check_condition(*write)) {
          return apply_non_atomically(sender, *write, std::move(reply));
        }
        EffectResult result = apply_request(sender, effect);
        if (loses_reply) {
          environment_.count_event("lost_replies");
          // An HTTP client that resends a conditional write gets 412 from its own first attempt.
          result = make_failure(environment_.scheduler.draw_chance(0.5)
                                    ? ErrorCode::kTimeout
                                    : ErrorCode::kPreconditionFailed);
        }
        reply(draw_latency(), std::move(result));
      });
}

bool Store::draw_non_atomic_write(const WriteEffect& write) {
  const Faults& faults = environment_.faults;
  double rate = write.key.starts_with(kSlotPrefix) ? faults.non_atomic_slot_rate : 0;
  if (write.key == kCheckpointKey) rate = faults.non_atomic_checkpoint_rate;
  if (faults.non_atomic_lease_rate > 0 && is_renewal(environment_.bucket, write))
    rate = faults.non_atomic_lease_rate;
  return rate > 0 && environment_.scheduler.draw_chance(rate);
}

void Store::apply_non_atomically(std::string_view sender, WriteEffect write, Reply reply) {
  environment_.trace_event("{} passes the condition of {}", sender, write.key);
  if (write.key == kCheckpointKey && environment_.scheduler.draw_chance(0.5)) {
    std::exchange(reply, [](Duration, const EffectResult&) {})(draw_latency(),
                                                               make_failure(ErrorCode::kTimeout));
  }
  const Duration delay = environment_.draw_fault_duration();
  last_write_time_ = std::max(last_write_time_, get_time() + delay);
  environment_.scheduler.schedule_action(
      delay, [this, sender, write = std::move(write), reply = std::move(reply)] mutable {
        const auto entry = environment_.bucket.find(write.key);
        if (entry != environment_.bucket.end() && entry->second.bytes != write.bytes &&
            !check_condition(write)) {
          environment_.count_event(write.key.starts_with(kSlotPrefix) ? "replaced_slots"
                                                                      : "replaced_pointers");
        }
        write.condition = {};
        EffectResult result = apply_request(sender, write);
        reply(draw_latency(), std::move(result));
      });
}

Status Store::check_condition(const WriteEffect& write) const {
  const auto entry = environment_.bucket.find(write.key);
  const bool exists = entry != environment_.bucket.end();
  if (const auto& expected = write.condition.expected_entity_tag) {
    if (!exists) return make_failure(ErrorCode::kNotFound);
    if (*expected != compute_entity_tag(entry->second.bytes))
      return make_failure(ErrorCode::kPreconditionFailed);
  }
  if (write.condition.must_be_absent && exists) return make_failure(ErrorCode::kPreconditionFailed);
  return {};
}

EffectResult Store::apply_request(std::string_view sender, const Effect& effect) {
  static constexpr std::array kOperations = {"GET", "PUT", "LIST", "DELETE", "DELETE TREE"};
  EffectResult result =
      std::visit(absl::Overload{[](const TimerEffect&) { return EffectResult(); },
                                [](const ComputeEffect&) { return EffectResult(); },
                                [this](const auto& request) { return apply_effect(request); }},
                 effect);
  environment_.trace_event("{} {} {}{}", sender, kOperations.at(effect.index()), get_key(effect),
                           result ? "" : " failed");
  return result;
}

EffectResult Store::apply_effect(const ReadEffect& read) {
  const auto entry = environment_.bucket.find(read.key);
  if (entry == environment_.bucket.end()) return make_failure(ErrorCode::kNotFound);
  EffectOutput output{entry->second.bytes, compute_entity_tag(entry->second.bytes)};
  if (environment_.scheduler.draw_chance(environment_.faults.corrupt_read_rate)) {
    std::string bytes(output.bytes.get_view());
    const std::size_t offset = environment_.scheduler.draw_index(bytes.size());
    bytes[offset] ^= 1;
    if (environment_.scheduler.draw_chance(0.5)) bytes.resize(offset);
    output.bytes = SharedBytes(std::move(bytes));
  }
  return output;
}

EffectResult Store::apply_effect(const WriteEffect& write) {
  RETURN_IF_ERROR(check_condition(write));
  Bucket& bucket = environment_.bucket;
  const auto entry = bucket.find(write.key);
  const bool exists = entry != bucket.end();
  if (write.key.starts_with(kSlotPrefix) &&
      parse_slot_index(write.key) < environment_.checker.get_slot_count()) {
    environment_.count_event("writes_to_truncated_slots");
  }
  environment_.checker.check_write(write.key, write.bytes);
  const Duration listing_delay =
      environment_.scheduler.draw_duration(environment_.scenario.protocol.listing_delay * 9 / 10);
  bucket[write.key] = {write.bytes,
                       exists ? entry->second.listing_time : get_time() + listing_delay};
  return EffectOutput{.entity_tag = compute_entity_tag(write.bytes)};
}

EffectResult Store::apply_effect(const ListEffect& list) {
  EffectOutput output;
  for (auto entry = environment_.bucket.upper_bound(std::max(list.prefix, list.start_after));
       entry != environment_.bucket.end() && entry->first.starts_with(list.prefix); ++entry) {
    if (entry->second.listing_time <= get_time()) output.keys.push_back(entry->first);
  }
  return output;
}

EffectResult Store::apply_effect(const DeleteEffect& deletion) {
  bool is_complete = true;
  for (const std::string& key : deletion.keys) is_complete &= delete_key(key);
  return is_complete ? EffectResult() : make_failure(ErrorCode::kUnavailable);
}

EffectResult Store::apply_effect(const DeleteTreeEffect& deletion) {
  return delete_tree(environment_.objects.get_object(deletion.object))
             ? EffectResult()
             : make_failure(ErrorCode::kUnavailable);
}

bool Store::delete_key(const std::string& key) {
  if (environment_.scheduler.draw_chance(environment_.faults.delete_failure_rate)) return false;
  environment_.checker.check_deletion(key);
  environment_.statistics["deleted_objects"] += environment_.bucket.erase(key);
  environment_.trace_event("store deletes {}", key);
  return true;
}

bool Store::delete_tree(const ModelObject* root) {
  // The children of an absent object cannot be found.
  if (!environment_.bucket.contains(root->key)) return true;
  return std::ranges::all_of(root->children, std::bind_front(&Store::delete_tree, this)) &&
         delete_key(root->key);
}

}  // namespace fenceline::simulator
