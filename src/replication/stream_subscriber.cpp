#include "replication/stream_subscriber.h"

#include <boost/asio/post.hpp>

#include "common/assertion.h"
#include "common/concurrency.h"
#include "replication/streamed_objects.h"

namespace fenceline {
namespace {

/// A stream that is silent for this long is opened again.
constexpr Duration kStreamTimeout = std::chrono::seconds(3);

}  // namespace

bool StreamSubscriber::open_stream(const std::string& address) {
  if (channel_ && address == primary_address_ &&
      Clock::now() < last_message_time_ + kStreamTimeout + log_delay_) {
    return false;
  }
  close_stream();
  const Result<NetworkAddress> parsed = parse_network_address(address);
  if (!parsed) return false;
  primary_address_ = address;
  last_message_time_ = Clock::now();
  const auto channel = std::make_shared<std::weak_ptr<Channel>>();
  const auto on_message = [this](std::string_view bytes) {
    spawn_task(executor_, receive_message(std::string(bytes)));
  };
  const auto on_close = [this, channel] {
    asio::post(executor_, [this, channel] {
      if (channel_ == channel->lock()) channel_ = nullptr;
    });
  };
  *channel = channel_ = network_.connect(*parsed, PeerService::kLogStream, {on_message, on_close});
  return true;
}

void StreamSubscriber::close_stream() {
  if (channel_) std::exchange(channel_, nullptr)->close();
}

void StreamSubscriber::send_report(const proto::FollowerReport& report) {
  FENCELINE_ASSERT(has_stream());
  channel_->send_message(report.SerializeAsString());
}

Task<> StreamSubscriber::receive_message(std::string bytes) {
  if (log_delay_ > Duration::zero()) co_await sleep_for(log_delay_);
  proto::StreamMessage message;
  if (!message.ParseFromString(bytes)) co_return;
  last_message_time_ = Clock::now();
  for (const proto::StreamedObject& object : message.objects())
    receive_streamed_object(object, cache_);
  if (message.objects().empty()) on_message_(message);
}

}  // namespace fenceline
