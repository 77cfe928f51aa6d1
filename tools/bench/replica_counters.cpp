#include "bench/replica_counters.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <future>

namespace fenceline::bench {

void CounterTotal::record_metrics(std::string_view metrics) {
  std::int64_t value = 0;
  for (std::string_view line : absl::StrSplit(metrics, '\n')) {
    if (double number = 0; absl::ConsumePrefix(&line, name_) && line.starts_with(' ') &&
                           absl::SimpleAtod(line, &number)) {
      value = static_cast<std::int64_t>(number);
    }
  }
  // A lower value means that the server has restarted.
  total_ += value >= last_value_ ? value - last_value_ : value;
  last_value_ = value;
}

ReplicaCounters::ReplicaCounters(const ClusterAddresses& cluster)
    : cluster_(cluster), replicas_(cluster.metrics_urls.size()) {}

Status ReplicaCounters::refresh_counts() {
  std::vector<std::future<Result<std::string>>> responses;
  for (const std::string& url : cluster_.metrics_urls) {
    responses.push_back(std::async(
        std::launch::async, send_http_request,
        HttpCall{
            .url = url, .ca_path = cluster_.metrics_ca_path, .timeout = std::chrono::seconds(1)}));
  }
  Status status;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (const Result<std::string> metrics = responses[index].get()) {
      replicas_[index].hedges.record_metrics(*metrics);
      replicas_[index].fills.record_metrics(*metrics);
    } else if (status) {
      status = make_error(ErrorCode::kUnavailable, "cannot read the metrics of replica {}: {}",
                          index + 1, metrics.error().message);
    }
  }
  return status;
}

void ReplicaCounters::add_counts(StoreCounters& counters) const {
  for (const Replica& replica : replicas_) {
    counters.hedge_request_count += replica.hedges.get_total();
    counters.fill_request_count += replica.fills.get_total();
  }
}

}  // namespace fenceline::bench
