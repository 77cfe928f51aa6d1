#pragma once

#include <memory>
#include <vector>

#include "pgwire/frontend_messages.h"
#include "server/statement_descriptions.h"
#include "sql/session/session.h"

/// Invariant: a value is converted only to a type that the program has chosen, or to the one that
/// the server infers from the definitions with which the statement runs.
///
/// Race: Parse takes no lock, so a migration can commit at any time after an inference. The old
/// type then survives in the prepared statement, and in a driver that has received its description.
/// The driver encodes binary values in that type, or declares it in a later Parse. So Bind infers
/// the types again. It reads a text value as the new type, and refuses a binary one.
/// `PlannedQuery::update_plan` covers a migration after Bind.
namespace fenceline {

/// Whether `statement` declares a type that `description` has inferred for the same parameter.
bool repeats_inferred_type(const PreparedStatement& statement,
                           const StatementDescription& description);

/// Returns `statement` with the parameter types that inference gives now. A declared type that
/// repeats one of `description`, which may be null, counts as inferred.
Task<Result<std::shared_ptr<const PreparedStatement>>> prepare_with_current_types(
    Session& session, const PreparedStatement& statement, const StatementDescription* description);

/// Checks that each binary value of `message`, which the client has encoded in `client_types`, has
/// its type in `current_types`. `statement` is the one that the client has parsed.
/// Errors: kSerializationFailure for an unnamed statement; kFeatureNotSupported for a named one,
/// since only that makes a driver discard it; kAdminShutdown for a declared type, which a driver
/// can repeat for as long as its connection lasts.
[[nodiscard]] Status check_binary_parameters(const pgwire::BindMessage& message,
                                             const PreparedStatement& statement,
                                             std::span<const DataType> client_types,
                                             std::span<const DataType> current_types);

/// `message` has one value for each of `types`.
[[nodiscard]] Result<std::vector<Value>> parse_parameters(const pgwire::BindMessage& message,
                                                          std::span<const DataType> types,
                                                          const FormatOptions& options);

}  // namespace fenceline
