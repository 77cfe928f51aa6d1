#include <fmt/ranges.h>

#include <ranges>

#include "sql/dialect/check_constraints.h"
#include "sql/engine/catalog/access_catalogs.h"
#include "sql/engine/catalog/catalog_types.h"
#include "sql/engine/catalog/view_source.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"
#include "sql/query/privileges.h"
#include "sql/query/user_types.h"

namespace fenceline {
namespace {

constexpr Oid kTableMethodOid = 2;
constexpr Oid kIndexMethodOid = 403;

auto list_relations(const ExecutionState& state) {
  return std::views::values(state.objects->relations);
}

std::string get_kind_code(const CatalogRelation& relation) {
  if (relation.has_partitions) return relation.kind == RelationKind::kIndex ? "I" : "p";
  return {std::to_underlying(relation.kind)};
}

/// `stored` is null, or the definition of `relation` or of its parent.
void add_class_row(const ExecutionState& state, const CatalogRelation& relation,
                   const TableDefinition* stored, bool has_triggers, Value bound, ViewRows& rows) {
  const bool is_table = relation.kind == RelationKind::kTable;
  const TableDefinition* table = relation.definition.get();
  const Oid method = relation.kind == RelationKind::kIndex ? kIndexMethodOid : 0;
  rows.add_row(
      {{"oid", relation.oid},
       {"relname", relation.name.name},
       {"relnamespace", state.objects->schemas.at(relation.name.schema)},
       {"relowner", relation.owner},
       {"relam", is_table && !relation.has_partitions ? kTableMethodOid : method},
       {"relhasindex", stored && (!stored->primary_key.empty() || !stored->indexes.empty())},
       {"relkind", get_kind_code(relation)},
       {"relhastriggers", has_triggers},
       {"relhassubclass",
        relation.has_partitions &&
            state.summaries
                    ->get_summary(is_table ? relation
                                           : *state.objects->find_relation(relation.table))
                    .partition_count > 0},
       {"relispartition", relation.parent != 0},
       {"relpartbound", std::move(bound)},
       {"relnatts", relation.columns.size()},
       {"relchecks", stored ? stored->checks.size() : 0},
       {"relreplident", is_table ? "d" : "n"},
       {"reloptions", table && table->view && table->view->is_security_invoker
                          ? "{security_invoker=true}"
                          : Value()},
       {"relacl",
        table && !table->grants.empty()
            ? format_access_list(*state.objects, relation.owner, get_all_privileges(*table),
                                 get_owner_privileges(*table), table->grants)
            : Value()}});
}

void add_class_rows(const ExecutionState& state, ViewRows& rows) {
  // Clients look for foreign keys only where PostgreSQL would have their triggers.
  std::set<const CatalogRelation*> linked_tables;
  for (const CatalogRelation& relation : list_relations(state)) {
    if (!relation.definition) continue;
    for (const ForeignKeyDefinition& key : relation.definition->foreign_keys) {
      if (key.is_enforced)
        linked_tables.insert({&relation, state.objects->find_relation(key.referenced_table)});
    }
  }
  for (const CatalogRelation& relation : list_relations(state))
    add_class_row(state, relation, relation.definition.get(), linked_tables.contains(&relation),
                  Null(), rows);
}

void add_partition_class_row(const ExecutionState& state, const PartitionRelation& relation,
                             ViewRows& rows) {
  if (!rows.admits("oid", relation.get_oid()) ||
      !rows.admits("relkind", get_kind_code({.kind = relation.get_source().kind})))
    return;
  const CatalogRelation description = relation.describe_relation();
  if (!rows.admits("relname", description.name.name)) return;
  const bool has_bound = relation.is_table() && rows.has_column("relpartbound");
  add_class_row(state, description, relation.get_source().definition.get(), /*has_triggers=*/false,
                has_bound ? relation.format_bound() : Value(), rows);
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

bool has_visible_default(const ColumnDefinition& column, std::string_view partition_name) {
  return column.is_generated() ||
         (column.get_default(partition_name) != get_domain_default(column) &&
          column.identity == IdentityKind::kNone);
}

void add_column_rows(Oid oid, std::span<const ColumnDefinition> columns,
                     std::string_view partition_name, ViewRows& rows) {
  constexpr std::array kIdentityCodes{"", "a", "d"};
  for (const auto& [index, column] : std::views::enumerate(columns)) {
    if (!rows.admits("attname", column.name)) continue;
    const DataType& type = column.type;
    rows.add_row({{"attrelid", oid},
                  {"attname", column.name},
                  {"atttypid", get_declared_type_oid(column)},
                  {"attlen", type.is_array ? -1 : describe_type(type.id).size},
                  {"attnum", index + 1},
                  {"atttypmod", get_declared_modifier(column)},
                  {"attndims", type.is_array},
                  {"attstorage", get_storage_code(type)},
                  {"attnotnull", !column.is_nullable},
                  {"atthasdef", has_visible_default(column, partition_name)},
                  {"attidentity", kIdentityCodes[std::to_underlying(column.identity)]},
                  {"attgenerated", column.is_generated() ? "s" : ""},
                  {"attcollation", get_collation_oid(type)}});
  }
}

void add_attribute_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_relations(state))
    add_column_rows(relation.oid, relation.columns, "", rows);
}

void add_partition_attribute_rows(const ExecutionState&, const PartitionRelation& relation,
                                  ViewRows& rows) {
  if (rows.admits("attrelid", relation.get_oid()))
    add_column_rows(relation.get_oid(), relation.get_source().columns,
                    relation.is_table() ? relation.get_name() : "", rows);
}

/// `relation` is `source`, or one of its partitions.
void add_column_default_rows(const CatalogRelation& relation, const CatalogRelation& source,
                             ViewRows& rows) {
  for (const auto& [index, column] : std::views::enumerate(relation.columns)) {
    if (!has_visible_default(column, relation.name.name)) continue;
    rows.add_row(
        {{"oid", relation.first_default_oid + index},
         {"adrelid", relation.oid},
         {"adnum", index + 1},
         {"adbin", column.is_generated() ? "(" + format_generation(*source.definition, column) + ")"
                                         : format_default(column.default_expression)}});
  }
}

void add_default_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_relations(state))
    add_column_default_rows(relation, relation, rows);
}

