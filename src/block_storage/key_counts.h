#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "schema/key_encoding.h"

/// The key counts of a row group say how many of its rows have each value of the first key column,
/// and, where that is a tenant, each value of a longer prefix.
/// A lookup thereby skips a row group that lacks its key, and knows which row groups a LIMIT needs,
/// before it reads any. Values can share a code, so a count is an upper bound.
/// docs/internals/encodings.md has the encoding, and journal/key-counts.md the alternatives.
namespace fenceline {

/// `keys` holds encoded primary keys, whose leading columns have `types`. `rows` are in key order.
/// Neither is empty. Returns an empty string if useful counts take more than `max_size` bytes.
std::string encode_key_counts(std::span<const PhysicalType> types, const ColumnVector& keys,
                              std::span<const std::uint32_t> rows, std::size_t max_size);

/// Returns an upper bound on the rows in `range`. Returns nothing if `key_counts` is empty or
/// malformed, or if the keys of `range` can differ in their first column.
std::optional<std::size_t> find_key_count(std::string_view key_counts, const KeyRange& range);

/// Whether the row group certainly has no row in any of `ranges`.
bool excludes_keys(std::string_view key_counts, std::span<const KeyRange> ranges);

}  // namespace fenceline
