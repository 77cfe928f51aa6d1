// Input: a fragment request, or a fragment.

#include "catalog/fragment_request.h"
#include "fuzzer.h"

namespace fenceline {

void check_input(std::string_view input) {
  if (const auto request = decode_fragment_request(input)) {
    const std::string bytes = encode_fragment_request(*request);
    FENCELINE_ASSERT(decode_fragment_request(bytes).transform(encode_fragment_request) == bytes);
  }
  const auto encode_rows = [](const RowRequest& rows) {
    return encode_fragment(rows.query, rows.types, rows.search_ranges, rows.bounds);
  };
  if (const auto bytes = decode_fragment(input).transform(encode_rows))
    FENCELINE_ASSERT(decode_fragment(*bytes).transform(encode_rows) == *bytes);
}

}  // namespace fenceline