void add_partition_default_rows(const ExecutionState&, const PartitionRelation& relation,
                                ViewRows& rows) {
  if (relation.is_table() && rows.admits("adrelid", relation.get_oid()))
    add_column_default_rows(relation.describe_relation(), relation.get_source(), rows);
}

void add_index_row(const ExecutionState& state, const CatalogRelation& index, ViewRows& rows) {
  const auto format_vector = [&](auto get_element) {
    const auto types = index.columns | std::views::take(index.key_column_count) |
                       std::views::transform(&ColumnDefinition::type);
    return fmt::to_string(fmt::join(types | std::views::transform(get_element), " "));
  };
  rows.add_row({{"indexrelid", index.oid},
                {"indrelid", index.table},
                {"indnatts", index.key.size()},
                {"indnkeyatts", index.key_column_count},
                {"indisunique", index.is_unique},
                {"indisprimary", index.is_primary_key},
                {"indisvalid", index.is_valid || is_dump_session(state)},
                {"indkey", fmt::to_string(fmt::join(index.key, " "))},
                {"indcollation", format_vector(get_collation_oid)},
                {"indclass", format_vector(get_operator_class_oid)},
                {"indoption", format_vector([](const DataType&) { return 0; })}});
}

void add_index_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& index : list_relations(state)) {
    if (index.kind == RelationKind::kIndex) add_index_row(state, index, rows);
  }
}

void add_partition_index_row(const ExecutionState& state, const PartitionRelation& relation,
                             ViewRows& rows) {
  if (!relation.is_table() && rows.admits("indrelid", relation.get_table_oid()) &&
      rows.admits("indexrelid", relation.get_oid()))
    add_index_row(state, relation.describe_relation(), rows);
}

