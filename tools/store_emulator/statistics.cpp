#include "store_emulator/statistics.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace fenceline::emulator {

Statistics::Statistics(const std::vector<Account>& accounts) {
  for (const Account& account : accounts) accounts_.try_emplace(account.access_key);
}

std::size_t Statistics::classify_key(std::string_view key) {
  std::size_t index = kKeyClasses.size() - 1;
  for (const std::string_view part : absl::StrSplit(key, absl::ByAnyChar("/."))) {
    const auto match = std::ranges::find(kKeyClasses, part);
    if (match != kKeyClasses.end()) index = match - kKeyClasses.begin();
  }
  return index;
}

void Statistics::count_request(const Account& account, const S3Request& request,
                               std::size_t body_size) {
  const std::size_t key_class = classify_key(request.key);
  const std::lock_guard lock(mutex_);
  AccountCounters& counters = accounts_.at(account.access_key);
  ++counters.requests_by_class[key_class][std::to_underlying(request.method)];
  counters.uploaded_bytes += body_size;
}

void Statistics::count_response(const Account& account, const HttpResponse& response) {
  const std::lock_guard lock(mutex_);
  accounts_.at(account.access_key).downloaded_bytes += response.body().size();
  if (response.result() == http::status::service_unavailable) ++throttled_count_;
}

nlohmann::json Statistics::to_json() const {
  const std::lock_guard lock(mutex_);
  nlohmann::json result = {{"throttled", throttled_count_}};
  for (const auto& [access_key, counters] : accounts_) {
    for (std::size_t method = 0; method < kMethodNames.size(); ++method) {
      std::uint64_t total = 0;
      for (std::size_t key_class = 0; key_class < kKeyClasses.size(); ++key_class) {
        const std::uint64_t count = counters.requests_by_class[key_class][method];
        result["requests_by_class"][access_key][kKeyClasses[key_class]][kMethodNames[method]] =
            count;
        total += count;
      }
      result["requests"][access_key][kMethodNames[method]] = total;
    }
    result["bytes"][access_key] = {{"uploaded", counters.uploaded_bytes},
                                   {"downloaded", counters.downloaded_bytes}};
  }
  return result;
}

}  // namespace fenceline::emulator
