#include "cli/store_options.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cli/unit_options.h"
#include "object_store/store_endpoint.h"

namespace fenceline {

void add_endpoint_options(CLI::App& command, S3Options& options) {
  command.add_option("--endpoint", options.endpoint, "URL of the store, unless it is Amazon S3")
      ->envname("FENCELINE_ENDPOINT");
  command
      .add_flag("--allow-plaintext-store", options.allows_plaintext,
                "Accept an http:// endpoint beyond loopback")
      ->envname("FENCELINE_ALLOW_PLAINTEXT_STORE");
}

void add_store_options(CLI::App& command, S3Options& options) {
  command.add_option("--store", options.store_url, "The database: s3://BUCKET/PREFIX")
      ->required()
      ->envname("FENCELINE_STORE");
  add_endpoint_options(command, options);
  command
      .add_option("--store-encryption", options.encryption,
                  "The server-side encryption that each write requests, instead of the bucket's")
      ->check(CLI::IsMember({"AES256", "aws:kms", "aws:kms:dsse"}))
      ->envname("FENCELINE_STORE_ENCRYPTION");
  command.add_option("--store-kms-key", options.kms_key_id, "The KMS key for --store-encryption")
      ->envname("FENCELINE_STORE_KMS_KEY");
  command.parse_complete_callback([&options] {
    Result<S3Options> effective_options = apply_environment(options);
    if (!effective_options) throw std::runtime_error(effective_options.error().message);
    options = *std::move(effective_options);
  });
}

void add_listing_delay_option(CLI::App& command, Duration& listing_delay) {
  add_duration_option(command, "--listing-delay", listing_delay,
                      "The longest time for which the store's listings omit a new object")
      ->envname("FENCELINE_LISTING_DELAY");
}

Result<std::unique_ptr<ObjectStore>> open_store(const S3Options& options) {
  // The standard output is the command's report.
  spdlog::set_level(spdlog::level::warn);
  ASSIGN_OR_RETURN(StoreCredentials credentials, load_store_credentials());
  S3Options threaded_options = options;
  // One thread decrypts about 1 GB/s.
  threaded_options.thread_count = 5;
  return create_s3_store(threaded_options, std::move(credentials), nullptr);
}

}  // namespace fenceline
