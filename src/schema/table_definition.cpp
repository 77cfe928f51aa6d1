#include "schema/table_definition.h"

#include <absl/base/no_destructor.h>

#include <algorithm>
#include <mutex>
#include <ranges>
#include <unordered_map>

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

void encode_user_type(const UserType& type, proto::UserType& message);
Result<UserTypePointer> decode_user_type(const proto::UserType& message);

void encode_column(const ColumnDefinition& column, proto::ColumnDefinition& message) {
  message.set_id(column.id.value);
  message.set_name(column.name);
  message.set_type_oid(get_type_oid(column.type));
  message.set_precision(column.type.precision);
  message.set_scale(column.type.scale);
  message.set_max_length(column.type.max_length);
  message.set_is_nullable(column.is_nullable);
  message.set_default_expression(column.default_expression);
  message.set_identity(std::to_underlying(column.identity));
  message.set_not_null_name(column.not_null_name);
  message.set_comment(column.comment);
  if (column.type.enum_type) encode_user_type(*column.type.enum_type, *message.mutable_enum_type());
  if (column.domain) encode_user_type(*column.domain, *message.mutable_domain());
  message.set_generation_expression(column.generation_expression);
  encode_column_ids(column.generation_columns, *message.mutable_generation_column_ids());
  message.set_rewrite_id(column.rewrite_id);
  for (const std::string& name : column.default_partitions) message.add_default_partitions(name);
  if (!is_null(column.initial_value)) {
    encode_value(column.initial_value, *message.mutable_initial_value());
  }
}

/// A column of a view can have any type of a result.
Result<ColumnDefinition> decode_column(const proto::ColumnDefinition& message,
                                       bool is_in_view = false) {
  DataType type = find_type_by_oid(message.type_oid()).value_or(DataType());
  if (message.has_enum_type()) {
    type = {.id = TypeId::kEnum, .is_array = message.type_oid() != message.enum_type().oid()};
    ASSIGN_OR_RETURN(type.enum_type, decode_user_type(message.enum_type()));
  }
  UserTypePointer domain;
  if (message.domain().has_base()) {
    ASSIGN_OR_RETURN(domain, decode_user_type(message.domain()));
  }
  type.precision = static_cast<std::uint8_t>(message.precision());
  type.scale = static_cast<std::uint8_t>(message.scale());
  type.max_length = message.max_length();
  Value initial_value = decode_value(message.initial_value());
  if (!(is_in_view || is_column_type(type)) ||
      message.identity() > std::to_underlying(IdentityKind::kByDefault) ||
      (!is_null(initial_value) &&
       initial_value.index() != std::to_underlying(type.get_physical_type()))) {
    return make_error(ErrorCode::kCorruptData,
                      "column \"{}\" has an invalid type, identity or initial value: type_oid={}",
                      message.name(), message.type_oid());
  }
  return ColumnDefinition{
      ColumnId{message.id()},
      message.name(),
      type,
      message.is_nullable(),
      message.default_expression(),
      std::move(initial_value),
      static_cast<IdentityKind>(message.identity()),
      message.not_null_name(),
      message.comment(),
      domain,
      message.generation_expression(),
      {},
      message.rewrite_id(),
      {message.default_partitions().begin(), message.default_partitions().end()}};
}

void encode_check(const CheckDefinition& check, proto::CheckDefinition& message) {
  message.set_name(check.name);
  message.set_expression(check.expression);
  encode_column_ids(check.columns, *message.mutable_column_ids());
  message.set_is_validated(check.is_validated);
  message.set_comment(check.comment);
}

void encode_user_type(const UserType& type, proto::UserType& message) {
  message.set_oid(type.oid);
  message.set_schema(type.name.schema);
  message.set_name(type.name.name);
  for (const std::string& label : type.labels) message.add_labels(label);
  if (type.base) encode_column(*type.base, *message.mutable_base());
  for (const CheckDefinition& check : type.checks) encode_check(check, *message.add_checks());
}

struct InternedTypes {
  std::mutex mutex;
  /// By `make_intern_key`.
  std::unordered_map<std::string, UserType> types;
};

