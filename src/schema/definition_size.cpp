#include "schema/definition_size.h"

namespace fenceline {
namespace {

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
    if (type == nullptr || !counts_user_types) return;
    size += sizeof(*type);
    add_all(type->labels, type->base, type->checks);
  }
  void add(const ColumnDefinition& column) {
    add_all(column.name, column.default_expression, column.not_null_name, column.comment,
            column.generation_expression, column.generation_columns, column.type.enum_type,
            column.domain);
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

  bool counts_user_types = false;
  std::size_t size = 0;
};

}  // namespace

std::size_t get_memory_size(const TableDefinition& definition) {
  return SizeCounter{.counts_user_types = false}.count_definition(definition);
}

std::size_t get_expanded_size(const TableDefinition& definition) {
  return SizeCounter{.counts_user_types = true}.count_definition(definition);
}

std::size_t get_expanded_size(const UserType& type) {
  SizeCounter counter{.counts_user_types = true};
  counter.add(&type);
  return counter.size;
}

}  // namespace fenceline
