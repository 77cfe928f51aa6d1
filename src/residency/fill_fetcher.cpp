#include "residency/fill_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "block_storage/manifest_section.h"
#include "block_storage/page_packer.h"
#include "cache/extent_request.h"
#include "cache/piece_reader.h"
#include "common/concurrency.h"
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
  return {PeerRequestKind::kResidentRange,
          {RequestClass::kFill},
          encode_extent_request({piece.object, piece.offset, piece.size})};
}

PeerRequest make_packed_piece_request(const BlockPiece& piece) {
  return {PeerRequestKind::kPackedPiece,
          {RequestClass::kFill},
          piece.layout.encode_layout() + make_range_request(piece.id).body};
}

Task<SharedBytes> assemble_piece(LocalReader& local_reader, ObjectId file, ByteRange range,
                                 const PieceLayout& layout) {
  const auto assemble = [&] {
    return PieceReader(local_reader, /*may_block=*/true).assemble_piece(file, range, layout);
  };
  co_return co_await run_on(local_reader.get_disk()->get_fill_executor(), assemble);
}

}  // namespace

Task<Result<SharedBytes>> FillFetcher::fetch_piece(FillTransfer transfer,
                                                   const FillSource& source) {
  const PieceId& piece = transfer.piece;
  if (piece.kind == PieceKind::kDerived) co_return co_await derive_section(source);
  BlockPiece listed{piece};
  if (piece == source.find_metadata_piece()) {
    listed.extents.push_back(source.extent);
  } else {
    // The checksums of all planned row groups would take a thousandth of the disk's size in memory.
    const std::optional<SharedBytes> metadata = co_await read_stored_metadata(source);
    if (!metadata) co_return make_unavailable_error(piece, "its metadata is not on the disk");
    for (BlockPiece& block : list_block_pieces(source, metadata->get_view(), piece.object)) {
      if (block.id == piece) listed = std::move(block);
    }
    if (listed.extents.empty())
      co_return make_unavailable_error(piece, "its metadata does not list it");
  }
  co_return co_await fetch_listed_piece(listed, *source.range, transfer.failure_count);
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

Task<> FillFetcher::discard_incomplete_piece(const BlockPiece& piece) {
  const auto open_pieces = [&] {
    return PieceReader(cache_.get_local_reader(), /*may_block=*/true)
        .open_pieces(piece.id.object, piece.layout.columns, piece.id.offset);
  };
  const PieceReader::OpenPieces pieces = co_await run_on(disk_.get_fill_executor(), open_pieces);
  for (const PieceReader::OpenPiece& open : pieces) {
    const auto has_group = [&](const Extent& extent) {
      return open.directory->find_group(extent).has_value();
    };
    if (open.stored.id == piece.id && !std::ranges::all_of(piece.extents, has_group))
      disk_.get_resident_store().record_loss(open.stored);
  }
}

Task<Result<SharedBytes>> FillFetcher::derive_section(const FillSource& source) {
  static SourceCounters counters("manifest");
  static SourceCounters peer_counters("peer");
  const PieceId piece = source.compute_key();
  // No peer has the section of a new commit yet.
  for (const MemberId peer : source.is_refill ? source.range->peers : MemberIds()) {
    PeerRequest request{
        PeerRequestKind::kDerivedPiece,
        {RequestClass::kFill},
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

Task<Result<SharedBytes>> FillFetcher::fetch_listed_piece(const BlockPiece& piece,
                                                          const AssignedRange& range,
                                                          std::uint32_t failure_count) {
  static SourceCounters disk_counters("disk");
  static SourceCounters peer_counters("peer");
  const PieceId& id = piece.id;
  const bool is_packed = id.kind == PieceKind::kPacked;
  if (!disk_.get_resident_store().list_packed_pieces(id.object).empty()) {
    const ByteRange byte_range{id.offset, id.size};
    const SharedBytes bytes =
        co_await assemble_piece(cache_.get_local_reader(), id.object, byte_range, piece.layout);
    if (verify_packed_piece(bytes.get_view(), id.fingerprint, piece.extents)) {
      disk_counters.record_read(bytes);
      co_return bytes;
    }
  }
  if (const std::optional<SharedBytes> local = co_await read_own_range(id, piece.extents)) {
    disk_counters.record_read(*local);
    co_return co_await convert_range(piece, *local);
  }

  // A provisional owner has the object's bytes, and another owner the piece.
  MemberIds peers = find_staged_owners_ ? find_staged_owners_(id.object) : MemberIds();
  const std::size_t staged_count = peers.size();
  for (const MemberId peer : range.peers) {
    if (is_packed || !std::ranges::contains(peers, peer)) peers.push_back(peer);
  }
  // The plan can arrive before the list of members.
  bool should_wait_for_peer = !peers.empty() && !cache_.get_pool().has_peers();
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const bool asks_for_pages = is_packed && index >= staged_count;
    PeerRequest request =
        asks_for_pages ? make_packed_piece_request(piece) : make_range_request(id);
    const PeerReply reply = co_await cache_.get_pool().ask_member(peers[index], std::move(request));
    if (!reply || !*reply) continue;
    const SharedBytes& bytes = **reply;
    if (asks_for_pages ? verify_packed_piece(bytes.get_view(), id.fingerprint, piece.extents)
                       : verify_piece(id, piece.extents, bytes)) {
      peer_counters.record_read(bytes);
      if (asks_for_pages) co_return bytes;
      co_return co_await convert_range(piece, bytes);
    }
    should_wait_for_peer |=
        bytes.size() == 0 && range.owner_rank > 0 && peers[index] == range.peers.front();
  }
  if (should_wait_for_peer && failure_count < kMaxPeerWaitCount)
    co_return make_unavailable_error(id, "its first owner has not loaded it");
  CO_ASSIGN_OR_RETURN(SharedBytes bytes, co_await read_stored_range(piece));
  co_return co_await convert_range(piece, std::move(bytes));
}

Task<Result<SharedBytes>> FillFetcher::convert_range(const BlockPiece& piece, SharedBytes bytes) {
  if (piece.id.kind != PieceKind::kPacked) co_return bytes;
  const auto pack = [&] { return pack_piece(piece.layout, piece.row_groups, bytes.get_view()); };
  CO_ASSIGN_OR_RETURN(std::string packed, co_await run_on(disk_.get_fill_executor(), pack));
  co_return SharedBytes(std::move(packed));
}

Task<Result<SharedBytes>> FillFetcher::read_stored_range(const BlockPiece& piece) {
  static SourceCounters store_counters("store");
  const ByteRange byte_range{piece.id.offset, piece.id.size};
  const RequestOptions options{RequestClass::kFill,
                               make_transfer_deadline(kStoreTimeout, byte_range.length)};
  const std::string key = format_object_key(piece.id.object);
  const Result<SharedBytes> bytes = co_await store_.read_range(key, byte_range, options);
  if (!bytes) {
    spdlog::debug("cannot fill {}: {}", key, bytes.error().message);
    co_return std::unexpected(bytes.error());
  }
  store_counters.record_read(*bytes);
  if (!verify_piece(piece.id, piece.extents, *bytes))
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

Task<Result<SharedBytes>> answer_packed_piece_request(LocalReader& local_reader, std::string body,
                                                      RequestOptions) {
  RecordReader request(body);
  const PieceLayout layout = PieceLayout::decode_layout(request);
  if (std::ranges::adjacent_find(layout.columns, std::greater_equal(), &FileColumn::position) !=
      layout.columns.end())
    co_return make_error(ErrorCode::kCorruptData, "the columns of the piece request do not ascend");
  CO_ASSIGN_OR_RETURN(const Extent extent, decode_extent_request(request.get_remainder()));
  const ByteRange range{extent.offset, extent.size};
  co_return co_await assemble_piece(local_reader, extent.object, range, layout);
}

Task<Result<SharedBytes>> answer_range_request(DiskTier& disk, std::string body, RequestOptions) {
  CO_ASSIGN_OR_RETURN(const Extent extent, decode_extent_request(body));
  const ByteRange range{extent.offset, extent.size};
  std::optional<SharedBytes> bytes = co_await disk.read_resident_range(extent.object, range);
  co_return std::move(bytes).value_or(SharedBytes());
}

}  // namespace fenceline
