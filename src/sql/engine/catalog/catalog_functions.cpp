#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <ranges>

#include "schema/array_text.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/catalog/activity_access.h"
#include "sql/engine/catalog/catalog_objects.h"
#include "sql/engine/catalog/catalog_types.h"
#include "sql/engine/session_functions.h"
#include "sql/query/lexer.h"
#include "sql/query/name_resolution.h"
#include "sql/query/sequence_access.h"
#include "sql/query/setting_values.h"
#include "sql/query/token_cursor.h"
#include "sql/query/value_columns.h"
#include "sql/query/view_query.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;

Value make_boolean(bool value) { return std::int64_t{value}; }

/// Parses all of `text` with a member function of TokenCursor.
template <typename T>
Result<T> parse_name(std::string_view text, std::optional<T> (TokenCursor::*consume)()) {
  ASSIGN_OR_RETURN(const std::vector<Token> tokens, read_tokens(text));
  TokenCursor cursor(text, tokens);
  const std::optional<T> name = (cursor.*consume)();
  RETURN_IF_ERROR(cursor.finish(name.has_value()));
  return name.value();
}

/// Returns the number that `text` is, or that argument 0 holds.
std::optional<Oid> find_oid_argument(Call call) {
  const auto* text = std::get_if<std::string>(call.arguments.data());
  if (text == nullptr) return call.get_oid(0);
  Oid oid = 0;
  return absl::SimpleAtoi(*text, &oid) ? std::optional(oid) : std::nullopt;
}

Value make_regclass(Call call, const CatalogRelation& relation) {
  return make_oid_alias(relation.oid, call.objects->format_name(relation));
}

Value cast_to_regclass(Call call) {
  const auto relation = resolve_relation(call);
  return relation ? make_regclass(call, *relation)
                  : make_oid_alias(find_oid_argument(call).value(), "");
}

Value find_regclass(Call call) {
  const Result<TableName> name = parse_relation_name(call.get_text(0));
  const auto relation = name ? call.objects->describe_relation(*name) : std::nullopt;
  return relation ? make_regclass(call, *relation) : Value();
}

bool is_visible_type(Call call, const UserType& type) {
  return names_user_type({type.name.name}) &&
         call.objects->find_user_type(TableName{"", type.name.name}) == &type;
}

/// Returns an empty name if there is no such type.
std::string find_type_name(Call call, Oid oid) {
  if (const std::optional<DataType> type = find_type_by_oid(oid)) return format_as(*type);
  const UserType* type = call.objects->find_user_type(oid);
  if (type == nullptr) return "";
  return (is_visible_type(call, *type) ? quote_identifier(type->name.name)
                                       : quote_qualified_name(type->name)) +
         (oid == type->oid ? "" : "[]");
}

Value make_regtype(Call call, Oid oid) { return make_oid_alias(oid, find_type_name(call, oid)); }

Result<Oid> parse_type_name(Call call) {
  ASSIGN_OR_RETURN(const TypeSyntax syntax,
                   parse_name(call.get_text(0), &TokenCursor::consume_type_syntax));
  const UserType* type = names_user_type(syntax)
                             ? call.objects->find_user_type(TableName{syntax.schema, syntax.name})
                             : nullptr;
  if (type != nullptr) return type->oid + (syntax.is_array ? 1 : 0);
  return resolve_type(syntax).transform(get_type_oid);
}

Value check_type_visibility(Call call) {
  if (const UserType* type = call.objects->find_user_type(call.get_oid(0)))
    return make_boolean(is_visible_type(call, *type));
  return find_type_by_oid(call.get_oid(0)) ? make_boolean(true) : Value();
}

Value cast_to_regtype(Call call) {
  if (const std::optional<Oid> oid = find_oid_argument(call)) return make_regtype(call, *oid);
  return make_regtype(call, get_or_throw(parse_type_name(call)));
}

Value find_regtype(Call call) {
  const Result<Oid> oid = parse_type_name(call);
  return oid ? make_regtype(call, *oid) : Value();
}

