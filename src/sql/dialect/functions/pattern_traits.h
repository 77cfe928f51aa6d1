#pragma once

#include <optional>
#include <string>

#include "sql/dialect/functions/sql_values.h"

namespace fenceline::dialect {

/// Loads a text argument as the result of `kParse`, which may refer to the text and may throw. Each
/// thread keeps its last pattern, which most rows share, so a function can take only one.
template <typename Pattern, Pattern (*kParse)(std::string_view)>
struct PatternTraits : StringTraits<TypeId::kText> {
  static constexpr std::size_t kMaxCachedSize = 256;

  /// The result is valid until the thread's next call.
  static Pattern load(const InputColumn& input, std::size_t index) {
    thread_local std::string last_text;
    thread_local std::optional<Pattern> last_pattern;
    const std::string_view text = StringTraits::load(input, index);
    if (text.size() > kMaxCachedSize) return kParse(text);
    if (!last_pattern || text != last_text) {
      last_pattern.reset();
      last_text = text;
      last_pattern = kParse(last_text);
    }
    return *last_pattern;
  }
};

}  // namespace fenceline::dialect
