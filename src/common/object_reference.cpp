#include "common/object_reference.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <vector>

#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/object_reference.pb.h"

namespace fenceline {
namespace {

/// Indexed by ObjectKind - 1.
constexpr std::array<std::string_view, 7> kKeySuffixes = {"table", "map",     "manifest", "parquet",
                                                          "index", "summary", "history"};

/// A page slot of an index shard has no stored checksum. It ends with the checksum of its other
/// bytes XOR `extent.checksum`, which a reader derives. See block_storage/index_shard.h.
bool is_sealed_slot(const Extent& extent, std::string_view bytes) {
  if (extent.object.kind != ObjectKind::kIndex || bytes.size() < sizeof(Checksum)) return false;
  const std::size_t size = bytes.size() - sizeof(Checksum);
  return (compute_checksum(bytes.substr(0, size)).value ^ extent.checksum.value) ==
         load_big_endian<std::uint64_t>(&bytes[size]);
}

}  // namespace

StoredObject make_stored_object(ObjectId id, std::string bytes) {
  const ObjectReference reference{id, bytes.size(), compute_checksum(bytes)};
  return {reference, SharedBytes(std::move(bytes))};
}

Status verify_extent(const Extent& extent, std::string_view bytes) {
  const Checksum checksum = compute_checksum(bytes);
  if (bytes.size() == extent.size && (checksum == extent.checksum || is_sealed_slot(extent, bytes)))
    return {};
  return make_error(ErrorCode::kCorruptData,
                    "object {} at offset={} has size={} and checksum={:016x}, expected size={} and "
                    "checksum={:016x}",
                    format_object_key(extent.object), extent.offset, bytes.size(), checksum.value,
                    extent.size, extent.checksum.value);
}

std::string format_key_prefix(Epoch epoch) { return fmt::format("objects/{:08x}/", epoch.value); }

std::string format_key_prefix(const TransactionId& transaction) {
  return fmt::format("{}{:012x}/", format_key_prefix(transaction.epoch), transaction.sequence);
}

std::string format_object_key(const ObjectId& id) {
  return fmt::format("{}{:08x}.{}", format_key_prefix(id.transaction), id.counter,
                     kKeySuffixes.at(std::to_underlying(id.kind) - 1));
}

std::optional<ObjectId> parse_object_key(std::string_view key) {
  const std::vector<std::string_view> parts = absl::StrSplit(key, absl::ByAnyChar("/."));
  ObjectId id;
  if (parts.size() != 5 || !absl::SimpleHexAtoi(parts[1], &id.transaction.epoch.value) ||
      !absl::SimpleHexAtoi(parts[2], &id.transaction.sequence) ||
      !absl::SimpleHexAtoi(parts[3], &id.counter)) {
    return std::nullopt;
  }
  const auto suffix = std::ranges::find(kKeySuffixes, parts[4]);
  if (suffix == kKeySuffixes.end()) return std::nullopt;
  id.kind = static_cast<ObjectKind>(suffix - kKeySuffixes.begin() + 1);
  if (format_object_key(id) != key) return std::nullopt;
  return id;
}

void encode_reference(const ObjectReference& reference, proto::ObjectReference& message) {
  message.set_epoch(reference.id.transaction.epoch.value);
  message.set_transaction_sequence(reference.id.transaction.sequence);
  message.set_counter(reference.id.counter);
  message.set_kind(std::to_underlying(reference.id.kind));
  message.set_size(reference.size);
  message.set_checksum(reference.checksum.value);
}

Result<ObjectReference> decode_reference(const proto::ObjectReference& message) {
  if (message.kind() < 1 || message.kind() > kKeySuffixes.size()) {
    return make_error(ErrorCode::kCorruptData, "object reference has unknown kind={}",
                      message.kind());
  }
  const TransactionId transaction{Epoch{message.epoch()}, message.transaction_sequence()};
  const ObjectId id{transaction, message.counter(), static_cast<ObjectKind>(message.kind())};
  return ObjectReference{id, message.size(), Checksum{message.checksum()}};
}

}  // namespace fenceline
