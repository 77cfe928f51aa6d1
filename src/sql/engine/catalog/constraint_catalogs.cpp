// The catalogs and functions that show constraints and comments.

#include <fmt/ranges.h>

#include "sql/dialect/check_constraints.h"
#include "sql/engine/catalog/catalog_objects.h"
#include "sql/engine/catalog/catalog_types.h"
#include "sql/engine/catalog/foreign_key_text.h"
#include "sql/engine/execution_state.h"
#include "sql/engine/session_functions.h"
#include "sql/engine/system_views.h"
#include "sql/query/setting_values.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;
using enum ConstraintType;

constexpr Oid kClassCatalogOid = 1259;
constexpr Oid kConstraintCatalogOid = 2606;
constexpr Oid kNamespaceCatalogOid = 2615;

const CheckDefinition* find_check(const CatalogConstraint& constraint) {
  return constraint.type == kCheck ? &constraint.definition->checks[constraint.index] : nullptr;
}

std::string format_domain_check(const DomainCheck& constraint) {
  return format_check(define_domain_table(*constraint.domain),
                      {"", constraint.check->expression, {ColumnId{1}}});
}

Value format_column_numbers(const TableDefinition& table, const std::vector<ColumnId>& columns) {
  if (columns.empty()) return Null();
  const auto get_number = [&](ColumnId id) { return table.get_column_index(id) + 1; };
  return fmt::format("{{{}}}", fmt::join(columns | std::views::transform(get_number), ","));
}

void add_foreign_key_row(const CatalogObjects& objects, Oid oid,
                         const CatalogConstraint& constraint, const PartitionRelation* partition,
                         ViewRows& rows) {
  const ForeignKeyDefinition& key = *find_foreign_key(constraint);
  const bool is_inherited = partition != nullptr;
  const CatalogRelation& referenced = *objects.relations_by_id.at(key.referenced_table);
  rows.add_row(
      {{"oid", oid},
       {"conname", key.name},
       {"connamespace", objects.schemas.at(constraint.table->name.schema)},
       {"contype", "f"},
       {"condeferrable", key.is_deferrable},
       {"condeferred", key.is_initially_deferred},
       {"conenforced", key.is_enforced},
       {"convalidated", key.is_validated},
       {"conrelid", is_inherited ? partition->get_table_oid() : constraint.table->oid},
       {"conparentid", is_inherited ? constraint.oid : 0},
       {"conislocal", !is_inherited},
       {"coninhcount", is_inherited},
       {"conindid", get_referenced_index(objects, key)},
       {"confrelid", referenced.oid},
       {"confupdtype", std::string(1, std::to_underlying(key.update_action))},
       {"confdeltype", std::string(1, std::to_underlying(key.delete_action))},
       {"confmatchtype", key.is_match_full ? "f" : "s"},
       {"conkey", format_column_numbers(*constraint.definition, key.columns)},
       {"confkey", format_column_numbers(*referenced.definition, key.referenced_columns)}});
}

std::string format_type_code(const CatalogConstraint& constraint) {
  return {std::to_underlying(constraint.type)};
}

/// Unless `partition` is null, the row is that of its copy of `constraint`.
void add_constraint_row(const CatalogObjects& objects, Oid oid, const CatalogConstraint& constraint,
                        const PartitionRelation* partition, ViewRows& rows) {
  if (constraint.type == kForeignKey)
    return add_foreign_key_row(objects, oid, constraint, partition, rows);
  const TableDefinition& table = *constraint.definition;
  const CheckDefinition* check = find_check(constraint);
  const bool is_inherited = partition != nullptr;
  const bool is_inherited_key = is_inherited && constraint.is_key();
  rows.add_row(
      {{"oid", oid},
       {"conname", is_inherited_key ? partition->get_name() : constraint.name},
       {"connamespace", objects.schemas.at(constraint.table->name.schema)},
       {"contype", format_type_code(constraint)},
       {"convalidated", check == nullptr || check->is_validated},
       {"conrelid", is_inherited ? partition->get_table_oid() : constraint.table->oid},
       {"conindid", constraint.is_key() ? oid : 0},
       {"conparentid", is_inherited_key ? partition->get_source().oid : 0},
       {"conislocal", !is_inherited},
       {"coninhcount", is_inherited},
       {"connoinherit", constraint.is_key()},
       {"conkey",
        rows.has_column("conkey") ? format_column_numbers(table, constraint.columns) : Value()},
       {"conbin", check == nullptr ? Value() : fmt::format("({})", format_check(table, *check))}});
}

