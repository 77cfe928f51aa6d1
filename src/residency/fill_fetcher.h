#pragma once

#include <functional>

#include "cache/disk_tier.h"
#include "cache/object_cache.h"
#include "residency/fill_scheduler.h"
#include "residency/fill_source.h"

namespace fenceline {

/// Returns the replicas that may hold a staged copy of an object. Thread-safe.
using StagedOwnerLookup = std::function<MemberIds(const ObjectId&)>;

/// Obtains the verified bytes of a piece: from other pieces on this replica's disk, from a peer's
/// disk, or with one request to the store. Thread-safe.
class FillFetcher {
 public:
  /// An owner of a further copy fails this many attempts, about 16 s, while the first owner
  /// answers that it lacks the piece. Both loading it from the store would double the requests.
  static constexpr std::uint32_t kMaxPeerWaitCount = 6;

  /// `find_staged_owners` may be empty.
  FillFetcher(ObjectReader& store, ObjectCache& cache, DiskTier& disk,
              StagedOwnerLookup find_staged_owners)
      : store_(store),
        cache_(cache),
        disk_(disk),
        find_staged_owners_(std::move(find_staged_owners)) {}

  /// `source` demands the piece. After an error, the transfer should be retried later.
  Task<Result<SharedBytes>> fetch_piece(FillTransfer transfer, const FillSource& source);

  /// Returns the manifest section or the index directory of `source`, unless the disk lacks it.
  Task<std::optional<SharedBytes>> read_stored_metadata(const FillSource& source);
  /// Makes the stored form of `piece` count as lost if it lacks one of its row groups. The ID of a
  /// piece does not show its gaps, and a restore brings back the row groups of those.
  Task<> discard_incomplete_piece(const BlockPiece& piece);

 private:
  Task<Result<SharedBytes>> derive_section(const FillSource& source);
  /// Returns the piece if this replica's disk has it, in other pieces or as demand-filled extents.
  Task<std::optional<SharedBytes>> read_own_range(PieceId piece, std::span<const Extent> extents);
  /// Returns the verified range of the object that `piece` is made of.
  Task<Result<SharedBytes>> read_stored_range(const BlockPiece& piece);
  /// Returns the piece, given that range.
  Task<Result<SharedBytes>> convert_range(const BlockPiece& piece, SharedBytes bytes);
  Task<Result<SharedBytes>> fetch_listed_piece(const BlockPiece& piece, const AssignedRange& range,
                                               std::uint32_t failure_count);

  ObjectReader& store_;
  ObjectCache& cache_;
  DiskTier& disk_;
  StagedOwnerLookup find_staged_owners_;
};

/// The handler of PeerRequestKind::kDerivedPiece. Returns empty bytes unless `disk` has the piece.
Task<Result<SharedBytes>> answer_derived_piece_request(DiskTier& disk, std::string body,
                                                       RequestOptions options);

/// The handler of PeerRequestKind::kPackedPiece, whose body is a PieceLayout and then a
/// proto::ExtentRequest. See `PieceReader::assemble_piece`. Requires a disk tier.
Task<Result<SharedBytes>> answer_packed_piece_request(LocalReader& local_reader, std::string body,
                                                      RequestOptions options);

/// The handler of PeerRequestKind::kResidentRange. Reads only the pieces on `disk`, and returns
/// empty bytes unless they cover the range.
Task<Result<SharedBytes>> answer_range_request(DiskTier& disk, std::string body,
                                               RequestOptions options);

}  // namespace fenceline
