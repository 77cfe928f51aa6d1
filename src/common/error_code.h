#pragma once

#include <cstdint>

namespace fenceline {

/// `pgwire` maps each code to a SQLSTATE.
enum class ErrorCode : std::uint8_t {
  // Object store and peers. A client sees these as a retryable failure.
  kNotFound,
  kOutOfRange,
  kPreconditionFailed,
  kAccessDenied,
  kThrottled,
  kTimeout,
  kUnavailable,
  kCorruptData,

  // Transactions.
  kSerializationFailure,
  kDeadlockDetected,
  kCommitOutcomeUnknown,
  kReadOnlyTransaction,
  kActiveTransaction,
  kNoActiveTransaction,
  kInFailedTransaction,
  kInvalidSavepoint,
  kLockNotAvailable,

  // Values.
  kDataException,
  kStringDataRightTruncation,
  kNumericValueOutOfRange,
  kNullValueNotAllowed,
  kInvalidDatetimeFormat,
  kDatetimeFieldOverflow,
  kSubstringError,
  kDivisionByZero,
  kInvalidRegularExpression,
  kInvalidArgumentForLogarithm,
  kInvalidArgumentForPower,
  kInvalidArgumentForNtile,
  kInvalidArgumentForNthValue,
  kInvalidArgumentForWidthBucket,
  kInvalidWindowFrameOffset,
  kInvalidRowCountInLimit,
  kInvalidRowCountInOffset,
  kCharacterNotInRepertoire,
  kInvalidParameterValue,
  kInvalidEscapeSequence,
  kInvalidTextRepresentation,
  kInvalidBinaryRepresentation,
  kBadCopyFileFormat,
  kCardinalityViolation,

  // Constraints.
  kNotNullViolation,
  kUniqueViolation,
  kCheckViolation,
  kDependentObjectsStillExist,

  // Statements.
  kFeatureNotSupported,
  kSyntaxError,
  kInsufficientPrivilege,
  kReservedName,
  kInvalidGrantOperation,
  kObjectInUse,
  kGroupingError,
  kWindowingError,
  kInvalidRecursion,
  kDatatypeMismatch,
  kWrongObjectType,
  kCannotCoerce,
  kUndefinedColumn,
  kUndefinedFunction,
  kUndefinedTable,
  kUndefinedParameter,
  kUndefinedObject,
  kDuplicateColumn,
  kDuplicateCursor,
  kDuplicatePreparedStatement,
  kDuplicateSchema,
  kDuplicateTable,
  kDuplicateAlias,
  kDuplicateObject,
  kAmbiguousColumn,
  kAmbiguousFunction,
  kInvalidColumnReference,
  kInvalidTableDefinition,
  kInvalidObjectDefinition,
  kIndeterminateDatatype,
  kInvalidSchemaName,
  kInvalidCursorName,
  kInvalidStatementName,
  kObjectNotInPrerequisiteState,
  kCannotChangeRuntimeParameter,

  // Connections.
  kProtocolViolation,
  kConnectionFailure,
  kInvalidAuthorization,
  kInvalidPassword,
  kInvalidCatalogName,
  kQueryCanceled,
  kAdminShutdown,
  kCannotConnectNow,

  // Resources and the server itself.
  kDiskFull,
  kOutOfMemory,
  kTooManyConnections,
  kProgramLimitExceeded,
  kStatementTooComplex,
  kTooManyColumns,
  kIoError,
  kUnsupportedFormatVersion,
  kInternal,

  // Peers exchange the values above, so later codes follow them.
  kAmbiguousParameter,
  kGeneratedAlways,
  kSequenceLimitExceeded,
  kUntranslatableCharacter,
  kForeignKeyViolation,
  kInvalidForeignKey,
  kRestrictViolation,
};

}  // namespace fenceline
