#include <gtest/gtest.h>

#include <deque>
#include <ranges>

#include "unit/log/log_generator.h"

namespace fenceline {
namespace {

Result<std::vector<Commit>> apply_slot(LogState& state, const proto::LogSlot& slot) {
  return state.apply_slot(slot, encode_log_object(slot));
}

LogState draw_state(LogGenerator& generator) {
  LogState state{LogGenerator::kIncarnation};
  for (int count = 1 + draw_integer(30); count > 0; --count) {
    const proto::LogSlot slot = generator.draw_slot(state);
    RC_ASSERT(state.is_next_slot(slot));
    RC_ASSERT(apply_slot(state, slot).has_value());
  }
  return state;
}

TEST(LogFormat, RoundTripsTableChanges) {
  check_property([] {
    TableChange change{TableId{draw_integer<std::uint64_t>()}};
    if (draw_integer(2) == 0) change.base_version = draw_reference();
    if (draw_integer(2) == 0) change.new_entry = draw_entry(change.id);
    proto::TableChange message;
    encode_change(change, message);
    RC_ASSERT(decode_change(message).value() == change);
  });
}

TEST(LogFormat, KeysSortAndParseBySlot) {
  check_property([] {
    const auto first = draw_integer<SlotIndex>() >> draw_integer(64);
    const auto second = draw_integer<SlotIndex>() >> draw_integer(64);
    RC_ASSERT((format_slot_key(first) < format_slot_key(second)) == (first < second));
    RC_ASSERT(parse_slot_index(format_slot_key(first)).value() == first);
    proto::CheckpointPointer pointer;
    pointer.set_next_slot(first);
    pointer.set_snapshot_checksum(second);
    RC_ASSERT(parse_slot_index(format_snapshot_key(pointer)).value() == first);
  });
}

TEST(LogFormat, RejectsDamagedSlots) {
  check_property([] {
    LogGenerator generator;
    const SharedBytes bytes = encode_log_object(generator.draw_slot(draw_state(generator)));
    RC_ASSERT(encode_log_object(decode_log_object<proto::LogSlot>(bytes).value()) == bytes);
    RC_ASSERT(!decode_log_object<proto::LogSnapshot>(bytes).has_value());
    const std::size_t offset = draw_integer(bytes.size());
    RC_ASSERT(!decode_log_object<proto::LogSlot>(bytes.slice(0, offset)).has_value());
    std::string damaged(bytes.get_view());
    damaged[offset] = static_cast<char>(damaged[offset] ^ (1 << draw_integer(8)));
    RC_ASSERT(!decode_log_object<proto::LogSlot>(SharedBytes(damaged)).has_value());
  });
}

TEST(LogFormat, ObjectKeysSortAndParseById) {
  check_property([] {
    const ObjectId first = draw_reference().id;
    ObjectId second = draw_reference().id;
    if (draw_boolean()) second.transaction.epoch = first.transaction.epoch;
    if (draw_boolean()) second.transaction.sequence = first.transaction.sequence;
    RC_ASSERT((format_object_key(first) < format_object_key(second)) == (first < second));
    RC_ASSERT(format_object_key(second).starts_with(format_key_prefix(first.transaction)) ==
              (first.transaction == second.transaction));
    RC_ASSERT(parse_object_key(format_object_key(first)).value() == first);
  });
}

TEST(GarbageQueue, BehavesLikeDequeAndLeavesCopiesUnchanged) {
  check_property([] {
    const auto list_lsns = [](const GarbageQueue& queue) {
      std::deque<std::uint64_t> lsns;
      std::size_t byte_count = 0;
      while (lsns.size() < queue.size()) {
        const proto::GarbageBatch batch = queue.get_batch(lsns.size());
        lsns.push_back(batch.lsn());
        byte_count += batch.ByteSizeLong();
      }
      RC_ASSERT(queue.get_byte_count() == byte_count);
      return lsns;
    };
    GarbageQueue queue;
    std::deque<std::uint64_t> model;
    proto::GarbageBatch batch;
    for (int step = 0; step < 4; ++step) {
      const auto [copy, copied_model] = std::pair(queue, model);
      for (int count = draw_integer(600); count > 0; --count) {
        batch.set_lsn(model.emplace_back(batch.lsn() + 1));
        queue.append_batch(batch);
      }
      const std::ptrdiff_t removed_count = draw_integer(600);
      queue.remove_batches(removed_count);
      model.erase(model.begin(), model.begin() + std::min(removed_count, std::ssize(model)));
      RC_ASSERT(list_lsns(queue) == model && list_lsns(copy) == copied_model);
    }
    proto::LogSnapshot snapshot;
    queue.encode_batches(snapshot);
    RC_ASSERT(list_lsns(GarbageQueue::decode_batches(snapshot).value()) == model);
  });
}

TEST(LogState, MatchesReferenceModel) {
  check_property([] {
    LogGenerator generator;
    const LogState state = draw_state(generator);
    RC_ASSERT(state.tables == generator.tables);
    RC_ASSERT(state.lsn.value == generator.commit_count);
    RC_ASSERT(state.garbage.size() == generator.garbage_batch_count);
    RC_ASSERT(std::ranges::equal(state.pending_intents | std::views::keys, generator.intents));
  });
}

TEST(LogState, ContinuesFromSnapshotAsFromReplay) {
  check_property([] {
    LogGenerator generator;
    LogState replayed = draw_state(generator);
    LogState loaded = decode_checkpoint(encode_checkpoint(replayed)).value();
    for (int count = draw_integer(10); count > 0; --count) {
      const proto::LogSlot slot = generator.draw_slot(replayed);
      RC_ASSERT(loaded.is_next_slot(slot));
      RC_ASSERT(apply_slot(replayed, slot).has_value() && apply_slot(loaded, slot).has_value());
    }
    RC_ASSERT(loaded.tables == generator.tables);
    RC_ASSERT(encode_checkpoint(loaded).snapshot == encode_checkpoint(replayed).snapshot);
  });
}

TEST(LogState, RefusesSlotOfAnotherChain) {
  check_property([] {
    LogGenerator generator;
    const LogState state = draw_state(generator);
    const proto::LogSlot slot = generator.draw_slot(state);
    std::vector<proto::LogSlot> variants(4, slot);
    variants[0].set_incarnation(slot.incarnation() + 1);
    variants[1].set_index(slot.index() + 1);
    variants[2].set_previous_checksum(slot.previous_checksum() + 1);
    variants[3].set_epoch(slot.epoch() - 1);
    for (const proto::LogSlot& variant : variants) RC_ASSERT(!state.is_next_slot(variant));
  });
}

TEST(LogState, RejectsCommitWithoutIntentOrCurrentBase) {
  check_property([] {
    LogGenerator generator;
    LogState state = draw_state(generator);
    proto::LogSlot slot = state.start_slot(state.get_epoch(), 1);
    const bool has_intent = draw_integer(2) == 0;
    if (has_intent) slot.add_records()->set_type(proto::LogRecord::INTENT);
    proto::LogRecord& commit = *slot.add_records();
    commit.set_type(proto::LogRecord::COMMIT);
    if (has_intent) encode_change({TableId{1}, draw_reference()}, *commit.add_changes());
    RC_ASSERT(apply_slot(state, slot).error().code == ErrorCode::kCorruptData);
  });
}

}  // namespace
}  // namespace fenceline
