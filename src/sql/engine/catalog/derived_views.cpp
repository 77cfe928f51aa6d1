#include "sql/engine/system_views.h"

namespace fenceline {
namespace {

SystemView declare_query(QualifiedName name, std::string query) {
  return {.name = std::move(name), .query = std::move(query)};
}

/// Selects `columns` for each relation `c`, in the schema `n`, on which the user has a privilege.
/// The CASE moves that costly check above the join, where the user's conditions have been applied.
std::string select_from_accessible(std::string_view columns, std::string_view joins = "") {
  return fmt::format(R"(
      SELECT {} FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace {}
      WHERE c.relkind NOT IN ('i', 'I', 'S') AND has_table_privilege(
        CASE WHEN n.nspname IS NOT NULL THEN c.oid END,
        'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES'))",
                     columns, joins);
}

constexpr std::string_view kTableName =
    "current_database() AS table_catalog, nspname AS table_schema, relname AS table_name";
constexpr std::string_view kConstraintName =
    "current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS "
    "constraint_name";
constexpr std::string_view kActionNames = R"(
    WHEN 'a' THEN 'NO ACTION' WHEN 'r' THEN 'RESTRICT' WHEN 'c' THEN 'CASCADE'
    WHEN 'n' THEN 'SET NULL' ELSE 'SET DEFAULT' END::varchar)";

// A type modifier is the length, or the precision times 65536 plus the scale, plus 4.
constexpr std::string_view kModifierFields =
    "(nullif(coalesce(domain_modifier, atttypmod), -1) - 4)";
constexpr std::string_view kColumnDescription = R"(
    attname AS column_name, attnum::integer AS ordinal_position,
    CASE attgenerated WHEN '' THEN pg_get_expr(adbin, adrelid) END::varchar AS column_default,
    CASE WHEN attnotnull OR is_domain_not_null THEN 'NO' ELSE 'YES' END::varchar AS is_nullable,
    CASE WHEN attndims > 0 THEN 'ARRAY' WHEN typtype <> 'b' THEN 'USER-DEFINED'
         ELSE format_type(t.oid, NULL) END::varchar AS data_type,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN {0} END AS character_maximum_length,
    CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64
                 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
                 WHEN 'numeric' THEN {0} / 65536 END AS numeric_precision,
    CASE WHEN typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2
         WHEN typname = 'numeric' THEN 10 END AS numeric_precision_radix,
    CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0
         WHEN typname = 'numeric' THEN {0} % 65536 END AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0
         WHEN typname IN ('time', 'timestamp', 'timestamptz', 'interval') THEN 6 END
      AS datetime_precision,
    NULL::name AS collation_name, domain_name, current_database() AS udt_catalog,
    udt_schema, typname AS udt_name,
    CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END::varchar AS is_identity,
    CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar
      AS identity_generation,
    CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END::varchar AS is_generated,
    CASE attgenerated WHEN 's' THEN adbin END::varchar AS generation_expression,
    CASE WHEN relkind <> 'v' THEN 'YES' ELSE 'NO' END::varchar AS is_updatable)";

}  // namespace