void add_inheritance_row(const ExecutionState&, const PartitionRelation& relation, ViewRows& rows) {
  if (rows.admits("inhrelid", relation.get_oid()) &&
      rows.admits("inhparent", relation.get_source().oid))
    rows.add_row({{"inhrelid", relation.get_oid()}, {"inhparent", relation.get_source().oid}});
}

void add_partitioned_table_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_relations(state)) {
    if (!relation.has_partitions || !relation.definition) continue;
    const TableDefinition& table = *relation.definition;
    rows.add_row({{"partrelid", relation.oid},
                  {"partstrat", table.partition_method == PartitionMethod::kRange ? "r" : "l"},
                  {"partattrs", fmt::to_string(table.get_column_index(table.partition_column) + 1)},
                  {"partclass", fmt::to_string(get_operator_class_oid(
                                    table.get_column(table.partition_column).type))}});
  }
}

/// A dump names the method of its tables, so that must be one of PostgreSQL.
void add_access_method_rows(const ExecutionState&, ViewRows& rows) {
  rows.add_row({{"oid", kTableMethodOid}, {"amname", "heap"}, {"amtype", "t"}});
  rows.add_row({{"oid", kIndexMethodOid}, {"amname", "btree"}, {"amtype", "i"}});
}

}  // namespace

std::vector<SystemView> declare_relation_catalogs() {
  std::vector<SystemView> views = {
      declare_view(
          {"pg_catalog", "pg_class"}, 1259,
          "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid, "
          "relam oid, "
          "reltablespace oid, relpages int4, reltuples float4=-1, reltoastrelid oid, relhasindex "
          "bool, relisshared bool, relpersistence char=p, relkind char, relnatts int2, relchecks "
          "int2, relhasrules bool, relhastriggers bool, relhassubclass bool, relrowsecurity bool, "
          "relforcerowsecurity bool, relispopulated bool=t, relreplident char, relispartition "
          "bool, relacl text[], reloptions text[], relpartbound text, relallvisible int4, "
          "relallfrozen int4, relfrozenxid int8, relminmxid int8",
          add_class_rows, add_partition_class_row),
      declare_view({"pg_catalog", "pg_attribute"}, 1249,
                   "attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod "
                   "int4, attndims int2, attstorage char, attcompression char=, attnotnull bool, "
                   "atthasdef bool, attidentity char=, attgenerated char=, attisdropped bool, "
                   "attislocal bool=t, attinhcount int2, attcollation oid, attstattarget "
                   "int2=null, attacl text[], attoptions text[], attfdwoptions text[], attalign "
                   "char=i, atthasmissing bool, attmissingval text",
                   add_attribute_rows, add_partition_attribute_rows),
      declare_view({"pg_catalog", "pg_attrdef"}, 2604,
                   "oid oid, adrelid oid, adnum int2, adbin text", add_default_rows,
                   add_partition_default_rows),
      declare_view(
          {"pg_catalog", "pg_index"}, 2610,
          "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, "
          "indnullsnotdistinct bool, indisprimary bool, indisexclusion bool, indimmediate bool=t, "
          "indisclustered bool, indisvalid bool, indcheckxmin bool, indisready bool=t, indislive "
          "bool=t, indisreplident bool, indkey int2vector, indcollation oidvector, indclass "
          "oidvector, indoption int2vector, indexprs text, indpred text",
          add_index_rows, add_partition_index_row),
      declare_view({"pg_catalog", "pg_inherits"}, 2611,
                   "inhrelid oid, inhparent oid, inhseqno int4=1, inhdetachpending bool", nullptr,
                   add_inheritance_row),
      declare_view({"pg_catalog", "pg_partitioned_table"}, 3350,
                   "partrelid oid, partstrat char, partnatts int2=1, partattrs int2vector, "
                   "partclass oidvector, partexprs text",
                   add_partitioned_table_rows),
      declare_view({"pg_catalog", "pg_am"}, 2601,
                   "oid oid, amname name, amhandler oid, amtype char", add_access_method_rows),
  };
  for (SystemView& view : views) {
    view.lifetime = RowLifetime::kDefinitions;
    if (view.add_rows == add_class_rows) view.update_rows = set_tuple_counts;
  }
  return views;
}

}  // namespace fenceline
