// The functions of enum types and domains. A plan carries the labels, so any server can evaluate
// it.

#include "common/byte_order.h"
#include "schema/array_text.h"
#include "schema/enum_labels.h"
#include "sql/dialect/functions/function_registry.h"

namespace fenceline::dialect {
namespace {

struct EnumLabels {
  std::uint32_t get_index(std::string_view label, std::string_view type_name) const {
    const auto entry = indexes.find(label);
    if (entry == indexes.end()) get_or_throw(Status(make_enum_label_error(type_name, label)));
    return entry->second;
  }

  absl::flat_hash_map<std::string, std::uint32_t> indexes;
};

}  // namespace

template <>
struct SqlTraits<EnumLabels> : StringTraits<TypeId::kText> {
  static EnumLabels load(const InputColumn& input, std::size_t index) {
    EnumLabels labels;
    for (const ArrayElement& label :
         get_or_throw(split_array_text(StringTraits::load(input, index))))
      labels.indexes.emplace(label.value_or(""), labels.indexes.size());
    return labels;
  }
};

void add_user_type_functions(FunctionRegistry& registry) {
  // Throws if `holds` is false, and otherwise returns false.
  registry.add(".check_domain", [](bool holds, std::int32_t code, std::string_view message,
                                   std::string_view subject) {
    if (holds) return false;
    throw_error(add_subject(make_error(static_cast<ErrorCode>(code), "{}", message),
                            decode_error_subject(subject))
                    .error());
  });
  registry.add_internal("pg_enum_input", [](std::string_view label, const EnumLabels& labels,
                                            std::string_view type_name) {
    labels.get_index(label, type_name);
    return label;
  });
  registry.add_internal("pg_enum_key", [](std::string_view label, const EnumLabels& labels) {
    Bytea key;
    append_big_endian(key.bytes, labels.get_index(label, "type"));
    return key;
  });
}

}  // namespace fenceline::dialect
