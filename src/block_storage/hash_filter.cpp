#include "block_storage/hash_filter.h"

#include <algorithm>
#include <ranges>

#include "block_storage/bit_string.h"
#include "common/record_codec.h"

// The Elias-Fano code of n numbers below n * 2^r. The bitmap has a 1 for each number of a bucket,
// followed by a 0, for each of the n buckets. The remainders of r bits follow in the same order.
namespace fenceline {
namespace {

constexpr int kHashBitCount = 36;

/// A lookup can test the filters of thousands of small partitions, so those are more precise.
std::size_t get_remainder_bit_count(std::uint64_t count) { return count <= 4096 ? 16 : 12; }

std::uint64_t get_remainder_mask(std::uint64_t count) {
  return (std::uint64_t{1} << get_remainder_bit_count(count)) - 1;
}

/// Spreads hashes with common leading bits over 64 bits. Distinct truncated hashes stay distinct.
std::uint64_t mix_hash(std::uint64_t hash) {
  return (hash >> (64 - kHashBitCount)) * 0x9e3779b97f4a7c15;
}

/// Preserves the order of `mixed_hash`.
std::uint64_t scale_hash(std::uint64_t mixed_hash, std::uint64_t count) {
  return static_cast<std::uint64_t>(
      static_cast<__uint128_t>(mixed_hash) * (count << get_remainder_bit_count(count)) >> 64);
}

std::size_t get_bitmap_size(std::size_t count) { return (2 * count + 7) / 8; }
std::size_t get_remainders_size(std::size_t count) {
  return (count * get_remainder_bit_count(count) + 7) / 8;
}

}  // namespace

std::string encode_hash_filter(std::vector<std::uint64_t> hashes) {
  std::ranges::transform(hashes, hashes.begin(), mix_hash);
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  std::string bitmap(get_bitmap_size(hashes.size()), '\0');
  std::string remainders(get_remainders_size(hashes.size()), '\0');
  const std::size_t bit_count = get_remainder_bit_count(hashes.size());
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    const std::uint64_t number = scale_hash(hashes[index], hashes.size());
    set_bits(bitmap, (number >> bit_count) + index, 1);
    set_bits(remainders, index * bit_count, number & get_remainder_mask(hashes.size()));
  }
  std::string filter;
  append_varint(filter, hashes.size());
  return filter + bitmap + remainders;
}

bool may_contain_hash(std::string_view filter, std::uint64_t hash) {
  RecordReader reader(filter);
  const std::uint64_t count = reader.read_varint();
  const std::string_view body = reader.get_remainder();
  if (count >= filter.size() || body.size() != get_bitmap_size(count) + get_remainders_size(count))
    return true;
  const std::string_view bitmap = body.substr(0, get_bitmap_size(count));
  const std::string_view remainders = body.substr(bitmap.size());
  const std::uint64_t number = scale_hash(mix_hash(hash), count);
  const std::size_t bit_count = get_remainder_bit_count(count);
  const std::size_t bucket = number >> bit_count;
  for (std::size_t offset = skip_zeros(bitmap, bucket); load_bits(bitmap, offset) & 1; ++offset) {
    const std::uint64_t remainder = load_bits(remainders, (offset - bucket) * bit_count);
    if (((remainder ^ number) & get_remainder_mask(count)) == 0) return true;
  }
  return false;
}

}  // namespace fenceline
