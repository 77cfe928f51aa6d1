#include "common/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace fenceline {
namespace {

prometheus::Registry& get_registry() {
  // Never destroyed: threads may update metrics while the process exits.
  static auto& registry = *new prometheus::Registry();
  return registry;
}

}  // namespace

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(get_registry()).Add(labels);
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(get_registry()).Add(labels);
}

prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels) {
  const std::vector buckets(kLatencyBucketBounds.begin(), kLatencyBucketBounds.end());
  return prometheus::BuildHistogram()
      .Name(name)
      .Help(help)
      .Register(get_registry())
      .Add(labels, buckets);
}

std::string format_metrics() {
  return prometheus::TextSerializer().Serialize(get_registry().Collect());
}

}  // namespace fenceline
