#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <string>

namespace fenceline {

/// Process-wide metrics. Each function returns the same object for the same name and labels, and
/// takes a lock: keep the reference. Thread-safe.
prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels = {});
/// The buckets cover 50 microseconds to 10 seconds; observe seconds.
prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels = {});

/// Returns all metrics in the Prometheus text format.
std::string format_metrics();

}  // namespace fenceline
