#include "schema/table_definition.h"

#include <algorithm>

#include "common/assertion.h"
#include "schema/table_definition.pb.h"

namespace fenceline {
namespace {

using ColumnIdList = google::protobuf::RepeatedField<std::uint32_t>;

void encode_column_ids(const std::vector<ColumnId>& ids, ColumnIdList& list) {
  for (const ColumnId id : ids) list.Add(id.value);
}

Result<ColumnId> decode_column_id(std::uint32_t value, const TableDefinition& definition) {
  if (!std::ranges::contains(definition.columns, ColumnId{value}, &ColumnDefinition::id)) {
    return make_error(ErrorCode::kCorruptData, "table definition lacks column_id={}", value);
  }
  return ColumnId{value};
}

Result<std::vector<ColumnId>> decode_column_ids(const ColumnIdList& list,
                                                const TableDefinition& definition) {
  std::vector<ColumnId> ids;
  for (const std::uint32_t value : list) {
    ASSIGN_OR_RETURN(ids.emplace_back(), decode_column_id(value, definition));
  }
  return ids;
}

void encode_column(const ColumnDefinition& column, proto::ColumnDefinition& message) {
  message.set_id(column.id.value);
  message.set_name(column.name);
  message.set_type_oid(get_type_oid(column.type));
  message.set_precision(column.type.precision);
  message.set_scale(column.type.scale);
  message.set_max_length(column.type.max_length);
  message.set_is_nullable(column.is_nullable);
  message.set_default_expression(column.default_expression);
  if (!is_null(column.initial_value)) {
    encode_value(column.initial_value, *message.mutable_initial_value());
  }
}

Result<ColumnDefinition> decode_column(const proto::ColumnDefinition& message) {
  DataType type = find_type_by_oid(message.type_oid()).value_or(DataType());
  type.precision = static_cast<std::uint8_t>(message.precision());
  type.scale = static_cast<std::uint8_t>(message.scale());
  type.max_length = message.max_length();
  Value initial_value = decode_value(message.initial_value());
  if (!is_column_type(type) ||
      (!is_null(initial_value) &&
       initial_value.index() != std::to_underlying(type.get_physical_type()))) {
    return make_error(ErrorCode::kCorruptData,
                      "column \"{}\" has an invalid type or initial value: type_oid={}",
                      message.name(), message.type_oid());
  }
  return ColumnDefinition{
      ColumnId{message.id()},       message.name(),          type, message.is_nullable(),
      message.default_expression(), std::move(initial_value)};
}

}  // namespace

std::optional<std::size_t> TableDefinition::find_column_index(std::string_view name) const {
  const auto column = std::ranges::find(columns, name, &ColumnDefinition::name);
  if (column == columns.end()) return std::nullopt;
  return column - columns.begin();
}

std::size_t TableDefinition::get_column_index(ColumnId id) const {
  // IDs equal positions until a column is dropped.
  if (id.value - 1 < columns.size() && columns[id.value - 1].id == id) return id.value - 1;
  const auto column = std::ranges::find(columns, id, &ColumnDefinition::id);
  FENCELINE_ASSERT(column != columns.end());
  return static_cast<std::size_t>(column - columns.begin());
}

std::set<ColumnId> TableDefinition::get_indexed_columns() const {
  std::set<ColumnId> ids;
  for (const IndexDefinition& index : indexes) ids.insert(index.columns.front());
  return ids;
}

void encode_definition(const TableDefinition& definition, proto::TableDefinition& message) {
  for (const ColumnDefinition& column : definition.columns) {
    encode_column(column, *message.add_columns());
  }
  message.set_next_column_id(definition.next_column_id.value);
  encode_column_ids(definition.primary_key, *message.mutable_primary_key());
  message.set_primary_key_name(definition.primary_key_name);
  message.set_partition_method(std::to_underlying(definition.partition_method));
  message.set_partition_column_id(definition.partition_column.value);
  for (const IndexDefinition& index : definition.indexes) {
    proto::IndexDefinition& index_message = *message.add_indexes();
    index_message.set_name(index.name);
    encode_column_ids(index.columns, *index_message.mutable_column_ids());
  }
  message.set_owner(definition.owner.value);
  for (const Grant& grant : definition.grants) {
    proto::Grant& grant_message = *message.add_grants();
    grant_message.set_grantee(grant.grantee.value);
    grant_message.set_privileges(grant.privileges);
  }
}

Result<TableDefinition> decode_definition(const proto::TableDefinition& message) {
  TableDefinition definition;
  definition.columns.reserve(static_cast<std::size_t>(message.columns_size()));
  for (const proto::ColumnDefinition& column : message.columns()) {
    ASSIGN_OR_RETURN(definition.columns.emplace_back(), decode_column(column));
  }
  definition.next_column_id = {message.next_column_id()};
  ASSIGN_OR_RETURN(definition.primary_key, decode_column_ids(message.primary_key(), definition));
  definition.primary_key_name = message.primary_key_name();
  if (message.partition_method() > std::to_underlying(PartitionMethod::kList)) {
    return make_error(ErrorCode::kCorruptData, "table definition has unknown partition_method={}",
                      message.partition_method());
  }
  definition.partition_method = static_cast<PartitionMethod>(message.partition_method());
  if (definition.partition_method != PartitionMethod::kNone) {
    ASSIGN_OR_RETURN(definition.partition_column,
                     decode_column_id(message.partition_column_id(), definition));
  }
  for (const proto::IndexDefinition& index : message.indexes()) {
    ASSIGN_OR_RETURN(auto columns, decode_column_ids(index.column_ids(), definition));
    if (!columns.empty()) definition.indexes.push_back({index.name(), std::move(columns)});
  }
  definition.owner = {message.owner()};
  for (const proto::Grant& grant : message.grants()) {
    definition.grants.push_back(
        {UserId{grant.grantee()}, static_cast<std::uint8_t>(grant.privileges())});
  }
  return definition;
}

void encode_value(const Value& value, proto::Value& message) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) {
    message.set_integer(*integer);
  } else if (const auto* wide = std::get_if<Int128>(&value)) {
    message.mutable_wide_integer()->set_high(static_cast<std::int64_t>(*wide >> 64));
    message.mutable_wide_integer()->set_low(static_cast<std::uint64_t>(*wide));
  } else if (const auto* real = std::get_if<double>(&value)) {
    message.set_real(*real);
  } else if (const auto* bytes = std::get_if<std::string>(&value)) {
    message.set_bytes_value(*bytes);
  }
}

Value decode_value(const proto::Value& message) {
  switch (message.content_case()) {
    case proto::Value::kInteger:
      return std::int64_t{message.integer()};
    case proto::Value::kWideInteger:
      return Int128{message.wide_integer().high()} << 64 | message.wide_integer().low();
    case proto::Value::kReal:
      return message.real();
    case proto::Value::kBytesValue:
      return message.bytes_value();
    default:
      return Null();
  }
}

}  // namespace fenceline
