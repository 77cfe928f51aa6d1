#include <gtest/gtest.h>

#include "catalog/table_version.h"

namespace fenceline {
namespace {

TEST(TableVersionSize, counts_the_text_of_its_definition) {
  const std::string text(100'000, 'x');
  const auto definition = std::make_shared<TableDefinition>();
  definition->columns.push_back({.default_expression = text, .comment = text});
  definition->checks.push_back({.expression = text});
  definition->indexes.push_back({.comments = {text, text}});
  definition->view = ViewDefinition{.query = text};
  EXPECT_GT(TableVersion{definition}.get_memory_size(), 6 * text.size());
}

}  // namespace
}  // namespace fenceline
