#include "object_store/object_store.h"

namespace fenceline {

Task<Result<ObjectContent>> ObjectReader::read_tagged_range(std::string key, ByteRange range,
                                                            RequestOptions options) {
  CO_ASSIGN_OR_RETURN(ObjectContent content, co_await read_object(key, options));
  if (range.offset + range.length > content.bytes.size()) {
    co_return make_error(ErrorCode::kOutOfRange, "the range exceeds size={} of key \"{}\"",
                         content.bytes.size(), key);
  }
  content.bytes = content.bytes.slice(range.offset, range.length);
  co_return content;
}

Task<Result<ListingPage>> ObjectWriter::list_page(std::string prefix, std::string start_after,
                                                  RequestOptions options) {
  CO_ASSIGN_OR_RETURN(auto objects,
                      co_await list_objects(std::move(prefix), std::move(start_after), options));
  co_return ListingPage{std::move(objects)};
}

}  // namespace fenceline
