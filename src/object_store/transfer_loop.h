#pragma once

#include <absl/container/flat_hash_map.h>
#include <curl/curl.h>

#include <memory>
#include <mutex>
#include <thread>

#include "common/bytes.h"
#include "common/clock.h"

namespace fenceline {

template <typename T, auto kRelease>
struct CurlDeleter {
  void operator()(T* pointer) const { kRelease(pointer); }
};

template <typename T, auto kRelease>
using CurlHandle = std::unique_ptr<T, CurlDeleter<T, kRelease>>;

/// Receives the events of one transfer, on the thread of its `TransferLoop`.
class TransferObserver {
 public:
  virtual ~TransferObserver() = default;

  /// Polled about ten times a second. If true, the loop closes the connection and reports no end.
  virtual bool is_canceled() const = 0;
  /// The peer has sent or acknowledged a further 16 KiB.
  virtual void handle_progress() = 0;
  virtual void handle_end(CURL* handle, CURLcode code, std::string response_body) = 0;
};

/// One HTTP request, with the memory that its libcurl handle refers to.
struct Transfer {
  CurlHandle<curl_slist, curl_slist_free_all> headers;
  CurlHandle<curl_slist, curl_slist_free_all> connect_to;
  CurlHandle<CURL, curl_easy_cleanup> handle{curl_easy_init()};
  SharedBytes request_body;
  std::string response_body;
  /// The bytes transferred at the last `handle_progress`.
  curl_off_t reported_size = 0;
  std::unique_ptr<TransferObserver> observer;
};

/// One thread that drives a libcurl multi handle and its connections. Thread-safe.
class TransferLoop {
 public:
  TransferLoop();

  void add_transfer(std::unique_ptr<Transfer> transfer);

 private:
  void run_loop(const std::stop_token& stop_token);
  void start_queued_transfers();
  void poll_transfers();

  CurlHandle<CURLM, curl_multi_cleanup> multi_{curl_multi_init()};
  absl::flat_hash_map<CURL*, std::unique_ptr<Transfer>> active_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Transfer>> queued_;
  std::jthread thread_;
};

}  // namespace fenceline