Value cast_to_regnamespace(Call call) {
  std::optional<Oid> oid = find_oid_argument(call);
  if (!oid) {
    const std::string name =
        get_or_throw(parse_name(call.get_text(0), &TokenCursor::consume_label));
    if (!call.objects->schemas.contains(name))
      throw_error(ErrorCode::kInvalidSchemaName, "schema \"{}\" does not exist", name);
    oid = call.objects->schemas.at(name);
  }
  const std::string_view name = call.objects->find_schema_name(*oid);
  return make_oid_alias(*oid, name.empty() ? "" : quote_identifier(name));
}

Value cast_to_regproc(Call call) {
  const std::optional<Oid> number = find_oid_argument(call);
  const Oid oid =
      number ? *number : find_function_oid(absl::StripPrefix(call.get_text(0), "pg_catalog."));
  if (number != 0 && find_function_name(oid).empty()) {
    throw_error(ErrorCode::kFeatureNotSupported,
                "regproc is supported only for the I/O functions of types");
  }
  return make_oid_alias(oid, find_function_name(oid));
}

Value find_regproc(Call call) {
  const auto name = parse_relation_name(call.get_text(0));
  const bool exists =
      name &&
      (find_function_oid(name->name) != 0 || !dialect::find_builtin_functions(name->name).empty() ||
       std::ranges::contains(get_session_functions(), name->name, &FunctionSignature::name));
  return exists ? cast_to_regproc(call) : Value();
}

Value format_type(Call call) {
  if (is_null(call.arguments[0])) return Null();
  const std::optional<DataType> type = find_type_by_oid(call.get_oid(0));
  if (call.objects->find_user_type(call.get_oid(0)) != nullptr)
    return find_type_name(call, call.get_oid(0));
  if (!type) return call.get_oid(0) == 0 ? "-" : "???";
  if (is_null(call.arguments[1])) return format_as(*type);
  const auto modifier = static_cast<std::int32_t>(call.get_integer(1));
  // `character` would mean `character(1)`.
  if (type->id == TypeId::kBpchar && modifier < 0) return type->is_array ? "bpchar[]" : "bpchar";
  const DataType modified = apply_type_modifier(*type, modifier);
  if (modifier < 0 || get_type_modifier(modified) == modifier) return format_as(modified);
  throw_error(ErrorCode::kFeatureNotSupported, "modifier {} of type {} is not supported", modifier,
              *type);
}

std::string format_key(const CatalogRelation& index) {
  const auto names = index.columns | std::views::transform(&ColumnDefinition::name) |
                     std::views::transform(quote_identifier);
  std::string key =
      fmt::format("({})", fmt::join(names | std::views::take(index.key_column_count), ", "));
  if (index.key_column_count == index.columns.size()) return key;
  return fmt::format("{} INCLUDE ({})", key,
                     fmt::join(names | std::views::drop(index.key_column_count), ", "));
}

/// The optional arguments are a column number, or 0, and whether to omit a visible schema.
Value get_index_definition(Call call) {
  const auto index = resolve_relation(call);
  if (!index || index->kind != RelationKind::kIndex) return Null();
  const bool has_options = call.arguments.size() > 1;
  if (const std::int64_t number = has_options ? call.get_integer(1) : 0; number != 0) {
    return number > 0 && number <= std::ssize(index->columns)
               ? quote_identifier(index->columns[number - 1].name)
               : "";
  }
  const CatalogRelation table = call.objects->describe_relation(index->table).value();
  const std::string table_name = has_options && call.get_integer(2) != 0
                                     ? call.objects->format_name(table)
                                     : quote_qualified_name(table.name);
  return fmt::format("CREATE {}INDEX {} ON {}{} USING btree {}", index->is_unique ? "UNIQUE " : "",
                     quote_identifier(index->name.name), table.has_partitions ? "ONLY " : "",
                     table_name, format_key(*index));
}

/// The optional argument selects a layout in PostgreSQL. A view keeps that of its statement.
Value get_view_definition(Call call) {
  const auto relation = resolve_relation(call);
  if (!relation || !relation->definition || !relation->definition->view) return Null();
  const ViewDefinition& view = *relation->definition->view;
  std::vector<SourceRelation> sources;
  for (const ViewSource& source : view.sources) {
    const CatalogRelation* table = call.objects->find_relation(source.table);
    if (table == nullptr) return Null();
    sources.push_back({call.objects->format_name(*table), table->definition});
  }
  const std::string query = add_former_column_aliases(format_view_query(view, sources));
  const auto names = std::ranges::to<std::vector>(relation->columns |
                                                  std::views::transform(&ColumnDefinition::name));
  if (names == view.output_names) return fmt::format(" {};", query);
  return fmt::format(" SELECT {0} FROM ({1}) renamed({0});", format_name_list(names), query);
}

