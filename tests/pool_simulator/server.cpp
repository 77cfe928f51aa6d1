#include "pool_simulator/server.h"

#include <ranges>

#include "block_storage/cache_reader.h"
#include "cache/peer_messages.pb.h"
#include "cache/peer_server.h"
#include "common/assertion.h"
#include "replication/quota_messages.h"

namespace fenceline::pool_simulator {
namespace {

constexpr Duration kTickInterval = 100ms;
/// A wait for quota and two attempts of a healthy store, on the owner and then on the reader. It is
/// below the owner timeout, which would end a cycle of waits or the wait for a silent owner.
constexpr Duration kMaxUndelayedReadTime = 2s;
/// What one 503 for the read's own block adds: its latency, the back-off and a wait for quota.
constexpr Duration kMaxRetryTime = 90ms + 1s + 200ms;
/// The owner timeout, and the store timeout for each of two attempts.
constexpr Duration kMaxLookupTime = 3s + 2 * 4s + 500ms;
/// Each attempt may also wait for quota.
constexpr Duration kMaxScanTime = kMaxLookupTime + 2 * 30s;

/// A derived request names a block by its index. Its result is the request followed by the block.
Task<Result<SharedBytes>> answer_derived_request(ObjectCache& cache, std::string body,
                                                 RequestOptions options) {
  const Extent extent =
      make_block(static_cast<std::uint32_t>(std::stoul(body))).reference.get_extent();
  const Placement placement = get_default_placement(extent);
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await cache.read_extent(extent, placement, options));
  co_return SharedBytes(body.append(bytes.get_view()));
}

/// Takes the path of a lookup's fragment: to the owner, which may ask a further server for extents.
Task<Result<SharedBytes>> read_derived(ObjectCache& cache, Placement placement, std::string body,
                                       RequestOptions options) {
  PeerRequest request{PeerRequestKind::kFragment, options, body};
  PeerReply reply = co_await cache.get_pool().ask_owner(placement, std::move(request));
  if (reply) co_return *std::move(reply);
  co_return co_await answer_derived_request(cache, std::move(body), options);
}

/// The defect kForwardsPeerRequests.
Task<Result<SharedBytes>> forward_extent_request(ObjectCache& cache, const std::string& body,
                                                 RequestOptions options) {
  proto::ExtentRequest request;
  FENCELINE_ASSERT(request.ParseFromString(body));
  const Extent extent = decode_reference(request.extent()).value().get_extent();
  return cache.read_extent(extent, get_default_placement(extent), options);
}

CacheOptions make_cache_options(const Scenario& scenario) {
  // Eviction depends on hash values, which differ between processes, so a cache keeps all or none.
  CacheOptions options{.memory_size = scenario.has_memory_cache ? std::size_t{1} << 30 : 0};
  if (scenario.defect == Defect::kSkipsHedging) options.peer_timeouts.min_hedge_delay = 1s;
  return options;
}

}  // namespace

NetworkAddress make_address(std::size_t server_index) {
  return {fmt::format("server-{}", server_index), 1};
}

Server::Server(Environment& environment, Network& network, std::size_t index, std::string zone)
    : environment_(environment),
      index_(index),
      zone_(std::move(zone)),
      host_(network, make_address(index), context_.get_executor()),
      store_(environment),
      cache_(store_, &host_, make_cache_options(environment.scenario)) {
  PeerHandlers handlers = {
      {PeerRequestKind::kExtent, std::bind_front(&ObjectCache::answer_extent_request, &cache_)},
      {PeerRequestKind::kFragment, std::bind_front(answer_derived_request, std::ref(cache_))}};
  if (environment.scenario.defect == Defect::kForwardsPeerRequests)
    handlers[PeerRequestKind::kExtent] = std::bind_front(forward_extent_request, std::ref(cache_));
  serve_peers(host_, std::move(handlers), cache_.get_pool());
  host_.add_service(PeerService::kLogStream, std::bind_front(&Server::accept_follower, this));
  environment.report_observers[format_as(host_.get_address())] = [this] {
    store_.get_quota_check().record_report();
  };
  spawn_task(context_.get_executor(), index == 0 ? lead_followers() : follow_primary());
}

void Server::poll_tasks() {
  if (is_paused()) return;
  context_.restart();
  context_.poll();
}

void Server::pause_server(Duration duration) { resume_time_ = make_deadline(duration); }

void Server::stop_server(Duration notice_delay) {
  store_.isolate_client(24h);
  host_.disconnect_host(notice_delay);
}

void Server::set_members(const std::vector<PoolMember>& members) {
  cache_.get_pool().set_members(members, {host_.get_address(), zone_});
}

void Server::start_read(std::uint32_t block_index, RequestClass request_class) {
  spawn_task(context_.get_executor(), check_read(block_index, request_class));
}

