#include "sql/engine/system_views.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>

#include "common/assertion.h"
#include "schema/text_format.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/engine/catalog/access_catalogs.h"
#include "sql/engine/catalog/activity_access.h"
#include "sql/engine/session_functions.h"
#include "sql/query/name_resolution.h"

namespace fenceline {
namespace {

const SystemView* find_view(std::span<const SystemView> views, const TableName& name) {
  const QualifiedName full_name{name.schema.empty() ? "pg_catalog" : name.schema, name.name};
  const auto view = std::ranges::find(views, full_name, &SystemView::name);
  return view == views.end() ? nullptr : &*view;
}

/// `view` has a query, which reads only `views`.
std::vector<ResultColumn> find_query_columns(std::span<const SystemView> views,
                                             const SystemView& view) {
  const auto resolve_relation = [&](std::string_view schema, std::string_view name, RelationUse) {
    const SystemView* source = find_view(views, {std::string(schema), std::string(name)});
    FENCELINE_ASSERT(source != nullptr);
    return describe_view(*source);
  };
  const auto statement =
      dialect::bind_statement(view.query, {resolve_relation, get_session_functions()});
  FENCELINE_ASSERT(statement.has_value());
  return (*statement)->get_result_columns();
}

std::vector<SystemView> declare_views() {
  std::vector<SystemView> views;
  for (const auto declare :
       {declare_fenceline_views, declare_relation_catalogs, declare_constraint_catalogs,
        declare_sequence_catalogs, declare_type_catalogs, declare_server_catalogs,
        declare_access_catalogs, declare_dependency_catalogs, declare_progress_views,
        declare_activity_views, declare_statistics_views, declare_replication_views,
        declare_empty_catalogs, declare_derived_views}) {
    for (SystemView& view : declare()) {
      if (!view.query.empty()) view.columns = find_query_columns(views, view);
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

ViewRows::ViewRows(const SystemView& view)
    : ViewRows(view, std::views::iota(0UZ, view.columns.size()) | std::ranges::to<std::vector>()) {}

ViewRows::ViewRows(const SystemView& view, std::vector<std::size_t> column_indexes)
    : view_(view), column_indexes_(std::move(column_indexes)) {
  for (const std::size_t index : column_indexes_)
    columns_.emplace_back(view.columns[index].type.get_physical_type());
}

bool ViewRows::has_column(std::string_view column) const {
  return std::ranges::any_of(
      column_indexes_, [&](std::size_t index) { return view_.columns[index].name == column; });
}

void ViewRows::add_row(std::initializer_list<Field> fields) {
  if (!status_) return;
  std::size_t used_count = 0;
  for (const auto& [index, column] : std::views::zip(column_indexes_, columns_)) {
    const Field* field = std::ranges::find(fields, view_.columns[index].name, &Field::name);
    const bool is_set = field != fields.end();
    const Value& value = is_set ? field->value : view_.default_values[index];
    column.append_value(value);
    const auto* text = std::get_if<std::string>(&value);
    byte_count_ += text != nullptr ? sizeof(std::uint32_t) + text->size() : sizeof(std::int64_t);
    used_count += is_set ? 1 : 0;
  }
  FENCELINE_ASSERT(used_count == fields.size() || columns_.size() < view_.columns.size());
  ++row_count_;
  status_ = memory_.resize(byte_count_);
}

RowBatch ViewRows::take_rows() && {
  if (columns_.empty()) return {.row_count = row_count_};
  return make_row_batch(std::move(columns_));
}

SystemView declare_view(QualifiedName name, Oid oid, std::string_view columns,
                        void (*add_rows)(const ExecutionState&, ViewRows&),
                        PartitionRowFunction add_partition_rows) {
  SystemView view{.name = std::move(name),
                  .oid = oid,
                  .add_rows = add_rows,
                  .add_partition_rows = add_partition_rows};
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
  const bool may_be_view =
      name.schema.empty() ? name.name.starts_with("pg_") : is_system_schema(name.schema);
  return may_be_view ? find_view(get_system_views(), name) : nullptr;
}

Relation describe_view(const SystemView& view) {
  Relation relation{.view_name = &view.name, .view_query = view.query, .catalog_oid = view.oid};
  for (const ResultColumn& column : view.columns)
    relation.columns.push_back({column.name, column.type});
  return relation;
}

}  // namespace fenceline
