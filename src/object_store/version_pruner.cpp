#include "object_store/version_pruner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <deque>
#include <mutex>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// A copying tool may request the version that its HEAD has just returned.
constexpr std::size_t kRecentVersionCount = 128;
/// A restore to an earlier time needs a version of that time.
constexpr Duration kRetainedVersionInterval = 1min;
constexpr std::size_t kMaxQueuedVersionCount = 1 << 16;
constexpr Duration kDeletionTimeout = 10s;
constexpr Duration kDelayAfterFailure = 1s;
/// Object Lock and a missing permission refuse every deletion.
constexpr Duration kDelayAfterRefusal = 1h;

class VersionPruner final : public HttpTransport {
 public:
  VersionPruner(std::unique_ptr<HttpTransport> inner, std::string object_url)
      : inner_(std::move(inner)), object_url_(std::move(object_url)) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    if (request.method == "PUT" && request.url == object_url_) return send_write(request);
    return inner_->send_request(request);
  }

 private:
  Task<Result<HttpResponse>> send_write(const HttpRequest& request) {
    Result<HttpResponse> response = co_await inner_->send_request(request);
    if (!response || response->status / 100 != 2 || !response->has_version()) co_return response;
    const Executor executor = co_await asio::this_coro::executor;
    if (record_version(request, *response)) spawn_task(executor, delete_queued_versions());
    co_return response;
  }

  /// Returns whether the caller must start `delete_queued_versions`.
  bool record_version(const HttpRequest& request, const HttpResponse& response) {
    const std::scoped_lock lock(mutex_);
    const bool replaces_last_write = std::ranges::contains(
        request.headers, "If-Match: " + std::exchange(last_entity_tag_, response.entity_tag));
    std::string replaced_id = std::exchange(deletable_version_id_, response.version_id);
    if (!replaces_last_write || Clock::now() >= next_retention_time_) {
      deletable_version_id_.clear();
      next_retention_time_ = make_deadline(kRetainedVersionInterval);
    }
    if (!replaces_last_write || replaced_id.empty() || replaced_id == response.version_id)
      return false;
    if (queue_.size() == kMaxQueuedVersionCount) queue_.pop_front();
    queue_.push_back(std::move(replaced_id));
    return !std::exchange(is_deleting_, true);
  }

  std::optional<std::string> take_queued_version() {
    const std::scoped_lock lock(mutex_);
    is_deleting_ = queue_.size() > kRecentVersionCount;
    if (!is_deleting_) return std::nullopt;
    std::string version_id = std::move(queue_.front());
    queue_.pop_front();
    return version_id;
  }

  /// The lifecycle rule removes a version whose deletion fails.
  Task<> delete_queued_versions() {
    while (const std::optional<std::string> version_id = take_queued_version()) {
      const HttpRequest request{
          .method = "DELETE",
          .url = fmt::format("{}?versionId={}", object_url_,
                             boost::urls::encode(*version_id, boost::urls::unreserved_chars)),
          .options = {RequestClass::kCollection, make_deadline(kDeletionTimeout)}};
      const Result<HttpResponse> response = co_await inner_->send_request(request);
      if (!response || response->status >= 500 || is_throttling_status(response->status)) {
        co_await sleep_for(kDelayAfterFailure);
      } else if (response->status / 100 != 2 && response->status != 404) {
        spdlog::warn("cannot delete a replaced version: DELETE {} gave status={}", request.url,
                     response->status);
        co_await sleep_for(kDelayAfterRefusal);
      }
    }
  }

  const std::unique_ptr<HttpTransport> inner_;
  const std::string object_url_;
  std::mutex mutex_;
  EntityTag last_entity_tag_;
  /// Of the last write. Empty if that version is retained.
  std::string deletable_version_id_;
  TimePoint next_retention_time_;
  /// The IDs of replaced versions, oldest first.
  std::deque<std::string> queue_;
  bool is_deleting_ = false;
};

}  // namespace

std::unique_ptr<HttpTransport> create_version_pruner(std::unique_ptr<HttpTransport> inner,
                                                     std::string object_url) {
  return std::make_unique<VersionPruner>(std::move(inner), std::move(object_url));
}

}  // namespace fenceline
