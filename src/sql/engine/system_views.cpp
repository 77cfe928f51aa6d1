#include "sql/engine/system_views.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/assertion.h"
#include "schema/text_format.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/engine/session_functions.h"

namespace fenceline {
namespace {

using AddScan = std::function<std::string(const SystemView&)>;

const SystemView* find_view(std::span<const SystemView> views, const TableName& name) {
  const QualifiedName full_name{name.schema.empty() ? "pg_catalog" : name.schema, name.name};
  const auto view = std::ranges::find(views, full_name, &SystemView::name);
  return view == views.end() ? nullptr : &*view;
}

Result<Relation> resolve_view(std::span<const SystemView> views, const SystemView& view,
                              const AddScan& add_scan);

Result<TranslatedStatement> translate_view(std::span<const SystemView> views,
                                           const SystemView& view, const AddScan& add_scan) {
  const auto resolve_relation = [&](const std::string& schema, const std::string& name,
                                    RelationUse) {
    const SystemView* source = find_view(views, {schema, name});
    FENCELINE_ASSERT(source != nullptr);
    return resolve_view(views, *source, add_scan);
  };
  return translate_statement(view.query, {resolve_relation, get_session_functions()});
}

Result<Relation> resolve_view(std::span<const SystemView> views, const SystemView& view,
                              const AddScan& add_scan) {
  Relation relation;
  for (const ResultColumn& column : view.columns)
    relation.columns.push_back({column.name, column.type});
  if (view.query.empty()) {
    relation.duckdb_sql = add_scan(view);
  } else {
    ASSIGN_OR_RETURN(const TranslatedStatement statement, translate_view(views, view, add_scan));
    relation.duckdb_sql = fmt::format("({})", statement.duckdb_sql);
  }
  return relation;
}

std::vector<SystemView> declare_views() {
  std::vector<SystemView> views;
  for (const auto declare :
       {declare_fenceline_views, declare_relation_catalogs, declare_type_catalogs,
        declare_server_catalogs, declare_empty_catalogs, declare_derived_views}) {
    for (SystemView& view : declare()) {
      if (!view.query.empty()) {
        const auto statement =
            translate_view(views, view, [](const SystemView& source) { return source.name.name; });
        FENCELINE_ASSERT(statement.has_value());
        view.columns = statement->result_columns;
      }
      views.push_back(std::move(view));
    }
  }
  return views;
}

Value parse_default_value(const DataType& type, std::span<const std::string_view> text) {
  if (text.empty())
    return type.get_physical_type() == PhysicalType::kInteger ? Value(std::int64_t{0}) : Value();
  return text[0] == "null" ? Value() : parse_text(type, text[0], {}).value();
}

}  // namespace

ViewRows::ViewRows(const SystemView& view) : view_(view) {
  for (const ResultColumn& column : view.columns)
    columns_.emplace_back(column.type.get_physical_type());
}

void ViewRows::add_row(std::initializer_list<Field> fields) {
  std::size_t used_count = 0;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const Field* field = std::ranges::find(fields, view_.columns[index].name, &Field::name);
    const bool is_set = field != fields.end();
    columns_[index].append_value(is_set ? field->value : view_.default_values[index]);
    used_count += is_set ? 1 : 0;
  }
  FENCELINE_ASSERT(used_count == fields.size());
}

RowBatch ViewRows::take_rows() && { return make_row_batch(std::move(columns_)); }

SystemView declare_view(QualifiedName name, Oid oid, std::string_view columns,
                        void (*add_rows)(const ExecutionState&, ViewRows&)) {
  SystemView view{.name = std::move(name), .oid = oid, .add_rows = add_rows};
  for (const std::string_view column : absl::StrSplit(columns, ", ")) {
    const std::vector<std::string_view> words = absl::StrSplit(column, absl::ByAnyChar(" ="));
    const DataType type = dialect::parse_declared_type(words.at(1));
    view.columns.push_back({std::string(words[0]), type});
    view.default_values.push_back(parse_default_value(type, std::span(words).subspan(2)));
  }
  return view;
}

const std::vector<SystemView>& get_system_views() {
  static const std::vector<SystemView> views = declare_views();
  return views;
}

const SystemView* find_system_view(const TableName& name) {
  return find_view(get_system_views(), name);
}

Result<Relation> resolve_view(const SystemView& view, const AddScan& add_scan) {
  return resolve_view(get_system_views(), view, add_scan);
}

}  // namespace fenceline
