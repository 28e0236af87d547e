#include "wire/process_record.h"

#include <gtest/gtest.h>

#include <csignal>

namespace metacomm {
namespace {

void RecordUnitAndDie(int descriptor) {
  setenv("METACOMM_RECORD_DESCRIPTOR", std::to_string(descriptor).c_str(), 1);
  ProcessRecord::Attach().SetMode(ProcessMode::kEnsemble);
  ProcessRecord::Attach().SetRunningUnit(0x123456789a);
  raise(SIGKILL);
}

TEST(ProcessRecordDeathTest, ParentReadsTheUnitOfAKilledChild) {
  FileDescriptor descriptor;
  ProcessRecord record(descriptor);
  EXPECT_EQ(record.GetMode(), ProcessMode::kUnknown);
  EXPECT_EXIT(RecordUnitAndDie(descriptor.get()), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(record.GetMode(), ProcessMode::kEnsemble);
  EXPECT_EQ(record.GetRunningUnit(), 0x123456789a);
  EXPECT_FALSE(record.IsFinished());
  record.ClearRunningUnit();
  EXPECT_EQ(record.GetRunningUnit(), std::nullopt);
}

}  // namespace
}  // namespace metacomm