Task<> Server::check_read(std::uint32_t block_index, RequestClass request_class) {
  const StoredObject block = make_block(block_index);
  const RequestOptions options{request_class};
  const TimePoint start_time = Clock::now();
  // Half of the reads have the owner evaluate a slice.
  const std::size_t request_index = environment_.scheduler.draw_index(4);
  const std::string request = request_index < 2 ? std::to_string(block_index) : "";
  const Extent extent = block.reference.get_extent();
  const bool skips_cache = environment_.scenario.defect == Defect::kSkipsVerification;
  const bool is_slice = !request.empty() && !skips_cache;
  const std::string_view content = block.bytes.get_view();
  const std::string expected = (is_slice ? request : "") + std::string(content);
  const CacheReader reader(cache_);
  Task<Result<SharedBytes>> read =
      skips_cache ? store_.read_range(format_object_key(block.reference.id),
                                      {0, block.bytes.size()}, options)
      : is_slice
          ? reader.await_read(read_derived(cache_, get_default_placement(extent), request, options))
          : reader.read_extent(extent, options);
  const Result<SharedBytes> bytes = co_await std::move(read);
  if (!is_running()) co_return;

  const auto duration = std::chrono::round<std::chrono::milliseconds>(
      Clock::now() - std::max(start_time, resume_time_));
  const std::string description =
      fmt::format("server={} block={} duration={}", index_, block_index, duration);
  environment_.trace_event("read {}: {}", description, bytes ? "ok" : bytes.error().message);
  ++environment_.statistics[bytes ? "reads" : "failed_reads"];
  environment_.statistics["read_milliseconds"] += static_cast<std::uint64_t>(duration.count());
  if (bytes && bytes->get_view() != expected)
    environment_.report_violation("wrong bytes: " + description);
  if (!bytes && bytes.error().code != ErrorCode::kSerializationFailure && !skips_cache) {
    environment_.report_violation("error is not retryable: " + description);
  }
  // The read can share an earlier one, which is then in its back-off.
  const auto retry_count =
      std::ranges::count_if(environment_.throttling_times[format_object_key(block.reference.id)],
                            [&](TimePoint time) { return time + kMaxRetryTime >= start_time; });
  const bool is_store_delayed = environment_.scenario.faults.can_delay_store();
  const Duration timeout =
      request_class == RequestClass::kScan ? kMaxScanTime
      : is_store_delayed
          ? kMaxLookupTime
          : std::min(kMaxUndelayedReadTime + retry_count * kMaxRetryTime, kMaxLookupTime);
  if (duration > timeout) environment_.report_violation("read timeout: " + description);
}

Task<> Server::lead_followers() {
  // After a 503 the limit stays at its configured value, with which the checks compare.
  QuotaDivider divider(kRequestLimit);
  divider.divide_limit(std::array{StoreDemand()}, {.is_throttled = true}, Clock::now());
  while (is_running()) {
    store_.set_quota(publisher_.send_heartbeats(2, divider, store_.measure_usage()));
    co_await sleep_for(kTickInterval);
  }
}

ChannelHandlers Server::accept_follower(const std::shared_ptr<Channel>& channel) {
  return {[this, channel](std::string_view bytes) {
            proto::FollowerReport report;
            FENCELINE_ASSERT(report.ParseFromString(bytes));
            environment_.report_observers.at(report.peer_address())();
            publisher_.handle_report(channel, report);
          },
          [this, channel] { publisher_.remove_follower(channel); }};
}

Task<> Server::follow_primary() {
  while (is_running()) {
    if (!primary_channel_) {
      primary_channel_ = host_.connect(make_address(0), PeerService::kLogStream,
                                       {std::bind_front(&Server::handle_stream_message, this),
                                        [this] { primary_channel_ = nullptr; }});
    }
    proto::FollowerReport report;
    report.set_peer_address(format_as(host_.get_address()));
    report.set_zone(zone_);
    encode_usage(store_.measure_usage(), report);
    primary_channel_->send_message(report.SerializeAsString());
    co_await sleep_for(kTickInterval);
  }
}

void Server::handle_stream_message(std::string_view bytes) {
  proto::StreamMessage message;
  FENCELINE_ASSERT(message.ParseFromString(bytes));
  const proto::Heartbeat& heartbeat = message.heartbeat();
  const Defect defect = environment_.scenario.defect;
  StoreQuota quota = decode_quota(heartbeat);
  if (defect == Defect::kTakesWholeLimit) quota.read_rate = kRequestLimit;
  store_.set_quota(quota);
  if (!heartbeat.has_membership()) return;
  if (defect == Defect::kKeepsFirstMembership && !streamed_members_.empty()) return;
  streamed_members_.clear();
  const proto::Membership& membership = heartbeat.membership();
  for (const auto& [address, zone] :
       std::views::zip(membership.replica_addresses(), membership.replica_zones()))
    streamed_members_.emplace_back(parse_network_address(address).value(), zone);
  restore_members();
}

}  // namespace fenceline::pool_simulator
