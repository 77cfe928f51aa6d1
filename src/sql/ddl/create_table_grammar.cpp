#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

constexpr auto constraint_name = build<std::string>(-("constraint"_k >> identifier[store_node]));
constexpr auto key_options = -("not deferrable"_k | unsupported("deferrable|include|with|using"));

constexpr auto column_primary_key =
    build<std::string>(constraint_name[store_node] >> "primary key"_k >> key_options);

constexpr auto make_serial_type(auto names, TypeId type) {
  return names[([type](auto& context) {
           x3::_val(context).type = {type};
           x3::_val(context).sequences.emplace_back();
         })] >>
         -unsupported("[|array", "an array of serial");
}

constexpr auto column_type = make_serial_type("smallserial|serial2"_k, TypeId::kSmallint) |
                             make_serial_type("serial|serial4"_k, TypeId::kInteger) |
                             make_serial_type("bigserial|serial8"_k, TypeId::kBigint) |
                             data_type[store(&ColumnSpecification::type)];

constexpr auto column_specification = build<ColumnSpecification>(
    identifier[store(&ColumnSpecification::name)] >> column_type >>
    *(column_primary_key[store(&ColumnSpecification::primary_key_name)] |
      (constraint_name >>
       ("not null"_k[store(&ColumnSpecification::is_not_null, true)] |
        "null"_k[store(&ColumnSpecification::is_explicitly_nullable, true)] |
        ("default"_k >> expression[append(&ColumnSpecification::default_expressions)]) |
        unsupported("unique|check", "a {} constraint") |
        unsupported("references", "a FOREIGN KEY constraint") |
        make_terminal(consume_identity)[append(&ColumnSpecification::sequences)] |
        unsupported("collate|compression|storage")))));

constexpr auto primary_key_constraint = build<PrimaryKeyConstraint>(
    constraint_name[store(&PrimaryKeyConstraint::name)] >>
    ("primary key"_k | unsupported("unique|check|foreign key|exclude using", "a {} constraint")) >>
    parenthesized(comma_separated(identifier[append(&PrimaryKeyConstraint::columns)])) >>
    key_options);

constexpr auto make_like_option(auto keyword, bool is_included) {
  const auto store_defaults = store(&LikeClause::includes_defaults, is_included);
  const auto store_indexes = store(&LikeClause::includes_indexes, is_included);
  const auto store_identity = store(&LikeClause::includes_identity, is_included);
  return keyword >>
         ("all"_k[store_defaults][store_indexes][store_identity] | "identity"_k[store_identity] |
          "defaults"_k[store_defaults] | "indexes"_k[store_indexes] |
          "comments|compression|constraints|generated|statistics|storage"_k);
}

constexpr auto like_clause = build<LikeClause>(
    "like"_k >> table_name[store(&LikeClause::source)] >>
    *(make_like_option("including"_k, true) | make_like_option("excluding"_k, false)));

constexpr auto table_element =
    choose<TableElement>(like_clause, primary_key_constraint, column_specification);

constexpr auto partition_clause =
    "partition by"_k >> ("range"_k[store(&CreateTable::partition_method, PartitionMethod::kRange)] |
                         "list"_k[store(&CreateTable::partition_method, PartitionMethod::kList)] |
                         unsupported("hash", "PARTITION BY HASH")) >>
    parenthesized(-unsupported("(", "a partition key expression") >>
                  identifier[store(&CreateTable::partition_column)] >>
                  -unsupported(",|(", "a partition key other than one column"));

constexpr auto create_table = build<CreateTable>(
    "create table"_k >> flag("if not exists"_k, &CreateTable::if_not_exists) >>
    table_name[store(&CreateTable::name)] >>
    -(unsupported("as|of", "CREATE TABLE {}") | unsupported("( )", "a table without columns") |
      unsupported("partition of", "PARTITION OF (use ALTER TABLE ... ADD PARTITION)")) >>
    parenthesized(comma_separated(table_element[append(&CreateTable::elements)])) >>
    -partition_clause >>
    -unsupported("inherits|using|with|on commit|tablespace", "CREATE TABLE ... {}"));

}  // namespace

std::optional<ColumnSpecification> consume_column_specification(TokenCursor& cursor) {
  return column_specification.consume(cursor);
}

std::optional<CreateTable> consume_create_table(TokenCursor& cursor) {
  return create_table.consume(cursor);
}

}  // namespace fenceline::ddl
