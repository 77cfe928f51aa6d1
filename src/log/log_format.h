#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/envelope.h"
#include "log/log_format.pb.h"
#include "log/table_change.h"

/// The keys and the formats of the log's objects.
namespace fenceline {

using SlotIndex = std::uint64_t;

inline constexpr std::string_view kLeaseKey = "lease";
inline constexpr std::string_view kCheckpointKey = "checkpoint";
inline constexpr std::string_view kIdentityKey = "identity";
inline constexpr std::string_view kSlotPrefix = "log/";
inline constexpr std::string_view kSnapshotPrefix = "snapshots/";
inline constexpr std::string_view kLogEndPrefix = "ends/";
inline constexpr std::string_view kObjectPrefix = "objects/";

std::string format_slot_key(SlotIndex slot);
std::string format_snapshot_key(const proto::CheckpointPointer& pointer);
std::string format_log_end_key(SlotIndex next_slot, Epoch epoch);
/// The inverse of `format_log_end_key`.
std::optional<proto::LogEnd> parse_log_end_key(std::string_view key);
/// The inverse of `format_snapshot_key`.
std::optional<proto::CheckpointPointer> parse_snapshot_key(std::string_view key);
/// Returns the slot in `key` if it is exactly the key of a slot or of a snapshot. A nested database
/// or a user can own other keys under their prefixes.
std::optional<SlotIndex> parse_slot_index(std::string_view key);

constexpr StoredFormat get_format(const proto::LogSlot*) {
  return {"FLSL", "log slot", kFormatVersion};
}
constexpr StoredFormat get_format(const proto::LogSnapshot*) {
  return {"FLSN", "log snapshot", kFormatVersion};
}
constexpr StoredFormat get_format(const proto::CheckpointPointer*) {
  return {"FLCP", "checkpoint", kFormatVersion};
}
constexpr StoredFormat get_format(const proto::LogEnd*) {
  return {"FLEN", "log end", kFormatVersion};
}
constexpr StoredFormat get_format(const proto::DatabaseIdentity*) {
  return {"FLID", "identity", kFormatVersion};
}

template <typename Message>
SharedBytes encode_log_object(const Message& message) {
  return SharedBytes(encode_envelope(get_format(&message), message));
}

template <typename Message>
Result<Message> decode_log_object(const SharedBytes& bytes) {
  Message message;
  RETURN_IF_ERROR(decode_envelope(get_format(&message), bytes.get_view(), message));
  return message;
}

/// Every release must decode `lease`, so its format version is a field, which this function sets.
template <>
SharedBytes encode_log_object(const proto::Lease& message);
template <>
Result<proto::Lease> decode_log_object(const SharedBytes& bytes);

bool is_takeover(const proto::LogSlot& slot);
/// Whether `slot`, which has the key of the fence of `epoch`, is that fence or one that a
/// reincarnation substitutes for it.
bool is_fence(const proto::LogSlot& slot, Epoch epoch);
/// Whether `slot`, which has the key of the fence of `epoch`, is a write that the store applied
/// late. It excludes further writes to that key just as the fence did.
bool is_late_write(const proto::LogSlot& slot, Epoch epoch);

/// Compares the epochs, and then the slots.
bool is_older(const proto::CheckpointPointer& pointer, const proto::CheckpointPointer& other);
/// Returns the pointer of `lease` if a late write has moved `stored`, the content of `checkpoint`,
/// behind it. Otherwise returns `stored`.
proto::CheckpointPointer select_checkpoint(const proto::CheckpointPointer& stored,
                                           const proto::Lease& lease);

void encode_change(const TableChange& change, proto::TableChange& message);
[[nodiscard]] Result<TableChange> decode_change(const proto::TableChange& message);

}  // namespace fenceline
