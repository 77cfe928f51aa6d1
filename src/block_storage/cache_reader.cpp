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

Task<Result<OwnerAnswer>> finish_request(ObjectCache& cache, OwnerRequest request,
                                         std::optional<CachePool::OwnerCall> call) {
  PeerReply reply;
  if (call)
    reply =
        co_await cache.get_pool().finish_call(*std::move(call), request.placement, request.message);
  const bool is_local = !reply;
  const RequestOptions options{request.message.request_class};
  if (is_local) reply = co_await request.evaluate(cache, std::move(request.message.body), options);
  if (!*reply) co_return std::unexpected(make_retryable_error(reply->error()));
  co_return OwnerAnswer{**std::move(reply), is_local};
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

Task<Result<OwnerAnswer>> CacheReader::await_owner(CacheReader reader, OwnerRequest request) {
  static const Interruption kNoInterruption;
  const Interruption& interruption = reader.interruption_ ? *reader.interruption_ : kNoInterruption;
  CO_RETURN_IF_ERROR(interruption.check());
  const CachePool& pool = reader->get_pool();
  auto call =
      request.may_ask_peer ? pool.start_call(request.placement, request.message) : std::nullopt;
  if (call) {
    // Nearly all requests end within this wait, without a task of their own.
    const std::optional<SharedBytes> reply = co_await call->pending.reply.wait_until(
        std::min(call->hedge_time, get_next_check_time(interruption)));
    if (auto bytes = reply ? pool.accept_reply(*call, request.placement, *reply) : std::nullopt)
      co_return OwnerAnswer{*std::move(bytes)};
  }
  // It starts after an interruption too, because only `finish_call` detects a silent owner.
  Task<Result<OwnerAnswer>> rest = finish_request(*reader, std::move(request), std::move(call));
  const Executor executor = co_await asio::this_coro::executor;
  const auto answer = start_in_background(executor, std::move(rest));
  CO_ASSIGN_OR_RETURN(Result<OwnerAnswer> result,
                      co_await wait_interruptibly(answer, interruption));
  co_return result;
}

Task<Result<SharedBytes>> CacheReader::await_read(Task<Result<SharedBytes>> read) const {
  return await_for_statement(std::move(read), interruption_);
}

}  // namespace fenceline