InternedTypes& get_interned_types() {
  static absl::NoDestructor<InternedTypes> interned;
  return *interned;
}

std::string make_intern_key(const UserType& type) {
  proto::UserType message;
  encode_user_type(type, message);
  return message.SerializeAsString();
}

Result<UserTypePointer> decode_user_type(const proto::UserType& message) {
  UserType type{message.oid(),
                {message.schema(), message.name()},
                {message.labels().begin(), message.labels().end()}};
  if (message.has_base()) {
    ASSIGN_OR_RETURN(type.base, decode_column(message.base()));
  }
  for (const proto::CheckDefinition& check : message.checks())
    type.checks.push_back({check.name(), check.expression()});
  return intern_user_type(std::move(type));
}

void encode_foreign_key(const ForeignKeyDefinition& key, proto::ForeignKeyDefinition& message) {
  message.set_name(key.name);
  for (const ColumnId id : key.columns) message.add_column_ids(id.value);
  message.set_referenced_table_id(key.referenced_table.value);
  for (const ColumnId id : key.referenced_columns) message.add_referenced_column_ids(id.value);
  message.set_update_action(std::to_underlying(key.update_action));
  message.set_delete_action(std::to_underlying(key.delete_action));
  message.set_is_match_full(key.is_match_full);
  message.set_is_deferrable(key.is_deferrable);
  message.set_is_initially_deferred(key.is_initially_deferred);
  message.set_is_enforced(key.is_enforced);
  message.set_is_validated(key.is_validated);
  message.set_comment(key.comment);
}

Result<ReferentialAction> decode_action(std::uint32_t code) {
  using enum ReferentialAction;
  for (const ReferentialAction action : {kNoAction, kRestrict, kCascade, kSetNull, kSetDefault}) {
    if (static_cast<std::uint32_t>(action) == code) return action;
  }
  return make_error(ErrorCode::kCorruptData, "foreign key has the unknown action={}", code);
}

Result<ForeignKeyDefinition> decode_foreign_key(const proto::ForeignKeyDefinition& message,
                                                const TableDefinition& definition) {
  if (message.column_ids().empty() ||
      message.column_ids_size() != message.referenced_column_ids_size()) {
    return make_error(ErrorCode::kCorruptData,
                      "foreign key has column_count={} and referenced_column_count={}",
                      message.column_ids_size(), message.referenced_column_ids_size());
  }
  ForeignKeyDefinition key{.name = message.name(),
                           .referenced_table = {message.referenced_table_id()},
                           .is_match_full = message.is_match_full(),
                           .is_deferrable = message.is_deferrable(),
                           .is_initially_deferred = message.is_initially_deferred(),
                           .is_enforced = message.is_enforced(),
                           .is_validated = message.is_validated(),
                           .comment = message.comment()};
  ASSIGN_OR_RETURN(key.columns, decode_column_ids(message.column_ids(), definition));
  for (const std::uint32_t id : message.referenced_column_ids())
    key.referenced_columns.push_back({id});
  ASSIGN_OR_RETURN(key.update_action, decode_action(message.update_action()));
  ASSIGN_OR_RETURN(key.delete_action, decode_action(message.delete_action()));
  return key;
}

void encode_sequence(const SequenceDefinition& sequence, proto::SequenceDefinition& message) {
  message.set_type_oid(std::to_underlying(sequence.type));
  message.set_start(sequence.start);
  message.set_increment(sequence.increment);
  message.set_minimum(sequence.minimum);
  message.set_maximum(sequence.maximum);
  message.set_cache_size(sequence.cache_size);
  message.set_is_cyclic(sequence.is_cyclic);
  message.set_counter_id(sequence.counter_id);
  message.set_first_value(sequence.first_value);
  message.set_is_identity(sequence.is_identity);
  message.set_original_id(sequence.original_id.value);
  message.set_owning_table_id(sequence.owning_table.value);
  message.set_owning_column_id(sequence.owning_column.value);
}