void add_constraint_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [oid, constraint] : state.objects->domain_checks) {
    rows.add_row({{"oid", oid},
                  {"conname", constraint.check->name},
                  {"connamespace", state.objects->schemas.at(constraint.domain->name.schema)},
                  {"contype", "c"},
                  {"contypid", constraint.domain->oid},
                  {"connoinherit", false},
                  {"conbin", fmt::format("({})", format_domain_check(constraint))}});
  }
  for (const auto& [oid, constraint] : state.objects->get_constraints())
    add_constraint_row(*state.objects, oid, constraint, nullptr, rows);
}

void add_partition_constraint_rows(const ExecutionState& state, const PartitionRelation& relation,
                                   ViewRows& rows) {
  if (!rows.admits("conrelid", relation.get_table_oid()) || !rows.admits("contypid", 0)) return;
  const auto add_if_admitted = [&](Oid oid, const CatalogConstraint& constraint) {
    if (rows.admits("oid", oid) &&
        (constraint.type == kForeignKey || rows.admits("confrelid", 0)) &&
        rows.admits("contype", format_type_code(constraint)))
      add_constraint_row(*state.objects, oid, constraint, &relation, rows);
  };
  if (const CatalogRelation& source = relation.get_source(); source.is_constraint)
    add_if_admitted(relation.get_oid(), state.objects->get_constraints().at(source.oid));
  if (!relation.is_table() || (!rows.admits("contype", "c") && !rows.admits("contype", "n") &&
                               !rows.admits("contype", "f")))
    return;
  const InheritedConstraints& inherited =
      state.objects->get_inherited_constraints(*relation.parent);
  for (const auto& [index, constraint] : std::views::enumerate(inherited.constraints))
    add_if_admitted(inherited.get_oid(relation.partition_index, index), *constraint);
}

void add_description_rows(const ExecutionState& state, ViewRows& rows) {
  const auto add_comment = [&](Oid oid, Oid catalog, std::int64_t column, const std::string* text) {
    if (text != nullptr && !text->empty())
      rows.add_row(
          {{"objoid", oid}, {"classoid", catalog}, {"objsubid", column}, {"description", *text}});
  };
  for (const auto& [name, relation] : state.objects->relations) {
    add_comment(relation.oid, kClassCatalogOid, 0, &relation.comment);
    for (const auto& [index, column] : std::views::enumerate(relation.columns))
      add_comment(relation.oid, kClassCatalogOid, index + 1, &column.comment);
  }
  for (const auto& [oid, constraint] : state.objects->get_constraints())
    add_comment(oid, kConstraintCatalogOid, 0, find_comment(*constraint.definition, constraint));
  for (const auto& [name, type] : state.objects->types)
    add_comment(type.definition->oid, kTypeCatalogOid, 0, &type.comment);
  for (const auto& [name, schema] : state.context.authorization->system->schemas)
    add_comment(state.objects->schemas.at(name), kNamespaceCatalogOid, 0, &schema.comment);
}

