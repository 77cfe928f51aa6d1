#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

constexpr auto constraint_name = build<std::string>(-("constraint"_k >> identifier[store_node]));
constexpr auto make_constraint(auto phrase, Constraint::Kind kind) {
  return phrase[store(&Constraint::kind, kind)];
}

constexpr auto key_kind = make_constraint("primary key"_k, Constraint::Kind::kPrimaryKey) |
                          (make_constraint("unique"_k, Constraint::Kind::kUnique) >>
                           -("nulls distinct"_k | unsupported("nulls not distinct")));

constexpr auto check_clause = make_constraint("check"_k, Constraint::Kind::kCheck) >>
                              parenthesized(query[store(&Constraint::expression)]) >> -"enforced"_k;

constexpr auto constraint_option =
    "not deferrable|initially immediate"_k |
    unsupported("deferrable|initially deferred|include|with|using|no inherit|not enforced",
                "a constraint with {}");

constexpr auto make_action(auto field) {
  using enum ReferentialAction;
  return "no action"_k | "restrict"_k[store(field, kRestrict)] |
         "cascade"_k[store(field, kCascade)] |
         (("set null"_k[store(field, kSetNull)] | "set default"_k[store(field, kSetDefault)]) >>
          -unsupported("(", "a column list after SET NULL or SET DEFAULT"));
}

constexpr auto update_action = "on update"_k >> make_action(&ReferenceClause::update_action);
constexpr auto delete_action = "on delete"_k >> make_action(&ReferenceClause::delete_action);

constexpr auto reference_clause = build<ReferenceClause>(
    table_name[store(&ReferenceClause::table)] >>
    -parenthesized(comma_separated(identifier[append(&ReferenceClause::columns)])) >>
    -("match simple"_k | "match full"_k[store(&ReferenceClause::is_match_full, true)] |
      unsupported("match partial")) >>
    -((update_action >> -delete_action) | (delete_action >> -update_action)));

constexpr auto reference = make_constraint("references"_k, Constraint::Kind::kForeignKey) >>
                           reference_clause[store(&Constraint::reference)];
constexpr auto reference_attribute = one_of(kConstraintAttributes)[append(&Constraint::attributes)];
constexpr auto not_valid = "not valid"_k[store(&Constraint::is_not_valid, true)];

constexpr auto column_constraint =
    build<Constraint>(constraint_name[store(&Constraint::name)] >>
                      ((reference >> *reference_attribute) |
                       (("not null"_k | key_kind | check_clause) >> *constraint_option)));

constexpr auto append_column_constraint = [](auto& context) {
  ColumnSpecification& column = x3::_val(context);
  column.constraints.emplace_back(std::move(x3::_attr(context))).columns = {column.name};
};

constexpr auto foreign_key =
    build<Constraint>(constraint_name[store(&Constraint::name)] >> "foreign key"_k >>
                      parenthesized(comma_separated(identifier[append(&Constraint::columns)])) >>
                      reference >> *(reference_attribute | not_valid));

constexpr auto local_constraint =
    build<Constraint>(constraint_name[store(&Constraint::name)] >>
                      ((key_kind >> -unsupported("using index", "a constraint {}") >>
                        parenthesized(comma_separated(identifier[append(&Constraint::columns)]) >>
                                      -unsupported("without overlaps"))) |
                       check_clause | ("not null"_k >> identifier[append(&Constraint::columns)]) |
                       unsupported("exclude using", "an {} constraint")) >>
                      *(constraint_option | not_valid));

constexpr auto table_constraint = choose<Constraint>(foreign_key, local_constraint);

constexpr auto make_serial_type(auto names, const char* type) {
  return names[([type](auto& context) {
           x3::_val(context).type = {type};
           x3::_val(context).sequences.emplace_back();
         })] >>
         -unsupported("[|array", "an array of serial");
}

constexpr auto column_type =
    make_serial_type("smallserial|serial2"_k, "int2") |
    make_serial_type("serial|serial4"_k, "int4") | make_serial_type("bigserial|serial8"_k, "int8") |
    make_terminal(&TokenCursor::consume_type_syntax)[store(&ColumnSpecification::type)];

constexpr auto generation_clause = "generated always as ("_k >>
                                   query[append(&ColumnSpecification::generation_expressions)] >>
                                   (") stored"_k | unsupported(")", "a virtual generated column"));

constexpr auto column_properties =
    column_type >>
    *(column_constraint[append_column_constraint] |
      (constraint_name >>
       ("null"_k[store(&ColumnSpecification::is_explicitly_nullable, true)] |
        ("default"_k >> expression[append(&ColumnSpecification::default_expressions)]) |
        generation_clause |
        make_terminal(consume_identity)[append(&ColumnSpecification::sequences)] |
        unsupported("collate|compression|storage"))));

constexpr auto column_specification =
    build<ColumnSpecification>(identifier[store(&ColumnSpecification::name)] >> column_properties);

constexpr auto make_like_option(auto keyword, bool is_included) {
  const auto store_defaults = store(&LikeClause::includes_defaults, is_included);
  const auto store_indexes = store(&LikeClause::includes_indexes, is_included);
  const auto store_identity = store(&LikeClause::includes_identity, is_included);
  const auto store_constraints = store(&LikeClause::includes_constraints, is_included);
  const auto store_comments = store(&LikeClause::includes_comments, is_included);
  const auto store_generated = store(&LikeClause::includes_generated, is_included);
  return keyword >> ("all"_k[store_defaults][store_indexes][store_identity][store_constraints]
                            [store_comments][store_generated] |
                     "generated"_k[store_generated] | "constraints"_k[store_constraints] |
                     "comments"_k[store_comments] | "identity"_k[store_identity] |
                     "defaults"_k[store_defaults] | "indexes"_k[store_indexes] |
                     "compression|statistics|storage"_k);
}

constexpr auto like_clause = build<LikeClause>(
    "like"_k >> table_name[store(&LikeClause::source)] >>
    *(make_like_option("including"_k, true) | make_like_option("excluding"_k, false)));

constexpr auto table_element =
    choose<TableElement>(like_clause, table_constraint, column_specification);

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
    -(unsupported("of", "CREATE TABLE {}") | unsupported("( )", "a table without columns")) >>
    parenthesized(comma_separated(table_element[append(&CreateTable::elements)])) >>
    -partition_clause >>
    -unsupported("inherits|using|with|on commit|tablespace", "CREATE TABLE ... {}"));

}  // namespace

std::optional<ColumnSpecification> consume_column_specification(TokenCursor& cursor) {
  return column_specification.consume(cursor);
}

std::optional<ColumnSpecification> consume_column_properties(TokenCursor& cursor) {
  return run_parser<ColumnSpecification>(column_properties, cursor);
}

std::optional<CreateTable> consume_create_table(TokenCursor& cursor) {
  return create_table.consume(cursor);
}

std::optional<Constraint> consume_table_constraint(TokenCursor& cursor) {
  return table_constraint.consume(cursor);
}

}  // namespace fenceline::ddl
