#include "launcher/agent/allocation.h"

#include <gmock/gmock.h>

#include <sstream>

#include "launcher/agent/task_messages.h"

namespace metacomm {
namespace {

TEST(AllocationTest, ReassemblesInterleavedMessagesAndSkipsOtherLines) {
  const std::array texts = {std::string(3000, '\n'), std::string(3000, '\xfe')};
  std::istringstream first(FormatTaskMessage(0, AgentMessageType::kOutput, AsBytes(texts[0])));
  std::istringstream second(FormatTaskMessage(1, AgentMessageType::kOutput, AsBytes(texts[1])));
  std::string stream;
  for (std::string left, right; std::getline(first, left) && std::getline(second, right);) {
    EXPECT_LT(left.size(), 1024);
    stream.append(left).append("\nprolog output\n").append(right).append("\n");
  }
  std::vector<std::string> messages;
  TaskMessageParser parser;
  for (size_t offset = 0; offset < stream.size(); offset += 7) {
    parser.Parse(stream.substr(offset, 7),
                 [&](AgentMessageType, const SharedBytes& body) { messages.emplace_back(AsText(body)); });
  }
  EXPECT_THAT(messages, testing::ElementsAreArray(texts));
}

TEST(AllocationTest, IsRenewedForAnEnsembleButNotForMpi) {
  for (const ProcessMode mode : {ProcessMode::kEnsemble, ProcessMode::kMpi}) {
    ProcessState state{.index = 1, .pid = 100, .mode = mode};
    std::map<Rank, ProcessState> states;
    Allocation allocation([&](const ProcessState& reported) { state = reported; }, states);
    allocation.UpdateState(state, {});
    allocation.HandleExit({});
    EXPECT_EQ(state.pid, 0);
    EXPECT_EQ(state.has_ended, mode == ProcessMode::kMpi);
    EXPECT_EQ(allocation.HasFinished(), mode == ProcessMode::kMpi);
  }
}

}  // namespace
}  // namespace metacomm
