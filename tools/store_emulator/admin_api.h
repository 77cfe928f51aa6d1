#pragma once

#include "store_emulator/emulator_state.h"

namespace fenceline::emulator {

inline constexpr std::string_view kAdminPathPrefix = "/_admin/";

/// Answers a request whose path starts with kAdminPathPrefix. It needs no credentials.
HttpResponse handle_admin_request(EmulatorState& state, const HttpRequest& request,
                                  const RequestTarget& target);

}  // namespace fenceline::emulator
