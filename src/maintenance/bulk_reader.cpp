#include "maintenance/bulk_reader.h"

#include <absl/numeric/int128.h>

#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "maintenance/stored_log.h"
#include "object_store/transfer_time.h"

namespace fenceline {
namespace {

constexpr std::size_t kThreadCount = 8;
constexpr std::size_t kMaxSizeInFlight = 384 << 20;
constexpr std::size_t kMaxRangeCount = 128;
constexpr Duration kReportInterval = std::chrono::seconds(10);
/// The requests of this much time may be sent at once.
constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(250);
/// Follows the key of every object.
constexpr std::string_view kEndKey = "objects/g";

RequestOptions make_options(std::uint64_t size = 0) {
  return {RequestClass::kCollection, make_transfer_deadline(std::chrono::minutes(1), size)};
}

/// Returns the numbers of an object's key as one number.
std::optional<absl::uint128> parse_position(std::string_view key) {
  if (key == kEndKey) return (absl::uint128(1) << 112) - 1;
  return parse_object_key(key).transform([](const ObjectId& id) {
    return absl::uint128(id.transaction.epoch.value) << 80 |
           absl::uint128(id.transaction.sequence) << 32 | id.counter;
  });
}

std::optional<std::string> find_middle_key(std::string_view first_key, std::string_view last_key) {
  const auto first = parse_position(first_key);
  const auto last = parse_position(last_key);
  if (!first || !last) return std::nullopt;
  const absl::uint128 middle = (*first + *last) / 2;
  const TransactionId transaction{Epoch{static_cast<std::uint32_t>(middle >> 80)},
                                  static_cast<std::uint64_t>(middle >> 32) & ((1ULL << 48) - 1)};
  std::string key = format_object_key({transaction, static_cast<std::uint32_t>(middle)});
  if (key <= first_key || key >= last_key) return std::nullopt;
  return key;
}

Task<Result<std::vector<ObjectReference>>> read_and_decode(ObjectReader& reader,
                                                           ObjectReference object) {
  CO_ASSIGN_OR_RETURN(
      const ObjectContent content,
      co_await reader.read_object(format_object_key(object.id), make_options(object.size)));
  co_return list_child_objects(object, content.bytes.get_view());
}

struct DecodedPage {
  /// Each with its size.
  std::vector<std::pair<ObjectId, std::uint64_t>> objects;
  /// Empty at the end of the range.
  std::string next_start_after;
};

/// Returns the first objects of the range (`start_after`, `last_key`].
Task<Result<DecodedPage>> list_and_decode(ObjectWriter& lister, std::string start_after,
                                          std::string last_key) {
  CO_ASSIGN_OR_RETURN(const ListingPage page,
                      co_await lister.list_page(std::string(kObjectPrefix), std::move(start_after),
                                                make_options()));
  DecodedPage decoded;
  for (const auto& [key, size, entity_tag] : page.objects) {
    if (key > last_key) continue;
    if (const auto id = parse_object_key(key)) decoded.objects.emplace_back(*id, size);
  }
  if (page.is_truncated && page.objects.back().key < last_key)
    decoded.next_start_after = page.objects.back().key;
  co_return decoded;
}

}  // namespace

void print_progress(std::string_view line) { fmt::println(stderr, "progress: {}", line); }

struct BulkReader::Listing {
  std::uint64_t max_size = 0;
  ObjectTable objects;
  std::size_t range_count = 1;
  Status status;
  Event completion;
};

BulkReader::BulkReader(ObjectReader& reader, ObjectWriter& lister, BulkReadOptions options)
    : reader_(reader),
      lister_(lister),
      options_(std::move(options)),
      next_report_time_(make_deadline(kReportInterval)),
      read_sizes_(kMaxSizeInFlight),
      threads_("bulk-read", kThreadCount) {}

void BulkReader::report_progress(absl::FunctionRef<std::string()> format_line) {
  if (!options_.report_progress || Clock::now() < next_report_time_) return;
  next_report_time_ = make_deadline(kReportInterval);
  options_.report_progress(format_line());
}

Task<> BulkReader::wait_for_request() {
  if (options_.request_rate == 0) co_return;
  const TimePoint now = Clock::now();
  const TimePoint send_time = std::max(next_request_time_, now - kMaxBurstDuration);
  next_request_time_ = send_time + std::chrono::ceil<Duration>(
                                       std::chrono::duration<double>(1 / options_.request_rate));
  if (send_time > now) co_await sleep_for(send_time - now);
}

Task<Result<ObjectTable>> BulkReader::list_objects(std::uint64_t max_size) {
  Listing listing{max_size};
  co_await list_range(listing, "", std::string(kEndKey));
  co_await listing.completion.wait();
  CO_RETURN_IF_ERROR(listing.status);
  co_return std::move(listing.objects);
}

/// The distribution of the keys is unknown, so the rest of a range is halved after each page while
/// few ranges are in progress. An empty half costs one request.
Task<> BulkReader::list_range(Listing& listing, std::string start_after, std::string last_key) {
  while (listing.status && listing.objects.get_listed_size() <= listing.max_size) {
    co_await wait_for_request();
    const Result<DecodedPage> page = co_await asio::co_spawn(
        threads_.get_next_executor(), list_and_decode(lister_, start_after, last_key),
        asio::use_awaitable);
    if (!page) {
      listing.status = std::unexpected(page.error());
      break;
    }
    for (const auto& [id, size] : page->objects) listing.objects.add_listed_object(id, size);
    report_progress(
        [&] { return fmt::format("listed_objects={}", listing.objects.get_listed_count()); });
    if (page->next_start_after.empty()) break;
    start_after = page->next_start_after;
    const auto middle_key = find_middle_key(start_after, last_key);
    if (!middle_key || listing.range_count == kMaxRangeCount) continue;
    ++listing.range_count;
    spawn_task(co_await asio::this_coro::executor,
               list_range(listing, *middle_key, std::exchange(last_key, *middle_key)));
  }
  if (--listing.range_count == 0) listing.completion.set();
}

Task<Result<std::vector<ObjectReference>>> BulkReader::read_object(ObjectReference object) {
  const Interruption no_interruption;
  CO_ASSIGN_OR_RETURN(const auto permit,
                      co_await read_sizes_.acquire_permit(object.size, no_interruption));
  co_await wait_for_request();
  const auto start_read = [&] { return read_and_decode(reader_, object); };
  co_return co_await asio::co_spawn(threads_.get_next_executor(),
                                    retry_after_corruption(start_read), asio::use_awaitable);
}

Task<Result<bool>> BulkReader::check_existence(std::string key, std::uint64_t size) {
  co_await wait_for_request();
  const ByteRange last_byte{size == 0 ? 0 : size - 1, 1};
  const auto bytes = co_await reader_.read_range(std::move(key), last_byte, make_options());
  if (bytes) co_return true;
  if (bytes.error().code == ErrorCode::kOutOfRange) co_return size == 0;
  if (bytes.error().code == ErrorCode::kNotFound) co_return false;
  co_return std::unexpected(bytes.error());
}

}  // namespace fenceline
