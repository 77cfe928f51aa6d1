#include "sql/ddl/ddl_grammar.h"
#include "sql/query/grammar.h"

namespace fenceline::ddl {
namespace {

using namespace grammar;

constexpr auto range_bound = parenthesized(expression[append(&AddPartition::bounds)]);

constexpr auto partition_bounds =
    "default"_k | ("for values"_k >>
                   (("from"_k[store(&AddPartition::method, PartitionMethod::kRange)] >>
                     range_bound >> "to"_k >> range_bound) |
                    ("in"_k[store(&AddPartition::method, PartitionMethod::kList)] >>
                     parenthesized(comma_separated(expression[append(&AddPartition::bounds)])))));

constexpr auto add_partition = build<AddPartition>(
    "add partition"_k >> flag("if not exists"_k, &AddPartition::if_not_exists) >>
    identifier[store(&AddPartition::name)] >> partition_bounds);

constexpr auto attach_partition = build<AttachPartition>(
    "attach partition"_k >> table_name[store(&AttachPartition::table)] >>
    build<AddPartition>(partition_bounds)[store(&AttachPartition::partition)]);

constexpr auto detach_partition =
    build<DetachPartition>("detach partition"_k >> table_name[store(&DetachPartition::table)] >>
                           -unsupported("concurrently|finalize", "DETACH PARTITION ... {}"));

constexpr auto create_partition = build<CreatePartition>(
    "create table"_k >> flag("if not exists"_k, &CreatePartition::if_not_exists) >>
    table_name[store(&CreatePartition::name)] >> "partition of"_k >>
    table_name[store(&CreatePartition::parent)] >>
    -unsupported("(", "a partition with its own constraints or defaults") >>
    build<AddPartition>(partition_bounds)[store(&CreatePartition::partition)] >>
    -unsupported("partition by|using|with|tablespace", "a partition with {}"));

constexpr auto drop_partition =
    build<DropPartition>("drop partition"_k >> flag("if exists"_k, &DropPartition::if_exists) >>
                         identifier[store(&DropPartition::name)]);

constexpr auto truncate_partition =
    build<TruncatePartition>("truncate partition"_k >> identifier[store(&TruncatePartition::name)]);

constexpr auto exchange_partition = build<ExchangePartition>(
    "exchange partition"_k >> identifier[store(&ExchangePartition::name)] >> "with table"_k >>
    table_name[store(&ExchangePartition::other_table)] >>
    -("with validation"_k | unsupported("without validation")));

constexpr auto add_column =
    build<AddColumn>("add"_k >> !("partition"_k >> identifier >> "for"_k) >> -"column"_k >>
                     flag("if not exists"_k, &AddColumn::if_not_exists) >>
                     make_terminal(consume_column_specification)[store(&AddColumn::column)]);

constexpr auto drop_column =
    build<DropColumn>("drop"_k >> -"column"_k >> flag("if exists"_k, &DropColumn::if_exists) >>
                      identifier[store(&DropColumn::name)] >>
                      -("restrict"_k | "cascade"_k[store(&DropColumn::is_cascading, true)]));

constexpr auto rename_column =
    build<RenameColumn>("rename"_k >> -"column"_k >> identifier[store(&RenameColumn::name)] >>
                        "to"_k >> identifier[store(&RenameColumn::new_name)]);

constexpr auto set_column_default = build<SetColumnDefault>(
    "alter"_k >> -"column"_k >> identifier[store(&SetColumnDefault::name)] >>
    ("drop default"_k |
     ("set default"_k >>
      make_terminal(&TokenCursor::consume_list_item)[store(&SetColumnDefault::expression)]) |
     unsupported("set expression|set statistics|set storage", "ALTER COLUMN ... {}")));

constexpr auto set_column_type = build<SetColumnType>(
    "alter"_k >> -"column"_k >> identifier[store(&SetColumnType::name)] >> "type|set data type"_k >>
    make_terminal(&TokenCursor::consume_type_syntax)[store(&SetColumnType::type)] >>
    -unsupported("collate") >>
    -("using"_k >>
      make_terminal(&TokenCursor::consume_list_item)[store(&SetColumnType::expression)]));

constexpr auto drop_expression =
    build<DropExpression>("alter"_k >> -"column"_k >> identifier[store(&DropExpression::name)] >>
                          "drop expression"_k >> flag("if exists"_k, &DropExpression::if_exists));

constexpr auto drop_not_null = build<DropNotNull>(
    "alter"_k >> -"column"_k >> identifier[store(&DropNotNull::name)] >> "drop not null"_k);

constexpr auto add_constraint = build<Constraint>(
    ("add"_k >> make_terminal(consume_table_constraint)[store_node]) |
    ("alter"_k >> -"column"_k >> identifier[append(&Constraint::columns)] >> "set not null"_k));

constexpr auto drop_constraint = build<DropConstraint>(
    "drop constraint"_k >> flag("if exists"_k, &DropConstraint::if_exists) >>
    identifier[store(&DropConstraint::name)] >>
    -("restrict"_k | "cascade"_k[store(&DropConstraint::is_cascading, true)]));

constexpr auto validate_constraint = build<ValidateConstraint>(
    "validate constraint"_k >> identifier[store(&ValidateConstraint::name)]);

constexpr auto alter_constraint =
    build<AlterConstraint>("alter constraint"_k >> identifier[store(&AlterConstraint::name)] >>
                           +(one_of(kConstraintAttributes)[append(&AlterConstraint::attributes)] |
                             unsupported("inherit|no inherit", "ALTER CONSTRAINT ... {}")));

constexpr auto rename_constraint =
    build<RenameConstraint>("rename constraint"_k >> identifier[store(&RenameConstraint::name)] >>
                            "to"_k >> identifier[store(&RenameConstraint::new_name)]);

constexpr auto add_identity =
    build<AddIdentity>("alter"_k >> -"column"_k >> identifier[store(&AddIdentity::name)] >>
                       "add"_k >> make_terminal(consume_identity)[store(&AddIdentity::identity)]);

constexpr auto alter_identity = build<AlterIdentity>(
    "alter"_k >> -"column"_k >> identifier[store(&AlterIdentity::name)] >>
    +(("set"_k >> make_terminal(consume_identity_kind)[store(&AlterIdentity::kind)]) |
      (("set"_k | &"restart"_k) >>
       make_terminal(consume_sequence_option)[append(&AlterIdentity::options)])));

constexpr auto drop_identity =
    build<DropIdentity>("alter"_k >> -"column"_k >> identifier[store(&DropIdentity::name)] >>
                        "drop identity"_k >> flag("if exists"_k, &DropIdentity::if_exists));

constexpr auto rename_table =
    build<RenameTable>("rename to"_k >> identifier[store(&RenameTable::new_name)]);

constexpr auto set_owner =
    build<SetOwner>("owner to"_k >> make_terminal(consume_user_name)[store(&SetOwner::user)]);

constexpr auto alter_action = choose<AlterAction>(
    add_partition, drop_partition, truncate_partition, exchange_partition, attach_partition,
    detach_partition, add_constraint, drop_constraint, validate_constraint, alter_constraint,
    rename_constraint, add_column, drop_column, rename_table, rename_column, set_column_default,
    set_column_type, drop_expression, drop_not_null, add_identity, alter_identity, drop_identity,
    set_owner);

constexpr auto unsupported_action = unsupported(
    "cluster on|disable|enable|force|inherit|no inherit|replica identity|reset|set schema|set",
    "ALTER TABLE ... {}");

constexpr auto alter_table = build<AlterTable>(
    "alter table"_k >> flag("if exists"_k, &AlterTable::if_exists) >>
    flag("only"_k, &AlterTable::has_only_keyword) >> table_name[store(&AlterTable::name)] >>
    comma_separated(alter_action[append(&AlterTable::actions)] | unsupported_action));

constexpr auto alter_sequence = build<AlterTable>(
    "alter sequence"_k[store(&AlterTable::is_sequence, true)] >>
    flag("if exists"_k, &AlterTable::if_exists) >> table_name[store(&AlterTable::name)] >>
    choose<AlterAction>(rename_table, set_owner)[append(&AlterTable::actions)]);

constexpr auto alter_view = build<AlterTable>(
    "alter view"_k[store(&AlterTable::is_view, true)] >>
    flag("if exists"_k, &AlterTable::if_exists) >> table_name[store(&AlterTable::name)] >>
    (choose<AlterAction>(rename_table, rename_column, set_owner)[append(&AlterTable::actions)] |
     unsupported("alter|set schema|set|reset", "ALTER VIEW ... {}")));

}  // namespace

std::optional<AlterTable> consume_alter_table(TokenCursor& cursor) {
  return choose<AlterTable>(alter_table, alter_sequence, alter_view).consume(cursor);
}

std::optional<CreatePartition> consume_create_partition(TokenCursor& cursor) {
  return create_partition.consume(cursor);
}

}  // namespace fenceline::ddl
