#include "sql/activity/activity_registry.h"

#include <ranges>

#include "common/concurrency.h"
#include "common/time_slice.h"

namespace fenceline {
namespace {

Task<bool> visit_if_present(ThreadActivity& thread, std::int32_t process_id,
                            const std::function<Task<>(Backend&)>& visit) {
  const auto backend = thread.backends.find(process_id);
  if (backend == thread.backends.end()) co_return false;
  co_await visit(*backend->second);
  co_return true;
}

Task<> append_statuses(std::vector<BackendStatus>& statuses, ThreadActivity& thread) {
  const auto process_ids = thread.backends | std::views::keys | std::ranges::to<std::vector>();
  for (const std::int32_t process_id : process_ids) {
    if (is_time_slice_over()) co_await yield_time_slice();
    if (const auto backend = thread.backends.find(process_id); backend != thread.backends.end())
      statuses.push_back(backend->second->get_status());
  }
}

Task<> add_thread_counts(DatabaseCounts& total, ThreadActivity& thread) {
  co_return total.add_counts(thread.counts);
}

Task<> flush_statements(ThreadActivity& thread) { co_return thread.statements.flush_entries(); }

}  // namespace

void DatabaseCounts::add_counts(const DatabaseCounts& other) {
  commit_count += other.commit_count;
  rollback_count += other.rollback_count;
  returned_row_count += other.returned_row_count;
  inserted_row_count += other.inserted_row_count;
  updated_row_count += other.updated_row_count;
  deleted_row_count += other.deleted_row_count;
  deadlock_count += other.deadlock_count;
  session_count += other.session_count;
  open_session_count += other.open_session_count;
  killed_session_count += other.killed_session_count;
  active_time += other.active_time;
}

ThreadActivity& ActivityRegistry::add_backend(Backend& backend, const Executor& executor) {
  const std::int32_t process_id = backend.get_identity().process_id;
  const std::scoped_lock lock(mutex_);
  ThreadActivity& thread =
      threads_.try_emplace(std::this_thread::get_id(), executor, StatementBuffer(statements_))
          .first->second;
  threads_by_process_id_[process_id] = &thread;
  thread.backends[process_id] = &backend;
  ++thread.counts.session_count;
  ++thread.counts.open_session_count;
  return thread;
}

void ActivityRegistry::remove_backend(const Backend& backend) {
  const std::scoped_lock lock(mutex_);
  ThreadActivity& thread = threads_.at(std::this_thread::get_id());
  threads_by_process_id_.erase(backend.get_identity().process_id);
  thread.backends.erase(backend.get_identity().process_id);
  --thread.counts.open_session_count;
}

bool ActivityRegistry::visit_backend(std::int32_t process_id,
                                     const std::function<Task<>(Backend&)>& visit) {
  std::unique_lock lock(mutex_);
  const auto entry = threads_by_process_id_.find(process_id);
  if (entry == threads_by_process_id_.end()) return false;
  ThreadActivity& thread = *entry->second;
  lock.unlock();
  return block_on(thread.executor, visit_if_present(thread, process_id, visit));
}

void ActivityRegistry::visit_threads(const std::function<Task<>(ThreadActivity&)>& visit) {
  std::vector<ThreadActivity*> threads;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [id, thread] : threads_) threads.push_back(&thread);
  }
  for (ThreadActivity* thread : threads) block_on(thread->executor, visit(*thread));
}

std::vector<BackendStatus> ActivityRegistry::list_backends() {
  std::vector<BackendStatus> statuses;
  visit_threads(std::bind_front(append_statuses, std::ref(statuses)));
  std::ranges::sort(statuses, {}, [](const auto& status) { return status.identity.process_id; });
  return statuses;
}

DatabaseCounts ActivityRegistry::sum_database_counts() {
  DatabaseCounts total;
  visit_threads(std::bind_front(add_thread_counts, std::ref(total)));
  return total;
}

StatementStatistics& ActivityRegistry::collect_statements() {
  visit_threads(flush_statements);
  return statements_;
}

}  // namespace fenceline
