#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"
#include "pgwire/frontend_messages.h"
#include "schema/column_vector.h"
#include "schema/result_column.h"
#include "schema/text_format.h"

/// Each function appends one message that a server sends, unless it says otherwise.
namespace fenceline::pgwire {

/// Messages without a body. Each value is the type byte.
enum class EmptyMessage : char {
  kParseComplete = '1',
  kBindComplete = '2',
  kCloseComplete = '3',
  kEmptyQueryResponse = 'I',
  kCopyDone = 'c',
  kNoData = 'n',
  kPortalSuspended = 's',
};

enum class AuthenticationStep : std::uint8_t { kOk = 0, kSasl = 10, kContinue = 11, kFinal = 12 };

void append_empty_message(std::string& output, EmptyMessage message);
void append_authentication(std::string& output, AuthenticationStep step, std::string_view data);
void append_protocol_negotiation(std::string& output, std::span<const std::string> unknown_options);
void append_backend_key(std::string& output, const CancelKey& key);
void append_parameter_status(std::string& output, std::string_view name, std::string_view value);

/// `transaction_status` is 'I' when idle, 'T' in a transaction and 'E' in a failed one.
void append_ready_for_query(std::string& output, char transaction_status);
void append_command_complete(std::string& output, std::string_view tag);

/// A fatal error precedes the end of the connection.
void append_error(std::string& output, const Error& error, bool is_fatal);
void append_fatal_error(std::string& output, std::string_view sqlstate, std::string_view message);
void append_notice(std::string& output, std::string_view severity, std::string_view sqlstate,
                   std::string_view message);

void append_parameter_description(std::string& output, std::span<const DataType> types);
void append_row_description(std::string& output, std::span<const ResultColumn> columns,
                            const FormatCodes& formats);
/// Appends one DataRow for each row of `batch`, or nothing.
/// Errors: kProgramLimitExceeded; those of `append_binary` and of the thread's `AllocationGuard`.
Status append_data_rows(std::string& output, std::span<const ResultColumn> columns,
                        const FormatCodes& formats, const FormatOptions& options,
                        const RowBatch& batch);

/// Appends CopyInResponse or CopyOutResponse.
void append_copy_response(std::string& output, bool is_input, bool is_binary,
                          std::size_t column_count);

}  // namespace fenceline::pgwire
