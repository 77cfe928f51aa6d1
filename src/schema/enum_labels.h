#pragma once

#include <string_view>

#include "common/result.h"

namespace fenceline {

inline std::unexpected<Error> make_enum_label_error(std::string_view type_name,
                                                    std::string_view text) {
  return make_error(ErrorCode::kInvalidTextRepresentation,
                    "invalid input value for enum {}: \"{}\"", type_name, text);
}

}  // namespace fenceline
