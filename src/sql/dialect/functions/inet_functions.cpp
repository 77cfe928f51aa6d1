#include "schema/inet_address.h"
#include "sql/dialect/functions/function_registry.h"

namespace fenceline::dialect {

template <>
struct SqlTraits<InetAddress> : StringTraits<TypeId::kInet> {
  static InetAddress load(const InputColumn& input, std::size_t index) {
    return get_or_throw(parse_inet_text(StringTraits::load(input, index)));
  }
};

namespace {

using Inet = const InetAddress&;

bool contains_network(Inet outer, Inet inner) {
  return outer.is_version_4() == inner.is_version_4() &&
         inner.format_prefix_bits().starts_with(outer.format_prefix_bits());
}

bool contains_smaller_network(Inet outer, Inet inner) {
  return outer.prefix_length < inner.prefix_length && contains_network(outer, inner);
}

/// The order is by family, by network, and then by host.
Bytea make_sort_key(Inet address) {
  return {fmt::format("{}{} {}", address.is_version_4() ? 4 : 6, address.format_prefix_bits(),
                      address.bytes)};
}

}  // namespace

void add_inet_functions(FunctionRegistry& registry) {
  registry.add_internal("pg_inet_key", make_sort_key);
  registry.add_internal("pg_inet_text", [](Inet address) {
    return fmt::format("{}/{}", address.format_host(), address.prefix_length);
  });
  registry.add("host", [](Inet address) { return address.format_host(); });
  registry.add("family", [](Inet address) { return address.is_version_4() ? 4 : 6; });
  registry.add("masklen",
               [](Inet address) { return static_cast<std::int32_t>(address.prefix_length); });
  registry.add(">>=", contains_network);
  registry.add(">>", contains_smaller_network);
  registry.add("<<=", [](Inet inner, Inet outer) { return contains_network(outer, inner); });
  registry.add("<<", [](Inet inner, Inet outer) { return contains_smaller_network(outer, inner); });
  registry.add("&&", [](Inet left, Inet right) {
    return contains_network(left, right) || contains_network(right, left);
  });
}

}  // namespace fenceline::dialect