Result<SequenceDefinition> decode_sequence(const proto::SequenceDefinition& message) {
  const DataType type = find_type_by_oid(message.type_oid()).value_or(DataType());
  if (!is_integer_type(type.id) || message.increment() == 0 ||
      message.minimum() >= message.maximum()) {
    return make_error(ErrorCode::kCorruptData,
                      "sequence has type_oid={}, increment={}, minimum={} and maximum={}",
                      message.type_oid(), message.increment(), message.minimum(),
                      message.maximum());
  }
  return SequenceDefinition{type.id,
                            message.start(),
                            message.increment(),
                            message.minimum(),
                            message.maximum(),
                            message.cache_size(),
                            message.is_cyclic(),
                            message.counter_id(),
                            message.first_value(),
                            TableId{message.owning_table_id()},
                            ColumnId{message.owning_column_id()},
                            message.is_identity(),
                            TableId{message.original_id()}};
}

void encode_view(const ViewDefinition& view, proto::ViewDefinition& message) {
  message.set_query(view.query);
  for (const ViewSource& source : view.sources) {
    proto::ViewSource& encoded = *message.add_sources();
    encoded.set_table_id(source.table.value);
    encoded.set_alias(source.alias);
    for (const ColumnDefinition& column : source.columns)
      encode_column(column, *encoded.add_columns());
    encode_column_ids(source.read_columns, *encoded.mutable_read_column_ids());
    encode_column_ids(source.primary_key, *encoded.mutable_primary_key());
  }
  for (const std::string& name : view.output_names) message.add_output_names(name);
  message.set_is_security_invoker(view.is_security_invoker);
  for (const TableId type : view.types) message.add_type_ids(type.value);
}

Result<ViewDefinition> decode_view(const proto::ViewDefinition& message) {
  ViewDefinition view{message.query(),
                      {},
                      {message.output_names().begin(), message.output_names().end()},
                      message.is_security_invoker()};
  for (const proto::ViewSource& encoded : message.sources()) {
    ViewSource& source = view.sources.emplace_back(TableId{encoded.table_id()}, encoded.alias());
    for (const proto::ColumnDefinition& column : encoded.columns()) {
      ASSIGN_OR_RETURN(source.columns.emplace_back(), decode_column(column, true));
    }
    for (const std::uint32_t id : encoded.read_column_ids()) source.read_columns.push_back({id});
    for (const std::uint32_t id : encoded.primary_key()) source.primary_key.push_back({id});
  }
  for (const std::uint64_t id : message.type_ids()) view.types.push_back({id});
  return view;
}

}  // namespace

std::string_view ColumnDefinition::get_default(std::string_view partition_name) const {
  if (default_partitions.empty() || std::ranges::contains(default_partitions, partition_name))
    return default_expression;
  return domain != nullptr ? std::string_view(domain->base->default_expression) : "";
}

void ColumnDefinition::select_default(std::string_view partition_name) {
  if (default_partitions.empty()) return;
  default_expression = std::string(get_default(partition_name));
  default_partitions.clear();
}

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

bool TableDefinition::has_unique_index() const {
  return std::ranges::any_of(indexes, &IndexDefinition::is_unique);
}

std::vector<std::string> TableDefinition::get_column_names(const std::vector<ColumnId>& ids) const {
  std::vector<std::string> names;
  for (const ColumnId id : ids) names.push_back(get_column(id).name);
  return names;
}

UserTypePointer intern_user_type(UserType type) {
  std::string key = make_intern_key(type);
  InternedTypes& interned = get_interned_types();
  const std::scoped_lock lock(interned.mutex);
  const auto [entry, is_new] = interned.types.try_emplace(std::move(key), std::move(type));
  if (is_new) entry->second.reference_count.value = 0;
  return &entry->second;
}

void UserTypePointer::add_reference(const UserType& type) noexcept {
  type.reference_count.value.fetch_add(1, std::memory_order_relaxed);
}

