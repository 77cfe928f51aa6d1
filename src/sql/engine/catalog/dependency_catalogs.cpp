// The catalogs from which pg_dump learns what to dump, and in which order.

#include <ranges>
#include <set>

#include "sql/engine/catalog/catalog_types.h"
#include "sql/engine/catalog/foreign_key_text.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"
#include "sql/query/sequence_access.h"
#include "sql/query/user_types.h"

namespace fenceline {
namespace {

constexpr Oid kClassCatalogOid = 1259;
constexpr Oid kDefaultCatalogOid = 2604;
constexpr Oid kConstraintCatalogOid = 2606;
constexpr Oid kNamespaceCatalogOid = 2615;
constexpr Oid kRuleCatalogOid = 2618;
constexpr Oid kExtensionCatalogOid = 3079;
/// The schema `fenceline` and its views belong to a built-in extension, so pg_dump skips them.
constexpr Oid kExtensionOid = kFirstAssignedOid - 1;
constexpr const char* kExtensionName = "fenceline";

struct ObjectAddress {
  Oid catalog = 0;
  Oid oid = 0;
  std::size_t column_number = 0;
};

void add_dependency(ViewRows& rows, ObjectAddress object, ObjectAddress referenced,
                    const char* kind = "n") {
  rows.add_row({{"classid", object.catalog},
                {"objid", object.oid},
                {"refclassid", referenced.catalog},
                {"refobjid", referenced.oid},
                {"refobjsubid", referenced.column_number},
                {"deptype", kind}});
}

/// The rule of a view has the view's OID.
void add_view_dependencies(const CatalogObjects& objects, const CatalogRelation& view,
                           ViewRows& rows) {
  const ObjectAddress rule{kRuleCatalogOid, view.oid};
  add_dependency(rows, rule, {kClassCatalogOid, view.oid}, "i");
  for (const ViewSource& source : view.definition->view->sources) {
    const CatalogRelation* table = objects.find_relation(source.table);
    if (table == nullptr) continue;
    const TableDefinition& definition = *table->definition;
    if (source.read_columns.empty()) add_dependency(rows, rule, {kClassCatalogOid, table->oid});
    for (const ColumnId id : source.read_columns)
      add_dependency(rows, rule,
                     {kClassCatalogOid, table->oid, definition.get_column_index(id) + 1});
    if (source.primary_key.empty()) continue;
    const Oid key = objects.relations.at({table->name.schema, definition.primary_key_name}).oid;
    add_dependency(rows, rule, {kConstraintCatalogOid, key});
  }
}

void add_sequence_dependencies(const CatalogObjects& objects, ObjectAddress object,
                               std::string_view expression, ViewRows& rows) {
  if (!expression.contains("::regclass")) return;
  for (const std::string& text : list_sequence_names(expression)) {
    const Result<TableName> name = parse_relation_name(text);
    if (const CatalogRelation* sequence = name ? objects.find_relation(*name) : nullptr)
      add_dependency(rows, object, {kClassCatalogOid, sequence->oid});
  }
}

void add_default_dependencies(const CatalogObjects& objects, const CatalogRelation& table,
                              ViewRows& rows) {
  for (const auto& [index, column] : std::views::enumerate(table.columns)) {
    const ObjectAddress address{kDefaultCatalogOid,
                                table.first_default_oid + static_cast<Oid>(index)};
    if (column.identity == IdentityKind::kNone)
      add_sequence_dependencies(objects, address, column.get_default(table.name.name), rows);
  }
}

/// `expression` is the default or a CHECK of a domain.
void add_expression_dependencies(const CatalogObjects& objects, ObjectAddress object,
                                 std::string_view expression, ViewRows& rows) {
  add_sequence_dependencies(objects, object, expression, rows);
  replace_type_names(expression, [&](const QualifiedName& name) {
    if (const auto type = objects.types.find(name); type != objects.types.end())
      add_dependency(rows, object, {kTypeCatalogOid, type->second.definition->oid});
    return name;
  });
}

void add_domain_dependencies(const CatalogObjects& objects, ViewRows& rows) {
  for (const auto& [oid, type] : objects.types_by_oid) {
    if (!type->base) continue;
    if (const UserType* base = objects.find_user_type(get_declared_type_oid(*type->base)))
      add_dependency(rows, {kTypeCatalogOid, oid}, {kTypeCatalogOid, base->oid});
    add_expression_dependencies(objects, {kTypeCatalogOid, oid}, type->base->default_expression,
                                rows);
  }
  for (const auto& [oid, constraint] : objects.domain_checks)
    add_expression_dependencies(objects, {kConstraintCatalogOid, oid}, constraint.check->expression,
                                rows);
}

/// The index of a key belongs to its constraint, which depends on the columns instead.
void add_index_dependencies(const CatalogRelation& index, Oid oid, Oid table, ViewRows& rows) {
  const ObjectAddress address{index.is_constraint ? kConstraintCatalogOid : kClassCatalogOid, oid};
  if (index.is_constraint) add_dependency(rows, {kClassCatalogOid, oid}, address, "i");
  for (const int number : std::set(index.key.begin(), index.key.end()))
    add_dependency(rows, address, {kClassCatalogOid, table, static_cast<std::size_t>(number)}, "a");
}

void add_partition_dependency_rows(const ExecutionState& state, const PartitionRelation& relation,
                                   ViewRows& rows) {
  const CatalogRelation& source = relation.get_source();
  const Oid catalog = source.is_constraint ? kConstraintCatalogOid : kClassCatalogOid;
  if (rows.admits("objid", relation.get_oid()) && rows.admits("refobjid", source.oid))
    add_dependency(rows, {catalog, relation.get_oid()}, {catalog, source.oid},
                   relation.is_table() ? "a" : "P");
  if (!relation.is_table() && rows.admits("objid", relation.get_oid()))
    add_index_dependencies(source, relation.get_oid(), relation.get_table_oid(), rows);
  if (relation.is_table() && rows.admits("classid", kDefaultCatalogOid) &&
      rows.admits("deptype", "n"))
    add_default_dependencies(*state.objects, relation.describe_relation(), rows);
}

void add_dependency_rows(const ExecutionState& state, ViewRows& rows) {
  const CatalogObjects& objects = *state.objects;
  const ObjectAddress extension{kExtensionCatalogOid, kExtensionOid};
  add_dependency(rows, {kNamespaceCatalogOid, objects.schemas.at(kExtensionName)}, extension, "e");
  add_domain_dependencies(objects, rows);
  for (const auto& [oid, constraint] : objects.get_constraints()) {
    const ForeignKeyDefinition* key = find_foreign_key(constraint);
    if (key == nullptr) continue;
    const ObjectAddress address{kConstraintCatalogOid, oid};
    add_dependency(rows, address, {kClassCatalogOid, constraint.table->oid}, "a");
    add_dependency(rows, address,
                   {kClassCatalogOid, objects.find_relation(key->referenced_table)->oid});
    const Oid index = get_referenced_index(objects, *key);
    add_dependency(
        rows, address,
        {objects.get_constraints().contains(index) ? kConstraintCatalogOid : kClassCatalogOid,
         index});
  }
  for (const auto& [name, relation] : objects.relations) {
    const ObjectAddress address{kClassCatalogOid, relation.oid};
    if (name.schema == kExtensionName) add_dependency(rows, address, extension, "e");
    if (relation.definition && relation.definition->view)
      add_view_dependencies(objects, relation, rows);
    add_default_dependencies(objects, relation, rows);
    if (relation.kind == RelationKind::kIndex)
      add_index_dependencies(relation, relation.oid, relation.table, rows);
    if (relation.kind != RelationKind::kSequence || relation.table == 0) continue;
    add_dependency(rows, address,
                   {kClassCatalogOid, relation.table, static_cast<std::size_t>(relation.key[0])},
                   relation.definition->sequence->is_identity ? "i" : "a");
  }
}

void add_rule_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, relation] : state.objects->relations) {
    if (relation.definition && relation.definition->view)
      rows.add_row({{"oid", relation.oid}, {"ev_class", relation.oid}});
  }
}

void add_extension_rows(const ExecutionState&, ViewRows& rows) {
  rows.add_row(
      {{"oid", kExtensionOid}, {"extname", kExtensionName}, {"extversion", FENCELINE_VERSION}});
}

}  // namespace

std::vector<SystemView> declare_dependency_catalogs() {
  return {
      declare_view({"pg_catalog", "pg_depend"}, 2608,
                   "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, "
                   "refobjsubid int4, deptype char",
                   add_dependency_rows, add_partition_dependency_rows),
      declare_view({"pg_catalog", "pg_rewrite"}, kRuleCatalogOid,
                   "oid oid, rulename name=_RETURN, ev_class oid, ev_type char=1, ev_enabled "
                   "char=O, is_instead bool=t",
                   add_rule_rows),
      declare_view({"pg_catalog", "pg_extension"}, kExtensionCatalogOid,
                   "oid oid, extname name, extowner oid=10, extnamespace oid=11, extrelocatable "
                   "bool, extversion text, extconfig oid[], extcondition text[]",
                   add_extension_rows),
  };
}

}  // namespace fenceline
