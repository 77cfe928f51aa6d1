#include "bench/month_end/sample_file.h"

#include <fstream>
#include <ranges>

#include "bench/report.h"

namespace fenceline::bench {
namespace {

// A file has one line of JSON, and then the bytes of each phase's two marks and of each sample.
static_assert(std::is_trivially_copyable_v<Mark> && std::is_trivially_copyable_v<Sample>);

std::string get_sample_format() {
  return fmt::format("fenceline-bench {} samples {} {}", FENCELINE_VERSION, sizeof(Mark),
                     sizeof(Sample));
}

template <typename T>
void write_values(std::ostream& output, std::span<const T> values) {
  output.write(reinterpret_cast<const char*>(values.data()), values.size_bytes());
}

template <typename T>
void read_values(std::istream& input, std::span<T> values) {
  input.read(reinterpret_cast<char*>(values.data()), values.size_bytes());
}

struct ClientSamples {
  RunRecord record;
  Json report;
};

Result<ClientSamples> read_sample_file(const std::filesystem::path& path) {
  std::ifstream input(path, std::ios::binary);
  std::string line;
  std::getline(input, line);
  const Json header = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!header.is_object() || header.value("format", "") != get_sample_format()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "{} is not a --samples file of this build of fenceline-bench", path.string());
  }
  ClientSamples client{.report = header.at("report")};
  RunRecord& record = client.record;
  record.client_count = header.at("client_count");
  record.faulty_replicas = header.at("faulty_replicas").get<std::vector<std::uint32_t>>();
  if (header.contains("fault_time"))
    record.fault_time = TimePoint(Duration(header["fault_time"].get<Duration::rep>()));
  for (const Json& phase : client.report.at("phases")) {
    std::array<Mark, 2> marks;
    read_values<Mark>(input, marks);
    record.phases.push_back({phase.at("name"), phase.at("rate"), marks[0], marks[1]});
  }
  const std::uint64_t sample_count = header.at("sample_count");
  const std::uint64_t offset = input.tellg();
  if (!input || std::filesystem::file_size(path) != offset + sample_count * sizeof(Sample)) {
    return make_error(ErrorCode::kInvalidParameterValue, "{} does not have its sample_count={}",
                      path.string(), sample_count);
  }
  record.samples.resize(sample_count);
  read_values<Sample>(input, record.samples);
  if (!input) return make_error(ErrorCode::kIoError, "cannot read {}", path.string());
  return client;
}

void add_answers(const Json& answers, Json& total) {
  for (const char* name : {"queries", "retries", "refused", "failed", "wrong"})
    total[name] = total[name].get<std::uint64_t>() + answers.at(name).get<std::uint64_t>();
  total["passed"] = total["passed"].get<bool>() && answers.at("passed").get<bool>();
  for (const Json& message : answers.at("messages")) total["messages"].push_back(message);
}

/// Replaces the members of `report` that describe lookups with those of `record`.
void replace_lookup_figures(RunRecord record, Json& report) {
  record.client_count = 1;
  Json merged = build_month_end_report(std::move(record));
  // Only client 0 has its CPU time by phase.
  for (auto&& [index, phase] : std::views::enumerate(merged["phases"].get_ref<Json::array_t&>()))
    phase["client_cpu_us_per_query"] = report["phases"][index]["client_cpu_us_per_query"];
  for (const char* path : {"/phases", "/availability", "/latency_series", "/fault/lookups",
                           "/disturbance/portal", "/disturbance/resident", "/disturbance/misses"}) {
    if (const Json::json_pointer pointer(path); merged.contains(pointer))
      report[pointer] = std::move(merged[pointer]);
  }
}

}  // namespace

Status write_sample_file(std::ostream& output, const RunRecord& record, const Json& report) {
  Json header = {{"format", get_sample_format()},
                 {"client_count", record.client_count},
                 {"sample_count", record.samples.size()},
                 {"faulty_replicas", record.faulty_replicas},
                 {"report", report}};
  if (record.fault_time) header["fault_time"] = record.fault_time->time_since_epoch().count();
  output << header.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  for (const Phase& phase : record.phases)
    write_values<Mark>(output, std::array{phase.start, phase.end});
  write_values<Sample>(output, record.samples);
  if (!output.flush()) return make_error(ErrorCode::kIoError, "cannot write the --samples file");
  return {};
}

Result<Json> merge_sample_files(std::span<const std::filesystem::path> paths) {
  std::map<std::uint32_t, ClientSamples> clients;
  for (const std::filesystem::path& path : paths) {
    ASSIGN_OR_RETURN(ClientSamples client, read_sample_file(path));
    const std::uint32_t index = client.report.at("client_index");
    const bool is_same_run =
        clients.empty() || clients.begin()->second.report["seed"] == client.report["seed"];
    if (client.record.client_count != paths.size() || !is_same_run || clients.contains(index)) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "merge requires one --samples file from each client of one run, but has {} "
                        "files, and {} has client_index={}, client_count={} and seed={}",
                        paths.size(), path.string(), index, client.record.client_count,
                        client.report["seed"].dump());
    }
    clients.emplace(index, std::move(client));
  }
  if (!clients.contains(0))
    return make_error(ErrorCode::kInvalidParameterValue,
                      "merge requires the --samples of client 0");
  RunRecord& record = clients.at(0).record;
  Json report = clients.at(0).report;
  report.erase("client_index");
  for (auto& [index, client] : clients) {
    report["clients"].push_back(Json{{"phases", client.report["phases"]}});
    if (index == 0) continue;
    add_answers(client.report["answers"], report["answers"]);
    // Each client has the phases of client 0, by its own monotonic clock.
    const Duration offset = record.phases.at(0).start.time - client.record.phases.at(0).start.time;
    for (Sample sample : std::exchange(client.record.samples, {})) {
      sample.arrival_time += offset;
      record.samples.push_back(sample);
    }
  }
  replace_lookup_figures(std::move(record), report);
  return report;
}

}  // namespace fenceline::bench