void UserTypePointer::remove_reference(const UserType& type) noexcept {
  std::atomic<std::size_t>& count = type.reference_count.value;
  for (std::size_t expected = count; expected > 1;) {
    if (count.compare_exchange_weak(expected, expected - 1)) return;
  }
  // The last reference ends under the mutex, because `intern_user_type` can add another.
  InternedTypes& interned = get_interned_types();
  // It is destroyed without the mutex, because a domain refers to other types.
  decltype(interned.types)::node_type entry;
  const std::scoped_lock lock(interned.mutex);
  if (--count == 0) entry = interned.types.extract(make_intern_key(type));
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
    encode_column_ids(index.included_columns, *index_message.mutable_included_column_ids());
    index_message.set_kind(std::to_underlying(index.kind));
    index_message.set_index_comment(index.comments.index);
    index_message.set_constraint_comment(index.comments.constraint);
  }
  for (const CheckDefinition& check : definition.checks) encode_check(check, *message.add_checks());
  for (const ForeignKeyDefinition& key : definition.foreign_keys)
    encode_foreign_key(key, *message.add_foreign_keys());
  if (definition.view) encode_view(*definition.view, *message.mutable_view());
  if (definition.user_type) encode_user_type(*definition.user_type, *message.mutable_user_type());
  message.set_has_default_partition(definition.has_default_partition);
  if (definition.sequence) encode_sequence(*definition.sequence, *message.mutable_sequence());
  for (const TableId id : definition.owned_sequences) message.add_owned_sequence_ids(id.value);
  message.set_has_partition_tables(definition.has_partition_tables);
  for (const std::string& name : definition.listed_partition_tables)
    message.add_listed_partition_tables(name);
  message.set_comment(definition.comment);
  message.set_primary_key_index_comment(definition.primary_key_comments.index);
  message.set_primary_key_constraint_comment(definition.primary_key_comments.constraint);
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
    ASSIGN_OR_RETURN(definition.columns.emplace_back(), decode_column(column, message.has_view()));
  }
  for (auto&& [column, encoded] : std::views::zip(definition.columns, message.columns())) {
    ASSIGN_OR_RETURN(column.generation_columns,
                     decode_column_ids(encoded.generation_column_ids(), definition));
  }
  if (message.has_view()) {
    ASSIGN_OR_RETURN(definition.view, decode_view(message.view()));
  }
  if (message.has_user_type()) {
    ASSIGN_OR_RETURN(definition.user_type, decode_user_type(message.user_type()));
  }
  definition.has_default_partition = message.has_default_partition();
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
    if (index.kind() > std::to_underlying(IndexKind::kUniqueConstraint)) {
      return make_error(ErrorCode::kCorruptData, "index \"{}\" has unknown kind={}", index.name(),
                        index.kind());
    }
    if (columns.empty()) continue;
    definition.indexes.push_back({index.name(),
                                  std::move(columns),
                                  static_cast<IndexKind>(index.kind()),
                                  {index.index_comment(), index.constraint_comment()}});
    ASSIGN_OR_RETURN(definition.indexes.back().included_columns,
                     decode_column_ids(index.included_column_ids(), definition));
  }
  for (const proto::CheckDefinition& check : message.checks()) {
    ASSIGN_OR_RETURN(auto columns, decode_column_ids(check.column_ids(), definition));
    definition.checks.push_back({check.name(), check.expression(), std::move(columns),
                                 check.is_validated(), check.comment()});
  }
  for (const proto::ForeignKeyDefinition& key : message.foreign_keys()) {
    ASSIGN_OR_RETURN(definition.foreign_keys.emplace_back(), decode_foreign_key(key, definition));
  }
  if (message.has_sequence()) {
    ASSIGN_OR_RETURN(definition.sequence, decode_sequence(message.sequence()));
  }
  for (const std::uint64_t id : message.owned_sequence_ids())
    definition.owned_sequences.push_back({id});
  definition.has_partition_tables = message.has_partition_tables();
  for (const auto& name : message.listed_partition_tables())
    definition.listed_partition_tables.emplace(name);
  definition.comment = message.comment();
  definition.primary_key_comments = {message.primary_key_index_comment(),
                                     message.primary_key_constraint_comment()};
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
