#include <fmt/ranges.h>

#include <ranges>

#include "schema/array_text.h"
#include "sql/engine/catalog/catalog_types.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"
#include "sql/query/lexer.h"
#include "sql/query/privileges.h"

namespace fenceline {
namespace {

constexpr Oid kTableMethodOid = 2;
constexpr Oid kIndexMethodOid = 403;

auto list_relations(const ExecutionState& state) {
  return std::views::values(state.objects->relations);
}

/// Returns the privileges as an array of PostgreSQL's aclitem, or NULL if only the owner has any.
Value format_access_list(const CatalogObjects& objects, const CatalogRelation& relation) {
  if (!relation.definition || relation.definition->grants.empty()) return Null();
  constexpr std::array<std::pair<std::uint8_t, char>, 6> kCodes = {{{kInsertPrivilege, 'a'},
                                                                    {kSelectPrivilege, 'r'},
                                                                    {kUpdatePrivilege, 'w'},
                                                                    {kDeletePrivilege, 'd'},
                                                                    {kTruncatePrivilege, 'D'},
                                                                    {kUsagePrivilege, 'U'}}};
  const std::string owner = quote_identifier(objects.find_user_name(relation.owner));
  std::vector<ArrayElement> items;
  const auto add_item = [&](std::string_view grantee, std::uint8_t privileges) {
    std::string codes;
    for (const auto& [privilege, code] : kCodes) {
      if ((privileges & privilege) != 0) codes += code;
    }
    items.emplace_back(fmt::format("{}={}/{}", grantee, codes, owner));
  };
  add_item(owner, get_all_privileges(*relation.definition));
  for (const Grant& grant : relation.definition->grants) {
    const auto user = objects.user_names.find(grant.grantee);
    if (grant.grantee == kPublicUserId) add_item("", grant.privileges);
    if (user != objects.user_names.end())
      add_item(quote_identifier(user->second), grant.privileges);
  }
  return join_array_text(items);
}

void add_class_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_relations(state)) {
    const bool is_table = relation.kind == RelationKind::kTable;
    const TableDefinition* table = relation.definition.get();
    const bool is_parent =
        table && (table->has_partition_tables || !table->listed_partition_tables.empty());
    const Oid method = relation.kind == RelationKind::kIndex ? kIndexMethodOid : 0;
    rows.add_row(
        {{"oid", relation.oid},
         {"relname", relation.name.name},
         {"relnamespace", state.objects->schemas.at(relation.name.schema)},
         {"relowner", relation.owner},
         {"relam", is_table ? kTableMethodOid : method},
         {"relhasindex", table && (!table->primary_key.empty() || !table->indexes.empty())},
         {"relkind", std::string(1, is_parent ? 'p' : std::to_underlying(relation.kind))},
         {"relhassubclass", is_parent},
         {"relispartition", relation.parent != 0},
         {"relpartbound", relation.parent != 0 ? relation.partition.bound : Value()},
         {"relnatts", relation.columns.size()},
         {"relchecks", relation.definition ? relation.definition->checks.size() : 0},
         {"relreplident", is_table ? "d" : "n"},
         {"relacl", format_access_list(*state.objects, relation)}});
  }
}

void set_tuple_counts(const ExecutionState& state, const SystemView& view, RowBatch& rows) {
  auto counts = std::make_shared<ColumnVector>(PhysicalType::kDouble);
  for (const CatalogRelation& relation : list_relations(state)) {
    const float count = relation.definition
                            ? static_cast<float>(state.summaries->get_summary(relation).row_count)
                            : -1;
    counts->append_value(double{count});
  }
  const auto column = std::ranges::find(view.columns, "reltuples", &ResultColumn::name);
  rows.columns[column - view.columns.begin()] = std::move(counts);
}

bool has_visible_default(const ColumnDefinition& column) {
  return !column.default_expression.empty() && column.identity == IdentityKind::kNone;
}

void add_attribute_rows(const ExecutionState& state, ViewRows& rows) {
  constexpr std::array kIdentityCodes{"", "a", "d"};
  for (const CatalogRelation& relation : list_relations(state)) {
    for (const auto& [index, column] : std::views::enumerate(relation.columns)) {
      const DataType& type = column.type;
      rows.add_row({{"attrelid", relation.oid},
                    {"attname", column.name},
                    {"atttypid", get_type_oid(type)},
                    {"attlen", type.is_array ? -1 : describe_type(type.id).size},
                    {"attnum", index + 1},
                    {"atttypmod", get_type_modifier(type)},
                    {"attndims", type.is_array},
                    {"attstorage", get_storage_code(type)},
                    {"attnotnull", !column.is_nullable},
                    {"atthasdef", has_visible_default(column)},
                    {"attidentity", kIdentityCodes[std::to_underlying(column.identity)]},
                    {"attcollation", get_collation_oid(type)}});
    }
  }
}

