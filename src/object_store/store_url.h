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

/// Parses s3://BUCKET[/PREFIX][/]. Decodes percent escapes, and resolves "." and ".." segments as
/// libcurl does in a path. Refuses unescaped characters that URL parsers would take as the end of
/// the prefix, or remove. Errors: kInvalidParameterValue.
[[nodiscard]] Result<StoreLocation> parse_store_url(std::string_view url);

}  // namespace fenceline
