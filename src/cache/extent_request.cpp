#include "cache/extent_request.h"

#include "cache/peer_messages.pb.h"

namespace fenceline {

std::string encode_extent_request(const Extent& extent) {
  proto::ExtentRequest message;
  encode_reference({extent.object, extent.size, extent.checksum}, *message.mutable_extent());
  message.set_offset(extent.offset);
  return message.SerializeAsString();
}

Result<Extent> decode_extent_request(std::string_view body) {
  proto::ExtentRequest message;
  if (!message.ParseFromString(body))
    return make_error(ErrorCode::kCorruptData, "the extent request is malformed");
  ASSIGN_OR_RETURN(const ObjectReference reference, decode_reference(message.extent()));
  return Extent{reference.id, message.offset(), reference.size, reference.checksum};
}

}  // namespace fenceline