Value get_partition_key(Call call) {
  const auto relation = resolve_relation(call);
  const TableDefinition* table = relation ? relation->definition.get() : nullptr;
  if (table == nullptr || table->partition_method == PartitionMethod::kNone) return Null();
  return fmt::format("{} ({})",
                     table->partition_method == PartitionMethod::kRange ? "RANGE" : "LIST",
                     quote_identifier(table->get_column(table->partition_column).name));
}

Value get_partition_condition(Call call) {
  const auto partition = call.objects->partitions->find_relation(call.get_oid(0));
  if (!partition || !partition->is_table()) return Null();
  const TableDefinition& parent = *partition->get_source().definition;
  return "(" +
         format_check(parent, {"", partition->format_condition(), {parent.partition_column}}) + ")";
}

Value list_ancestors(Call call) {
  auto relation = resolve_relation(call);
  std::vector<ArrayElement> ancestors;
  if (relation && (relation->parent != 0 || !is_null(get_partition_key(call)))) {
    for (; relation; relation = call.objects->describe_relation(relation->parent))
      ancestors.emplace_back(std::get<std::string>(make_regclass(call, *relation)));
  }
  return join_array_text(ancestors);
}

Value check_table_visibility(Call call) {
  const auto relation = resolve_relation(call);
  return relation ? make_boolean(call.objects->is_visible(*relation)) : Value();
}

Value find_user_name(Call call) {
  const std::string_view name = call.objects->find_user_name(call.get_oid(0));
  return name.empty() ? fmt::format("unknown (OID={})", call.get_oid(0)) : std::string(name);
}

/// Indexes are stored within the blocks of their table, so they have no size of their own.
Value get_table_size(Call call) {
  const auto table = resolve_relation(call);
  return table && table->definition
             ? Value(static_cast<std::int64_t>(call.summaries->get_summary(*table).byte_count))
             : Value();
}

Value get_database_size(Call call) {
  const auto* name = std::get_if<std::string>(call.arguments.data());
  if (name != nullptr && *name != call.context.authorization->identity.database)
    throw_error(ErrorCode::kInvalidCatalogName, "database \"{}\" does not exist", *name);
  if (name == nullptr && call.get_oid(0) != kDatabaseOid)
    throw_error(ErrorCode::kUndefinedObject, "database with OID {} does not exist",
                call.get_oid(0));
  std::uint64_t byte_count = 0;
  for (const auto& table : call.summaries->tables) byte_count += table->byte_count;
  return static_cast<std::int64_t>(byte_count);
}

Value format_size(Call call) {
  constexpr std::int64_t kLimit = 10 * 1024;
  constexpr std::array kUnits = {"kB", "MB", "GB", "TB", "PB"};
  const std::int64_t size = call.get_integer(0);
  if (size > -kLimit && size < kLimit) return fmt::format("{} bytes", size);
  // One more bit is kept for rounding.
  std::int64_t halves = size / 512;
  const auto* unit = kUnits.begin();
  for (; std::abs(halves) >= 2 * kLimit - 1 && unit + 1 != kUnits.end(); ++unit) halves /= 1024;
  return fmt::format("{} {}", (halves + (size < 0 ? -1 : 1)) / 2, *unit);
}

/// Expressions are stored as SQL text, in which the name of each sequence has its schema.
Value format_expression(Call call) {
  return replace_sequence_names(call.get_text(0), [&](const std::string& text) {
    const Result<TableName> name = parse_relation_name(text);
    const CatalogRelation* sequence = name ? call.objects->find_relation(*name) : nullptr;
    return sequence != nullptr ? call.objects->format_name(*sequence) : text;
  });
}

Value find_owned_sequence(Call call) {
  const auto table = resolve_relation(call);
  if (!table) return Null();
  const auto column = std::ranges::find(table->columns, call.get_text(1), &ColumnDefinition::name);
  if (column == table->columns.end()) {
    throw_error(ErrorCode::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                call.get_text(1), table->name.name);
  }
  for (const auto& [name, relation] : call.objects->relations) {
    if (relation.kind == RelationKind::kSequence && relation.table == table->oid &&
        relation.definition->sequence->owning_column == column->id)
      return quote_qualified_name(name);
  }
  return Null();
}

