#include "residency/fill_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "block_storage/manifest_section.h"
#include "cache/extent_request.h"
#include "common/metrics.h"
#include "object_store/transfer_time.h"

namespace fenceline {
namespace {

/// Includes the wait for quota.
constexpr Duration kStoreTimeout = std::chrono::seconds(30);

/// The metrics of one source of pieces.
class SourceCounters {
 public:
  explicit SourceCounters(const std::string& source)
      : requests_(get_counter("fenceline_fill_requests_total",
                              "Reads that the fill completed, by their source",
                              {{"source", source}})),
        bytes_(get_counter("fenceline_fill_bytes_total", "Bytes of those reads, by their source",
                           {{"source", source}})) {}

  void record_read(const SharedBytes& bytes) {
    requests_.Increment();
    bytes_.Increment(static_cast<double>(bytes.size()));
  }

 private:
  prometheus::Counter& requests_;
  prometheus::Counter& bytes_;
};

bool verify_piece(const PieceId& piece, std::span<const Extent> extents, const SharedBytes& bytes) {
  return bytes.size() == piece.size && std::ranges::all_of(extents, [&](const Extent& extent) {
           const std::string_view part =
               bytes.get_view().substr(extent.offset - piece.offset, extent.size);
           return verify_extent(extent, part).has_value();
         });
}

std::unexpected<Error> make_unavailable_error(const PieceId& piece, std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "cannot fill {}: {}", format_object_key(piece.object),
                    reason);
}

PeerRequest make_range_request(const PieceId& piece) {
  return {PeerRequestKind::kResidentRange, RequestClass::kFill,
          encode_extent_request({piece.object, piece.offset, piece.size})};
}

}  // namespace

Task<Result<SharedBytes>> FillFetcher::fetch_piece(FillTransfer transfer,
                                                   const FillSource& source) {
  const PieceId& piece = transfer.piece;
  if (piece.kind == PieceKind::kDerived) co_return co_await derive_section(source);
  std::vector<Extent> extents;
  if (piece == source.find_metadata_piece()) {
    extents.push_back(source.extent);
  } else {
    // The checksums of all planned row groups would take a thousandth of the disk's size in memory.
    const std::optional<SharedBytes> metadata = co_await read_stored_metadata(source);
    if (!metadata) co_return make_unavailable_error(piece, "its metadata is not on the disk");
    for (BlockPiece& block : list_block_pieces(source, metadata->get_view(), piece.object)) {
      if (block.id == piece) extents = std::move(block.extents);
    }
    if (extents.empty()) co_return make_unavailable_error(piece, "its metadata does not list it");
  }
  co_return co_await fetch_range(transfer, *source.range, extents);
}

Task<std::optional<SharedBytes>> FillFetcher::read_stored_metadata(const FillSource& source) {
  const std::optional<PieceId> piece = source.find_metadata_piece();
  std::optional<SharedBytes> bytes;
  if (!piece) {
    bytes = SharedBytes(source.inline_bytes);
  } else if (piece->kind == PieceKind::kDerived) {
    bytes = co_await disk_.read_derived(*piece);
  } else {
    bytes = co_await disk_.read(source.extent);
  }
  co_return bytes;
}

Task<Result<SharedBytes>> FillFetcher::derive_section(const FillSource& source) {
  static SourceCounters counters("manifest");
  static SourceCounters peer_counters("peer");
  const PieceId piece = source.compute_key();
  // No peer has the section of a new commit yet.
  for (const MemberId peer : source.is_refill ? source.range->peers : MemberIds()) {
    PeerRequest request{
        PeerRequestKind::kDerivedPiece, RequestClass::kFill,
        encode_extent_request({piece.object, piece.offset, piece.size, piece.fingerprint})};
    const PeerReply reply = co_await cache_.get_pool().ask_member(peer, std::move(request));
    if (!reply || !*reply || reply->value().size() == 0) continue;
    peer_counters.record_read(**reply);
    co_return **reply;
  }
  const RequestOptions options{RequestClass::kFill, make_deadline(kStoreTimeout)};
  Result<SharedBytes> section =
      co_await fetch_manifest_section(cache_, source.extent, source.range->bounds, options);
  if (section) counters.record_read(*section);
  co_return section;
}

