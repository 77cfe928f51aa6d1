#include "cli/unit_options.h"

#include <absl/time/time.h>

namespace fenceline {

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description, Duration minimum) {
  const auto assign = [&duration, name, minimum](const std::string& text) {
    absl::Duration parsed;
    if (!absl::ParseDuration(text, &parsed) || parsed < absl::FromChrono(minimum) ||
        parsed > absl::Hours(24 * 365)) {
      throw CLI::ValidationError(
          name, fmt::format("\"{}\" is not a duration, such as 50ms or 10m, of at least {}", text,
                            absl::FormatDuration(absl::FromChrono(minimum))));
    }
    duration = absl::ToChronoNanoseconds(parsed);
  };
  return command.add_option_function<std::string>(name, assign, description)
      ->type_name("DURATION")
      ->default_str(absl::FormatDuration(absl::FromChrono(duration)));
}

}  // namespace fenceline
