#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <array>
#include <string>

namespace fenceline {

/// In seconds.
inline constexpr auto kLatencyBucketBounds = std::to_array<double>(
    {0.00005, 0.0002, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10});

/// Process-wide metrics. Each function returns the same object for the same name and labels, and
/// takes a lock: keep the reference. Thread-safe.
prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels = {});
/// Has the buckets of `kLatencyBucketBounds`.
prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels = {});

/// Returns all metrics in the Prometheus text format.
std::string format_metrics();

}  // namespace fenceline
