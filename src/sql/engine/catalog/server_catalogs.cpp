#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

void add_schema_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, oid] : state.objects->schemas)
    rows.add_row({{"oid", oid}, {"nspname", name}});
}

void add_role_rows(const ExecutionState& state, ViewRows& rows) {
  for (const auto& [name, user] : state.context.authorization->system->users) {
    rows.add_row({{"rolname", name},
                  {"rolsuper", user.is_superuser},
                  {"rolcreaterole", user.is_superuser},
                  {"rolcanlogin", user.can_login},
                  {"oid", state.objects->users.at(name)}});
  }
}

void add_database_rows(const ExecutionState& state, ViewRows& rows) {
  rows.add_row({{"datname", state.context.authorization->identity.database}});
}

void add_setting_rows(const ExecutionState& state, ViewRows& rows) {
  for (const SettingValue& setting : list_settings(*state.context.settings)) {
    // A duration includes its unit, so it is a string.
    const bool is_flag = setting.value == "on" || setting.value == "off";
    rows.add_row({{"name", setting.name},
                  {"setting", setting.value},
                  {"vartype", std::string(is_flag ? "bool" : "string")},
                  {"short_desc", std::string(setting.description)}});
  }
}

}  // namespace

std::vector<SystemView> declare_server_catalogs() {
  return {
      declare_view({"pg_catalog", "pg_namespace"}, 2615, "oid oid, nspname name, nspowner oid=10",
                   add_schema_rows),
      declare_view(
          {"pg_catalog", "pg_roles"}, 0,
          "rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool, rolcreatedb bool, "
          "rolcanlogin bool, rolreplication bool, rolconnlimit int4=-1, rolpassword text=********, "
          "rolvaliduntil timestamptz=null, rolbypassrls bool, rolconfig text[], oid oid",
          add_role_rows),
      declare_view(
          {"pg_catalog", "pg_database"}, 1262,
          "oid oid=5, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c, "
          "datistemplate bool, datallowconn bool=t, datconnlimit int4=-1, datcollate text=C, "
          "datctype text=C, datlocale text, daticurules text, datacl text[]",
          add_database_rows),
      declare_view({"pg_catalog", "pg_settings"}, 0,
                   "name text, setting text, short_desc text, unit text, vartype text, "
                   "pending_restart bool",
                   add_setting_rows),
  };
}

/// These list objects of kinds that cannot be created.
std::vector<SystemView> declare_empty_catalogs() {
  return {
      declare_view(
          {"information_schema", "referential_constraints"}, 0,
          "constraint_catalog name, constraint_schema name, constraint_name name, "
          "unique_constraint_catalog name, unique_constraint_schema name, unique_constraint_name "
          "name, match_option varchar, update_rule varchar, delete_rule varchar"),
      declare_view({"pg_catalog", "pg_matviews"}, 0,
                   "schemaname name, matviewname name, matviewowner name, tablespace name, "
                   "hasindexes bool, ispopulated bool, definition text"),
      declare_view({"pg_catalog", "pg_enum"}, 3501,
                   "oid oid, enumtypid oid, enumsortorder float4, enumlabel name"),
      declare_view({"pg_catalog", "pg_range"}, 3541,
                   "rngtypid oid, rngsubtype oid, rngmultitypid oid"),
      declare_view({"pg_catalog", "pg_tablespace"}, 1213, "oid oid, spcname name, spcowner oid"),
      declare_view({"pg_catalog", "pg_extension"}, 3079,
                   "oid oid, extname name, extowner oid, extnamespace oid, extversion text"),
      declare_view({"pg_catalog", "pg_auth_members"}, 1261,
                   "oid oid, roleid oid, member oid, grantor oid, admin_option bool, "
                   "inherit_option bool, set_option bool"),
      declare_view({"pg_catalog", "pg_policy"}, 3256,
                   "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles "
                   "oid[], polqual text, polwithcheck text"),
      declare_view({"pg_catalog", "pg_statistic_ext"}, 3381,
                   "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, "
                   "stxstattarget int2, stxkind char[]"),
      declare_view({"pg_catalog", "pg_publication"}, 6104,
                   "oid oid, pubname name, pubowner oid, puballtables bool"),
      declare_view({"pg_catalog", "pg_publication_namespace"}, 6237,
                   "oid oid, pnpubid oid, pnnspid oid"),
      declare_view({"pg_catalog", "pg_publication_rel"}, 6106,
                   "oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]"),
  };
}

}  // namespace fenceline
