#include "cli/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// Returns the start time of a live process, which tells it from a later one with the same ID.
std::optional<std::string> read_start_time(pid_t process_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), status);
  // See proc_pid_stat(5). The fields are counted from the one after the parenthesized name.
  constexpr std::size_t kStateField = 0;
  constexpr std::size_t kThreadCountField = 17;
  constexpr std::size_t kStartTimeField = 19;
  const std::vector<std::string> fields =
      absl::StrSplit(status.substr(status.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTimeField) return std::nullopt;
  // A zombie holds its sockets and file locks until its last thread has ended.
  if (fields[kStateField] == "Z" && fields[kThreadCountField] == "1") return std::nullopt;
  return fields[kStartTimeField];
}

/// Returns a value that a move of `directory` keeps, and that a copy does not have.
std::string read_directory_id(const std::filesystem::path& directory) {
  struct stat status{};
  stat(directory.c_str(), &status);
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> merge_environment(const std::map<std::string, std::string>& additions) {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string name(*variable, std::strcspn(*variable, "="));
    if (!additions.contains(name)) variables.emplace_back(*variable);
  }
  for (const auto& [name, value] : additions) variables.push_back(name + '=' + value);
  return variables;
}

}  // namespace

Status BackgroundProcess::start(const ProcessCommand& command) const {
  std::filesystem::create_directories(directory_);
  // An existing directory may be open to other users.
  std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup cleanup = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, get_log_path().c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  std::vector<std::string> arguments = command.arguments;
  std::vector<std::string> environment = merge_environment(command.environment);
  pid_t process_id = 0;
  const int error =
      posix_spawn(&process_id, arguments[0].c_str(), &actions, &attributes,
                  make_pointer_array(arguments).data(), make_pointer_array(environment).data());
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot start {}: {}", arguments[0],
                      std::strerror(error));
  }
  std::ofstream(directory_ / "pid") << process_id << '\n'
                                    << read_start_time(process_id).value_or("") << '\n'
                                    << read_directory_id(directory_) << '\n';
  return {};
}

std::optional<pid_t> BackgroundProcess::find_process_id() const {
  pid_t process_id = 0;
  std::string start_time;
  std::string directory_id;
  std::ifstream(directory_ / "pid") >> process_id >> start_time >> directory_id;
  if (!directory_id.empty() && directory_id != read_directory_id(directory_)) return std::nullopt;
  if (process_id <= 0 || read_start_time(process_id) != start_time) return std::nullopt;
  return process_id;
}

void BackgroundProcess::send_signal(int signal_number) const {
  if (const std::optional<pid_t> process_id = find_process_id()) kill(*process_id, signal_number);
}

void BackgroundProcess::wait_for_exit(Deadline deadline) const {
  while (find_process_id()) {
    if (Clock::now() > deadline) send_signal(SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

std::string BackgroundProcess::read_last_log_line() const {
  std::ifstream log(get_log_path());
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

}  // namespace fenceline
