#pragma once

#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "store_emulator/authentication.h"

namespace fenceline::emulator {

/// Request and byte counters since the start of the process. Thread-safe.
class Statistics {
 public:
  explicit Statistics(const std::vector<Account>& accounts);

  /// Counts a request on its arrival, whatever its outcome.
  void count_request(const Account& account, const S3Request& request, std::size_t body_size);
  void count_response(const Account& account, const HttpResponse& response);

  nlohmann::json to_json() const;

 private:
  using MethodCounts = std::array<std::uint64_t, kMethodNames.size()>;

  /// A key's class is its suffix, its directory or its name, whichever is in this list.
  static constexpr std::array<std::string_view, 11> kKeyClasses = {
      "table", "map",   "manifest",   "parquet",  "index", "summary",
      "log",   "lease", "checkpoint", "identity", "other"};

  struct AccountCounters {
    std::array<MethodCounts, kKeyClasses.size()> requests_by_class{};
    std::uint64_t uploaded_bytes = 0;
    std::uint64_t downloaded_bytes = 0;
  };

  static std::size_t classify_key(std::string_view key);

  mutable std::mutex mutex_;
  std::map<std::string, AccountCounters> accounts_;
  std::uint64_t throttled_count_ = 0;
};

}  // namespace fenceline::emulator
