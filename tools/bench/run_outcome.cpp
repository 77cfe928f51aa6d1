#include "bench/run_outcome.h"

#include "bench/primary_client.h"

namespace fenceline::bench {
namespace {

Duration get_wall_clock_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
}

}  // namespace

std::int64_t convert_to_wall_clock(TimePoint time) {
  return std::chrono::nanoseconds(time.time_since_epoch() + get_wall_clock_offset()).count();
}

TimePoint convert_from_wall_clock(std::int64_t wall_clock_time) {
  return TimePoint(std::chrono::nanoseconds(wall_clock_time) - get_wall_clock_offset());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoreCounters, request_count, change_request_count,
                                                replica_definition_request_count, throttled_count,
                                                hedge_request_count, fill_request_count,
                                                read_request_count)

// nlohmann::json finds these two by their names.
static void to_json(nlohmann::json& document, const Mark& mark) {
  document = {{"time", convert_to_wall_clock(mark.time)}, {"store", mark.store}};
}

static void from_json(const nlohmann::json& document, Mark& mark) {
  mark.time = convert_from_wall_clock(document.at("time"));
  mark.store = document.at("store");
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, name, rate, start, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LsnBounds, lowest, highest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunOutcome, seed, phases, commits, corrections)

Status store_run_outcome(const std::string& dsn, const RunOutcome& outcome) {
  RETURN_IF_ERROR(execute_script(
      dsn, fmt::format("DELETE FROM bench_outcome; INSERT INTO bench_outcome VALUES (1, '{}')",
                       nlohmann::json(outcome).dump())));
  return {};
}

Result<std::optional<RunOutcome>> fetch_run_outcome(const std::string& dsn) {
  ASSIGN_OR_RETURN(const std::string rows,
                   execute_script(dsn, "SELECT outcome FROM bench_outcome WHERE id = 1"));
  if (rows.empty()) return std::nullopt;
  return nlohmann::json::parse(rows).get<RunOutcome>();
}

}  // namespace fenceline::bench
