#include "object_store/upload_queue.h"

#include <algorithm>
#include <atomic>

#include "common/async_semaphore.h"

namespace fenceline {
namespace {

/// Exceeds the limit of one transaction, whose stalled uploads therefore block no other.
constexpr std::size_t kMaxConcurrentUploadCount = 320;

class UploadQueue final : public HttpTransport {
 public:
  explicit UploadQueue(std::unique_ptr<HttpTransport> inner) : inner_(std::move(inner)) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    if (request.options.request_class == RequestClass::kUpload) return send_upload(request);
    return inner_->send_request(request);
  }

 private:
  Task<Result<HttpResponse>> send_upload(HttpRequest request) {
    const TimePoint arrival_time = Clock::now();
    const Interruption no_interruption;
    const auto permit = co_await semaphore_.acquire_permit(1, no_interruption);
    if (!permit) co_return std::unexpected(permit.error());
    Deadline& deadline = request.options.deadline;
    if (deadline != kNoDeadline)
      deadline += std::max(last_success_time_.load(), arrival_time) - arrival_time;
    if (Clock::now() >= deadline)
      co_return make_error(ErrorCode::kTimeout, "the timeout expired behind stalled uploads");
    Result<HttpResponse> response = co_await inner_->send_request(request);
    if (response && response->status / 100 == 2) last_success_time_ = Clock::now();
    co_return response;
  }

  std::unique_ptr<HttpTransport> inner_;
  AsyncSemaphore semaphore_{kMaxConcurrentUploadCount};
  std::atomic<TimePoint> last_success_time_;
};

}  // namespace

std::unique_ptr<HttpTransport> create_upload_queue(std::unique_ptr<HttpTransport> inner) {
  return std::make_unique<UploadQueue>(std::move(inner));
}

}  // namespace fenceline
