#include "log/slot_writer.h"

#include "common/checksum.h"
#include "log/log_reader.h"
#include "log/truncation_bound.h"

namespace fenceline {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

/// Each step passes a copy of itself to the next one.
struct SlotWrite {
  void create_slot() const {
    const WriteEffect write{format_slot_key(index), bytes, {.must_be_absent = true}};
    effects->request_effect(write, [*this](const EffectResult& result) {
      // Even a first 412 can come from an earlier attempt of this same write.
      result ? conclude(true) : read_back();
    });
  }

  void read_back() const {
    effects->read_object(format_slot_key(index), [*this](const EffectResult& result) {
      // Bytes that were damaged in transit are not evidence of another writer.
      if (result && decode_log_object<proto::LogSlot>(result->bytes)) {
        return conclude(result->bytes == bytes);
      }
      effects->start_timer(kRetryDelay, [*this] { create_slot(); });
    });
  }

  void conclude(bool holds_own_bytes) const {
    if (holds_own_bytes && on_stored) on_stored();
    // The slot after a primary's last one is a TAKEOVER, which is never deleted. So a primary that
    // finds its own bytes was not fenced before this slot.
    const bool is_in_log = holds_own_bytes && !is_takeover;
    if (is_in_log && effects->get_time() < lease_expiry) return continuation(SlotOutcome::kWritten);
    if (!is_in_log) return check_checkpoint(holds_own_bytes, false);
    // The slot may have landed beyond the end of a restored log.
    effects->read_object(format_slot_key(index - 1), [*this](const EffectResult& result) {
      result || is_absent(result) ? check_checkpoint(true, !result) : retry_conclusion(true);
    });
  }

  void retry_conclusion(bool holds_own_bytes) const {
    effects->start_timer(kRetryDelay, [=, *this] { conclude(holds_own_bytes); });
  }

  void check_checkpoint(bool holds_own_bytes, bool lacks_predecessor) const {
    const SlotIndex checked_index = lacks_predecessor ? index - 1 : index;
    read_truncation_bound(*effects, incarnation, checked_index, [=, *this](const auto& pointer) {
      if (!pointer)
        return lacks_predecessor ? check_gap_without_lease() : retry_conclusion(holds_own_bytes);
      if (lacks_predecessor && pointer->next_slot() < index) return report_gap();
      const bool is_in_log = holds_own_bytes && !is_takeover;
      if (!is_in_log && pointer->next_slot() > index) return continuation(SlotOutcome::kTruncated);
      if (is_in_log && Epoch{pointer->epoch()} > epoch) return check_successor_fence();
      continuation(holds_own_bytes ? SlotOutcome::kWritten : SlotOutcome::kRejected);
    });
  }

  /// A server of a restored bucket must stop even if it cannot read `lease`.
  void check_gap_without_lease() const {
    read_checkpoint(*effects, incarnation, [*this](const auto& pointer, const EntityTag&) {
      pointer && pointer->next_slot() < index ? report_gap() : retry_conclusion(true);
    });
  }

  void report_gap() const {
    effects->stop_protocol("the bucket was restored or damaged: it no longer has {}",
                           format_slot_key(index - 1));
  }

  /// A successor's history includes this slot only if its fence is the next slot.
  void check_successor_fence() const {
    effects->read_object(format_slot_key(index + 1), [*this](const EffectResult& result) {
      const auto fence = result.and_then([](const EffectOutput& output) {
        return decode_log_object<proto::LogSlot>(output.bytes);
      });
      if (!fence && !is_absent(result)) return retry_conclusion(true);
      if (fence && fence->previous_checksum() == compute_checksum(bytes.get_view()).value)
        return continuation(SlotOutcome::kWritten);
      effects->stop_protocol(
          "the bucket was restored or damaged: `checkpoint` has an epoch after epoch={}, but no "
          "fence follows {}",
          epoch, format_slot_key(index));
    });
  }

  Effects* effects;
  IncarnationId incarnation;
  SlotIndex index;
  Epoch epoch;
  bool is_takeover;
  SharedBytes bytes;
  TimePoint lease_expiry;
  std::function<void(SlotOutcome)> continuation;
  std::function<void()> on_stored;
};

}  // namespace

void write_slot(Effects& effects, const proto::LogSlot& slot, const SharedBytes& bytes,
                TimePoint lease_expiry, std::function<void(SlotOutcome)> continuation,
                std::function<void()> on_stored) {
  SlotWrite{&effects,
            IncarnationId{slot.incarnation()},
            slot.index(),
            Epoch{slot.epoch()},
            is_takeover(slot),
            bytes,
            lease_expiry,
            std::move(continuation),
            std::move(on_stored)}
      .create_slot();
}

}  // namespace fenceline
