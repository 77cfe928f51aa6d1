#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace fenceline {

/// An integer that converts to no other identifier type. Hashable with absl, printable with fmt.
template <typename Tag, typename Integer = std::uint64_t>
struct Identifier {
  Integer value = 0;

  constexpr Identifier get_next() const { return {static_cast<Integer>(value + 1)}; }

  friend constexpr auto operator<=>(Identifier, Identifier) = default;
  friend constexpr Integer format_as(Identifier identifier) { return identifier.value; }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Identifier identifier) {
    return Hash::combine(std::move(hash), identifier.value);
  }
};

/// The position of a commit in the log. 0 precedes the first commit.
using Lsn = Identifier<struct LsnTag>;
/// Identifies one primary's term. Increases with each takeover.
using Epoch = Identifier<struct EpochTag, std::uint32_t>;
/// Never reused, also after DROP TABLE.
using TableId = Identifier<struct TableIdTag>;
/// Never reused within a table.
using ColumnId = Identifier<struct ColumnIdTag, std::uint32_t>;
/// Increases with each structure change of a table: any DDL, partition changes included.
using DefinitionVersion = Identifier<struct DefinitionVersionTag>;
/// Never reused, so a recreated user inherits nothing. 0 is PUBLIC.
using UserId = Identifier<struct UserIdTag, std::uint32_t>;
/// Random. Distinguishes a database from its copies and from other databases.
using IncarnationId = Identifier<struct IncarnationIdTag>;
/// XXH3-64 of a byte sequence.
using Checksum = Identifier<struct ChecksumTag>;

/// The primary of `epoch` allocates `sequence` in increasing order, starting at 1.
struct TransactionId {
  Epoch epoch;
  std::uint64_t sequence = 0;

  friend auto operator<=>(const TransactionId&, const TransactionId&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const TransactionId& id) {
    return Hash::combine(std::move(hash), id.epoch, id.sequence);
  }
};

}  // namespace fenceline
