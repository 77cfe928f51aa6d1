#include "object_store/address_selector.h"

#include <gmock/gmock.h>

#include <set>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class AddressSelection : public testing::Test {
 protected:
  AddressSelection() { selector_.merge_addresses({"a", "b", "c"}, TimePoint()); }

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
  selector_.merge_addresses({"b", "b"}, TimePoint());
  EXPECT_THAT(select_addresses(1s), ElementsAre("b"));
}

TEST_F(AddressSelection, keeps_an_exclusion_after_a_resolution) {
  for (const char* address : {"a", "b", "c"}) selector_.record_failure(address, TimePoint());
  selector_.merge_addresses({"d", "a"}, TimePoint());
  EXPECT_THAT(select_addresses(1s), ElementsAre("d"));
}

TEST_F(AddressSelection, keeps_working_addresses_for_5_minutes_after_their_last_answer) {
  selector_.merge_addresses({"a", "d", "e"}, TimePoint(299s));
  EXPECT_THAT(select_addresses(299s), ElementsAre("a", "b", "c"));
  selector_.merge_addresses({"f", "g", "h"}, TimePoint(300s));
  EXPECT_THAT(select_addresses(300s), ElementsAre("a", "f", "g"));
}

TEST_F(AddressSelection, replaces_an_address_whose_last_request_failed) {
  for (const char* address : {"a", "b"}) selector_.record_failure(address, TimePoint());
  selector_.record_success("b");
  selector_.merge_addresses({"d", "e", "f"}, TimePoint(1s));
  EXPECT_THAT(select_addresses(10s), ElementsAre("b", "c", "d"));
}

TEST_F(AddressSelection, replaces_a_throttling_address_only_if_that_outlasts_an_exclusion) {
  for (const Duration time : {0s, 9s})
    selector_.record_failure("a", TimePoint(time), AddressFailure::kThrottling);
  selector_.merge_addresses({"d", "e", "f"}, TimePoint(9s));
  EXPECT_THAT(select_addresses(10s), ElementsAre("a", "b", "c"));
  selector_.record_failure("a", TimePoint(10s), AddressFailure::kThrottling);
  selector_.merge_addresses({"d", "e", "f"}, TimePoint(11s));
  EXPECT_THAT(select_addresses(11s), ElementsAre("b", "c", "d"));
}

}  // namespace
}  // namespace fenceline
