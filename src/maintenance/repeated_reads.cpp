#include "maintenance/repeated_reads.h"

#include "common/byte_order.h"
#include "common/checksum.h"

namespace fenceline {

bool has_valid_checksum(std::string_view envelope) {
  if (envelope.size() < sizeof(std::uint64_t)) return false;
  const std::string_view content = envelope.substr(0, envelope.size() - sizeof(std::uint64_t));
  return compute_checksum(content).value ==
         load_big_endian<std::uint64_t>(&envelope[content.size()]);
}

ObjectLoader make_retrying_loader(ObjectReader& reader) {
  return [load_object = make_store_loader(reader)](ObjectReference object) {
    return retry_after_corruption(std::bind_front(load_object, object));
  };
}

}  // namespace fenceline
