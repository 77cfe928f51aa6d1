// Input: a key range, and the key counts of a row group.

#include "block_storage/key_counts.h"
#include "fuzzer.h"

namespace fenceline {

void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  const KeyRange range{provider.ConsumeRandomLengthString(), provider.ConsumeRandomLengthString()};
  find_key_count(provider.ConsumeRemainingBytesAsString(), range);
}

}  // namespace fenceline
