#pragma once

#include <string>
#include <string_view>

namespace fenceline {

/// In a view of release 3, the column of a JSON expansion in FROM has the name of its item, and
/// elsewhere it is named `value`. Returns the `query` of a view with that name as a column alias.
/// Later views already have a column alias there.
std::string add_former_column_aliases(std::string_view query);

}  // namespace fenceline
