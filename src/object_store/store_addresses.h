#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "common/result.h"
#include "object_store/address_selector.h"

namespace fenceline {

/// Returns the IP addresses of a host name, those of IPv6 in brackets. May block.
using HostResolver = std::function<Result<std::vector<std::string>>(const std::string& host)>;

/// The `HostResolver` of the operating system. Errors: kUnavailable.
Result<std::vector<std::string>> resolve_host(const std::string& host);

/// An `AddressSelector` for one host. A thread resolves the host again every minute, and within a
/// second of a failure. Thread-safe.
class StoreAddresses {
 public:
  /// Blocks for the first resolution.
  StoreAddresses(std::string host, HostResolver resolver);

  /// Errors: that of the resolver, until it has succeeded once.
  [[nodiscard]] Result<std::string> select_address();
  bool has_available_address() const;
  void record_failure(const std::string& address, AddressFailure failure = AddressFailure::kError);
  void record_success(const std::string& address);

 private:
  void refresh_addresses();
  void run_refresh_loop(const std::stop_token& stop_token);

  const std::string host_;
  const HostResolver resolver_;
  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  AddressSelector selector_;
  Error resolution_error_;
  bool needs_refresh_ = false;
  std::jthread thread_;
};

}  // namespace fenceline