std::vector<SystemView> declare_derived_views() {
  return {
      declare_query({"pg_catalog", "pg_tables"}, R"(
          SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner,
                 NULL::name AS tablespace, relhasindex AS hasindexes, relhasrules AS hasrules,
                 relhastriggers AS hastriggers, relrowsecurity AS rowsecurity
          FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p'))"),
      declare_query({"pg_catalog", "pg_indexes"}, R"(
          SELECT nspname AS schemaname, t.relname AS tablename, i.relname AS indexname,
                 NULL::name AS tablespace, pg_get_indexdef(indexrelid) AS indexdef
          FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid
               JOIN pg_namespace n ON n.oid = t.relnamespace)"),
      declare_query({"pg_catalog", "pg_views"}, R"(
          SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
                 pg_get_viewdef(c.oid) AS definition
          FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v')"),
      declare_query({"pg_catalog", "pg_user"}, R"(
          SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb,
                 rolsuper AS usesuper, rolreplication AS userepl, rolbypassrls AS usebypassrls,
                 rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
          FROM pg_roles WHERE rolcanlogin)"),
      declare_query({"information_schema", "schemata"}, R"(
          SELECT current_database() AS catalog_name, nspname AS schema_name,
                 pg_get_userbyid(nspowner) AS schema_owner
          FROM pg_namespace)"),
      declare_query({"information_schema", "sequences"}, R"(
          SELECT current_database() AS sequence_catalog, nspname AS sequence_schema,
                 relname AS sequence_name, format_type(seqtypid, NULL)::varchar AS data_type,
                 seqstart::varchar AS start_value, seqmin::varchar AS minimum_value,
                 seqmax::varchar AS maximum_value, seqincrement::varchar AS increment,
                 CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar AS cycle_option
          FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
               JOIN pg_namespace n ON n.oid = relnamespace
          WHERE has_sequence_privilege(seqrelid, 'SELECT, UPDATE, USAGE')
            AND seqrelid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'i'))"),
      declare_query({"information_schema", "tables"},
                    select_from_accessible(fmt::format(R"(
          {}, CASE WHEN relkind <> 'v' THEN 'BASE TABLE' ELSE 'VIEW' END::varchar AS table_type,
          CASE WHEN relkind <> 'v' THEN 'YES' ELSE 'NO' END::varchar AS is_insertable_into)",
                                                       kTableName))),
      declare_query(
          {"information_schema", "columns"},
          select_from_accessible(
              fmt::format("{}, {}", kTableName, fmt::format(kColumnDescription, kModifierFields)),
              R"(
              JOIN pg_attribute ON attrelid = c.oid
              LEFT JOIN (SELECT oid AS domain_oid, typname AS domain_name, typbasetype AS base_oid,
                                typtypmod AS domain_modifier, typnotnull AS is_domain_not_null
                         FROM pg_type WHERE typtype = 'd') d ON domain_oid = atttypid
              JOIN pg_type t ON t.oid = coalesce(base_oid, atttypid)
              JOIN (SELECT oid AS schema_oid, nspname AS udt_schema FROM pg_namespace) s
                ON schema_oid = typnamespace
              LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum)")),
      declare_query({"information_schema", "table_constraints"},
                    select_from_accessible(fmt::format(R"(
              {}, {}, CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE'
                WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END::varchar AS constraint_type,
              CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END::varchar AS is_deferrable,
              CASE WHEN condeferred THEN 'YES' ELSE 'NO' END::varchar AS initially_deferred,
              CASE WHEN conenforced THEN 'YES' ELSE 'NO' END::varchar AS enforced)",
                                                       kConstraintName, kTableName),
                                           "JOIN pg_constraint ON conrelid = c.oid")),
      declare_query({"information_schema", "key_column_usage"},
                    select_from_accessible(fmt::format(R"(
              {}, {}, attname AS column_name, array_position(conkey, attnum) AS ordinal_position,
              array_position(string_to_array(indkey::text, ' '),
                             confkey[array_position(conkey, attnum)]::text)
                AS position_in_unique_constraint)",
                                                       kConstraintName, kTableName),
                                           R"(
              JOIN pg_constraint ON conrelid = c.oid AND contype IN ('p', 'u', 'f')
              JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (conkey)
              LEFT JOIN pg_index ON indexrelid = conindid)")),
      declare_query({"information_schema", "referential_constraints"},
                    select_from_accessible(fmt::format(R"(
              {}, CASE WHEN key_name IS NOT NULL THEN current_database() END
                AS unique_constraint_catalog,
              key_schema AS unique_constraint_schema, key_name AS unique_constraint_name,
              CASE confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END::varchar AS match_option,
              CASE confupdtype {} AS update_rule, CASE confdeltype {} AS delete_rule)",
                                                       kConstraintName, kActionNames, kActionNames),
                                           R"(
              JOIN pg_constraint ON conrelid = c.oid AND contype = 'f'
              LEFT JOIN (SELECT k.oid AS key_oid, conname AS key_name, nspname AS key_schema
                         FROM pg_constraint k JOIN pg_namespace s ON s.oid = connamespace) u
                ON key_oid = conindid)")),
      declare_query(
          {"information_schema", "constraint_column_usage"},
          select_from_accessible(
              fmt::format("{}, attname AS column_name, current_database() AS constraint_catalog, "
                          "constraint_schema, conname AS constraint_name",
                          kTableName),
              R"(
              JOIN (SELECT coalesce(nullif(confrelid, 0), conrelid) AS table_oid, conname,
                           nspname AS constraint_schema, unnest(coalesce(confkey, conkey)) AS number
                    FROM pg_constraint JOIN pg_namespace s ON s.oid = connamespace) k
              ON table_oid = c.oid JOIN pg_attribute ON attrelid = c.oid AND attnum = number)")),
      declare_query({"information_schema", "check_constraints"},
                    select_from_accessible(
                        fmt::format(R"(
              {}, coalesce(conbin, substr(pg_get_constraintdef(k.oid), 10) || ' IS NOT NULL')::varchar
              AS check_clause)",
                                    kConstraintName),
                        "JOIN pg_constraint k ON conrelid = c.oid AND contype IN ('c', 'n')") +
                        fmt::format(R"(
              UNION ALL SELECT {0}, conbin::varchar FROM pg_constraint
              JOIN pg_namespace n ON n.oid = connamespace JOIN pg_type t ON t.oid = contypid
              WHERE pg_has_role(typowner, 'USAGE')
              UNION ALL SELECT {0}, 'VALUE IS NOT NULL'::varchar
              FROM (SELECT (typname || '_not_null')::name AS conname, typnamespace FROM pg_type
                    WHERE typnotnull AND pg_has_role(typowner, 'USAGE')) t
              JOIN pg_namespace n ON n.oid = typnamespace)",
                                    kConstraintName)),
      declare_query({"information_schema", "views"}, R"(
          SELECT table_catalog, table_schema, table_name, definition::varchar AS view_definition,
                 'NONE'::varchar AS check_option, 'NO'::varchar AS is_updatable, is_insertable_into
          FROM information_schema.tables
               JOIN pg_views ON schemaname = table_schema AND viewname = table_name)"),
  };
}

}  // namespace fenceline
