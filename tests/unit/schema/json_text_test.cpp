#include "schema/json_text.h"

#include <nlohmann/json.hpp>

#include "common/utf8.h"
#include "support/property.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using nlohmann::json;

std::string draw_text() {
  std::string text;
  for (int count = draw_integer(4); count > 0; --count)
    append_code_point(text, draw_integer(draw_boolean() ? 0x80U : 0x110000U));
  return text;
}

json draw_document(int depth) {
  switch (draw_integer(depth == 0 ? 4 : 8)) {
    case 0:
      return nullptr;
    case 1:
      return draw_boolean();
    case 2:
      return (draw_integer(2000) - 1000) / 8.0;
    case 3:
      return draw_text();
    default:
      break;
  }
  json container = draw_boolean() ? json::array() : json::object();
  for (int count = draw_integer(4); count > 0; --count)
    (container.is_array() ? container.emplace_back() : container[draw_text()]) =
        draw_document(depth - 1);
  return container;
}

TEST(JsonText, normalizes_each_notation_of_a_document_to_one_text) {
  check_property([] {
    const json document = draw_document(3);
    const std::string text = expect_ok(normalize_jsonb_text(document.dump()));
    RC_ASSERT(bool{json::parse(text) == document});
    RC_ASSERT(expect_ok(normalize_jsonb_text(document.dump(1, '\t', /*ensure_ascii=*/true))) ==
              text);
    RC_ASSERT(expect_ok(normalize_jsonb_text(text)) == text);
    RC_ASSERT(split_json(text)->size() == (document.is_structured() ? document.size() : 0));
  });
}

TEST(JsonText, accepts_the_same_damaged_texts_as_a_library) {
  check_property([] {
    constexpr std::string_view kCharacters = "{}[],:\"\\ \n-+.01et";
    const std::string original = draw_document(3).dump(-1);
    for (int attempt = 0; attempt < 50; ++attempt) {
      std::string text = original;
      text.replace(draw_integer(text.size()), draw_integer(2UZ), draw_integer(2UZ),
                   kCharacters[draw_integer(kCharacters.size())]);
      // Only the library limits the magnitude of a number.
      const Result<std::string> normalized = normalize_jsonb_text(text);
      if (!normalized || !normalized->contains(std::string(300, '0')))
        RC_ASSERT(validate_json_text(text).has_value() == json::accept(text));
    }
  });
}

TEST(JsonText, limits_the_depth) {
  const auto make_nested = [](std::size_t depth) {
    return std::string(depth, '[') + std::string(depth, ']');
  };
  expect_ok(normalize_jsonb_text(make_nested(kMaxJsonDepth)));
  EXPECT_EQ(get_error_code(normalize_jsonb_text(make_nested(kMaxJsonDepth + 1))),
            ErrorCode::kStatementTooComplex);
}

}  // namespace
}  // namespace fenceline
