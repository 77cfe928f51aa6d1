#include "common/runtime.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/time_slice.h"

namespace fenceline {
namespace {

constexpr int kComputeNiceness = 10;
constexpr const char* kIoThreadName = "io";

/// Asks for the shortest time slice, with which the calling thread preempts a report when it wakes.
/// Its share of the CPU stays the same. Linux before 6.12 ignores the request.
void shorten_time_slice() {
  // The kernel's `sched_attr`, which glibc before 2.41 does not declare.
  struct {
    std::uint32_t size = 48;
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t niceness = getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t time_slice_ns = 100'000;
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  } attributes;
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

EventLoop::EventLoop(std::string name, std::size_t thread_count, int niceness)
    : name_(std::move(name)),
      niceness_(niceness),
      context_(std::make_unique<asio::io_context>(static_cast<int>(thread_count))) {
  // Asio opens a loop's descriptors with its first timer or socket, and throws if none is free.
  const asio::steady_timer first_timer(*context_);
  for (std::size_t i = 0; i < thread_count; ++i) add_thread();
}

void EventLoop::add_thread() {
  threads_.emplace_back([this] {
    pthread_setname_np(pthread_self(), name_.c_str());
    // Linux applies both to the calling thread only.
    if (niceness_ != 0) {
      setpriority(PRIO_PROCESS, 0, niceness_);
    } else {
      shorten_time_slice();
    }
    const auto work_guard = asio::make_work_guard(*context_);
    if (name_ == kIoThreadName) return run_with_time_slices(*context_);
    context_->run();
  });
}

EventLoop::~EventLoop() { stop(); }

Executor EventLoop::get_executor() const { return context_->get_executor(); }

void EventLoop::stop() {
  context_->stop();
  threads_.clear();
}

EventLoopGroup::EventLoopGroup(const std::string& name, std::size_t loop_count, int niceness) {
  for (std::size_t i = 0; i < loop_count; ++i)
    loops_.push_back(std::make_unique<EventLoop>(name, 1, niceness));
}

std::vector<Executor> EventLoopGroup::get_executors() const {
  std::vector<Executor> executors;
  executors.reserve(loops_.size());
  for (const auto& loop : loops_) executors.push_back(loop->get_executor());
  return executors;
}

void EventLoopGroup::stop() {
  for (const auto& loop : loops_) loop->stop();
}

Runtime::Runtime(std::size_t io_thread_count, std::size_t compute_thread_count)
    : io_loops_(kIoThreadName, io_thread_count),
      compute_thread_count_(compute_thread_count),
      compute_loop_("compute", compute_thread_count, kComputeNiceness) {}

Runtime::~Runtime() { stop(); }

void Runtime::stop() {
  io_loops_.stop();
  compute_loop_.stop();
}

}  // namespace fenceline
