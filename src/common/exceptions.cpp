#include "common/exceptions.h"

#include <spdlog/spdlog.h>

#include <exception>
#include <new>

namespace fenceline {

std::unexpected<Error> translate_current_exception() {
  Error error;
  try {
    throw;
  } catch (const std::bad_alloc&) {
    error = {ErrorCode::kOutOfMemory, "out of memory: an allocation failed"};
  } catch (const std::exception& exception) {
    error = {ErrorCode::kInternal, fmt::format("internal error: {}", exception.what())};
  } catch (...) {
    error = {ErrorCode::kInternal, "internal error: an exception of an unknown type"};
  }
  spdlog::error("a statement failed with an exception: {:?}", error.message);
  return std::unexpected(std::move(error));
}

}  // namespace fenceline
