#include "ensemble/identity/fingerprint.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

using namespace std::string_literals;

TEST(FingerprintTest, ListsOnlySharedComponentsThatDiffer) {
  const Fingerprint expected = {{"arguments", "a\0b\0"s}, {"library x", "1"}, {"script", "2"}};
  const Fingerprint actual = {{"arguments", ""}, {"library y", "3"}, {"script", "2"}};
  EXPECT_THAT(ListDifferences(expected, actual),
              testing::ElementsAre(R"(arguments (none instead of "a b"))"));
}

TEST(FingerprintTest, IgnoresOnlyTheArgumentsOfSitePrograms) {
  EXPECT_TRUE(HaveSameTrailingArguments("-x\0n\0"s, 1, "--long\0-y\0n\0"s, 2));
  EXPECT_TRUE(HaveSameTrailingArguments("n\0"s, 1, "n\0"s, 0));
  EXPECT_FALSE(HaveSameTrailingArguments("-x\0n\0"s, 0, "n\0"s, 3));
  EXPECT_FALSE(HaveSameTrailingArguments("-x\0n\0"s, 1, "-x\0m\0"s, 1));
}

}  // namespace
}  // namespace metacomm
