#pragma once

#include <compare>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "schema/column_vector.h"
#include "schema/value.h"

namespace fenceline {

/// Column values, concatenated so that bytewise order equals the order of `compare_values`, column
/// by column. No encoded value is a prefix of another of the same type. The encoding is stored.
using EncodedKey = std::string;

/// `value` must not be NULL.
void append_key_value(EncodedKey& key, const Value& value);
void append_key_value(EncodedKey& key, const ColumnVector& column, std::size_t row);
EncodedKey encode_key_value(const Value& value);

/// Compares two values of `column`, neither of which is NULL, in the order of their encodings.
std::strong_ordering compare_key_values(const ColumnVector& column, std::size_t left_row,
                                        std::size_t right_row);

/// Decodes the first value of `key` and removes it. Returns nothing if `key` is malformed.
std::optional<Value> consume_key_value(std::string_view& key, PhysicalType type);

/// Returns the least integer whose encoding is not below the first 8 bytes of `bound`, which may be
/// shorter.
std::int64_t decode_integer_bound(std::string_view bound);

/// Returns the least key above all keys that begin with `prefix`, or nothing if none exists.
std::optional<EncodedKey> get_prefix_successor(EncodedKey prefix);

/// The keys in [lower, upper). The default range holds every key.
struct KeyRange {
  EncodedKey lower;
  std::optional<EncodedKey> upper;

  bool contains(std::string_view key) const { return key >= lower && (!upper || key < *upper); }
  friend bool operator==(const KeyRange&, const KeyRange&) = default;
};

}  // namespace fenceline
