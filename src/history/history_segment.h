#pragma once

#include <string>
#include <string_view>

#include "catalog/catalog_snapshot.h"
#include "log/history_format.pb.h"

/// The stored objects of the history. Each decoder fails with kCorruptData or
/// kUnsupportedFormatVersion.
namespace fenceline {

std::string encode_history_segment(const proto::HistorySegment& segment);
[[nodiscard]] Result<proto::HistorySegment> decode_history_segment(std::string_view bytes);

std::string encode_history_catalog(const CatalogSnapshot& snapshot);
/// Returns the changes that create the tables.
[[nodiscard]] Result<std::vector<TableChange>> decode_history_catalog(std::string_view bytes);

}  // namespace fenceline
