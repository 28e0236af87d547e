#include "launcher/faults/fault_schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "base/error.h"

namespace metacomm {
namespace {

TEST(FaultScheduleTest, ExpandsRepetitions) {
  const FaultSchedule schedule = ParseFaultSchedule(R"(
    seed = 7
    [[fault]]
    at = "10%"
    action = "kill"
    role = "worker"
    count = "all"
    repeat = 3
    interval = "20%"
    [[fault]]
    at = "2s"
    action = "cut"
    site = "legacy"
    direction = "inbound"
    duration = "15s"
  )",
                                                    "faults.toml");
  EXPECT_EQ(schedule.seed, 7);
  ASSERT_EQ(schedule.faults.size(), 4);
  EXPECT_DOUBLE_EQ(schedule.faults[2].saved_fraction, 0.5);
  EXPECT_EQ(schedule.faults[2].signal, SIGKILL);
  EXPECT_EQ(schedule.faults[2].processes.count, ProcessSelector::kAll);
  EXPECT_EQ(schedule.faults[3].time, 2s);
  EXPECT_EQ(schedule.faults[3].duration, 15s);
  EXPECT_EQ(schedule.faults[3].link_command.direction, LinkCommand::Direction::kInbound);
}

TEST(FaultScheduleTest, ErrorsNameFileLineAndKey) {
  const std::string kill = "[[fault]]\naction = 'kill'\nrole = 'worker'\n";
  const std::pair<std::string, std::string> cases[] = {
      {"sed = 1", "faults.toml:1: sed:"},
      {"fault = 1", "faults.toml:1: fault:"},
      {"\n[[fault", "faults.toml:2:"},
      {"[[fault]]\naction = 'explode'", "faults.toml:2: fault.action:"},
      {"[[fault]]\naction = 'cut'\nat = '1s'", "faults.toml:1: fault.site:"},
      {kill, "faults.toml:1: fault.at:"},
      {kill + "at = 5", "faults.toml:4: fault.at:"},
      {kill + "at = '101%'", "faults.toml:4: fault.at:"},
      {kill + "at = '%'", "faults.toml:4: fault.at:"},
      {kill + "at = '1s'\ncount = 0", "faults.toml:5: fault.count:"},
      {kill + "at = '1s'\nduration = '1s'", "faults.toml:5: fault.duration:"},
      {kill + "at = '1s'\nrepeat = 2", "faults.toml:1: fault.interval:"},
      {kill + "at = '1s'\nrepeat = 100001", "faults.toml:5: fault.repeat:"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { ParseFaultSchedule(test_case.first, "faults.toml"); },
                testing::ThrowsMessage<Error>(testing::StartsWith(test_case.second)));
  }
}

}  // namespace
}  // namespace metacomm
