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

Result<OwnerAnswer> make_owner_answer(Result<SharedBytes> bytes, bool is_local) {
  if (!bytes) return std::unexpected(make_retryable_error(bytes.error()));
  return OwnerAnswer{*std::move(bytes), is_local};
}

Task<Result<OwnerAnswer>> finish_evaluation(PeerAnswer answer) {
  Result<SharedBytes> bytes = co_await await_answer(std::move(answer));
  co_return make_owner_answer(std::move(bytes), true);
}

PeerAnswer start_evaluation(ObjectCache& cache, const OwnerRequest& request, PeerRequest message) {
  // The statement abandons it at its own deadline, which moves if the statement is a cursor's.
  message.context.deadline = kNoDeadline;
  return request.evaluate(cache, std::move(message.body), std::move(message.context));
}

Task<Result<OwnerAnswer>> finish_request(ObjectCache& cache, OwnerRequest request,
                                         PeerRequest message, CachePool::OwnerCall call) {
  PeerReply reply =
      co_await cache.get_pool().finish_call(std::move(call), request.placement, message);
  if (reply) co_return make_owner_answer(*std::move(reply), false);
  if (message.context.is_abandoned())
    co_return make_error(ErrorCode::kQueryCanceled, "the request is abandoned");
  PeerAnswer answer = start_evaluation(cache, request, std::move(message));
  co_return co_await finish_evaluation(std::move(answer));
}

}  // namespace

Error make_retryable_error(const Error& cause) {
  return make_error(ErrorCode::kSerializationFailure, "{}; retry the statement", cause.message)
      .error();
}

ReadContext CacheReader::make_context(RequestOptions options) const {
  if (origin_) {
    ReadContext context = *origin_;
    context.request_class = options.request_class;
    context.deadline = std::min(context.deadline, options.deadline);
    return context;
  }
  if (interruption_ != nullptr) {
    options.user = interruption_->user;
    options.account = interruption_->account;
  }
  return options;
}

Task<Result<RowGroupPages>> CacheReader::read_pages(ChunkRead read, Placement placement,
                                                    RequestOptions options) const {
  return await_for_statement(read_row_group_pages(*cache_, std::move(read), std::move(placement),
                                                  make_context(std::move(options))),
                             interruption_);
}

Task<Result<OwnerAnswer>> CacheReader::await_owner(CacheReader reader, OwnerRequest request) {
  static const Interruption kNoInterruption;
  const Interruption& interruption = reader.interruption_ ? *reader.interruption_ : kNoInterruption;
  CO_RETURN_IF_ERROR(interruption.check());
  const CachePool& pool = reader->get_pool();
  PeerRequest message{request.kind,
                      reader.make_context({RequestClass::kLookup, interruption.deadline}),
                      std::move(request.body)};
  auto call = request.may_ask_peer ? pool.start_call(request.placement, message) : std::nullopt;
  if (call) {
    // Nearly all requests end within this wait, without a task of their own.
    const std::optional<SharedBytes> reply = co_await call->pending.reply.wait_until(
        std::min(call->hedge_time, get_next_check_time(interruption)));
    if (auto bytes =
            reply ? pool.accept_reply(*call, request.placement, message, *reply) : std::nullopt)
      co_return OwnerAnswer{*std::move(bytes)};
  }
  // The session's account outlives the statement, so the request needs another one to abandon.
  const ReadContext statement = message.context;
  const auto account = message.context.account = std::make_shared<ReadAccount>();
  const TimePoint start_time = call ? call->pending.start_time : Clock::now();
  const WaitReason reason = call ? WaitReason::kPeer : WaitReason::kQueue;
  Task<Result<OwnerAnswer>> rest;
  if (call) {
    // It starts after an interruption too, because only `finish_call` detects a silent owner.
    rest = finish_request(*reader, std::move(request), std::move(message), *std::move(call));
  } else {
    PeerAnswer local_answer = start_evaluation(*reader, request, std::move(message));
    if (auto* bytes = std::get_if<Result<SharedBytes>>(&local_answer))
      co_return make_owner_answer(std::move(*bytes), true);
    rest = finish_evaluation(std::move(local_answer));
  }
  const Executor executor = co_await asio::this_coro::executor;
  const auto answer = start_in_background(executor, std::move(rest));
  Result<Result<OwnerAnswer>> result = co_await wait_interruptibly(answer, interruption);
  account->abandon();
  statement.record_wait(reason, start_time, account->get_costs());
  if (!result) co_return std::unexpected(result.error());
  co_return *std::move(result);
}

Task<Result<SharedBytes>> CacheReader::await_read(Task<Result<SharedBytes>> read) const {
  return await_for_statement(std::move(read), interruption_);
}

}  // namespace fenceline
