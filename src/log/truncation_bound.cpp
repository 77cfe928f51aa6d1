#include "log/truncation_bound.h"

#include "log/log_reader.h"

namespace fenceline {
namespace {

constexpr Duration kListingInterval = std::chrono::milliseconds(250);
/// Keeps the read of `lease` from failing most passes while the store rejects many requests.
constexpr int kMaxLeaseAttemptCount = 4;
/// From the reply to the read of `checkpoint` on.
constexpr Duration kOptionalLeaseTimeout = std::chrono::milliseconds(250);

proto::CheckpointPointer find_newest_snapshot(const std::vector<std::string>& keys) {
  proto::CheckpointPointer newest;
  for (const std::string& key : keys) {
    const auto pointer = parse_snapshot_key(key);
    if (pointer && pointer->next_slot() > newest.next_slot()) newest = *pointer;
  }
  return newest;
}

/// Bytes that were damaged in transit vary, so only equal ones show that `lease` is damaged.
void read_stable_lease(Effects& effects, const Continuation& continuation,
                       const std::optional<SharedBytes>& damaged_bytes = std::nullopt) {
  effects.request_with_retries(ReadEffect{std::string(kLeaseKey)}, kMaxLeaseAttemptCount,
                               [=, &effects](const EffectResult& result) {
                                 if (!result || result->bytes == damaged_bytes ||
                                     decode_log_object<proto::Lease>(result->bytes))
                                   return continuation(result);
                                 read_stable_lease(effects, continuation, result->bytes);
                               });
}

/// Returns `pointer`, or the pointer in the read `lease` if a late write has moved it behind that.
Result<proto::CheckpointPointer> apply_lease(const proto::CheckpointPointer& pointer,
                                             const EffectResult& lease) {
  if (is_absent(lease)) return pointer;
  RETURN_IF_ERROR(lease);
  const auto decoded = decode_log_object<proto::Lease>(lease->bytes);
  return decoded ? select_checkpoint(pointer, *decoded) : pointer;
}

/// Each step passes a copy of itself to the next one.
struct TruncationBoundRead {
  using Step = std::function<void(const TruncationBoundRead&)>;

  /// A primary repairs `checkpoint`, and corruption in transit varies, so every read of it must
  /// give the same undecodable bytes. Any other result goes to `callback`.
  void require_damaged_checkpoint(const Step& next_step) const {
    effects->read_object(
        kCheckpointKey, [next_step, read = *this](const EffectResult& result) mutable {
          const auto pointer = decode_pointer(*read.effects, read.incarnation, result);
          if (read.effects->is_stopped()) return;
          const bool is_damaged = result && !pointer &&
                                  pointer.error().code == ErrorCode::kCorruptData &&
                                  read.damaged_bytes.value_or(result->bytes) == result->bytes;
          if (!is_damaged || !read.effects->get_listing_delay()) return read.callback(pointer);
          read.damaged_bytes = result->bytes;
          next_step(read);
        });
  }

  /// A primary deletes only slots below the `next_slot` of its lease. For those, a listing must be
  /// late enough to show the snapshot that the damaged pointer named.
  void read_lease() const {
    effects->read_object(kLeaseKey, [*this](const EffectResult& result) {
      const auto lease = result.and_then(
          [](const EffectOutput& output) { return decode_log_object<proto::Lease>(output.bytes); });
      if (!lease) {
        return callback(make_error(ErrorCode::kCorruptData,
                                   "`checkpoint` is damaged, and `lease` is unreadable: {}; "
                                   "if `lease` stays missing or damaged, stop every server and run "
                                   "`fenceline reincarnate`",
                                   lease.error().message));
      }
      check_incarnation(*effects, kLeaseKey, IncarnationId{lease->incarnation()}, incarnation);
      // Release 1 does not record `next_slot`.
      const bool is_retained = lease->next_slot() > 0 && lease->next_slot() <= index;
      const Duration delay = is_retained ? Duration() : effects->get_listing_delay().value();
      require_damaged_checkpoint(
          [time = effects->get_time() + delay](const auto& read) { read.list_snapshots(time); });
    });
  }

