#include "common/assertion.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace fenceline {

void fail_assertion(std::string_view condition, std::source_location location) {
  spdlog::critical("assertion failed: {} at {}:{}", condition, location.file_name(),
                   location.line());
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace fenceline
