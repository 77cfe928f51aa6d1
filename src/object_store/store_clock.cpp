#include "object_store/store_clock.h"

namespace fenceline {
namespace {

constexpr Duration kMaxReadingAge = std::chrono::seconds(2);
constexpr absl::Duration kDateResolution = absl::Seconds(1);

}  // namespace

void StoreClock::record_date(std::string_view date, TimePoint send_time, TimePoint receive_time) {
  absl::Time time;
  if (!absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", date, &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (!reading_ || reading_->send_time <= send_time) reading_ = {time, send_time, receive_time};
}

std::optional<StoreTime> StoreClock::find_time(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  if (!reading_ || now - reading_->send_time > kMaxReadingAge) return std::nullopt;
  const auto& [date, send_time, receive_time] = *reading_;
  return StoreTime{date + absl::FromChrono(now - receive_time),
                   date + kDateResolution + absl::FromChrono(now - send_time)};
}

}  // namespace fenceline
