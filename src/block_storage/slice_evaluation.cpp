#include "block_storage/slice_evaluation.h"

#include "block_storage/block_index.h"
#include "block_storage/row_group_slice.h"
#include "common/byte_order.h"

namespace fenceline {
namespace {

/// The slice of an index page is a sequence of these. Its request is the encoded value.
using SliceOrdinal = std::uint16_t;
static_assert(kMaxIndexOrdinalCount - 1 <= std::numeric_limits<SliceOrdinal>::max());

void append_ordinals(std::string_view slice, std::vector<std::size_t>& ordinals) {
  for (; slice.size() >= sizeof(SliceOrdinal); slice.remove_prefix(sizeof(SliceOrdinal))) {
    ordinals.push_back(load_big_endian<SliceOrdinal>(slice.data()));
  }
}

}  // namespace

Result<std::string> evaluate_slice(const Extent& extent, std::string_view bytes,
                                   std::string_view request) {
  if (extent.object.kind == ObjectKind::kBlock) return evaluate_slice_request(bytes, request);
  ASSIGN_OR_RETURN(const IndexPage page, decode_index_page(bytes));
  std::vector<std::size_t> ordinals;
  find_ordinals(page, EncodedKey(request), ordinals);
  std::string slice;
  for (const std::size_t ordinal : ordinals) {
    append_big_endian(slice, static_cast<SliceOrdinal>(ordinal));
  }
  return slice;
}

bool find_cached_ordinals(ObjectCache& cache, const Extent& page, const EncodedKey& value,
                          std::vector<std::size_t>& ordinals) {
  if (const auto decoded = cache.find_decoded<IndexPage>(page)) {
    find_ordinals(*decoded, value, ordinals);
    return true;
  }
  const std::optional<SharedBytes> slice = cache.find_slice(page, value);
  if (slice) append_ordinals(slice->get_view(), ordinals);
  return slice.has_value();
}

Task<Result<std::vector<std::size_t>>> read_ordinals(ObjectCache& cache, Extent page,
                                                     EncodedKey value) {
  const RequestOptions options{RequestClass::kLookup};
  std::vector<std::size_t> ordinals;
  if (cache.prefers_slices()) {
    CO_ASSIGN_OR_RETURN(const SharedBytes slice,
                        co_await cache.read_slice(evaluate_slice, page, get_default_placement(page),
                                                  value, options));
    append_ordinals(slice.get_view(), ordinals);
  } else {
    CO_ASSIGN_OR_RETURN(const auto decoded,
                        co_await cache.load_decoded<IndexPage>(page, options, decode_index_page));
    find_ordinals(*decoded, value, ordinals);
  }
  co_return ordinals;
}

}  // namespace fenceline
