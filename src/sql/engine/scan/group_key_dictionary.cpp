#include "sql/engine/scan/group_key_dictionary.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <optional>

namespace fenceline {
namespace {

using duckdb::string_t;

/// With fewer input rows, building the dictionary costs more than it saves.
constexpr duckdb::idx_t kMinInputRowCount = 4 * STANDARD_VECTOR_SIZE;
constexpr std::size_t kMaxEntryCount = 1024;
constexpr int kSlotBitCount = 13;
/// Bounds the time for keys that collide.
constexpr std::size_t kMaxProbeCount = 16;
constexpr duckdb::sel_t kNullCode = 0;

/// The keys that one thread has seen. An inlined string is 16 bytes that are padded with zeros.
class KeyDictionary final : public duckdb::FunctionLocalState {
 public:
  /// Returns false, now and later, once a key is long or there are too many.
  bool encode_keys(duckdb::Vector& keys, std::size_t row_count, duckdb::Vector& result) {
    if (is_abandoned_) return false;
    duckdb::UnifiedVectorFormat format;
    keys.ToUnifiedFormat(row_count, format);
    const auto* values = duckdb::UnifiedVectorFormat::GetData<string_t>(format);
    duckdb::SelectionVector codes(row_count);
    for (std::size_t row = 0; row < row_count; ++row) {
      const duckdb::idx_t index = format.sel->get_index(row);
      const std::optional<duckdb::sel_t> code =
          format.validity.RowIsValid(index) ? find_or_add_key(values[index]) : kNullCode;
      if (!code) {
        is_abandoned_ = true;
        return false;
      }
      codes.set_index(row, *code);
    }
    if (!vector_) publish_entries();
    result.Dictionary(*vector_, entries_.size(), codes, row_count);
    duckdb::DictionaryVector::SetDictionaryId(result, vector_id_);
    return true;
  }

 private:
  using Words = std::array<std::uint64_t, 2>;

  std::optional<duckdb::sel_t> find_or_add_key(const string_t& key) {
    if (!key.IsInlined()) return std::nullopt;
    constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const auto [low, high] = std::bit_cast<Words>(key);
    const std::uint64_t hash = (std::rotl(low * kMultiplier, 32) ^ high) * kMultiplier;
    const std::size_t first_slot = hash >> (64 - kSlotBitCount);
    for (std::uint16_t& code : std::span(slots_).subspan(first_slot, kMaxProbeCount)) {
      if (code == kNullCode) {
        if (entries_.size() == kMaxEntryCount) break;
        code = static_cast<std::uint16_t>(entries_.size());
        entries_.push_back({low, high});
        vector_.reset();
      }
      if (entries_[code][0] == low && entries_[code][1] == high) return code;
    }
    return std::nullopt;
  }

  /// DuckDB caches by the ID, so a dictionary that has grown needs a new vector and a new ID.
  void publish_entries() {
    static std::atomic<std::uint64_t> last_id;
    vector_id_ = std::to_string(++last_id);
    vector_.emplace(duckdb::LogicalType::VARCHAR, entries_.size());
    std::ranges::transform(entries_, duckdb::FlatVector::GetData<string_t>(*vector_),
                           [](Words words) { return std::bit_cast<string_t>(words); });
    duckdb::FlatVector::SetNull(*vector_, kNullCode, true);
  }

  /// Indexed by code.
  std::vector<Words> entries_ = std::vector<Words>(1);
  /// A hash table of codes with linear probing. kNullCode marks a free slot.
  std::array<std::uint16_t, (1 << kSlotBitCount) + kMaxProbeCount> slots_{};
  /// Holds `entries_`, or is absent.
  std::optional<duckdb::Vector> vector_;
  std::string vector_id_;
  bool is_abandoned_ = false;
};

duckdb::ScalarFunction make_encoding_function() {
  const auto encode = [](duckdb::DataChunk& input, duckdb::ExpressionState& state,
                         duckdb::Vector& result) {
    auto& dictionary = duckdb::ExecuteFunctionState::GetFunctionState(state)->Cast<KeyDictionary>();
    duckdb::Vector& keys = input.data[0];
    if (keys.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR ||
        !dictionary.encode_keys(keys, input.size(), result)) {
      result.Reference(keys);
    }
  };
  duckdb::ScalarFunction function("encode_dictionary", {duckdb::LogicalType::VARCHAR},
                                  duckdb::LogicalType::VARCHAR, encode);
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.stability = duckdb::FunctionStability::VOLATILE;
  function.init_local_state =
      [](duckdb::ExpressionState&, const duckdb::BoundFunctionExpression&,
         duckdb::FunctionData*) -> duckdb::unique_ptr<duckdb::FunctionLocalState> {
    return duckdb::make_uniq<KeyDictionary>();
  };
  return function;
}

}  // namespace

void encode_group_keys(duckdb::LogicalAggregate& aggregate, duckdb::ClientContext& context) {
  if (aggregate.children[0]->EstimateCardinality(context) < kMinInputRowCount) return;
  std::ranges::for_each(aggregate.groups, encode_group_key);
}

void encode_group_key(duckdb::unique_ptr<duckdb::Expression>& key) {
  if (key->return_type != duckdb::LogicalType::VARCHAR) return;
  duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> arguments;
  arguments.push_back(std::move(key));
  key = duckdb::make_uniq<duckdb::BoundFunctionExpression>(
      duckdb::LogicalType::VARCHAR, make_encoding_function(), std::move(arguments), nullptr);
}

}  // namespace fenceline
