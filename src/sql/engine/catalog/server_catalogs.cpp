#include "sql/engine/execution_state.h"
#include "sql/engine/system_views.h"

namespace fenceline {
namespace {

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
      declare_view(
          {"pg_catalog", "pg_database"}, 1262,
          "oid oid=5, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c, "
          "datistemplate bool, datallowconn bool=t, datconnlimit int4=-1, datcollate text=C, "
          "datctype text=C, datlocale text, daticurules text, datacl text[], datfrozenxid int8, "
          "datminmxid int8, dattablespace oid, datcollversion text",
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
      declare_view({"pg_catalog", "pg_matviews"}, 0,
                   "schemaname name, matviewname name, matviewowner name, tablespace name, "
                   "hasindexes bool, ispopulated bool, definition text"),
      declare_view({"pg_catalog", "pg_range"}, 3541,
                   "rngtypid oid, rngsubtype oid, rngmultitypid oid"),
      declare_view({"pg_catalog", "pg_tablespace"}, 1213, "oid oid, spcname name, spcowner oid"),
      declare_view({"pg_catalog", "pg_policy"}, 3256,
                   "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles "
                   "oid[], polqual text, polwithcheck text"),
      declare_view({"pg_catalog", "pg_statistic_ext"}, 3381,
                   "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, "
                   "stxstattarget int2, stxkind char[]"),
      declare_view(
          {"pg_catalog", "pg_publication"}, 6104,
          "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, "
          "pubdelete bool, pubtruncate bool, pubviaroot bool, pubgencols char"),
      declare_view({"pg_catalog", "pg_publication_namespace"}, 6237,
                   "oid oid, pnpubid oid, pnnspid oid"),
      declare_view({"pg_catalog", "pg_publication_rel"}, 6106,
                   "oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]"),
      declare_view({"pg_catalog", "pg_amop"}, 2602, "oid oid, amopfamily oid"),
      declare_view({"pg_catalog", "pg_amproc"}, 2603, "oid oid, amprocfamily oid"),
      declare_view({"pg_catalog", "pg_cast"}, 2605,
                   "oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char, "
                   "castmethod char"),
      declare_view({"pg_catalog", "pg_conversion"}, 2607,
                   "oid oid, conname name, connamespace oid, conowner oid"),
      declare_view({"pg_catalog", "pg_event_trigger"}, 3466,
                   "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled "
                   "char, evttags text[]"),
      declare_view({"pg_catalog", "pg_foreign_data_wrapper"}, 2328,
                   "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl "
                   "text[], fdwoptions text[]"),
      declare_view({"pg_catalog", "pg_foreign_server"}, 1417,
                   "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion "
                   "text, srvacl text[], srvoptions text[]"),
      declare_view({"pg_catalog", "pg_foreign_table"}, 3118,
                   "ftrelid oid, ftserver oid, ftoptions text[]"),
      declare_view({"pg_catalog", "pg_init_privs"}, 3394,
                   "objoid oid, classoid oid, objsubid int4, privtype char, initprivs text[]"),
      declare_view({"pg_catalog", "pg_language"}, 2612,
                   "oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, "
                   "lanplcallfoid oid, laninline oid, lanvalidator oid, lanacl text[]"),
      declare_view({"pg_catalog", "pg_largeobject_metadata"}, 2995,
                   "oid oid, lomowner oid, lomacl text[]"),
      declare_view({"pg_catalog", "pg_operator"}, 2617,
                   "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft "
                   "oid, oprright oid, oprcode oid"),
      declare_view({"pg_catalog", "pg_opfamily"}, 2753,
                   "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid"),
      declare_view({"pg_catalog", "pg_parameter_acl"}, 6243,
                   "oid oid, parname text, paracl text[]"),
      declare_view({"pg_catalog", "pg_seclabels"}, 0,
                   "objoid oid, classoid oid, objsubid int4, provider text, label text"),
      declare_view({"pg_catalog", "pg_shseclabel"}, 3592,
                   "objoid oid, classoid oid, provider text, label text"),
      declare_view({"pg_catalog", "pg_subscription"}, 6100,
                   "oid oid, subdbid oid, subname name, subowner oid, subbinary bool, substream "
                   "char, subtwophasestate char, subdisableonerr bool, subpasswordrequired bool, "
                   "subrunasowner bool, subfailover bool, subconninfo text, subslotname name, "
                   "subsynccommit text, subpublications text[], suborigin text"),
      declare_view({"pg_catalog", "pg_transform"}, 3576,
                   "oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid"),
      declare_view({"pg_catalog", "pg_trigger"}, 2620,
                   "oid oid, tgrelid oid, tgparentid oid, tgname name, tgenabled char, "
                   "tgisinternal bool, tgconstraint oid"),
      declare_view({"pg_catalog", "pg_ts_config"}, 3602,
                   "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid"),
      declare_view({"pg_catalog", "pg_ts_dict"}, 3600,
                   "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, "
                   "dictinitoption text"),
      declare_view({"pg_catalog", "pg_ts_parser"}, 3601,
                   "oid oid, prsname name, prsnamespace oid, prsstart oid, prstoken oid, prsend "
                   "oid, prsheadline oid, prslextype oid"),
      declare_view({"pg_catalog", "pg_ts_template"}, 3764,
                   "oid oid, tmplname name, tmplnamespace oid, tmplinit oid, tmpllexize oid"),
  };
}

}  // namespace fenceline