Value get_null(Call) { return Null(); }

}  // namespace

std::optional<CatalogRelation> resolve_relation(Call call, std::size_t index) {
  const auto* text = std::get_if<std::string>(&call.arguments[index]);
  Oid oid = text == nullptr ? call.get_oid(index) : 0;
  if (text == nullptr || absl::SimpleAtoi(*text, &oid)) return call.objects->describe_relation(oid);
  const TableName name = get_or_throw(parse_relation_name(*text));
  std::optional<CatalogRelation> relation = call.objects->describe_relation(name);
  if (!relation) throw_error(make_undefined_table_error(name).error());
  return relation;
}

std::vector<SessionFunction> declare_catalog_functions() {
  return {
      {"regclass(text) regclass", cast_to_regclass},
      {"regclass(oid) regclass", cast_to_regclass},
      {"to_regclass(text) regclass", find_regclass},
      {"regtype(text) regtype", cast_to_regtype},
      {"regtype(oid) regtype", cast_to_regtype},
      {"to_regtype(text) regtype", find_regtype},
      {"regnamespace(text) regnamespace", cast_to_regnamespace},
      {"regnamespace(oid) regnamespace", cast_to_regnamespace},
      {"regproc(text) regproc", cast_to_regproc},
      {"regproc(oid) regproc", cast_to_regproc},
      {"to_regproc(text) regproc", find_regproc},
      {"format_type(oid, int4) text", format_type, /*is_strict=*/false},
      {"pg_get_expr(text, oid) text", format_expression},
      {"pg_get_expr(text, oid, bool) text", format_expression},
      {"pg_get_indexdef(oid) text", get_index_definition},
      {"pg_get_indexdef(oid, int4, bool) text", get_index_definition},
      {"pg_get_viewdef(oid) text", get_view_definition},
      {"pg_get_viewdef(oid, bool) text", get_view_definition},
      {"pg_get_viewdef(oid, int4) text", get_view_definition},
      {"pg_get_viewdef(text) text", get_view_definition},
      {"pg_get_viewdef(text, bool) text", get_view_definition},
      {"pg_get_partkeydef(oid) text", get_partition_key},
      {"pg_get_partition_constraintdef(oid) text", get_partition_condition},
      {"pg_partition_ancestors(oid) regclass[]", list_ancestors},
      {"pg_get_userbyid(oid) name", find_user_name},
      {"pg_table_is_visible(oid) bool", check_table_visibility},
      {"pg_type_is_visible(oid) bool", check_type_visibility},
      {"pg_collation_is_visible(oid) bool",
       [](Call call) {
         const Oid oid = call.get_oid(0);
         return oid == kDefaultCollationOid || oid == kCCollationOid ? make_boolean(true) : Value();
       }},
      {"pg_relation_size(oid) int8", get_table_size},
      {"pg_relation_size(text) int8", get_table_size},
      {"pg_table_size(oid) int8", get_table_size},
      {"pg_table_size(text) int8", get_table_size},
      {"pg_total_relation_size(oid) int8", get_table_size},
      {"pg_total_relation_size(text) int8", get_table_size},
      {"pg_indexes_size(oid) int8", get_null},
      {"pg_database_size(name) int8", get_database_size},
      {"pg_database_size(oid) int8", get_database_size},
      {"pg_size_pretty(int8) text", format_size},
      {"pg_encoding_to_char(int4) name",
       [](Call call) -> Value {
         constexpr std::int64_t kUtf8 = 6;
         if (call.get_integer(0) == kUtf8) return "UTF8";
         throw_error(ErrorCode::kFeatureNotSupported, "encoding {} is not supported",
                     call.get_integer(0));
       }},
      {"pg_get_serial_sequence(text, text) text", find_owned_sequence},
      // Comments on roles, statistics objects and publications cannot be created.
      {"shobj_description(oid, name) text", get_null},

      {"pg_get_triggerdef(oid, bool) text", get_null},
      {"pg_get_statisticsobjdef_columns(oid) text", get_null},
      {"pg_relation_is_publishable(oid) bool", [](Call) { return make_boolean(false); }},
  };
}

}  // namespace fenceline
