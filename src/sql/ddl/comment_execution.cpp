#include "common/database_name.h"
#include "sql/ddl/ddl_execution.h"
#include "sql/ddl/type_uses.h"
#include "sql/query/table_constraints.h"

namespace fenceline::ddl {
namespace {

using enum SetComment::Kind;

/// Every version of a table stores its comments.
constexpr std::size_t kMaxCommentSize = 16 << 10;

/// Returns the field of `editor` that holds the comment.
Result<std::string*> find_target(TableEditor& editor, const SetComment& statement) {
  TableDefinition& table = editor.edit_definition();
  const std::string& name = statement.names.back();
  if (statement.kind == kColumn) {
    ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(name));
    return &column->comment;
  }
  if (statement.kind == kIndex) {
    const auto index = std::ranges::find(table.indexes, name, &IndexDefinition::name);
    return &(index != table.indexes.end() ? index->comments : table.primary_key_comments).index;
  }
  if (statement.kind != kConstraint) return &table.comment;
  ASSIGN_OR_RETURN(const TableConstraint constraint,
                   find_constraint(editor.get_name().name, table, statement.constraint));
  if (std::string* comment = find_comment(table, constraint)) return comment;
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a comment on a NOT NULL constraint is not supported");
}

}  // namespace

Task<Status> execute(Environment& environment, const SetComment& statement) {
  if (statement.text.size() > kMaxCommentSize) {
    co_return make_error(ErrorCode::kProgramLimitExceeded, "a comment cannot exceed {} bytes",
                         kMaxCommentSize);
  }
  const auto names = std::span(statement.names)
                         .first(statement.names.size() - (statement.kind == kColumn ? 1 : 0));
  if (names.empty() || names.size() > (statement.kind == kSchema ? 1 : 3))
    co_return make_error(ErrorCode::kSyntaxError, "the name of the object cannot have {} parts",
                         statement.names.size());
  if (statement.kind == kSchema)
    co_return co_await set_schema_comment(environment, names[0], statement.text);
  if (names.size() == 3 && names[0] != kDatabaseName)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a cross-database reference is not supported");
  const TableName name{names.size() > 1 ? names[names.size() - 2] : "", names.back()};
  RelationKinds kinds =
      statement.kind == kSequence ? RelationKinds::kSequence : RelationKinds::kTable;
  if (statement.kind == kIndex) kinds = RelationKinds::kIndex;
  if (statement.kind == kView) kinds = RelationKinds::kView;
  if (statement.kind == kColumn) kinds = RelationKinds::kTableOrView;
  auto locking = statement.kind == kType ? lock_owned_type(environment, name)
                                         : environment.lock_owned_relation(name, kinds);
  CO_ASSIGN_OR_RETURN(const auto relation, co_await std::move(locking));
  TableEditor editor(environment.get_transaction(), *relation);
  CO_ASSIGN_OR_RETURN(std::string* const comment, find_target(editor, statement));
  *comment = statement.text;
  editor.finish();
  co_return Status();
}

}  // namespace fenceline::ddl