  void list_snapshots(TimePoint complete_listing_time) const {
    const bool is_complete = effects->get_time() >= complete_listing_time;
    const ListEffect list{std::string(kSnapshotPrefix)};
    effects->request_effect(list, [=, *this](const EffectResult& listing) {
      if (!listing) return callback(std::unexpected(listing.error()));
      const proto::CheckpointPointer newest = find_newest_snapshot(listing->keys);
      require_damaged_checkpoint([=, *this](const auto&) {
        if (is_complete || newest.next_slot() > index) return callback(newest);
        effects->start_timer(kListingInterval,
                             [=, *this] { list_snapshots(complete_listing_time); });
      });
    });
  }

  Effects* effects;
  IncarnationId incarnation;
  SlotIndex index;
  PointerCallback callback;
  std::optional<SharedBytes> damaged_bytes;
};

/// Combines the replies of `checkpoint` and `lease`, which are read concurrently so that `lease`
/// adds no round trip.
struct BoundReplies : std::enable_shared_from_this<BoundReplies> {
  BoundReplies(Effects& effects, SlotIndex index, PointerCallback callback)
      : effects(effects), index(index), callback(std::move(callback)) {}

  void conclude() {
    if (!callback || !pointer) return;
    if (lease && !*pointer) return finish(*pointer);
    if (lease && (*lease || is_absent(*lease) || !is_lease_optional))
      return finish(apply_lease(**pointer, *lease));
    if (is_lease_optional && (lease || has_timed_out)) confirm_pointer();
  }

  /// A late write may have moved the pointer back. But a truncation deletes its snapshot before the
  /// slot `index`, which was read earlier.
  void confirm_pointer() {
    const proto::CheckpointPointer& stored = pointer.value().value();
    if (stored.next_slot() == 0 || stored.next_slot() > index) return finish(stored);
    if (std::exchange(is_probing, true)) return;
    effects.request_effect(ReadEffect{format_snapshot_key(stored), true},
                           [owner = shared_from_this(), stored](const EffectResult& result) {
                             if (result) owner->finish(stored);
                             owner->is_lease_optional = false;
                             owner->conclude();
                           });
  }

  void finish(const Result<proto::CheckpointPointer>& result) {
    if (callback) std::exchange(callback, nullptr)(result);
  }

  Effects& effects;
  SlotIndex index;
  PointerCallback callback;
  std::optional<Result<proto::CheckpointPointer>> pointer;
  std::optional<EffectResult> lease;
  bool is_lease_optional = false;
  bool has_timed_out = false;
  bool is_probing = false;
};

void read_with_lease(Effects& effects, IncarnationId incarnation, SlotIndex index,
                     const std::optional<proto::Lease>& earlier_lease, PointerCallback callback) {
  const auto replies = std::make_shared<BoundReplies>(effects, index, std::move(callback));
  const auto handle_pointer = [=, &effects](const Result<proto::CheckpointPointer>& pointer) {
    replies->pointer = pointer;
    // Only the present `lease` distinguishes a late write from a restore.
    replies->is_lease_optional = pointer && earlier_lease &&
                                 !is_older(*pointer, select_checkpoint(*pointer, *earlier_lease));
    if (replies->is_lease_optional && !replies->lease) {
      effects.start_timer(kOptionalLeaseTimeout, [=] {
        replies->has_timed_out = true;
        replies->conclude();
      });
    }
    replies->conclude();
  };
  const TruncationBoundRead read{&effects, incarnation, index, handle_pointer};
  read.require_damaged_checkpoint(&TruncationBoundRead::read_lease);
  read_stable_lease(effects, [=](const EffectResult& result) {
    replies->lease = result;
    replies->conclude();
  });
}

}  // namespace

void read_truncation_bound(Effects& effects, IncarnationId incarnation, SlotIndex index,
                           PointerCallback callback) {
  read_with_lease(effects, incarnation, index, std::nullopt, std::move(callback));
}

void read_truncation_bound(Effects& effects, IncarnationId incarnation, SlotIndex index,
                           const proto::Lease& lease, PointerCallback callback) {
  read_with_lease(effects, incarnation, index, lease, std::move(callback));
}

}  // namespace fenceline
