#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "common/identifiers.h"
#include "object_store/object_store.h"

/// The messages between the caches of two servers. Numbers are big-endian.
///
/// A request is its 8-byte ID, its kind, its request class and its body. A reply is that ID and an
/// outcome, followed by the 8-byte checksum of the result and the result, or by an error message.
/// An empty message is a probe, whose reply has `kProbeRequestId`.
namespace fenceline {

/// Selects the handler of a request.
enum class PeerRequestKind : char {
  kChunks = 'C',        ///< proto::ChunkRequest; see cache/chunk_reads.h
  kDerivedPiece = 'D',  ///< proto::ExtentRequest with the fields of a PieceId; see fill_fetcher.h
  kExtent = 'E',        ///< proto::ExtentRequest; returns the bytes of the extent
  kFragment = 'F',      ///< See catalog/fragment_request.h
  kRowGroup = 'G',      ///< proto::ChunkSource; see cache/row_group_reads.h
  kIndexProbe = 'I',    ///< proto::IndexProbeRequest; see catalog/index_probe.h
  kPackedPiece = 'K',   ///< See residency/fill_fetcher.h
  kPartialAggregate = 'P',  ///< See sql/engine/partial/partial_requests.h
  kResidentRange = 'R',     ///< proto::ExtentRequest; see residency/fill_fetcher.h
  kSection = 'S',           ///< See block_storage/manifest_section.h
};

enum class PeerOutcome : char { kResult = 'R', kThrottled = 'T', kFailed = 'F' };
/// Set in the outcome of every reply while the sender's reads of its disk or the store are stalled.
inline constexpr std::uint8_t kStalledFlag = 0x80;
/// Likewise while the sender lacks much of its part of the residency plan.
inline constexpr std::uint8_t kLoadingFlag = 0x20;

inline constexpr std::uint64_t kProbeRequestId = 0;
inline constexpr std::size_t kRequestHeaderSize = sizeof(std::uint64_t) + 2;
inline constexpr std::size_t kReplyHeaderSize = sizeof(std::uint64_t) + 1;

struct PeerRequest {
  PeerRequestKind kind = PeerRequestKind::kExtent;
  /// A background request uses a connection and threads of its own, so it delays no lookup.
  RequestClass request_class = RequestClass::kLookup;
  std::string body;
  /// If set, the result must have this checksum. It is not sent.
  std::optional<Checksum> expected_checksum;
};

/// Nothing if the peer gave no usable answer, and the caller must do the work itself.
/// Errors: kThrottled, if the peer is out of store quota.
using PeerReply = std::optional<Result<SharedBytes>>;

/// Computes the result for the body of a request, which may be any bytes.
using PeerHandler = std::function<Task<Result<SharedBytes>>(std::string, RequestOptions)>;
using PeerHandlers = std::map<PeerRequestKind, PeerHandler>;

}  // namespace fenceline
