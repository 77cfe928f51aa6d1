#pragma once

#include <CLI/App.hpp>

#include "object_store/s3_store.h"

namespace fenceline {

/// Adds the options that say where a store is. Call `apply_environment` before their use.
void add_endpoint_options(CLI::App& command, S3Options& options);

/// Adds --store, and the options that say how to reach it. Parsing ends with `apply_environment`.
void add_store_options(CLI::App& command, S3Options& options);

/// Adds --listing-delay, for an offline command that relies on complete listings.
void add_listing_delay_option(CLI::App& command, Duration& listing_delay);

/// Opens the store with credentials from the AWS sources, for an offline command.
[[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_store(const S3Options& options);

}  // namespace fenceline