void add_default_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_relations(state)) {
    for (const auto& [index, column] : std::views::enumerate(relation.columns)) {
      if (!has_visible_default(column)) continue;
      rows.add_row(
          {{"adrelid", relation.oid}, {"adnum", index + 1}, {"adbin", column.default_expression}});
    }
  }
}

void add_index_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& index : list_relations(state)) {
    if (index.kind != RelationKind::kIndex) continue;
    const auto format_vector = [&](auto get_element) {
      const auto types = index.columns | std::views::transform(&ColumnDefinition::type);
      return fmt::to_string(fmt::join(types | std::views::transform(get_element), " "));
    };
    rows.add_row({{"indexrelid", index.oid},
                  {"indrelid", index.table},
                  {"indnatts", index.key.size()},
                  {"indnkeyatts", index.key.size()},
                  {"indisunique", index.is_unique},
                  {"indisprimary", index.is_primary_key},
                  {"indisvalid", index.is_valid},
                  {"indkey", fmt::to_string(fmt::join(index.key, " "))},
                  {"indcollation", format_vector(get_collation_oid)},
                  {"indclass", format_vector(get_operator_class_oid)},
                  {"indoption", format_vector([](const DataType&) { return 0; })}});
  }
}

void add_inheritance_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_relations(state)) {
    if (relation.parent != 0)
      rows.add_row({{"inhrelid", relation.oid}, {"inhparent", relation.parent}});
  }
}

void add_access_method_rows(const ExecutionState&, ViewRows& rows) {
  rows.add_row({{"oid", kTableMethodOid}, {"amname", "parquet"}, {"amtype", "t"}});
  rows.add_row({{"oid", kIndexMethodOid}, {"amname", "btree"}, {"amtype", "i"}});
}

}  // namespace

std::vector<SystemView> declare_relation_catalogs() {
  std::vector<SystemView> views = {
      declare_view(
          {"pg_catalog", "pg_class"}, 1259,
          "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid, "
          "relam oid, "
          "reltablespace oid, relpages int4, reltuples float4, reltoastrelid oid, relhasindex "
          "bool, relisshared bool, relpersistence char=p, relkind char, relnatts int2, relchecks "
          "int2, relhasrules bool, relhastriggers bool, relhassubclass bool, relrowsecurity bool, "
          "relforcerowsecurity bool, relispopulated bool=t, relreplident char, relispartition "
          "bool, relacl text[], reloptions text[], relpartbound text",
          add_class_rows),
      declare_view({"pg_catalog", "pg_attribute"}, 1249,
                   "attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod "
                   "int4, attndims int2, attstorage char, attcompression char=, attnotnull bool, "
                   "atthasdef bool, attidentity char=, attgenerated char=, attisdropped bool, "
                   "attislocal bool=t, attinhcount int2, attcollation oid, attstattarget "
                   "int2=null, attacl text[], attoptions text[], attfdwoptions text[]",
                   add_attribute_rows),
      declare_view({"pg_catalog", "pg_attrdef"}, 2604, "adrelid oid, adnum int2, adbin text",
                   add_default_rows),
      declare_view(
          {"pg_catalog", "pg_index"}, 2610,
          "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, "
          "indnullsnotdistinct bool, indisprimary bool, indisexclusion bool, indimmediate bool=t, "
          "indisclustered bool, indisvalid bool, indcheckxmin bool, indisready bool=t, indislive "
          "bool=t, indisreplident bool, indkey int2vector, indcollation oidvector, indclass "
          "oidvector, indoption int2vector, indexprs text, indpred text",
          add_index_rows),
      declare_view({"pg_catalog", "pg_inherits"}, 2611,
                   "inhrelid oid, inhparent oid, inhseqno int4=1, inhdetachpending bool",
                   add_inheritance_rows),
      declare_view({"pg_catalog", "pg_am"}, 2601, "oid oid, amname name, amtype char",
                   add_access_method_rows),
  };
  for (SystemView& view : views) {
    view.lifetime = RowLifetime::kDefinitions;
    if (view.add_rows == add_class_rows) view.update_rows = set_tuple_counts;
  }
  return views;
}

}  // namespace fenceline
