#pragma once

#include <string_view>

#include "common/error_code.h"

namespace fenceline::pgwire {

std::string_view get_sqlstate(ErrorCode code);

}  // namespace fenceline::pgwire
