#include "catalog/catalog_snapshot.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

TEST(CatalogSnapshot, keeps_the_structure_lsn_only_for_a_row_change_of_a_user_table) {
  CatalogSnapshot snapshot;
  const auto changes_structure = [&](const TableEntry& entry, bool is_dropped = false) {
    const TableChange change{entry.id, {}, is_dropped ? std::nullopt : std::optional(entry)};
    snapshot = snapshot.apply_changes(snapshot.get_lsn().get_next(), {&change, 1});
    return snapshot.get_structure_lsn() == snapshot.get_lsn();
  };
  TableEntry table{TableId{1}, {"public", "lines"}};
  TableEntry system{TableId{2}, kSystemTableName};
  EXPECT_TRUE(changes_structure(table));
  EXPECT_TRUE(changes_structure(system));
  table.version.size = system.version.size = 1;
  EXPECT_FALSE(changes_structure(table));
  EXPECT_TRUE(changes_structure(system));
  table.definition_version = table.definition_version.get_next();
  EXPECT_TRUE(changes_structure(table));
  table.name.name = "old_lines";
  EXPECT_TRUE(changes_structure(table));
  EXPECT_TRUE(changes_structure(table, true));
}

}  // namespace
}  // namespace fenceline
