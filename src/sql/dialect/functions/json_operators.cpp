// The operators and functions that read `json` and `jsonb`.

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "schema/json_text.h"
#include "schema/key_encoding.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"

namespace fenceline::dialect {
namespace {

using enum JsonKind;
using Text = std::string_view;

/// Valid JSON without white space around it. A result that is no part of an argument owns its text.
template <TypeId Id, typename String = Text>
struct JsonText {
  String text;
};

using Jsonb = JsonText<TypeId::kJsonb>;
using OwnedJsonb = JsonText<TypeId::kJsonb, std::string>;

}  // namespace

template <TypeId Id, typename String>
struct SqlTraits<JsonText<Id, String>> : StringTraits<Id> {
  static JsonText<Id, String> load(const InputColumn& input, std::size_t index) {
    return {absl::StripAsciiWhitespace(StringTraits<Id>::load(input, index))};
  }
  static void store(const JsonText<Id, String>& json, OutputColumn& output, std::size_t row) {
    StringTraits<Id>::store(json.text, output, row);
  }
};

namespace {

std::vector<JsonItem> parse_items(Text json) { return get_or_throw(split_json(json)); }

Text get_kind_name(Text json) {
  constexpr std::array kNames{"null", "string", "number", "boolean", "array", "object"};
  return kNames[std::to_underlying(get_json_kind(json))];
}

/// Returns `json`, or throws kInvalidParameterValue unless it is of `kind`.
Text require_kind(Text json, JsonKind kind, Text action) {
  if (get_json_kind(json) == kind) return json;
  throw_error(ErrorCode::kInvalidParameterValue, "cannot {} a JSON {}", action,
              get_kind_name(json));
}

bool is_string_of(Text json, Text text) {
  if (!json.starts_with('"')) return false;
  return json.contains('\\') ? get_or_throw(unquote_json_string(json)) == text
                             : json.substr(1, json.size() - 2) == text;
}

/// A negative `index` counts from the end. Returns the number of `items` if there is no such item.
std::size_t resolve_index(std::span<const JsonItem> items, std::int64_t index) {
  return std::min(static_cast<std::size_t>(index < 0 ? index + std::ssize(items) : index),
                  items.size());
}

std::optional<Text> find_item(Text json, Text key) {
  std::optional<Text> value;
  for (const JsonItem& item : parse_items(json)) {
    if (is_string_of(item.key, key)) value = item.value;
  }
  return value;
}

std::optional<Text> find_item(Text json, std::int32_t index) {
  const std::vector<JsonItem> items = parse_items(json);
  const std::size_t position = resolve_index(items, index);
  if (get_json_kind(json) != kArray || position == items.size()) return std::nullopt;
  return items[position].value;
}

std::optional<Text> find_item(Text json, const Array<Text>& path) {
  std::optional<Text> item = json;
  for (const std::optional<Text>& step : path) {
    if (!item || !step) return std::nullopt;
    std::int32_t index = 0;
    item = get_json_kind(*item) == kArray && absl::SimpleAtoi(*step, &index)
               ? find_item(*item, index)
               : find_item(*item, *step);
  }
  return item;
}

std::optional<std::string> convert_to_text(Text json) {
  if (get_json_kind(json) == kNull) return std::nullopt;
  return get_json_kind(json) == kString ? get_or_throw(unquote_json_string(json))
                                        : std::string(json);
}

template <typename Json, typename Selector>
std::optional<Json> select_json(Json json, const Selector& selector) {
  // A scalar `jsonb` is also an array of itself.
  if constexpr (std::same_as<Json, Jsonb> && std::same_as<Selector, std::int32_t>) {
    if (get_json_kind(json.text) < kArray && (selector == 0 || selector == -1)) return json;
  }
  return find_item(json.text, selector).transform([](Text item) { return Json{item}; });
}

template <typename Json, typename Selector>
std::optional<std::string> select_text(Json json, const Selector& selector) {
  return select_json(json, selector).and_then([](Json item) { return convert_to_text(item.text); });
}

bool contains_value(Text outer, Text inner) {
  check_statement_limits();
  const JsonKind kind = get_json_kind(outer);
  if (kind != get_json_kind(inner)) return false;
  if (outer == inner) return true;
  if (kind == kNumber)
    return Numeric::from_text(outer).to_sort_key() == Numeric::from_text(inner).to_sort_key();
  if (kind < kArray) return false;
  const std::vector<JsonItem> candidates = parse_items(outer);
  return std::ranges::all_of(parse_items(inner), [&](const JsonItem& item) {
    return std::ranges::any_of(candidates, [&](const JsonItem& candidate) {
      return candidate.key == item.key && contains_value(candidate.value, item.value);
    });
  });
}

/// Only at the top level does an array contain a scalar.
bool contains_document(Jsonb outer, Jsonb inner) {
  if (get_json_kind(outer.text) == kArray && get_json_kind(inner.text) < kArray)
    return contains_value(outer.text, fmt::format("[{}]", inner.text));
  return contains_value(outer.text, inner.text);
}

/// A string in an array counts as a key.
bool has_item_key(const JsonItem& item, Text key) {
  return is_string_of(item.key.empty() ? item.value : item.key, key);
}

bool has_key(Jsonb json, Text key) {
  check_statement_limits();
  return is_string_of(json.text, key) ||
         std::ranges::any_of(parse_items(json.text),
                             [&](const JsonItem& item) { return has_item_key(item, key); });
}

OwnedJsonb join_items(JsonKind kind, std::span<const JsonItem> items) {
  std::string text;
  for (const JsonItem& item : items)
    text.append(text.empty() ? "" : ",")
        .append(item.key)
        .append(kind == kObject ? ":" : "")
        .append(item.value);
  return {
      get_or_throw(normalize_jsonb_text(kind == kObject ? "{" + text + "}" : "[" + text + "]"))};
}

OwnedJsonb concatenate_documents(Jsonb left, Jsonb right) {
  const bool are_objects =
      get_json_kind(left.text) == kObject && get_json_kind(right.text) == kObject;
  const JsonKind kind = are_objects ? kObject : kArray;
  std::vector<JsonItem> items;
  for (const Text json : {left.text, right.text}) {
    std::ranges::copy(
        get_json_kind(json) == kind ? parse_items(json) : std::vector{JsonItem{.value = json}},
        std::back_inserter(items));
  }
  return join_items(kind, items);
}

OwnedJsonb delete_keys(Jsonb json, const Array<Text>& keys) {
  if (get_json_kind(json.text) != kObject) require_kind(json.text, kArray, "delete from");
  std::vector<JsonItem> items = parse_items(json.text);
  for (const std::optional<Text>& key : keys) {
    check_statement_limits();
    std::erase_if(items, [&](const JsonItem& item) { return key && has_item_key(item, *key); });
  }
  return join_items(get_json_kind(json.text), items);
}

OwnedJsonb delete_element(Jsonb json, std::int32_t index) {
  std::vector<JsonItem> items =
      parse_items(require_kind(json.text, kArray, "delete an element from"));
  if (const std::size_t position = resolve_index(items, index); position < items.size())
    items.erase(items.begin() + static_cast<std::ptrdiff_t>(position));
  return join_items(kArray, items);
}

/// Implements jsonb_set.
OwnedJsonb set_path(Text json, std::span<const std::optional<Text>> path, Text value,
                    bool adds_item) {
  if (path.empty()) return {std::string(value)};
  if (!path[0]) throw_error(ErrorCode::kNullValueNotAllowed, "a path element is null");
  const Text step = path[0].value_or("");
  const JsonKind kind = get_json_kind(json);
  if (kind < kArray) return {std::string(json)};
  std::vector<JsonItem> items = parse_items(json);
  const std::string key = kind == kObject ? get_or_throw(quote_json_string(step)) : "";
  std::int32_t index = 0;
  if (kind == kArray && !absl::SimpleAtoi(step, &index))
    throw_error(ErrorCode::kInvalidTextRepresentation, "path element \"{}\" is not an integer",
                step);
  const auto item = kind == kObject
                        ? std::ranges::find(items, key, &JsonItem::key)
                        : items.begin() + static_cast<std::ptrdiff_t>(resolve_index(items, index));
  OwnedJsonb replacement;
  if (item != items.end()) {
    replacement = set_path(item->value, path.subspan(1), value, adds_item);
    item->value = replacement.text;
  } else if (adds_item && path.size() == 1) {
    items.insert(index < 0 ? items.begin() : items.end(), {key, value});
  }
  return join_items(kind, items);
}

OwnedJsonb set_item(Jsonb json, const Array<Text>& path, Jsonb value, bool adds_item) {
  if (get_json_kind(json.text) != kObject) require_kind(json.text, kArray, "set a path in");
  return path.empty() ? OwnedJsonb{std::string(json.text)}
                      : set_path(json.text, path, value.text, adds_item);
}

void append_sort_key(EncodedKey& key, Text json) {
  check_statement_limits();
  const JsonKind kind = get_json_kind(json);
  key += static_cast<char>(kind);
  if (kind == kString) return append_key_value(key, get_or_throw(unquote_json_string(json)));
  if (kind == kNumber) return append_key_value(key, Numeric::from_text(json).to_sort_key());
  if (kind < kArray) return key.push_back(json.front());
  const std::vector<JsonItem> items = parse_items(json);
  append_key_value(key, std::ssize(items));
  for (const JsonItem& item : items) {
    if (kind == kObject) append_sort_key(key, item.key);
    append_sort_key(key, item.value);
  }
}

Bytea make_sort_key(Jsonb json) {
  Bytea key;
  // At the top level, an empty array precedes every other value.
  if (json.text != "[]") append_sort_key(key.bytes, json.text);
  return key;
}

template <typename T>
Array<T> list_items(Text json, JsonKind kind, auto convert_item) {
  const std::vector<JsonItem> items = parse_items(
      require_kind(json, kind, kind == kArray ? "extract elements from" : "extract keys from"));
  Array<T> values;
  get_or_throw(check_allocation(items.size() * sizeof(std::optional<T>)));
  values.reserve(items.size());
  for (const JsonItem& item : items) values.emplace_back(convert_item(item));
  return values;
}

template <typename Json>
void add_accessors(FunctionRegistry& registry, const std::string& type_name) {
  registry.add("->", select_json<Json, Text>);
  registry.add("->", select_json<Json, std::int32_t>);
  registry.add("#>", select_json<Json, Array<Text>>);
  registry.add("->>", select_text<Json, Text>);
  registry.add("->>", select_text<Json, std::int32_t>);
  registry.add("#>>", select_text<Json, Array<Text>>);
  registry.add(type_name + "_typeof", [](Json json) { return get_kind_name(json.text); });
  registry.add(type_name + "_array_length", [](Json json) {
    return static_cast<std::int32_t>(
        parse_items(require_kind(json.text, kArray, "get the array length of")).size());
  });
  registry.add(type_name + "_array_elements", [](Json json) {
    return list_items<Json>(json.text, kArray,
                            [](const JsonItem& item) { return Json{item.value}; });
  });
  registry.add(type_name + "_array_elements_text", [](Json json) {
    return list_items<std::string>(
        json.text, kArray, [](const JsonItem& item) { return convert_to_text(item.value); });
  });
  registry.add(type_name + "_object_keys", [](Json json) {
    return list_items<std::string>(json.text, kObject,
                                   [](const JsonItem& item) { return convert_to_text(item.key); });
  });
}

}  // namespace

void add_json_operators(FunctionRegistry& registry) {
  add_accessors<JsonText<TypeId::kJson>>(registry, "json");
  add_accessors<Jsonb>(registry, "jsonb");
  registry.add_internal("pg_jsonb_key", make_sort_key);
  registry.add("@>", contains_document);
  registry.add("<@", [](Jsonb inner, Jsonb outer) { return contains_document(outer, inner); });
  registry.add("?", has_key);
  registry.add("?|", [](Jsonb json, const Array<Text>& keys) {
    return std::ranges::any_of(keys, [&](const auto& key) { return key && has_key(json, *key); });
  });
  registry.add("?&", [](Jsonb json, const Array<Text>& keys) {
    return std::ranges::all_of(keys, [&](const auto& key) { return !key || has_key(json, *key); });
  });
  registry.add("||", concatenate_documents);
  registry.add("-", [](Jsonb json, Text key) { return delete_keys(json, {key}); });
  registry.add("-", delete_keys);
  registry.add("-", delete_element);
  registry.add("jsonb_set", set_item);
  registry.add("jsonb_set", [](Jsonb json, const Array<Text>& path, Jsonb value) {
    return set_item(json, path, value, true);
  });
  // The JSON null becomes NULL.
  registry.add("cast", [](Jsonb json) -> std::optional<Numeric> {
    if (get_json_kind(json.text) == kNull) return std::nullopt;
    return Numeric::from_text(require_kind(json.text, kNumber, "make a number of"));
  });
  registry.add("cast", [](Jsonb json) -> std::optional<bool> {
    if (get_json_kind(json.text) == kNull) return std::nullopt;
    return require_kind(json.text, kBoolean, "make a boolean of") == "true";
  });
}

}  // namespace fenceline::dialect
