#pragma once

#include "sql/query/session_settings.h"

namespace fenceline {

/// Whether the session has turned `check_function_bodies` off, as the preamble of each dump does.
inline bool is_restore_session(const SessionSettings& settings) {
  const auto entry = settings.text_values.find("check_function_bodies");
  return entry != settings.text_values.end() && entry->second == "off";
}

}  // namespace fenceline