/// The optional argument omits the inner parentheses of CHECK.
Value get_constraint_definition(Call call) {
  if (const auto check = call.objects->domain_checks.find(call.get_oid(0));
      check != call.objects->domain_checks.end())
    return fmt::format("CHECK ({})", format_domain_check(check->second));
  const CatalogConstraint* constraint = call.objects->find_constraint(call.get_oid(0));
  if (constraint == nullptr) return Null();
  const TableDefinition& table = *constraint->definition;
  if (const ForeignKeyDefinition* key = find_foreign_key(*constraint))
    return format_foreign_key(*call.objects, table, *key);
  if (const CheckDefinition* check = find_check(*constraint)) {
    const bool is_pretty = call.arguments.size() > 1 && call.get_integer(1) != 0;
    return fmt::format(fmt::runtime(is_pretty ? "CHECK ({}){}" : "CHECK (({})){}"),
                       format_check(table, *check), check->is_validated ? "" : " NOT VALID");
  }
  const std::string columns = format_name_list(table.get_column_names(constraint->columns));
  if (constraint->type == kNotNull) return "NOT NULL " + columns;
  return fmt::format("{} ({})", constraint->type == kUnique ? "UNIQUE" : "PRIMARY KEY", columns);
}

Value make_comment(const std::string* text) {
  return text == nullptr || text->empty() ? Value() : *text;
}

/// The optional argument is the name of the object's catalog.
Value get_object_comment(Call call) {
  const auto may_be_in = [&](std::string_view catalog) {
    return call.arguments.size() == 1 || call.get_text(1) == catalog;
  };
  const CatalogRelation* relation = call.objects->find_relation(call.get_oid(0));
  if (relation != nullptr && may_be_in("pg_class")) return make_comment(&relation->comment);
  if (may_be_in("pg_constraint")) {
    const auto& constraints = call.objects->get_constraints();
    if (const auto entry = constraints.find(call.get_oid(0)); entry != constraints.end())
      return make_comment(find_comment(*entry->second.definition, entry->second));
  }
  if (const UserType* type = call.objects->find_user_type(call.get_oid(0));
      type != nullptr && type->oid == call.get_oid(0) && may_be_in("pg_type"))
    return make_comment(&call.objects->types.at(type->name).comment);
  const auto& schemas = call.context.authorization->system->schemas;
  const auto schema = schemas.find(call.objects->find_schema_name(call.get_oid(0)));
  return make_comment(schema != schemas.end() && may_be_in("pg_namespace") ? &schema->second.comment
                                                                           : nullptr);
}

Value get_column_comment(Call call) {
  const CatalogRelation* relation = call.objects->find_relation(call.get_oid(0));
  const std::int64_t number = call.get_integer(1);
  if (relation == nullptr || number < 1 || number > std::ssize(relation->columns)) return Null();
  return make_comment(&relation->columns[number - 1].comment);
}

}  // namespace

std::vector<SystemView> declare_constraint_catalogs() {
  std::vector<SystemView> views = {
      declare_view(
          {"pg_catalog", "pg_constraint"}, kConstraintCatalogOid,
          "oid oid, conname name, connamespace oid, contype char=p, condeferrable bool, "
          "condeferred bool, conenforced bool=t, convalidated bool=t, conrelid oid, contypid oid, "
          "conindid oid, conparentid oid, confrelid oid, confupdtype char=, confdeltype char=, "
          "confmatchtype char=, conislocal bool=t, coninhcount int2, connoinherit bool=t, "
          "conperiod bool, conkey int2[], confkey int2[], confdelsetcols int2[], conbin text",
          add_constraint_rows, add_partition_constraint_rows),
      declare_view({"pg_catalog", "pg_description"}, 2609,
                   "objoid oid, classoid oid, objsubid int4, description text",
                   add_description_rows),
  };
  for (SystemView& view : views) view.lifetime = RowLifetime::kDefinitions;
  return views;
}

std::vector<SessionFunction> declare_constraint_functions() {
  return {
      {"pg_get_constraintdef(oid) text", get_constraint_definition},
      {"pg_get_constraintdef(oid, bool) text", get_constraint_definition},
      {"obj_description(oid) text", get_object_comment},
      {"obj_description(oid, name) text", get_object_comment},
      {"col_description(oid, int4) text", get_column_comment},
  };
}

}  // namespace fenceline
