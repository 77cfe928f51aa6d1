#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/error_code.h"

namespace fenceline {

enum class NoticeSeverity : std::uint8_t { kNotice, kWarning };

/// The content of a NoticeResponse message.
struct Notice {
  NoticeSeverity severity = NoticeSeverity::kNotice;
  /// Absent for SQLSTATE 00000.
  std::optional<ErrorCode> code;
  std::string message;
};

}  // namespace fenceline
