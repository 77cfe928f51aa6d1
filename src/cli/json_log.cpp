#include "cli/json_log.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/queued_sink.h"

namespace fenceline {
namespace {

class JsonFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& event, spdlog::memory_buf_t& output) override {
    const nlohmann::ordered_json object = {
        {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(event.time),
                                  absl::UTCTimeZone())},
        {"level", fmt::to_string(spdlog::level::to_string_view(event.level))},
        {"server", fmt::to_string(event.logger_name)},
        {"message", fmt::to_string(event.payload)}};
    output.append(object.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) + '\n');
  }

  std::unique_ptr<spdlog::formatter> clone() const override {
    return std::make_unique<JsonFormatter>();
  }
};

}  // namespace

void start_json_log(std::string server_name) {
  const auto logger =
      std::make_shared<spdlog::logger>(std::move(server_name), create_queued_sink(STDERR_FILENO));
  logger->set_formatter(std::make_unique<JsonFormatter>());
  spdlog::set_default_logger(logger);
}

}  // namespace fenceline
