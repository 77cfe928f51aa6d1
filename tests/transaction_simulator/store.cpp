#include "transaction_simulator/store.h"

#include "log/log_format.h"

namespace fenceline::transaction_simulator {

Task<Status> FaultyStore::transfer_message(Direction direction, std::string_view key,
                                           Deadline deadline) {
  simulator::Scheduler& scheduler = environment_.scheduler;
  const double probability = environment_.is_workload_over ? 0 : fault_probability_;
  TimePoint end_time = Clock::now();
  for (const auto& [prefix, stall_end_time] : stall_end_times_[direction]) {
    if (key.starts_with(prefix)) end_time = std::max(end_time, stall_end_time);
  }
  end_time += scheduler.draw_duration(scheduler.draw_chance(probability) ? 2000ms : 20ms);
  co_await environment_.wait_for_delay(
      std::max(std::min(end_time, deadline) - Clock::now(), Duration()));
  if (end_time > deadline)
    co_return make_error(ErrorCode::kTimeout, "the request for key \"{}\" timed out", key);
  if (!scheduler.draw_chance(probability)) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "the request for key \"{}\" failed", key);
}

Task<Result<ObjectContent>> FaultyStore::read_object(std::string key, RequestOptions options) {
  CO_RETURN_IF_ERROR(co_await transfer_message(Direction::kRequest, key, options.deadline));
  const Result<ObjectContent> content = co_await bucket_.objects.read_object(key, options);
  CO_RETURN_IF_ERROR(co_await transfer_message(Direction::kReadResponse, key, options.deadline));
  co_return content;
}

Task<Result<SharedBytes>> FaultyStore::read_range(std::string key, ByteRange range,
                                                  RequestOptions options) {
  CO_RETURN_IF_ERROR(co_await transfer_message(Direction::kRequest, key, options.deadline));
  co_return co_await bucket_.objects.read_range(key, range, options);
}

Task<Result<EntityTag>> FaultyStore::apply_write(std::string key, SharedBytes bytes,
                                                 WriteCondition condition) {
  const RequestOptions options;
  const auto entity_tag = co_await bucket_.objects.write_object(key, bytes, condition, options);
  environment_.trace_event("write key={} is_applied={}", key, entity_tag.has_value());
  if (entity_tag && key == kLeaseKey) {
    bucket_.recorded_next_slot =
        std::max(bucket_.recorded_next_slot, decode_log_object<proto::Lease>(bytes)->next_slot());
  }
  if (entity_tag && bucket_.after_change) bucket_.after_change(key);
  co_return entity_tag;
}

Task<> FaultyStore::apply_late_write(std::string key, SharedBytes bytes, WriteCondition condition) {
  co_await environment_.wait_for_delay(environment_.scheduler.draw_duration(3s));
  std::ignore = co_await apply_write(key, bytes, condition);
}

Task<Result<EntityTag>> FaultyStore::write_object(std::string key, SharedBytes bytes,
                                                  WriteCondition condition,
                                                  RequestOptions options) {
  const Status request = co_await transfer_message(Direction::kRequest, key, options.deadline);
  if (!request) {
    if (options.request_class == RequestClass::kUpload) environment_.count_event("failed_uploads");
    if (environment_.scheduler.draw_chance(0.5))
      spawn_task(environment_.context.get_executor(), apply_late_write(key, bytes, condition));
    co_return std::unexpected(request.error());
  }
  const Result<EntityTag> entity_tag = co_await apply_write(key, bytes, condition);
  CO_RETURN_IF_ERROR(co_await transfer_message(Direction::kWriteResponse, key, options.deadline));
  co_return entity_tag;
}

Task<Result<std::vector<std::string>>> FaultyStore::delete_objects(std::vector<std::string> keys,
                                                                   RequestOptions options) {
  CO_RETURN_IF_ERROR(co_await transfer_message(Direction::kRequest, "", options.deadline));
  environment_.result.statistics["deleted_objects"] += keys.size();
  const auto result = co_await bucket_.objects.delete_objects(std::move(keys), options);
  if (bucket_.after_change) bucket_.after_change({});
  co_return result;
}

Task<Result<std::vector<ListedObject>>> FaultyStore::list_objects(std::string prefix,
                                                                  std::string start_after,
                                                                  RequestOptions options) {
  CO_RETURN_IF_ERROR(co_await transfer_message(Direction::kRequest, prefix, options.deadline));
  co_return co_await bucket_.objects.list_objects(prefix, start_after, options);
}

}  // namespace fenceline::transaction_simulator
