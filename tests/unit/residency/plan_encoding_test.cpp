#include "residency/plan_encoding.h"

#include <gtest/gtest.h>

#include "common/compression.h"
#include "residency/omitted_indexes.h"

namespace fenceline {
namespace {

constexpr IncarnationId kIncarnation{5};

std::shared_ptr<const TablePlan> make_table_plan(std::uint8_t priority) {
  return std::make_shared<const TablePlan>(
      TablePlan{{{"", 0, {{1}, {2}}}, {"\xffkey", 1ULL << 63, {{2}, {3}}}},
                {{"", 0, 2, 1}, {"2026", 2, 2, priority}}});
}

ResidencyPlan make_plan(std::uint64_t table_count) {
  ResidencyPlan plan;
  for (std::uint64_t id = 1; id <= table_count; ++id) plan.tables[{id}] = make_table_plan(9);
  return plan;
}

void expect_equal_plans(const ResidencyPlan& actual, const ResidencyPlan& expected) {
  EXPECT_EQ(actual.tables.size(), expected.tables.size());
  for (const auto& [id, table] : expected.tables) EXPECT_TRUE(*actual.get_table_plan(id) == *table);
}

/// Returns the error of a complete update in which `edit` has changed one table.
ErrorCode apply_edited_table(const std::function<void(proto::TablePlan&)>& edit) {
  proto::PlanUpdate update = encode_plan_update(make_plan(1), nullptr);
  proto::PlanChanges changes;
  EXPECT_TRUE(changes.ParseFromString(
      decompress_bytes(update.compressed_changes(), update.changes_size()).value()));
  edit(*changes.mutable_tables(0));
  update.set_compressed_changes(compress_bytes(changes.SerializeAsString()));
  update.set_changes_size(changes.ByteSizeLong());
  const auto plan = apply_plan_update({}, update);
  EXPECT_FALSE(plan.has_value());
  return plan ? ErrorCode::kNotFound : plan.error().code;
}

TEST(PlanEncoding, SendsOnlyChangedTables) {
  const ResidencyPlan base = make_plan(9000);
  ResidencyPlan plan = base;
  plan.tables[{2}] = make_table_plan(20);
  plan.tables.erase(TableId{3});
  plan.tables[{9001}] = make_table_plan(30);
  const proto::PlanUpdate update = encode_plan_update(plan, &base);
  EXPECT_LT(update.ByteSizeLong(), 300U);
  const auto received = apply_plan_update(base, update).value();
  expect_equal_plans(*received, plan);
  EXPECT_EQ(received->get_table_plan({1}), base.get_table_plan({1}));
}

TEST(PlanEncoding, CompletePlanReplacesAllTablesAndSharesEqualOnes) {
  const ResidencyPlan base = make_plan(3);
  const ResidencyPlan plan = make_plan(2);
  const auto received = apply_plan_update(base, encode_plan_update(plan, nullptr)).value();
  expect_equal_plans(*received, plan);
  EXPECT_EQ(received->get_table_plan({1}), base.get_table_plan({1}));
}

TEST(PlanEncoding, RejectsInvalidTables) {
  using Table = proto::TablePlan;
  const std::function<void(Table&)> edits[] = {
      [](Table& table) { table.clear_ranges(); },
      [](Table& table) { table.clear_targets(); },
      [](Table& table) { table.mutable_ranges(0)->set_lower_key("a"); },
      [](Table& table) { table.mutable_ranges(1)->set_lower_hash(0); },
      [](Table& table) { table.mutable_ranges(0)->add_owners(1); },
      [](Table& table) { table.mutable_targets(1)->set_copy_count(3); },
      [](Table& table) { table.mutable_targets(1)->set_priority(256); }};
  for (const auto& edit : edits) EXPECT_EQ(apply_edited_table(edit), ErrorCode::kCorruptData);
}

TEST(PlanEncoding, RejectsImplausibleSizeBeforeAllocating) {
  proto::PlanUpdate update = encode_plan_update(make_plan(1), nullptr);
  update.set_changes_size(1ULL << 60);
  EXPECT_FALSE(apply_plan_update({}, update).has_value());
}

TEST(PlanEncoding, RejectsDamagedOrForeignSavedPlan) {
  const std::string bytes = encode_saved_plan(make_plan(2), kIncarnation);
  expect_equal_plans(*decode_saved_plan(bytes, kIncarnation).value(), make_plan(2));
  EXPECT_FALSE(decode_saved_plan(bytes, kIncarnation.get_next()).has_value());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_FALSE(decode_saved_plan(damaged, kIncarnation).has_value());
    EXPECT_FALSE(decode_saved_plan(bytes.substr(0, index), kIncarnation).has_value());
  }
}

TEST(PlanEncoding, saves_the_omitted_indexes_beside_the_column_sizes) {
  const std::vector<ColumnSize> sizes = {{ColumnId{1}, 0.5F}};
  const ColumnMask omitted_indexes = get_column_bit(ColumnId{1}) | get_column_bit(ColumnId{63});
  const auto table = std::make_shared<TablePlan>(TablePlan{.column_sizes = sizes});
  set_omitted_indexes(*table, omitted_indexes);
  const ResidencyPlan plan{{{TableId{1}, table}}};
  const auto saved = decode_saved_plan(encode_saved_plan(plan, kIncarnation), kIncarnation).value();
  EXPECT_EQ(get_omitted_indexes(*saved->tables.at(TableId{1})), omitted_indexes);
  EXPECT_EQ(list_column_sizes(*saved->tables.at(TableId{1})), sizes);
}

}  // namespace
}  // namespace fenceline
