#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "common/event.h"
#include "object_store/credentials.h"

namespace fenceline {

/// Replaces credentials in the background before they expire, and when the store rejects them.
/// While their source fails, the last credentials stay in use. Thread-safe.
class CredentialRefresher {
 public:
  explicit CredentialRefresher(StoreCredentials initial_credentials);

  std::shared_ptr<const StoreCredentials> get_credentials() const { return credentials_; }

  /// Returns whether other keys than those of `rejected` are in use. If not yet, first waits for a
  /// reload, until `deadline`. Concurrent callers share it, and reloads are at least 1 s apart.
  Task<bool> replace_credentials(const StoreCredentials& rejected, Deadline deadline);

 private:
  void run_refreshes(const std::stop_token& stop_token);

  std::atomic<std::shared_ptr<const StoreCredentials>> credentials_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  /// Null unless a caller waits for the next reload. Set when that ends.
  std::shared_ptr<Event> requested_reload_;
  std::jthread thread_;
};

}  // namespace fenceline
