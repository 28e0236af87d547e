#include "gateway/link/launch_filter.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(LaunchFilterTest, AdmitsItsOwnLaunchAndManualStarts) {
  LaunchFilter filter(7);
  EXPECT_TRUE(filter.AdmitPeer(0, ClientRole::kGateway));
  EXPECT_TRUE(filter.AdmitPeer(7, ClientRole::kGateway));
  EXPECT_FALSE(filter.AdmitPeer(8, ClientRole::kGateway));
}

TEST(LaunchFilterTest, BindsAManualGatewayOnlyOnceItHasAnMpiRank) {
  LaunchFilter filter(0);
  EXPECT_TRUE(filter.AdmitPeer(7, ClientRole::kGateway));
  EXPECT_TRUE(filter.AdmitPeer(8, ClientRole::kGateway));
  EXPECT_EQ(filter.GetLaunchId(), 0);
  EXPECT_TRUE(filter.AdmitPeer(0, ClientRole::kMpiRank));
  EXPECT_EQ(filter.GetLaunchId(), 8);
  EXPECT_FALSE(filter.AdmitPeer(9, ClientRole::kGateway));
}

}  // namespace
}  // namespace metacomm
