#include "pool_simulator/server.h"

#include "common/assertion.h"

namespace fenceline::pool_simulator {
namespace {

constexpr Duration kTickInterval = 100ms;
/// A wait for quota and two attempts of a healthy store, on the owner and then on the reader. It is
/// below the owner timeout, which would end a cycle of waits or the wait for a silent owner.
constexpr Duration kMaxUndelayedReadTime = 2s;
/// The owner timeout, and the store timeout for each of two attempts.
constexpr Duration kMaxLookupTime = 3s + 2 * 4s + 500ms;
/// Each attempt may also wait for quota.
constexpr Duration kMaxScanTime = kMaxLookupTime + 2 * 30s;

Result<std::string> evaluate_slice(const Extent&, std::string_view bytes,
                                   std::string_view request) {
  return std::string(request).append(bytes);
}

CacheOptions make_cache_options(const Scenario& scenario) {
  // Eviction depends on hash values, which differ between processes, so a cache keeps all or none.
  return {.memory_size = scenario.has_memory_cache ? std::size_t{1} << 30 : 0};
}

}  // namespace

NetworkAddress make_address(std::size_t server_index) {
  return {fmt::format("server-{}", server_index), 1};
}

Server::Server(Environment& environment, Network& network, std::size_t index)
    : environment_(environment),
      index_(index),
      host_(network, make_address(index), context_.get_executor()),
      store_(environment),
      cache_(store_, &pool_, make_cache_options(environment.scenario)) {
  const bool forwards_requests = environment.scenario.defect == Defect::kForwardsPeerRequests;
  pool_.serve_peers(
      std::bind_front(forwards_requests ? &ObjectCache::read_extent : &ObjectCache::read_locally,
                      &cache_),
      std::bind_front(&ObjectCache::read_slice_locally, &cache_, evaluate_slice));
  host_.add_service(PeerService::kLogStream, std::bind_front(&Server::accept_follower, this));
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

void Server::set_members(const std::vector<NetworkAddress>& members) {
  pool_.set_members(members, host_.get_address());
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
  const std::string request = request_index < 2 ? std::to_string(request_index) : "";
  const Extent extent = block.reference.get_extent();
  const bool skips_cache = environment_.scenario.defect == Defect::kSkipsVerification;
  const bool is_slice = !request.empty() && !skips_cache;
  const std::string_view content = block.bytes.get_view();
  const std::string expected =
      is_slice ? *evaluate_slice(extent, content, request) : std::string(content);
  Task<Result<SharedBytes>> read =
      skips_cache ? store_.read_range(format_object_key(block.reference.id),
                                      {0, block.bytes.size()}, options)
      : is_slice ? cache_.read_slice(evaluate_slice, extent, get_default_placement(extent), request,
                                     options)
                 : cache_.read_extent(extent, options);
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
  const Duration timeout = request_class == RequestClass::kScan             ? kMaxScanTime
                           : environment_.scenario.faults.can_delay_store() ? kMaxLookupTime
                                                                            : kMaxUndelayedReadTime;
  if (duration > timeout) environment_.report_violation("read timeout: " + description);
}

Task<> Server::lead_followers() {
  // After a 503 the limit stays at its configured value, with which the checks compare.
  RequestLimit limit(kRequestLimit);
  limit.update_limit({.is_throttled = true}, Clock::now());
  while (is_running()) {
    store_.set_quota(publisher_.send_heartbeats(2, limit, store_.measure_usage()));
    co_await sleep_for(kTickInterval);
  }
}

ChannelHandlers Server::accept_follower(const std::shared_ptr<Channel>& channel) {
  return {[this, channel](std::string_view bytes) {
            proto::FollowerReport report;
            FENCELINE_ASSERT(report.ParseFromString(bytes));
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
    const StoreUsage usage = store_.measure_usage();
    proto::FollowerReport report;
    report.set_peer_address(format_as(host_.get_address()));
    report.set_demand(usage.demand);
    report.set_has_refusals(usage.has_refusals);
    report.set_is_throttled(usage.is_throttled);
    report.set_is_congested(usage.is_congested);
    primary_channel_->send_message(report.SerializeAsString());
    co_await sleep_for(kTickInterval);
  }
}

void Server::handle_stream_message(std::string_view bytes) {
  proto::StreamMessage message;
  FENCELINE_ASSERT(message.ParseFromString(bytes));
  const proto::Heartbeat& heartbeat = message.heartbeat();
  const Defect defect = environment_.scenario.defect;
  store_.set_quota({defect == Defect::kTakesWholeLimit ? kRequestLimit : heartbeat.quota(),
                    heartbeat.burst_size()});
  if (!heartbeat.has_membership()) return;
  if (defect == Defect::kKeepsFirstMembership && !streamed_members_.empty()) return;
  streamed_members_.clear();
  for (const std::string& address : heartbeat.membership().replica_addresses())
    streamed_members_.push_back(parse_network_address(address).value());
  restore_members();
}

}  // namespace fenceline::pool_simulator
