#include "object_store/credential_refresher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRefreshDelay = 1s;
/// Also the interval at which a changed profile file is noticed.
constexpr Duration kMaxRefreshDelay = 5min;
constexpr Duration kMaxRetryDelay = 30s;

/// Half of the remaining lifetime, which leaves time to retry.
Duration compute_refresh_delay(const StoreCredentials& credentials) {
  using Seconds = std::chrono::duration<double>;
  const Seconds lifetime = Seconds(static_cast<double>(credentials.expiry_seconds)) -
                           std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::round<Duration>(
      std::clamp<Seconds>(lifetime / 2, kMinRefreshDelay, kMaxRefreshDelay));
}

bool have_same_keys(const StoreCredentials& left, const StoreCredentials& right) {
  return left.access_key == right.access_key && left.secret_key == right.secret_key &&
         left.session_token == right.session_token;
}

}  // namespace

CredentialRefresher::CredentialRefresher(StoreCredentials initial_credentials)
    : credentials_(std::make_shared<const StoreCredentials>(std::move(initial_credentials))) {
  if (get_credentials()->source != CredentialSource::kVariables)
    thread_ = std::jthread([this](const std::stop_token& token) { run_refreshes(token); });
}

Task<bool> CredentialRefresher::replace_credentials(const StoreCredentials& rejected,
                                                    Deadline deadline) {
  if (rejected.source == CredentialSource::kVariables) co_return false;
  std::shared_ptr<Event> reload;
  {
    const std::scoped_lock lock(mutex_);
    if (!have_same_keys(*get_credentials(), rejected)) co_return true;
    if (!requested_reload_) requested_reload_ = std::make_shared<Event>();
    reload = requested_reload_;
    condition_.notify_one();
  }
  co_await reload->wait(deadline);
  co_return !have_same_keys(*get_credentials(), rejected);
}

void CredentialRefresher::run_refreshes(const std::stop_token& stop_token) {
  Duration delay = compute_refresh_delay(*get_credentials());
  TimePoint load_time = Clock::now();
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait_until(lock, stop_token, load_time + kMinRefreshDelay, [] { return false; });
    condition_.wait_until(lock, stop_token, load_time + delay,
                          [&] { return requested_reload_ != nullptr; });
    if (stop_token.stop_requested()) return;
    lock.unlock();
    if (Result<StoreCredentials> loaded = reload_store_credentials(*get_credentials())) {
      delay = compute_refresh_delay(*loaded);
      credentials_ = std::make_shared<const StoreCredentials>(*std::move(loaded));
    } else {
      spdlog::warn("cannot refresh the store credentials: {}", loaded.error().message);
      delay = std::clamp(delay / 2, kMinRefreshDelay, kMaxRetryDelay);
    }
    load_time = Clock::now();
    lock.lock();
    if (requested_reload_) std::exchange(requested_reload_, nullptr)->set();
  }
}

}  // namespace fenceline
