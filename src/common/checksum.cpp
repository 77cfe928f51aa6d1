#include "common/checksum.h"

#include <xxhash.h>

namespace fenceline {

Checksum compute_checksum(std::string_view bytes) {
  return {XXH3_64bits(bytes.data(), bytes.size())};
}

}  // namespace fenceline
