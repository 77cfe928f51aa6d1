#pragma once

#include <string>

namespace fenceline {

/// Makes spdlog write each event to the standard error as one line: a JSON object with the members
/// time, level, server and message.
void start_json_log(std::string server_name);

}  // namespace fenceline
