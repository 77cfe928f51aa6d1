#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace fenceline {

struct StoreLocation {
  std::string bucket;
  /// Empty, or ends with '/'.
  std::string prefix;
};

/// Parses s3://BUCKET[/PREFIX][/]. The prefix is literal, as in the AWS CLI, so two URLs name the
/// same location only if they differ in the trailing slash. Refuses a prefix that URL parsers, HTTP
/// clients or stores would shorten, decode or normalize. Errors: kInvalidParameterValue.
[[nodiscard]] Result<StoreLocation> parse_store_url(std::string_view url);

}  // namespace fenceline
