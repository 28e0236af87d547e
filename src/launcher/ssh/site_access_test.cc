#include "launcher/ssh/site_access.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

constexpr TimePoint kStart = TimePoint() + 1h;

size_t StartAttempts(SiteAccess& access, TimePoint now) {
  size_t count = 0;
  for (; count < 300 && access.MayStartAttempt(now); ++count) access.StartAttempt(now);
  return count;
}

TEST(SiteAccessTest, FirstSuccessAdmitsAllHosts) {
  SiteAccess access;
  EXPECT_EQ(StartAttempts(access, kStart), 1);
  access.RecordSuccess(kStart + 1s);
  EXPECT_EQ(StartAttempts(access, kStart + 1s), 300);
}

TEST(SiteAccessTest, SilentAndDownHostsDoNotHoldBackTheOthers) {
  SiteAccess access;
  EXPECT_EQ(StartAttempts(access, kStart), 1);
  EXPECT_EQ(StartAttempts(access, kStart + 3s), 1);
  access.RecordFailure();
  EXPECT_EQ(StartAttempts(access, kStart + 3s), 3);
}

TEST(SiteAccessTest, ExpiredCredentialsCauseFewAttemptsInAnHour) {
  SiteAccess access;
  access.StartAttempt(kStart);
  access.RecordSuccess(kStart);
  access.RecordDisconnection();
  size_t attempt_count = 0;
  for (TimePoint now = kStart + 1h; now < kStart + 2h; now += 100ms) {
    for (size_t count = StartAttempts(access, now); count > 0; --count, ++attempt_count)
      access.RecordRejection(now, attempt_count > 0);
  }
  EXPECT_EQ(attempt_count, 9);
}

TEST(SiteAccessTest, SurvivingConnectionDoesNotHideExpiredCredentials) {
  SiteAccess access;
  access.StartAttempt(kStart);
  access.RecordSuccess(kStart);
  size_t attempt_count = 0;
  for (TimePoint now = kStart + 1h; now < kStart + 2h; now += 100ms) {
    for (size_t count = StartAttempts(access, now); count > 0; --count, ++attempt_count)
      access.RecordRejection(now, false);
  }
  EXPECT_EQ(attempt_count, 9);
}

TEST(SiteAccessTest, OneRejectingHostDelaysTheOthersBriefly) {
  SiteAccess access;
  access.StartAttempt(kStart);
  access.RecordSuccess(kStart);
  for (TimePoint now = kStart; now < kStart + 1min; now += 1s) {
    ASSERT_TRUE(access.MayStartAttempt(now));
    access.StartAttempt(now);
    access.RecordRejection(now, now > kStart);
  }
}

TEST(SiteAccessTest, RecognizesOnlyMessagesOfSsh) {
  EXPECT_EQ(
      FindAuthenticationFailure("Welcome\nlab@login: Permission denied (publickey).\r\nConnection closed\n"),
      "lab@login: Permission denied (publickey).");
  EXPECT_EQ(FindAuthenticationFailure("bash: /opt/metacomm: Permission denied\n"), "");
}

}  // namespace
}  // namespace metacomm
