#include "sql/ddl/staged_identities.h"

#include "sql/query/sequence_access.h"

namespace fenceline::ddl {

Task<Status> check_unused_identities(const Environment& environment, const TableEditor& source) {
  for (const ColumnDefinition& column : source.get_definition().columns) {
    if (column.identity == IdentityKind::kNone) continue;
    const std::string name = parse_nextval_call(column.default_expression).value();
    CO_ASSIGN_OR_RETURN(const AccessedSequence sequence,
                        co_await resolve_sequence(environment.context, name));
    CO_ASSIGN_OR_RETURN(const SequencePosition position,
                        co_await read_position(environment.context, sequence.definition));
    if (!position.is_called) continue;
    co_return make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        "identity column \"{}\" of table \"{}\" has generated values from its own sequence, which "
        "can repeat those of the partitioned table; create the table with EXCLUDING IDENTITY and "
        "give the column the default of the partitioned table, or run DROP IDENTITY to keep the "
        "values",
        column.name, source.get_name().name);
  }
  co_return Status();
}

}  // namespace fenceline::ddl
