#include "object_store/transfer_loop.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

namespace fenceline {
namespace {

constexpr long kMaxIdleConnections = 1024;
constexpr std::chrono::milliseconds kPollInterval(100);
constexpr curl_off_t kProgressSize = 16 << 10;

std::size_t append_response(char* data, std::size_t, std::size_t size, void* transfer) {
  static_cast<Transfer*>(transfer)->response_body.append(data, size);
  return size;
}

/// Excludes the bytes in the socket's send buffer, which can hold several seconds of an upload.
curl_off_t measure_transferred_size(const Transfer& transfer) {
  curl_off_t uploaded_size = 0;
  curl_easy_getinfo(transfer.handle.get(), CURLINFO_SIZE_UPLOAD_T, &uploaded_size);
  int unacknowledged_size = 0;
  if (uploaded_size > 0) {
    curl_socket_t socket = CURL_SOCKET_BAD;
    curl_easy_getinfo(transfer.handle.get(), CURLINFO_ACTIVESOCKET, &socket);
    if (socket != CURL_SOCKET_BAD) ioctl(socket, SIOCOUTQ, &unacknowledged_size);
  }
  return uploaded_size - unacknowledged_size + std::ssize(transfer.response_body);
}

}  // namespace

TransferLoop::TransferLoop() {
  curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, kMaxIdleConnections);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
}

void TransferLoop::add_transfer(std::unique_ptr<Transfer> transfer) {
  curl_easy_setopt(transfer->handle.get(), CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(transfer->handle.get(), CURLOPT_WRITEDATA, transfer.get());
  const std::scoped_lock lock(mutex_);
  queued_.push_back(std::move(transfer));
  if (queued_.size() == 1) curl_multi_wakeup(multi_.get());
}

void TransferLoop::run_loop(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "store");
  const std::stop_callback wake_on_stop(stop_token, [this] { curl_multi_wakeup(multi_.get()); });
  TimePoint poll_time;
  while (!stop_token.stop_requested()) {
    start_queued_transfers();
    int count = 0;
    curl_multi_perform(multi_.get(), &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
      const auto node = active_.extract(message->easy_handle);
      Transfer& transfer = *node.mapped();
      transfer.observer->handle_end(node.key(), message->data.result,
                                    std::move(transfer.response_body));
      curl_multi_remove_handle(multi_.get(), node.key());
    }
    if (Clock::now() >= poll_time) {
      poll_transfers();
      poll_time = make_deadline(kPollInterval);
    }
    curl_multi_poll(multi_.get(), nullptr, 0, kPollInterval.count(), nullptr);
  }
}

void TransferLoop::start_queued_transfers() {
  std::vector<std::unique_ptr<Transfer>> transfers;
  {
    const std::scoped_lock lock(mutex_);
    transfers.swap(queued_);
  }
  for (std::unique_ptr<Transfer>& transfer : transfers) {
    CURL* handle = transfer->handle.get();
    curl_multi_add_handle(multi_.get(), handle);
    active_.emplace(handle, std::move(transfer));
  }
}

void TransferLoop::poll_transfers() {
  for (auto next = active_.begin(); next != active_.end();) {
    const auto entry = next++;
    Transfer& transfer = *entry->second;
    if (transfer.observer->is_canceled()) {
      curl_multi_remove_handle(multi_.get(), entry->first);
      active_.erase(entry);
    } else if (const curl_off_t size = measure_transferred_size(transfer);
               size >= transfer.reported_size + kProgressSize) {
      transfer.reported_size = size;
      transfer.observer->handle_progress();
    }
  }
}

}  // namespace fenceline
