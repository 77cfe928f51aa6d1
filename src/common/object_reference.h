#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/identifiers.h"
#include "common/result.h"

namespace fenceline {

namespace proto {
class ObjectReference;
}

/// The values are stored.
enum class ObjectKind : std::uint8_t {
  kTableVersion = 1,      ///< Key suffix `.table`
  kPartitionMapPage = 2,  ///< `.map`
  kManifest = 3,          ///< `.manifest`
  kBlock = 4,             ///< `.parquet`
  kIndex = 5,             ///< `.index`
  kIndexSummary = 6,      ///< `.summary`
  kHistory = 7,           ///< `.history`
};

/// Names one immutable object. Never reused.
struct ObjectId {
  TransactionId transaction;
  std::uint32_t counter = 0;
  ObjectKind kind = ObjectKind::kTableVersion;

  friend auto operator<=>(const ObjectId&, const ObjectId&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ObjectId& id) {
    return Hash::combine(std::move(hash), id.transaction, id.counter);
  }
};

/// A checksummed byte range of an object: the unit of reading, verifying and caching.
struct Extent {
  ObjectId object;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  Checksum checksum;

  friend bool operator==(const Extent&, const Extent&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Extent& extent) {
    return Hash::combine(std::move(hash), extent.object, extent.offset, extent.checksum);
  }
};

/// Identifies a whole object and its content.
struct ObjectReference {
  ObjectId id;
  std::uint64_t size = 0;
  Checksum checksum;

  Extent get_extent() const { return {id, 0, size, checksum}; }
  friend bool operator==(const ObjectReference&, const ObjectReference&) = default;
};

struct StoredObject {
  ObjectReference reference;
  SharedBytes bytes;
};

StoredObject make_stored_object(ObjectId id, std::string bytes);

/// Errors: kCorruptData if `bytes` does not have the size and the checksum of `extent`.
[[nodiscard]] Status verify_extent(const Extent& extent, std::string_view bytes);

/// Keys are relative to the database prefix: `objects/<epoch>/<transaction>/<counter>.<kind>`.
/// The numbers have a fixed width, so keys sort in ID order.
std::string format_object_key(const ObjectId& id);
std::string format_key_prefix(Epoch epoch);
std::string format_key_prefix(const TransactionId& transaction);
std::optional<ObjectId> parse_object_key(std::string_view key);

void encode_reference(const ObjectReference& reference, proto::ObjectReference& message);
/// Errors: kCorruptData if the object kind is unknown.
[[nodiscard]] Result<ObjectReference> decode_reference(const proto::ObjectReference& message);

}  // namespace fenceline
