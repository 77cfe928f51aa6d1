#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/identifiers.h"
#include "common/read_account.h"
#include "common/result.h"
#include "common/task.h"

namespace fenceline {

/// The share of the store's request limit that a request uses, in decreasing priority.
enum class RequestClass : std::uint8_t {
  kLog,         ///< Log slots, the lease and the checkpoint pointer
  kUpload,      ///< Objects that a transaction writes
  kMetadata,    ///< Table versions, map pages and manifests that a statement needs
  kLookup,      ///< Row groups and index pages of a selective statement
  kScan,        ///< Reports and exports
  kFill,        ///< Whole objects that the cache loads before any statement needs them
  kCollection,  ///< Garbage collection and other background work
};

/// Whether requests of `request_class` yield to lookups, and may wait long.
constexpr bool is_background(RequestClass request_class) {
  return request_class >= RequestClass::kScan;
}

/// For whom and until when a read is made. It reaches every tier, the owners and the store client.
/// See journal/read-path.md.
struct ReadContext {
  bool is_abandoned() const { return account && account->is_abandoned(); }
  /// Records a wait that ends now. See `ReadAccount::record_wait`.
  void record_wait(WaitReason reason, TimePoint start_time, const ReadCosts& parts = {}) const {
    if (account) account->record_wait(reason, start_time, Clock::now(), parts);
  }

  RequestClass request_class = RequestClass::kLookup;
  Deadline deadline = kNoDeadline;
  /// The user whose statement needs the request, or 0 for the work of a server itself.
  UserId user;
  /// A request that repeats another one, such as at a second owner, has one fewer, and passes that
  /// on to the requests that it causes. At 0, the cache repeats none.
  std::uint8_t spare_attempt_count = 2;
  /// Null unless somebody collects the costs.
  std::shared_ptr<ReadAccount> account;
};

/// The store's client takes the same fields for writes.
using RequestOptions = ReadContext;

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

using EntityTag = std::string;

struct ObjectContent {
  SharedBytes bytes;
  EntityTag entity_tag;
};

/// Read-only object store access. Keys are relative to the database prefix. Thread-safe.
///
/// Errors: kNotFound only if the store reported that the key is absent. kThrottled, kTimeout,
/// kUnavailable and kAccessDenied say nothing about the key.
class ObjectReader {
 public:
  virtual ~ObjectReader() = default;

  virtual Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) = 0;

  /// Returns exactly `range.length` bytes. Errors: kOutOfRange if `range` exceeds the object.
  virtual Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                               RequestOptions options) = 0;

  /// Like `read_range`, with the tag of the whole object. By default, it reads all of that.
  virtual Task<Result<ObjectContent>> read_tagged_range(std::string key, ByteRange range,
                                                        RequestOptions options);
};

struct WriteCondition {
  /// `If-None-Match: *`
  bool must_be_absent = false;
  /// `If-Match`
  std::optional<EntityTag> expected_entity_tag;
};

struct ListedObject {
  std::string key;
  std::uint64_t size = 0;
  EntityTag entity_tag;
};

struct ListingPage {
  std::vector<ListedObject> objects;
  /// Whether further keys can follow. `objects` is then not empty.
  bool is_truncated = false;
};

/// The operations that only a candidate may use. Thread-safe.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;

  /// A conditional write is sent again only if it stalls, or if a reused connection closes before
  /// the response. So after any error, kPreconditionFailed included, the write may have taken
  /// effect or may do so later.
  virtual Task<Result<EntityTag>> write_object(std::string key, SharedBytes bytes,
                                               WriteCondition condition,
                                               RequestOptions options) = 0;

  /// Takes any number of keys. Returns those that were not deleted; an absent key counts as
  /// deleted. Each batch of 1,000 keys has the time that remained until the deadline at the call.
  virtual Task<Result<std::vector<std::string>>> delete_objects(std::vector<std::string> keys,
                                                                RequestOptions options) = 0;

  /// Returns the objects under `prefix` whose keys follow `start_after`, in key order. May omit
  /// recent objects and include deleted ones. Each page has the time that remained until the
  /// deadline at the call.
  virtual Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix,
                                                               std::string start_after,
                                                               RequestOptions options) = 0;

  /// Returns the first objects of `list_objects`. By default, that is all of them.
  virtual Task<Result<ListingPage>> list_page(std::string prefix, std::string start_after,
                                              RequestOptions options);
};

}  // namespace fenceline
