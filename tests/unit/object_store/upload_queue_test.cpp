#include "object_store/upload_queue.h"

#include <gtest/gtest.h>

#include "common/concurrency.h"
#include "common/event.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kUploadCount = 2500;

/// Holds every upload until `release` is set.
class HoldingTransport final : public HttpTransport {
 public:
  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    if (request.options.request_class == RequestClass::kUpload) {
      deadlines.push_back(request.options.deadline);
      co_await release.wait();
    }
    co_return HttpResponse{status};
  }

  long status = 200;
  Event release;
  std::vector<Deadline> deadlines;
};

class UploadQueueTest : public testing::Test {
 protected:
  /// Sends all uploads, and releases them once a later request of the log has ended.
  void send_requests(Duration slow_upload_duration = 1h,
                     std::size_t file_descriptor_limit = 65536) {
    queue_ = create_upload_queue(std::move(queue_), file_descriptor_limit, slow_upload_duration);
    const auto start_task = [this](std::size_t index) {
      return index < kUploadCount ? send_upload() : release_uploads();
    };
    expect_ok(run_to_completion(run_concurrently(kUploadCount + 1, kUploadCount + 1, start_task)));
    ASSERT_EQ(store_->deadlines.size(), kUploadCount);
  }

  HoldingTransport* store_ = new HoldingTransport;
  const Deadline deadline_ = make_deadline(1h);
  std::size_t min_held_count_ = 320;
  std::size_t held_count_ = 0;

 private:
  Task<Status> send_upload() {
    const HttpRequest request{.options = {RequestClass::kUpload, deadline_}};
    CO_RETURN_IF_ERROR(co_await queue_->send_request(request));
    co_return Status();
  }

  Task<Status> release_uploads() {
    const HttpRequest request{.options = {RequestClass::kLog}};
    CO_RETURN_IF_ERROR(co_await queue_->send_request(request));
    const Deadline deadline = make_deadline(60s);
    while (store_->deadlines.size() < min_held_count_ && Clock::now() < deadline)
      co_await sleep_for(1ms);
    co_await sleep_for(10ms);
    held_count_ = store_->deadlines.size();
    store_->release.set();
    co_return Status();
  }

  std::unique_ptr<HttpTransport> queue_{store_};
};

TEST_F(UploadQueueTest, limits_concurrent_uploads_and_extends_the_deadlines_of_a_backlog) {
  send_requests();
  EXPECT_EQ(held_count_, 320);
  EXPECT_GE(store_->deadlines.back(), deadline_ + 10ms);
}

TEST_F(UploadQueueTest, applies_a_higher_limit_to_slow_uploads) {
  min_held_count_ = 2048;
  send_requests(1ms);
  EXPECT_EQ(held_count_, 2048);
}

TEST_F(UploadQueueTest, uses_at_most_half_of_the_file_descriptors) {
  min_held_count_ = 256;
  send_requests(1ms, 1024);
  EXPECT_EQ(held_count_, 256);
}

TEST_F(UploadQueueTest, extends_no_deadline_while_uploads_fail) {
  store_->status = 500;
  send_requests();
  EXPECT_EQ(store_->deadlines.back(), deadline_);
}

}  // namespace
}  // namespace fenceline
