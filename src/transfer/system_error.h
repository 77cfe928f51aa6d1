#pragma once

#include <cerrno>
#include <filesystem>
#include <system_error>

#include "common/result.h"

namespace fenceline::transfer {

/// The error in `errno`, for an operation on `path`.
inline std::unexpected<Error> make_system_error(const std::filesystem::path& path) {
  const std::string cause = std::generic_category().message(errno);
  return make_error(ErrorCode::kIoError, "{}: {}", path.string(), cause);
}

}  // namespace fenceline::transfer