Task<std::optional<SharedBytes>> FillFetcher::read_own_range(PieceId piece,
                                                             std::span<const Extent> extents) {
  const ByteRange range{piece.offset, piece.size};
  std::optional<SharedBytes> bytes = co_await disk_.read_resident_range(piece.object, range);
  if (!bytes && std::ranges::all_of(extents, std::bind_front(&DiskTier::contains, &disk_))) {
    std::string joined;
    for (const Extent& extent : extents) {
      if (const std::optional<SharedBytes> part = co_await disk_.read(extent))
        joined += part->get_view();
    }
    bytes = SharedBytes(std::move(joined));
  }
  if (bytes && !verify_piece(piece, extents, *bytes)) bytes.reset();
  co_return bytes;
}

Task<Result<SharedBytes>> FillFetcher::fetch_range(FillTransfer transfer,
                                                   const AssignedRange& range,
                                                   std::span<const Extent> extents) {
  static SourceCounters disk_counters("disk");
  static SourceCounters peer_counters("peer");
  static SourceCounters store_counters("store");
  const PieceId& piece = transfer.piece;
  const ByteRange byte_range{piece.offset, piece.size};
  if (const std::optional<SharedBytes> local = co_await read_own_range(piece, extents)) {
    disk_counters.record_read(*local);
    co_return *local;
  }

  MemberIds peers = find_staged_owners_ ? find_staged_owners_(piece.object) : MemberIds();
  for (const MemberId peer : range.peers) {
    if (!std::ranges::contains(peers, peer)) peers.push_back(peer);
  }
  // The plan can arrive before the list of members.
  bool should_wait_for_peer = !peers.empty() && !cache_.get_pool().has_peers();
  for (const MemberId peer : peers) {
    PeerRequest request = make_range_request(piece);
    const PeerReply reply = co_await cache_.get_pool().ask_member(peer, std::move(request));
    if (!reply || !*reply) continue;
    const SharedBytes& bytes = **reply;
    if (verify_piece(piece, extents, bytes)) {
      peer_counters.record_read(bytes);
      co_return bytes;
    }
    should_wait_for_peer |=
        bytes.size() == 0 && range.owner_rank > 0 && peer == range.peers.front();
  }
  if (should_wait_for_peer && transfer.failure_count < kMaxPeerWaitCount)
    co_return make_unavailable_error(piece, "its first owner has not loaded it");

  const RequestOptions options{RequestClass::kFill,
                               make_transfer_deadline(kStoreTimeout, byte_range.length)};
  const std::string key = format_object_key(piece.object);
  const Result<SharedBytes> bytes = co_await store_.read_range(key, byte_range, options);
  if (!bytes) {
    spdlog::debug("cannot fill {}: {}", key, bytes.error().message);
    co_return std::unexpected(bytes.error());
  }
  store_counters.record_read(*bytes);
  if (!verify_piece(piece, extents, *bytes))
    co_return make_error(ErrorCode::kCorruptData, "cannot fill {}: checksum mismatch", key);
  co_return *bytes;
}

Task<Result<SharedBytes>> answer_derived_piece_request(DiskTier& disk, std::string body,
                                                       RequestOptions) {
  CO_ASSIGN_OR_RETURN(const Extent extent, decode_extent_request(body));
  std::optional<SharedBytes> bytes =
      co_await disk.read_derived(make_piece_id(extent, PieceKind::kDerived));
  co_return std::move(bytes).value_or(SharedBytes());
}

Task<Result<SharedBytes>> answer_range_request(DiskTier& disk, std::string body, RequestOptions) {
  CO_ASSIGN_OR_RETURN(const Extent extent, decode_extent_request(body));
  const ByteRange range{extent.offset, extent.size};
  std::optional<SharedBytes> bytes = co_await disk.read_resident_range(extent.object, range);
  co_return std::move(bytes).value_or(SharedBytes());
}

}  // namespace fenceline
