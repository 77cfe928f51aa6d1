#pragma once

#include "block_storage/cache_reader.h"
#include "block_storage/object_sink.h"
#include "block_storage/rewrite_throttle.h"
#include "common/concurrency.h"

namespace fenceline {

struct WriterServices {
  /// Calls `function`, which sorts or copies about `size` bytes, on a compute thread. For a small
  /// `size` it stays on the current thread, because two thread switches would take longer.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> compute(std::size_t size, Function function) const {
    constexpr std::size_t kMaxInlineSize = 32 << 10;
    Executor executor = co_await asio::this_coro::executor;
    if (size > kMaxInlineSize) executor = runtime.get_compute_executor();
    co_return co_await run_on(std::move(executor), std::move(function));
  }

  CacheReader cache;
  ObjectSink& sink;
  /// Sorts, decodes and encodes.
  Runtime& runtime;
  RewriteThrottle& throttle;
  /// Of the reads of whole blocks and index objects.
  RequestClass read_class = RequestClass::kUpload;
};

}  // namespace fenceline
