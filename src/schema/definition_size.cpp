#include "schema/definition_size.h"

namespace fenceline {
namespace {

constexpr std::size_t kMinLargeTypeSize = 128 << 10;

/// Each `add` function counts what its argument holds outside its own `sizeof`.
struct SizeCounter {
  template <typename... Members>
  void add_all(const Members&... members) {
    (add(members), ...);
  }

  void add(const std::string& text) { size += text.size(); }
  void add(const std::ranges::range auto& items) {
    for (const auto& item : items) {
      size += sizeof(item);
      if constexpr (!std::is_trivially_copyable_v<std::remove_cvref_t<decltype(item)>>) add(item);
    }
  }
  template <typename T>
  void add(const std::optional<T>& value) {
    if (value) add(*value);
  }
  void add(const UserType* type) {
    if (type == nullptr) return;
    SizeCounter counter{.size = sizeof(*type)};
    counter.add_all(type->labels, type->base, type->checks);
    if (counter.size >= min_type_size) size += counter.size;
  }
  void add(const ColumnDefinition& column) {
    add_all(column.name, column.default_expression, column.not_null_name, column.comment,
            column.generation_expression, column.generation_columns, column.type.enum_type,
            column.domain, column.default_partitions);
    if (const auto* bytes = std::get_if<std::string>(&column.initial_value)) add(*bytes);
  }
  void add(const KeyComments& comments) { add_all(comments.index, comments.constraint); }
  void add(const IndexDefinition& index) {
    add_all(index.name, index.columns, index.comments, index.included_columns);
  }
  void add(const CheckDefinition& check) {
    add_all(check.name, check.expression, check.columns, check.comment);
  }
  void add(const ForeignKeyDefinition& key) {
    add_all(key.name, key.columns, key.referenced_columns, key.comment);
  }
  void add(const ViewSource& source) {
    add_all(source.alias, source.columns, source.read_columns, source.primary_key);
  }
  void add(const ViewDefinition& view) {
    add_all(view.query, view.sources, view.output_names, view.types);
  }

  std::size_t count_definition(const TableDefinition& table) {
    add_all(table.columns, table.primary_key, table.indexes, table.grants, table.checks,
            table.owned_sequences, table.comment, table.primary_key_comments,
            table.listed_partition_tables, table.user_type, table.view, table.foreign_keys);
    return sizeof(table) + size;
  }

  /// Smaller user types do not count.
  std::size_t min_type_size = 0;
  std::size_t size = 0;
};

}  // namespace

std::size_t get_memory_size(const TableDefinition& definition) {
  if (!definition.user_type)
    return SizeCounter{.min_type_size = kMinLargeTypeSize}.count_definition(definition);
  // An interned type also has its serialized form as its key.
  return 2 * get_expanded_size(definition);
}

std::size_t get_expanded_size(const TableDefinition& definition) {
  return SizeCounter().count_definition(definition);
}

std::size_t get_expanded_size(const UserType& type) {
  SizeCounter counter;
  counter.add(&type);
  return counter.size;
}

}  // namespace fenceline
