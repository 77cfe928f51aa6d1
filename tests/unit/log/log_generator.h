#pragma once

#include <vector>

#include "log/log_state.h"
#include "support/property.h"

namespace fenceline {

inline TableEntry draw_entry(TableId id) {
  return {id,
          {draw_name(), draw_name()},
          draw_list(0, 3, draw_name),
          DefinitionVersion{draw_integer<std::uint64_t>()},
          draw_reference()};
}

/// Builds a random valid log, and tracks what it must result in.
class LogGenerator {
 public:
  static constexpr IncarnationId kIncarnation{5};

  /// Returns a slot that follows `state`, which has applied all earlier results.
  proto::LogSlot draw_slot(const LogState& state) {
    const bool is_takeover = state.next_slot == 0 || draw_integer(10) == 0;
    proto::LogSlot slot =
        state.start_slot(is_takeover ? state.get_epoch().get_next() : state.get_epoch(), 1);
    if (is_takeover) {
      slot.add_records()->set_type(proto::LogRecord::TAKEOVER);
      intents.clear();
      return slot;
    }
    for (int count = 1 + draw_integer(4); count > 0; --count) draw_record(*slot.add_records());
    slot.set_lowest_open_sequence(intents.empty() ? next_sequence_ : intents.front());
    return slot;
  }

  std::map<TableId, TableEntry> tables;
  std::vector<std::uint64_t> intents;
  std::uint64_t commit_count = 0;
  std::size_t garbage_batch_count = 0;

 private:
  void draw_record(proto::LogRecord& record) {
    const int choice = draw_integer(10);
    if (choice == 0) {
      record.set_type(proto::LogRecord::COLLECTED);
      record.set_collected_count(draw_integer(garbage_batch_count + 1));
      garbage_batch_count -= record.collected_count();
    } else if (choice == 1) {
      record.set_type(proto::LogRecord::ABANDON);
      record.set_transaction_sequence(next_sequence_++);
      ++garbage_batch_count;
    } else if (choice < 6 || intents.empty()) {
      record.set_type(proto::LogRecord::INTENT);
      record.set_transaction_sequence(intents.emplace_back(next_sequence_++));
    } else {
      const auto intent = intents.begin() + draw_integer(std::ssize(intents));
      record.set_transaction_sequence(*intent);
      intents.erase(intent);
      choice == 6 ? record.set_type(proto::LogRecord::ABORT) : draw_commit(record);
    }
  }

  void draw_commit(proto::LogRecord& record) {
    record.set_type(proto::LogRecord::COMMIT);
    ++commit_count;
    for (int count = 1 + draw_integer(3); count > 0; --count) {
      TableChange change{TableId{draw_integer<std::uint64_t>(6)}};
      if (const auto base = tables.extract(change.id)) {
        change.base_version = base.mapped().version;
        encode_reference(base.mapped().version, *record.add_garbage()->mutable_object());
      }
      if (!change.base_version || draw_integer(4) > 0) {
        change.new_entry = tables[change.id] = draw_entry(change.id);
      }
      encode_change(change, *record.add_changes());
    }
    garbage_batch_count += record.garbage_size() > 0 ? 1 : 0;
  }

  std::uint64_t next_sequence_ = 1;
};

}  // namespace fenceline
