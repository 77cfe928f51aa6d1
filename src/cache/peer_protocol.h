#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <variant>

#include "common/identifiers.h"
#include "object_store/object_store.h"

/// The requests between the caches of two servers. peer_codec.h has their format.
namespace fenceline {

/// Selects the handler of a request.
enum class PeerRequestKind : char {
  kChunks = 'C',        ///< proto::ChunkRequest; see cache/chunk_reads.h
  kDerivedPiece = 'D',  ///< proto::ExtentRequest with the fields of a PieceId; see fill_fetcher.h
  kExtent = 'E',        ///< proto::ExtentRequest; returns the bytes of the extent
  kFragment = 'F',      ///< See catalog/fragment_request.h
  kRowGroup = 'G',      ///< proto::ChunkSource; see cache/row_group_reads.h
  kIndexProbe = 'I',    ///< See catalog/probe_request.h
  kPackedPiece = 'K',   ///< See residency/fill_fetcher.h
  kPartialAggregate = 'P',  ///< See sql/engine/partial/partial_requests.h
  kResidentRange = 'R',     ///< proto::ExtentRequest; see residency/fill_fetcher.h
  kSection = 'S',           ///< See block_storage/manifest_section.h
};

struct PeerRequest {
  PeerRequestKind kind = PeerRequestKind::kExtent;
  /// The owner works in a copy of it, and its waits return to this account. A background request
  /// uses a connection and threads of its own, so it delays no lookup.
  ReadContext context;
  std::string body;
  /// If set, the result must have this checksum. It is not sent.
  std::optional<Checksum> expected_checksum;
};

/// Nothing if the peer gave no usable answer, and the caller must do the work itself.
/// Errors: kThrottled, if the peer is out of store quota.
using PeerReply = std::optional<Result<SharedBytes>>;

/// The result of a request, or the task that computes it if that must wait.
using PeerAnswer = std::variant<Result<SharedBytes>, Task<Result<SharedBytes>>>;

inline Task<Result<SharedBytes>> await_answer(PeerAnswer answer) {
  if (auto* task = std::get_if<Task<Result<SharedBytes>>>(&answer)) return std::move(*task);
  return make_ready_task(std::get<Result<SharedBytes>>(std::move(answer)));
}

/// Answers the body of a request, which may be any bytes.
using PeerHandler = std::function<PeerAnswer(std::string, ReadContext)>;
using PeerHandlers = std::map<PeerRequestKind, PeerHandler>;

}  // namespace fenceline
