#pragma once

#include <functional>

#include "common/async_semaphore.h"
#include "common/runtime.h"
#include "maintenance/object_table.h"
#include "object_store/object_store.h"

namespace fenceline {

struct BulkReadOptions {
  /// Requests for each second, or 0 for no limit.
  double request_rate = 0;
  /// Optional. Receives one line of text every 10 s.
  std::function<void(std::string_view)> report_progress;
};

/// Prints one line of progress on standard error.
void print_progress(std::string_view line);

/// Lists and reads a whole bucket outside a server. It paces the requests, bounds the bytes in
/// flight, and decodes on threads of its own. All calls must come from one thread.
class BulkReader {
 public:
  /// Enough for 3,500 requests/s at 50 ms each.
  static constexpr int kMaxConcurrency = 192;

  /// Uses `lister` only to list.
  BulkReader(ObjectReader& reader, ObjectWriter& lister, BulkReadOptions options);

  ObjectReader& get_reader() const { return reader_; }

  /// Lists the immutable objects, with many key ranges at a time. The result is incomplete if its
  /// `get_listed_size` exceeds `max_size`.
  Task<Result<ObjectTable>> list_objects(std::uint64_t max_size = UINT64_MAX);
  /// Errors: those of the store, and of `list_child_objects`.
  Task<Result<std::vector<ObjectReference>>> read_object(ObjectReference object);
  /// Returns whether `key` exists with at least `size` bytes.
  Task<Result<bool>> check_existence(std::string key, std::uint64_t size = 0);

  /// Calls `format_line` if a report is due.
  void report_progress(absl::FunctionRef<std::string()> format_line);

 private:
  struct Listing;

  Task<> wait_for_request();
  Task<> list_range(Listing& listing, std::string start_after, std::string last_key);

  ObjectReader& reader_;
  ObjectWriter& lister_;
  const BulkReadOptions options_;
  TimePoint next_request_time_;
  TimePoint next_report_time_;
  AsyncSemaphore read_sizes_;
  EventLoopGroup threads_;
};

}  // namespace fenceline
