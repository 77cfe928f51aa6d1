#pragma once

#include "store_emulator/emulator_state.h"

namespace fenceline::emulator {

/// Authenticates, counts, throttles and delays an S3 request, and executes it with its faults.
Task<HttpReply> handle_s3_request(EmulatorState& state, HttpRequest& message, RequestTarget target);

}  // namespace fenceline::emulator
