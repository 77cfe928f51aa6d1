#include "object_store/upload_queue.h"

#include <algorithm>
#include <atomic>

#include "common/async_semaphore.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

/// Exceeds the limit of one transaction, whose stalled uploads therefore block no other.
constexpr std::size_t kMaxRecentUploadCount = 320;
/// Includes the slow uploads.
constexpr std::size_t kMaxConcurrentUploadCount = 2048;

class UploadQueue final : public HttpTransport {
 public:
  UploadQueue(std::unique_ptr<HttpTransport> inner, std::size_t file_descriptor_limit,
              Duration slow_upload_duration)
      : inner_(std::move(inner)),
        slow_upload_duration_(slow_upload_duration),
        semaphore_(std::min(kMaxConcurrentUploadCount, file_descriptor_limit / 4)) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    // A lookup can join the read of a writer, which must therefore wait for no upload.
    if (request.options.request_class == RequestClass::kUpload && request.method != "GET")
      return send_upload(request);
    return inner_->send_request(request);
  }

 private:
  struct Upload {
    std::optional<AsyncSemaphore::Permit> recent_permit;
    Result<HttpResponse> response;
    Event completion;
  };

  Task<Result<HttpResponse>> send_upload(HttpRequest request) {
    const TimePoint arrival_time = Clock::now();
    const Interruption no_interruption;
    const auto permit = co_await semaphore_.acquire_permit(1, no_interruption);
    if (!permit) co_return std::unexpected(permit.error());
    auto recent_permit = co_await recent_semaphore_.acquire_permit(1, no_interruption);
    if (!recent_permit) co_return std::unexpected(recent_permit.error());
    Deadline& deadline = request.options.deadline;
    if (deadline != kNoDeadline)
      deadline += std::max(last_success_time_.load(), arrival_time) - arrival_time;
    if (Clock::now() >= deadline)
      co_return make_error(ErrorCode::kTimeout, "the timeout expired behind stalled uploads");
    Upload upload{*std::move(recent_permit)};
    const auto start_task = [&](std::size_t index) {
      return index == 0 ? run_upload(request, upload) : release_recent_permit(upload);
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(2, 2, start_task));
    co_return std::move(upload.response);
  }

  Task<Status> run_upload(const HttpRequest& request, Upload& upload) {
    upload.response = co_await inner_->send_request(request);
    if (upload.response && upload.response->status / 100 == 2) last_success_time_ = Clock::now();
    upload.completion.set();
    co_return Status();
  }

  Task<Status> release_recent_permit(Upload& upload) const {
    co_await upload.completion.wait(make_deadline(slow_upload_duration_));
    upload.recent_permit.reset();
    co_return Status();
  }

  std::unique_ptr<HttpTransport> inner_;
  Duration slow_upload_duration_;
  AsyncSemaphore recent_semaphore_{kMaxRecentUploadCount};
  AsyncSemaphore semaphore_;
  std::atomic<TimePoint> last_success_time_;
};

}  // namespace

std::unique_ptr<HttpTransport> create_upload_queue(std::unique_ptr<HttpTransport> inner,
                                                   std::size_t file_descriptor_limit,
                                                   Duration slow_upload_duration) {
  return std::make_unique<UploadQueue>(std::move(inner), file_descriptor_limit,
                                       slow_upload_duration);
}

}  // namespace fenceline
