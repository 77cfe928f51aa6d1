#pragma once

#include "store_emulator/emulator_state.h"

namespace fenceline::emulator {

inline constexpr std::string_view kAdminPathPrefix = "/_admin/";

/// Who may use the admin API.
struct AdminAccess {
  /// If not empty, it must be the path segment after kAdminPathPrefix.
  std::string secret;
  /// The host of --listen, if that is on loopback. Then a foreign Host header is refused.
  std::optional<std::string> loopback_host;
};

/// Answers a request whose path starts with kAdminPathPrefix.
HttpResponse handle_admin_request(EmulatorState& state, const AdminAccess& access,
                                  const HttpRequest& request, const RequestTarget& target);

}  // namespace fenceline::emulator
