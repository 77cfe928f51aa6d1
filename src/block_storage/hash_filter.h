#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

/// An approximate set of hashes that is searched in its stored form. With up to 4,096 hashes, it
/// takes 18 bits for each and has 1 false positive in 65,536. A larger one takes 14, for 1 in
/// 4,096.
namespace fenceline {

/// `hashes` may have duplicates. Only their leading 36 bits count. The result is never empty.
std::string encode_hash_filter(std::vector<std::uint64_t> hashes);

/// Returns true for a malformed `filter`, and for an empty one.
bool may_contain_hash(std::string_view filter, std::uint64_t hash);

}  // namespace fenceline
