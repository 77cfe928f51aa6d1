// Input: a fragment request, a fragment, the weights of a slice, a result with totals, or a record
// of an index probe.

#include "catalog/fragment_request.h"
#include "catalog/probe_request.h"
#include "catalog/slice_totals.h"
#include "common/record_codec.h"
#include "fuzzer.h"

namespace fenceline {

void check_input(std::string_view input) {
  if (const auto request = decode_fragment_request(input)) {
    const std::string bytes = encode_fragment_request(*request);
    FENCELINE_ASSERT(decode_fragment_request(bytes).transform(encode_fragment_request) == bytes);
  }
  if (const auto bytes = decode_probe_request(input).transform(encode_probe_request))
    FENCELINE_ASSERT(decode_probe_request(*bytes).transform(encode_probe_request) == *bytes);
  if (const auto bytes = decode_index_probe(input).transform(encode_index_probe))
    FENCELINE_ASSERT(decode_index_probe(*bytes).transform(encode_index_probe) == *bytes);
  for (RecordReader reply(input); const auto locator = read_probe_locator(reply);)
    FENCELINE_ASSERT(locator->first.size() + locator->last.size() < input.size());
  if (RowBatch batch{.row_count = 3}; append_weights(input, batch) && !input.empty())
    FENCELINE_ASSERT(batch.columns.at(0)->size() == batch.row_count);
  TotalsCollector totals(std::array{ChunkType::kBoolean, ChunkType::kWideDecimal});
  Status status;
  for (RecordReader result(input); status && !result.is_at_end();) {
    const std::string_view slice = result.read_sized_bytes();
    status = totals.append_rows(slice, result.read_sized_bytes());
  }
  if (status) {
    const RowBatch batch = totals.take_batch();
    for (const auto& column : batch.columns)
      FENCELINE_ASSERT(column->size() == batch.row_count &&
                       column->null_flags.size() <= batch.row_count);
  }
  const auto encode_rows = [](const RowRequest& rows) {
    return encode_fragment(rows.query, rows.types, rows.search_ranges, rows.bounds);
  };
  if (const auto bytes = decode_fragment(input).transform(encode_rows))
    FENCELINE_ASSERT(decode_fragment(*bytes).transform(encode_rows) == *bytes);
}

}  // namespace fenceline
