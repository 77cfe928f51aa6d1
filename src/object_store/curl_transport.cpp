#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "common/cryptography.h"
#include "common/event.h"
#include "common/metrics.h"
#include "object_store/http_transport.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxAttemptTimeout = 30s;
constexpr long kConnectTimeoutSeconds = 3;
/// A read that delivers nothing for this long is abandoned, so that it can be sent again.
constexpr long kStalledReadSeconds = 2;
constexpr long kMaxIdleConnections = 1024;

template <typename T, auto kRelease>
using Handle = std::unique_ptr<T, decltype([](T* pointer) { kRelease(pointer); })>;

struct Transfer {
  Handle<curl_slist, curl_slist_free_all> headers;
  Handle<CURL, curl_easy_cleanup> handle{curl_easy_init()};
  SharedBytes request_body;
  std::string response_body;
  AsyncValue<Result<HttpResponse>> result;
};

std::size_t append_response(char* data, std::size_t, std::size_t size, void* transfer) {
  static_cast<Transfer*>(transfer)->response_body.append(data, size);
  return size;
}

Result<HttpResponse> make_response(Transfer& transfer, CURLcode code) {
  if (code != CURLE_OK) {
    return make_error(
        code == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "{}",
        curl_easy_strerror(code));
  }
  transfer.response_body.shrink_to_fit();
  HttpResponse response{.body = SharedBytes(std::move(transfer.response_body))};
  curl_easy_getinfo(transfer.handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
  curl_header* header = nullptr;
  if (curl_easy_header(transfer.handle.get(), "ETag", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
    response.entity_tag = header->value;
  }
  return response;
}

/// One thread that drives a libcurl multi handle and its connections.
class TransferLoop {
 public:
  TransferLoop() {
    curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, kMaxIdleConnections);
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  void add_transfer(std::unique_ptr<Transfer> transfer) {
    const std::scoped_lock lock(mutex_);
    queued_.push_back(std::move(transfer));
    if (queued_.size() == 1) curl_multi_wakeup(multi_.get());
  }

 private:
  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "store");
    const std::stop_callback wake_on_stop(stop, [this] { curl_multi_wakeup(multi_.get()); });
    while (!stop.stop_requested()) {
      std::vector<std::unique_ptr<Transfer>> added;
      {
        const std::scoped_lock lock(mutex_);
        added.swap(queued_);
      }
      for (std::unique_ptr<Transfer>& transfer : added) {
        CURL* handle = transfer->handle.get();
        curl_multi_add_handle(multi_.get(), handle);
        active_.emplace(handle, std::move(transfer));
      }
      int count = 0;
      curl_multi_perform(multi_.get(), &count);
      while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
        const auto node = active_.extract(message->easy_handle);
        node.mapped()->result.set(make_response(*node.mapped(), message->data.result));
        curl_multi_remove_handle(multi_.get(), node.key());
      }
      curl_multi_poll(multi_.get(), nullptr, 0, 1000, nullptr);
    }
  }

  Handle<CURLM, curl_multi_cleanup> multi_{curl_multi_init()};
  absl::flat_hash_map<CURL*, std::unique_ptr<Transfer>> active_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Transfer>> queued_;
  std::jthread thread_;
};

class CurlTransport final : public HttpTransport {
 public:
  CurlTransport(StoreCredentials credentials, std::size_t thread_count)
      : refresher_(std::move(credentials)), loops_(thread_count) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    request_count_.Increment();
    std::unique_ptr<Transfer> transfer = make_transfer(request);
    const AsyncValue<Result<HttpResponse>> result = transfer->result;
    loops_[next_loop_++ % loops_.size()].add_transfer(std::move(transfer));
    co_return co_await result.wait();
  }

 private:
  std::unique_ptr<Transfer> make_transfer(const HttpRequest& request) const {
    const std::shared_ptr<const StoreCredentials> credentials = refresher_.get_credentials();
    auto transfer = std::make_unique<Transfer>();
    const auto set_option = [&](CURLoption option, auto value) {
      curl_easy_setopt(transfer->handle.get(), option, value);
    };
    const auto add_header = [&](const std::string& header) {
      transfer->headers.reset(curl_slist_append(transfer->headers.release(), header.c_str()));
    };
    for (const std::string& header : request.headers) add_header(header);
    add_header("x-amz-content-sha256: " +
               absl::BytesToHexString(compute_sha256(request.body.get_view())));
    if (!credentials->session_token.empty()) {
      add_header("x-amz-security-token: " + credentials->session_token);
    }
    if (request.method == "GET") {
      set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
      set_option(CURLOPT_LOW_SPEED_TIME, kStalledReadSeconds);
    } else {
      add_header("Expect:");
      add_header("Content-Type: application/octet-stream");
      transfer->request_body = request.body;
      set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(CURLOPT_POSTFIELDS,
                 request.body.size() == 0 ? "" : request.body.get_view().data());
    }
    const Duration timeout =
        std::clamp<Duration>(request.options.deadline - Clock::now(), 1ms, kMaxAttemptTimeout);
    set_option(CURLOPT_TIMEOUT_MS, static_cast<long>(timeout / 1ms));
    set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    set_option(CURLOPT_URL, request.url.c_str());
    set_option(CURLOPT_HTTPHEADER, transfer->headers.get());
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", credentials->region).c_str());
    set_option(CURLOPT_USERNAME, credentials->access_key.c_str());
    set_option(CURLOPT_PASSWORD, credentials->secret_key.c_str());
    set_option(CURLOPT_CAINFO, credentials->ca_file.c_str());
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_WRITEFUNCTION, append_response);
    set_option(CURLOPT_WRITEDATA, transfer.get());
    return transfer;
  }

  CredentialRefresher refresher_;
  std::vector<TransferLoop> loops_;
  std::atomic<std::size_t> next_loop_ = 0;
  prometheus::Counter& request_count_ =
      get_counter("fenceline_store_requests_total", "Requests sent to the object store");
};

}  // namespace

std::unique_ptr<HttpTransport> create_curl_transport(StoreCredentials credentials,
                                                     std::size_t thread_count) {
  return std::make_unique<CurlTransport>(std::move(credentials), thread_count);
}

}  // namespace fenceline
