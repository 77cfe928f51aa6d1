#pragma once

#include "common/object_reference.h"

namespace fenceline {

/// The values are part of the file names of a cache directory.
enum class PieceKind : std::uint8_t {
  kPlanned = 1,  ///< A byte range that the residency plan assigns to this replica
  kDerived = 2,  ///< Bytes that are computed from an extent and a parameter
  kStaged = 3,   ///< A byte range of an announced object, which may never be committed
  kPacked = 4,   ///< Some columns of the row groups in a byte range. See packed_piece.h
};

/// Identifies a piece: the unit in which a replica loads, stores and evicts resident data.
struct PieceId {
  ObjectId object;
  PieceKind kind = PieceKind::kPlanned;
  /// For kDerived and kPacked, those of the source.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  /// Depends on the content, and so distinguishes the equal object IDs of two databases.
  Checksum fingerprint;

  friend auto operator<=>(const PieceId&, const PieceId&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const PieceId& id) {
    return Hash::combine(std::move(hash), id.object, id.kind, id.offset, id.size, id.fingerprint);
  }
};

struct StoredPiece {
  PieceId id;
  std::uint64_t size = 0;
  /// Differs for each write of a process.
  std::uint64_t generation = 0;
};

/// Identifies all bytes of `extent`.
inline PieceId make_piece_id(const Extent& extent, PieceKind kind) {
  return {extent.object, kind, extent.offset, extent.size, extent.checksum};
}

/// The disk space that a piece of `byte_count` bytes occupies: whole file system blocks.
constexpr std::uint64_t compute_allocated_size(std::uint64_t byte_count) {
  constexpr std::uint64_t kAllocationUnit = 4096;
  return (byte_count + kAllocationUnit - 1) / kAllocationUnit * kAllocationUnit;
}

}  // namespace fenceline
