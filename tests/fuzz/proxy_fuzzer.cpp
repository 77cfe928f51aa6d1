// Input: a proxy's URL, a host and two values of `no_proxy`, on one line each.

#include <absl/strings/str_split.h>

#include <vector>

#include "fuzzer.h"
#include "object_store/proxy_selection.h"

namespace fenceline {

void check_input(std::string_view input) {
  const std::vector<std::string> lines = absl::StrSplit(input, '\n');
  // An environment variable cannot contain a null character.
  if (lines.size() != 4 || input.contains('\0')) return;
  const auto is_direct = [&](const std::string& no_proxy) {
    const auto proxy = select_proxy({lines[0], "", no_proxy}, /*is_https=*/true, lines[1]);
    if (!proxy) return false;
    const std::optional<Proxy>& selected = *proxy;
    FENCELINE_ASSERT(!selected || (!selected->host.empty() && selected->url.ends_with(lines[0])));
    return !selected;
  };
  FENCELINE_ASSERT(is_direct("") == (lines[0].empty() || is_loopback_host(lines[1])));
  FENCELINE_ASSERT(is_direct(lines[2] + ",*"));
  FENCELINE_ASSERT(is_direct(lines[2] + "," + lines[3]) ==
                   (is_direct(lines[2]) || is_direct(lines[3])));
}

}  // namespace fenceline
