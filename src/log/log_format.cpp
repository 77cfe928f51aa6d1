#include "log/log_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <vector>

namespace fenceline {
namespace {

constexpr std::size_t kSlotDigitCount = 16;
constexpr StoredFormat kLeaseFormat{"FLLE", "lease"};

}  // namespace

std::string format_slot_key(SlotIndex slot) {
  return fmt::format("{}{:0{}x}", kSlotPrefix, slot, kSlotDigitCount);
}

std::string format_snapshot_key(const proto::CheckpointPointer& pointer) {
  return fmt::format("{}{:0{}x}-{:016x}", kSnapshotPrefix, pointer.next_slot(), kSlotDigitCount,
                     pointer.snapshot_checksum());
}

std::string format_log_end_key(SlotIndex next_slot, Epoch epoch) {
  return fmt::format("{}{:0{}x}-{:08x}", kLogEndPrefix, next_slot, kSlotDigitCount, epoch.value);
}

std::optional<proto::LogEnd> parse_log_end_key(std::string_view key) {
  const std::vector<std::string_view> parts = absl::StrSplit(key, absl::ByAnyChar("/-"));
  SlotIndex next_slot = 0;
  Epoch epoch;
  if (parts.size() != 3 || !absl::SimpleHexAtoi(parts[1], &next_slot) ||
      !absl::SimpleHexAtoi(parts[2], &epoch.value) || key != format_log_end_key(next_slot, epoch)) {
    return std::nullopt;
  }
  proto::LogEnd log_end;
  log_end.set_next_slot(next_slot);
  log_end.set_epoch(epoch.value);
  return log_end;
}

std::optional<proto::CheckpointPointer> parse_snapshot_key(std::string_view key) {
  const std::vector<std::string_view> parts = absl::StrSplit(key, absl::ByAnyChar("/-"));
  SlotIndex slot = 0;
  std::uint64_t checksum = 0;
  if (parts.size() != 3 || !absl::SimpleHexAtoi(parts[1], &slot) ||
      !absl::SimpleHexAtoi(parts[2], &checksum)) {
    return std::nullopt;
  }
  proto::CheckpointPointer pointer;
  pointer.set_next_slot(slot);
  pointer.set_snapshot_checksum(checksum);
  if (key != format_snapshot_key(pointer)) return std::nullopt;
  return pointer;
}

std::optional<SlotIndex> parse_slot_index(std::string_view key) {
  if (SlotIndex slot = 0; key.starts_with(kSlotPrefix) &&
                          absl::SimpleHexAtoi(key.substr(kSlotPrefix.size()), &slot) &&
                          key == format_slot_key(slot)) {
    return slot;
  }
  return parse_snapshot_key(key).transform([](const auto& pointer) { return pointer.next_slot(); });
}

template <>
SharedBytes encode_log_object(const proto::Lease& message) {
  proto::Lease stored = message;
  stored.set_format_version(kFormatVersion);
  stored.set_incarnation(message.incarnation() ^ kFormatVersion);
  return SharedBytes(encode_envelope(kLeaseFormat, stored));
}

template <>
Result<proto::Lease> decode_log_object(const SharedBytes& bytes) {
  proto::Lease lease;
  RETURN_IF_ERROR(decode_envelope(kLeaseFormat, bytes.get_view(), lease));
  lease.set_incarnation(lease.incarnation() ^ lease.format_version());
  return lease;
}

bool is_takeover(const proto::LogSlot& slot) {
  return slot.records_size() > 0 && slot.records(0).type() == proto::LogRecord::TAKEOVER;
}

bool is_fence(const proto::LogSlot& slot, Epoch epoch) {
  return is_takeover(slot) && Epoch{slot.epoch()} >= epoch;
}

bool is_late_write(const proto::LogSlot& slot, Epoch epoch) { return Epoch{slot.epoch()} < epoch; }

bool is_older(const proto::CheckpointPointer& pointer, const proto::CheckpointPointer& other) {
  return std::pair(pointer.epoch(), pointer.next_slot()) <
         std::pair(other.epoch(), other.next_slot());
}

proto::CheckpointPointer select_checkpoint(const proto::CheckpointPointer& stored,
                                           const proto::Lease& lease) {
  // A late write neither deletes `checkpoint` nor undoes a reincarnation.
  const bool has_moved_back = stored.incarnation() == lease.checkpoint().incarnation() &&
                              is_older(stored, lease.checkpoint());
  return has_moved_back ? lease.checkpoint() : stored;
}

void encode_change(const TableChange& change, proto::TableChange& message) {
  message.set_table_id(change.id.value);
  if (change.base_version) encode_reference(*change.base_version, *message.mutable_base_version());
  if (!change.new_entry) return;
  proto::TableEntry& entry = *message.mutable_new_entry();
  entry.set_schema(change.new_entry->name.schema);
  entry.set_name(change.new_entry->name.name);
  for (const std::string& name : change.new_entry->index_names) entry.add_index_names(name);
  for (const TableId id : change.new_entry->referenced_tables)
    entry.add_referenced_table_ids(id.value);
  entry.set_definition_version(change.new_entry->definition_version.value);
  encode_reference(change.new_entry->version, *entry.mutable_version());
}

Result<TableChange> decode_change(const proto::TableChange& message) {
  TableChange change{TableId{message.table_id()}};
  if (message.has_base_version()) {
    ASSIGN_OR_RETURN(change.base_version, decode_reference(message.base_version()));
  }
  if (message.has_new_entry()) {
    const proto::TableEntry& entry = message.new_entry();
    ASSIGN_OR_RETURN(const ObjectReference version, decode_reference(entry.version()));
    change.new_entry = TableEntry{change.id,
                                  {entry.schema(), entry.name()},
                                  {entry.index_names().begin(), entry.index_names().end()},
                                  DefinitionVersion{entry.definition_version()},
                                  version};
    for (const std::uint64_t id : entry.referenced_table_ids())
      change.new_entry->referenced_tables.push_back({id});
  }
  return change;
}

}  // namespace fenceline
