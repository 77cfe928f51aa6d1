#include "pool_simulator/virtual_time.h"

#include <sys/epoll.h>

#include <cerrno>
#include <limits>
#include <thread>

namespace fenceline::pool_simulator {
namespace {

/// Production code takes the clock's epoch to be long past.
constexpr TimePoint kStartTime{std::chrono::hours(1)};

thread_local simulator::Scheduler* current_scheduler = nullptr;

}  // namespace

void run_in_virtual_time(simulator::Scheduler& scheduler, const std::function<void()>& function) {
  // A new thread also resets the thread-local random generators of production code.
  const std::jthread thread([&] {
    current_scheduler = &scheduler;
    function();
  });
}

// The linker's --wrap redirects calls to the symbols below. See CMakeLists.txt.

TimePoint read_real_clock() asm("__real__ZNSt6chrono3_V212steady_clock3nowEv");
TimePoint read_virtual_clock() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
TimePoint read_virtual_clock() {
  if (current_scheduler == nullptr) return read_real_clock();
  return kStartTime + current_scheduler->get_time();
}

unsigned draw_real_entropy(void* device) asm("__real__ZNSt13random_device9_M_getvalEv");
unsigned draw_seeded_entropy(void* device) asm("__wrap__ZNSt13random_device9_M_getvalEv");
unsigned draw_seeded_entropy(void* device) {
  if (current_scheduler == nullptr) return draw_real_entropy(device);
  return static_cast<unsigned>(current_scheduler->draw_index(std::numeric_limits<unsigned>::max()));
}

/// Without a timer descriptor, Asio compares its timers with the clock on each poll.
int refuse_timer_descriptor(int, int) asm("__wrap_timerfd_create");
int refuse_timer_descriptor(int, int) {
  errno = ENOSYS;
  return -1;
}

// A simulation has no sockets, so these only save system calls.
int skip_epoll_control(int, int, int, epoll_event*) asm("__wrap_epoll_ctl");
int skip_epoll_control(int, int, int, epoll_event*) { return 0; }
int skip_epoll_wait(int, epoll_event*, int, int) asm("__wrap_epoll_wait");
int skip_epoll_wait(int, epoll_event*, int, int) { return 0; }

}  // namespace fenceline::pool_simulator
