#pragma once

#include <arrow/result.h>

#include "common/result.h"

namespace fenceline::transfer {

inline Status from_arrow(const arrow::Status& status) {
  if (status.ok()) return {};
  return make_error(ErrorCode::kIoError, "{}{}", status.message(),
                    status.detail() ? ": " + status.detail()->ToString() : "");
}

template <typename T>
Result<T> from_arrow(arrow::Result<T> result) {
  RETURN_IF_ERROR(from_arrow(result.status()));
  return std::move(result).ValueUnsafe();
}

}  // namespace fenceline::transfer
