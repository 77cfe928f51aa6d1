#include "block_storage/cache_reader.h"

namespace fenceline {
namespace {

Task<Result<SharedBytes>> make_retryable(Task<Result<SharedBytes>> read) {
  Result<SharedBytes> result = co_await std::move(read);
  if (result) co_return result;
  co_return std::unexpected(make_retryable_error(result.error()));
}

}  // namespace

Error make_retryable_error(const Error& cause) {
  return make_error(ErrorCode::kSerializationFailure, "{}; retry the statement", cause.message)
      .error();
}

Task<Result<SharedBytes>> CacheReader::read_placed_extent(Extent extent, Placement placement,
                                                          RequestOptions options) const {
  return await_read(cache_->read_extent(extent, std::move(placement), options));
}

Task<Result<SharedBytes>> CacheReader::await_read(Task<Result<SharedBytes>> read) const {
  if (interruption_ == nullptr) return make_retryable(std::move(read));
  return run_interruptibly(make_retryable(std::move(read)), *interruption_);
}

}  // namespace fenceline
