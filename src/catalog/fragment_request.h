#pragma once

#include "catalog/manifest_rows.h"

/// The body of PeerRequestKind::kFragment. It is a record (record_codec.h), which is read in place.
namespace fenceline {

struct FragmentRequest {
  /// A result of `encode_fragment`. Together with a manifest, the cache key of a FragmentReply.
  std::string_view fragment;
  /// Only their `object` and `inline_bytes` are sent.
  absl::InlinedVector<ManifestEntry, 1> inputs;
  /// That of the row groups. Only its `hash` and `owners` are sent.
  Placement placement;
  /// Unless 0, the reply may end after the inputs that probably hold this many rows together.
  std::size_t shared_limit = 0;
};

std::string encode_fragment_request(const FragmentRequest& request);

/// These two accept any `bytes`, to which the result refers. Errors: kCorruptData.
[[nodiscard]] Result<FragmentRequest> decode_fragment_request(std::string_view bytes);
/// Leaves `placement` and `context` at their defaults.
[[nodiscard]] Result<RowRequest> decode_fragment(std::string_view bytes);

}  // namespace fenceline
