#include "transfer/termination_guard.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <tuple>

namespace fenceline::transfer {
namespace {

constexpr std::array kTerminationSignals = {SIGHUP, SIGINT, SIGQUIT, SIGTERM};

std::atomic<const TerminationActions*> current_actions = nullptr;

void handle_termination(int signal_number) {
  if (const TerminationActions* actions = current_actions.load()) {
    if (!actions->temporary_path.empty()) unlink(actions->temporary_path.c_str());
    std::ignore = write(STDERR_FILENO, actions->message.data(), actions->message.size());
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

TerminationGuard::TerminationGuard(TerminationActions actions) : actions_(std::move(actions)) {
  current_actions = &actions_;
  for (const int signal_number : kTerminationSignals) {
    struct sigaction previous{};
    sigaction(signal_number, nullptr, &previous);
    if (previous.sa_handler != SIG_IGN) std::signal(signal_number, handle_termination);
  }
}

TerminationGuard::~TerminationGuard() { current_actions = nullptr; }

void ignore_termination_signals() {
  for (const int signal_number : kTerminationSignals) std::signal(signal_number, SIG_IGN);
}

}  // namespace fenceline::transfer
