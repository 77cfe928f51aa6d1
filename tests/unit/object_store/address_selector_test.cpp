#include "object_store/address_selector.h"

#include <gmock/gmock.h>

#include <set>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class AddressSelection : public testing::Test {
 protected:
  AddressSelection() { selector_.set_addresses({"a", "b", "c"}); }

  std::set<std::string> select_addresses(Duration time) {
    std::set<std::string> addresses;
    for (int index = 0; index < 3; ++index)
      addresses.insert(selector_.select_address(TimePoint(time)).value_or(""));
    return addresses;
  }

  AddressSelector selector_;
};

TEST_F(AddressSelection, doubles_the_exclusion_until_a_success) {
  selector_.record_failure("a", TimePoint(0s));
  selector_.record_failure("a", TimePoint(1s));
  EXPECT_THAT(select_addresses(9s), ElementsAre("b", "c"));
  EXPECT_THAT(select_addresses(10s), ElementsAre("a", "b", "c"));
  selector_.record_failure("a", TimePoint(10s));
  EXPECT_THAT(select_addresses(29s), ElementsAre("b", "c"));
  selector_.record_success("a");
  selector_.record_failure("a", TimePoint(30s));
  EXPECT_THAT(select_addresses(40s), ElementsAre("a", "b", "c"));
}

TEST_F(AddressSelection, omits_only_the_last_failure_if_all_are_excluded) {
  for (const char* address : {"a", "c", "b"}) selector_.record_failure(address, TimePoint());
  EXPECT_THAT(select_addresses(1s), ElementsAre("a", "c"));
  selector_.set_addresses({"b", "b"});
  EXPECT_THAT(select_addresses(1s), ElementsAre("b"));
}

TEST_F(AddressSelection, keeps_an_exclusion_after_a_resolution) {
  selector_.record_failure("a", TimePoint());
  selector_.set_addresses({"d", "a"});
  EXPECT_THAT(select_addresses(1s), ElementsAre("d"));
}

}  // namespace
}  // namespace fenceline
