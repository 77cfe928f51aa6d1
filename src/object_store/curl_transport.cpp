#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/cryptography.h"
#include "common/event.h"
#include "common/metrics.h"
#include "object_store/credential_refresher.h"
#include "object_store/http_transport.h"
#include "object_store/retry_budget.h"
#include "object_store/store_failure.h"
#include "object_store/transfer_loop.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr long kConnectTimeoutSeconds = 3;
/// Amazon's guidance: send a request again after 2 s, and again after a further 4 s.
constexpr Duration kMinStallTimeout = 2s;
constexpr Duration kMaxStallTimeout = 32s;
constexpr Duration kMaxReloadWait = 5s;

/// The state that the attempts of one request share.
struct Exchange {
  std::atomic<int> attempt_count = 0;
  /// The last progress of any attempt, or the start of the last attempt.
  std::atomic<TimePoint> progress_time;
  /// The last progress of any attempt.
  std::atomic<TimePoint> transfer_time;
  /// Whether `result` is the failure of an attempt that could not connect, and so sent nothing.
  std::atomic<bool> is_unsent = false;
  AsyncValue<Result<HttpResponse>> result;
};

/// A slot or a snapshot can have any size, so its transfer outlasts the deadline while it makes
/// progress. libcurl enforces the deadlines of the other classes.
Deadline compute_log_deadline(const RequestOptions& options, const Exchange& exchange) {
  if (options.request_class != RequestClass::kLog) return kNoDeadline;
  return std::max(options.deadline, exchange.transfer_time.load() + kMinStallTimeout);
}

std::string get_header(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  const bool is_present = curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK;
  return is_present ? header->value : "";
}

long get_status(CURL* handle) {
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return status;
}

std::unexpected<Error> make_transfer_error(CURLcode code, std::string_view address) {
  return make_error(
      code == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
      "{} at address={}", curl_easy_strerror(code), address);
}

/// A header callback. Behind one address, a connection may be bound to one defective server.
std::size_t forbid_reuse_after_failure(char*, std::size_t, std::size_t size, void* handle) {
  if (const long status = get_status(handle); status >= 500 && !is_throttling_status(status))
    curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, 1L);
  return size;
}

class Attempt final : public TransferObserver {
 public:
  Attempt(std::shared_ptr<Exchange> exchange, StoreAddresses& addresses, std::string address)
      : exchange_(std::move(exchange)),
        addresses_(addresses),
        address_(std::move(address)),
        number_(++exchange_->attempt_count) {
    exchange_->progress_time = Clock::now();
  }

  bool is_canceled() const override { return exchange_->result.is_set(); }

  void handle_progress() override {
    exchange_->progress_time = exchange_->transfer_time = Clock::now();
  }

  void handle_end(CURL* handle, CURLcode code, std::string response_body) override {
    const long status = get_status(handle);
    const bool has_failed = code != CURLE_OK || status >= 500;
    const AddressFailure failure =
        is_throttling_status(status) ? AddressFailure::kThrottling : AddressFailure::kError;
    has_failed ? addresses_.record_failure(address_, failure) : addresses_.record_success(address_);
    if (has_failed && number_ < exchange_->attempt_count) return;
    if (code != CURLE_OK) {
      exchange_->is_unsent = code == CURLE_COULDNT_CONNECT && number_ == 1;
      long tunnel_status = 0;
      curl_easy_getinfo(handle, CURLINFO_HTTP_CONNECTCODE, &tunnel_status);
      exchange_->result.set(tunnel_status < 300
                                ? make_transfer_error(code, address_)
                                : make_error(ErrorCode::kUnavailable,
                                             "proxy={} refused the tunnel with status={}", address_,
                                             tunnel_status));
      return;
    }
    response_body.shrink_to_fit();
    exchange_->result.set(HttpResponse{
        status, SharedBytes(std::move(response_body)), get_header(handle, "ETag"),
        get_header(handle, "x-amz-version-id"), get_header(handle, "x-amz-bucket-region"),
        get_header(handle, "Date"), exchange_->attempt_count > 1});
  }

 private:
  const std::shared_ptr<Exchange> exchange_;
  StoreAddresses& addresses_;
  const std::string address_;
  const int number_;
};

