#include "block_storage/cache_reader.h"

#include "cache/row_group_reads.h"

namespace fenceline {
namespace {

template <typename T>
Task<Result<T>> make_retryable(Task<Result<T>> read) {
  Result<T> result = co_await std::move(read);
  if (result) co_return result;
  co_return std::unexpected(make_retryable_error(result.error()));
}

template <typename T>
Task<Result<T>> await_for_statement(Task<Result<T>> read, const Interruption* interruption) {
  if (interruption == nullptr) return make_retryable(std::move(read));
  return run_interruptibly(make_retryable(std::move(read)), *interruption);
}

}  // namespace

Error make_retryable_error(const Error& cause) {
  return make_error(ErrorCode::kSerializationFailure, "{}; retry the statement", cause.message)
      .error();
}

Task<Result<RowGroupPages>> CacheReader::read_pages(ChunkRead read, Placement placement,
                                                    RequestOptions options) const {
  return await_for_statement(
      read_row_group_pages(*cache_, std::move(read), std::move(placement), options), interruption_);
}

Task<Result<SharedBytes>> CacheReader::await_read(Task<Result<SharedBytes>> read) const {
  return await_for_statement(std::move(read), interruption_);
}

}  // namespace fenceline
