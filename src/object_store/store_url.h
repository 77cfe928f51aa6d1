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

/// Parses s3://BUCKET[/PREFIX][/]. Resolves "." and ".." segments, as libcurl does in a path.
/// Otherwise the prefix is literal, as in the AWS CLI. Refuses a prefix that URL parsers, HTTP
/// clients or stores would shorten or decode. Errors: kInvalidParameterValue.
[[nodiscard]] Result<StoreLocation> parse_store_url(std::string_view url);

}  // namespace fenceline
