#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "cache/chunk_reads.h"
#include "common/interruptible_wait.h"

namespace fenceline {

/// Returns the error that a statement reports for a failed read.
Error make_retryable_error(const Error& cause);

/// A request of a lookup that any server can answer.
struct OwnerRequest {
  Placement placement;
  PeerRequestKind kind = PeerRequestKind::kFragment;
  std::string body;
  /// The handler of `kind` on this server.
  PeerAnswer (*evaluate)(ObjectCache&, std::string, ReadContext) = nullptr;
  /// If false, this server evaluates it in any case.
  bool may_ask_peer = true;
};

struct OwnerAnswer {
  SharedBytes bytes;
  bool is_local = false;
};

/// Reads through an `ObjectCache` on behalf of one statement. A read fails with
/// kSerializationFailure, or with kQueryCanceled once the statement is interrupted. The cache's
/// read then continues, for the other statements that share it. Cheap to copy. Thread-safe.
class CacheReader {
 public:
  /// `interruption` is null for background work. Both must outlive every copy and its reads.
  // NOLINTNEXTLINE(google-explicit-constructor)
  CacheReader(ObjectCache& cache, const Interruption* interruption = nullptr)
      : cache_(&cache), interruption_(interruption) {}
  /// For reads that nothing interrupts, and that can outlive their statement. They get the user and
  /// the account of `origin`, and end at its deadline.
  CacheReader(ObjectCache& cache, ReadContext origin)
      : cache_(&cache), origin_(std::move(origin)) {}

  /// For the cache's methods that do not wait, and for reads that outlive the statement.
  ObjectCache& operator*() const { return *cache_; }
  ObjectCache* operator->() const { return cache_; }

  const Interruption* find_interruption() const { return interruption_; }

  /// Adds the user and the account of the statement to `options`. The reads below do
  /// that themselves.
  ReadContext make_context(RequestOptions options) const;

  Task<Result<SharedBytes>> read_extent(const Extent& extent, RequestOptions options) const {
    return await_read(cache_->read_extent(extent, get_default_placement(extent),
                                          make_context(std::move(options))));
  }
  /// See `read_row_group_pages`.
  Task<Result<RowGroupPages>> read_pages(ChunkRead read, Placement placement,
                                         RequestOptions options) const;

  /// Reads a whole object that is about to be replaced, without caching it.
  Task<Result<SharedBytes>> read_uncached(const ObjectReference& object,
                                          RequestOptions options) const {
    return await_read(cache_->get_local_reader().read_uncached(object.get_extent(),
                                                               make_context(std::move(options))));
  }

  /// Returns the decoded form of `extent`. `decode` maps its bytes to a Result<T>.
  template <typename T, typename Decode>
  Task<Result<std::shared_ptr<const T>>> load_decoded(Extent extent, RequestOptions options,
                                                      Decode decode) const {
    return decode_extent<T>(*this, extent, std::move(options), std::move(decode));
  }

  /// Evaluates `request` here if this server is its owner, or if the owner gives no usable answer.
  /// An interruption cancels the request.
  Task<Result<OwnerAnswer>> ask_owner(OwnerRequest request) const {
    return await_owner(*this, std::move(request));
  }

  /// Awaits any other read of the cache. `read` must not refer to the caller's state.
  Task<Result<SharedBytes>> await_read(Task<Result<SharedBytes>> read) const;

 private:
  static Task<Result<OwnerAnswer>> await_owner(CacheReader reader, OwnerRequest request);

  template <typename T, typename Decode>
  static Task<Result<std::shared_ptr<const T>>> decode_extent(CacheReader reader, Extent extent,
                                                              RequestOptions options,
                                                              Decode decode) {
    if (auto cached = reader->get_memory().find_decoded<T>(extent)) co_return cached;
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await reader.read_extent(extent, options));
    CO_ASSIGN_OR_RETURN(T decoded, decode(bytes.get_view()));
    co_return reader->get_memory().insert_decoded(extent, std::move(decoded));
  }

  ObjectCache* cache_;
  /// At most one of these two is set.
  const Interruption* interruption_ = nullptr;
  std::optional<ReadContext> origin_;
};

}  // namespace fenceline
