// Input: the body of a derived entry of the disk cache. It gets a valid checksum.

#include "cache/derived_entry.h"
#include "common/checksum.h"
#include "fuzzer.h"

namespace fenceline {

void check_input(std::string_view input) {
  const std::string prefix(kDerivedEntryHeaderSize + sizeof(std::uint64_t), '\0');
  decode_derived_entry({.checksum = compute_checksum(input)}, "", prefix + std::string(input));
  decode_derived_entry({}, "", input);
}

}  // namespace fenceline
