#include "object_store/store_addresses.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace fenceline {
namespace {

constexpr Duration kMinRefreshInterval = std::chrono::seconds(1);
constexpr Duration kMaxRefreshInterval = std::chrono::minutes(1);

}  // namespace

Result<std::vector<std::string>> resolve_host(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  std::vector<std::string> addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host, "", {}, error)) {
    const boost::asio::ip::address address = entry.endpoint().address();
    addresses.push_back(address.is_v6() ? '[' + address.to_string() + ']' : address.to_string());
  }
  if (!addresses.empty()) return addresses;
  return make_error(ErrorCode::kUnavailable, "cannot resolve host {:?}: {}", host, error.message());
}

StoreAddresses::StoreAddresses(std::string host, HostResolver resolver)
    : host_(std::move(host)), resolver_(std::move(resolver)) {
  refresh_addresses();
  thread_ = std::jthread([this](const std::stop_token& token) { run_refresh_loop(token); });
}

Result<std::string> StoreAddresses::select_address() {
  const std::scoped_lock lock(mutex_);
  std::optional<std::string> address = selector_.select_address(Clock::now());
  if (!address) return std::unexpected(resolution_error_);
  return *std::move(address);
}

bool StoreAddresses::has_available_address() const {
  const std::scoped_lock lock(mutex_);
  return selector_.has_available_address(Clock::now());
}

void StoreAddresses::record_failure(const std::string& address, AddressFailure failure) {
  const std::scoped_lock lock(mutex_);
  selector_.record_failure(address, Clock::now(), failure);
  if (!std::exchange(needs_refresh_, true)) condition_.notify_one();
}

void StoreAddresses::record_success(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  selector_.record_success(address);
}

void StoreAddresses::refresh_addresses() {
  const Result<std::vector<std::string>> addresses = resolver_(host_);
  const std::scoped_lock lock(mutex_);
  needs_refresh_ = !addresses;
  if (addresses) {
    selector_.merge_addresses(*addresses, Clock::now());
  } else {
    // The previous addresses stay in use.
    resolution_error_ = addresses.error();
  }
}

void StoreAddresses::run_refresh_loop(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "store-resolver");
  while (true) {
    {
      std::unique_lock lock(mutex_);
      condition_.wait_for(lock, stop_token, kMinRefreshInterval, [] { return false; });
      condition_.wait_for(lock, stop_token, kMaxRefreshInterval, [&] { return needs_refresh_; });
    }
    if (stop_token.stop_requested()) return;
    refresh_addresses();
  }
}

}  // namespace fenceline