class CurlTransport final : public HttpTransport {
 public:
  CurlTransport(StoreCredentials credentials, std::string host, HostResolver resolver,
                std::size_t thread_count, std::string proxy_url)
      : proxy_url_(std::move(proxy_url)),
        refresher_(std::move(credentials)),
        addresses_(std::move(host), std::move(resolver)),
        loops_(thread_count) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    for (bool has_new_credentials = false;;) {
      const std::shared_ptr<const StoreCredentials> credentials = refresher_.get_credentials();
      const auto exchange = std::make_shared<Exchange>();
      Result<HttpResponse> response = co_await run_exchange(request, exchange);
      if (!response && exchange->is_unsent && addresses_.has_available_address()) continue;
      if (!response || has_new_credentials) co_return response;
      const std::optional<StoreFailure> failure = find_failure(request, *response);
      if (!failure || !failure->rejects_credentials) co_return response;
      has_new_credentials = co_await refresher_.replace_credentials(
          *credentials, std::min(request.options.deadline, make_deadline(kMaxReloadWait)));
      if (!has_new_credentials) co_return response;
    }
  }

 private:
  /// A stalled attempt continues beside the next one, because the store may only be slow. Such
  /// duplicates take no quota, so those of reads have a budget: they would prolong a congestion.
  Task<Result<HttpResponse>> run_exchange(const HttpRequest& request,
                                          std::shared_ptr<Exchange> exchange) {
    duplicate_budget_.record_request();
    const bool is_reserved = request.options.request_class <= RequestClass::kUpload;
    std::string address;
    for (Duration timeout = kMinStallTimeout; timeout <= kMaxStallTimeout; timeout *= 2) {
      if (timeout == kMinStallTimeout || is_reserved || duplicate_budget_.admit_retry()) {
        CO_ASSIGN_OR_RETURN(address, addresses_.select_address());
        start_attempt(request, exchange, address);
      }
      do {
        auto result = co_await exchange->result.wait_until(
            std::min(exchange->progress_time.load() + timeout,
                     compute_log_deadline(request.options, *exchange)));
        if (result) co_return *std::move(result);
        if (Clock::now() >= compute_log_deadline(request.options, *exchange)) {
          addresses_.record_failure(address);
          exchange->result.set(make_transfer_error(CURLE_OPERATION_TIMEDOUT, address));
          co_return co_await exchange->result.wait();
        }
      } while (Clock::now() < exchange->progress_time.load() + timeout);
      // libcurl ends the attempts at the deadline.
      if (request.options.request_class != RequestClass::kLog &&
          Clock::now() >= request.options.deadline) {
        co_return co_await exchange->result.wait();
      }
      stall_count_.Increment();
      addresses_.record_failure(address);
    }
    exchange->result.set(make_error(ErrorCode::kTimeout, "attempt_count={} made no progress",
                                    exchange->attempt_count.load()));
    co_return co_await exchange->result.wait();
  }

  void start_attempt(const HttpRequest& request, const std::shared_ptr<Exchange>& exchange,
                     const std::string& address) {
    request_count_.Increment();
    std::unique_ptr<Transfer> transfer = make_transfer(request);
    CURL* handle = transfer->handle.get();
    if (proxy_url_.empty()) {
      // The URL's host still determines the Host header and the expected certificate.
      transfer->connect_to.reset(curl_slist_append(nullptr, fmt::format("::{}:", address).c_str()));
      curl_easy_setopt(handle, CURLOPT_CONNECT_TO, transfer->connect_to.get());
    }
    if (request.needs_new_connection || exchange->attempt_count > 0)
      curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, 1L);
    transfer->observer = std::make_unique<Attempt>(exchange, addresses_, address);
    TransferLoop& loop = request.options.request_class == RequestClass::kLog
                             ? log_loop_
                             : loops_[next_loop_++ % loops_.size()];
    loop.add_transfer(std::move(transfer));
  }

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
    const std::string body_hash = compute_sha256(request.body.get_view());
    add_header("x-amz-content-sha256: " + absl::BytesToHexString(body_hash));
    // A bucket with Object Lock retention refuses a PUT without a checksum header.
    if (request.method == "PUT")
      add_header("x-amz-checksum-sha256: " + absl::Base64Escape(body_hash));
    if (!credentials->session_token.empty()) {
      add_header("x-amz-security-token: " + credentials->session_token);
    }
    if (request.method != "GET") {
      add_header("Expect:");
      add_header("Content-Type: application/octet-stream");
      transfer->request_body = request.body;
      set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(CURLOPT_POSTFIELDS,
                 request.body.size() == 0 ? "" : request.body.get_view().data());
    }
    if (request.options.deadline != kNoDeadline &&
        request.options.request_class != RequestClass::kLog) {
      const Duration timeout = std::max<Duration>(request.options.deadline - Clock::now(), 1ms);
      set_option(CURLOPT_TIMEOUT_MS, static_cast<long>(timeout / 1ms));
    }
    set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    set_option(CURLOPT_URL, request.url.c_str());
    set_option(CURLOPT_HTTPHEADER, transfer->headers.get());
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", credentials->region).c_str());
    set_option(CURLOPT_USERNAME, credentials->access_key.c_str());
    set_option(CURLOPT_PASSWORD, credentials->secret_key.c_str());
    set_option(CURLOPT_CAINFO, credentials->ca_file.c_str());
    // With both options, libcurl reads no variable.
    set_option(CURLOPT_PROXY, proxy_url_.c_str());
    set_option(CURLOPT_NOPROXY, "");
    set_option(CURLOPT_PROXY_CAINFO, credentials->ca_file.c_str());
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_HEADERFUNCTION, forbid_reuse_after_failure);
    set_option(CURLOPT_HEADERDATA, transfer->handle.get());
    return transfer;
  }

  /// Empty for direct connections.
  const std::string proxy_url_;
  CredentialRefresher refresher_;
  StoreAddresses addresses_;
  RetryBudget duplicate_budget_;
  std::vector<TransferLoop> loops_;
  /// Separate, so that the transfers of statements cannot delay the lease.
  TransferLoop log_loop_;
  std::atomic<std::size_t> next_loop_ = 0;
  prometheus::Counter& request_count_ =
      get_counter("fenceline_store_requests_total", "Requests sent to the object store");
  prometheus::Counter& stall_count_ =
      get_counter("fenceline_store_stalls_total", "Store requests that stopped making progress");
};

}  // namespace

std::unique_ptr<HttpTransport> create_curl_transport(StoreCredentials credentials, std::string host,
                                                     HostResolver resolver,
                                                     std::size_t thread_count,
                                                     const std::optional<Proxy>& proxy) {
  // The proxy is the only address, so that errors name it.
  if (proxy)
    resolver = [address = proxy->host](const std::string&) { return std::vector{address}; };
  return std::make_unique<CurlTransport>(std::move(credentials), std::move(host),
                                         std::move(resolver), thread_count,
                                         proxy ? proxy->url : "");
}

}  // namespace fenceline
