#include "sql/engine/catalog/foreign_key_text.h"

#include "sql/query/setting_values.h"

namespace fenceline {
namespace {

std::string format_action(std::string_view command, ReferentialAction action) {
  using enum ReferentialAction;
  static const std::map<ReferentialAction, std::string_view> kNames{{kRestrict, "RESTRICT"},
                                                                    {kCascade, "CASCADE"},
                                                                    {kSetNull, "SET NULL"},
                                                                    {kSetDefault, "SET DEFAULT"}};
  return action == kNoAction ? "" : fmt::format(" ON {} {}", command, kNames.at(action));
}

}  // namespace

const ForeignKeyDefinition* find_foreign_key(const CatalogConstraint& constraint) {
  return constraint.type == ConstraintType::kForeignKey
             ? &constraint.definition->foreign_keys[constraint.index]
             : nullptr;
}

Oid get_referenced_index(const CatalogObjects& objects, const ForeignKeyDefinition& key) {
  const CatalogRelation& table = *objects.relations_by_id.at(key.referenced_table);
  const std::string* name = find_unique_key(*table.definition, key.referenced_columns);
  return objects.relations.at({table.name.schema, *name}).oid;
}

std::string format_foreign_key(const CatalogObjects& objects, const TableDefinition& table,
                               const ForeignKeyDefinition& key) {
  const CatalogRelation& referenced = *objects.relations_by_id.at(key.referenced_table);
  std::string text = fmt::format(
      "FOREIGN KEY ({}) REFERENCES {}({})", format_name_list(table.get_column_names(key.columns)),
      objects.format_name(referenced),
      format_name_list(referenced.definition->get_column_names(key.referenced_columns)));
  if (key.is_match_full) text += " MATCH FULL";
  text += format_action("UPDATE", key.update_action) + format_action("DELETE", key.delete_action);
  if (key.is_deferrable) text += " DEFERRABLE";
  if (key.is_initially_deferred) text += " INITIALLY DEFERRED";
  if (!key.is_validated) text += key.is_enforced ? " NOT VALID" : " NOT ENFORCED";
  return text;
}

}  // namespace fenceline
