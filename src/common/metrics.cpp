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
  const prometheus::Histogram::BucketBoundaries buckets = {
      0.00005, 0.0002, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10};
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
