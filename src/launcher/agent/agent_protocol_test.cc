#include "launcher/agent/agent_protocol.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

namespace metacomm {
namespace {

class AgentStreamTest : public testing::Test {
 protected:
  AgentStreamTest() {
    SocketPair sockets;
    agent_end_ = std::move(sockets.child_end);
    supervisor_.emplace(loop_, std::move(sockets.parent_end), AgentStream::Side::kSupervisor,
                        AgentStream::Callbacks{[this](AgentMessageType, const SharedBytes& body) {
                                                 received_ = Deserialize<ProcessOutput>(body).text;
                                                 loop_.Stop();
                                               },
                                               [this](const std::string& reason) {
                                                 close_reason_ = reason;
                                                 loop_.Stop();
                                               }});
  }

  EventLoop loop_;
  FileDescriptor agent_end_;
  std::optional<AgentStream> supervisor_;
  std::string received_;
  std::string close_reason_;
};

TEST_F(AgentStreamTest, SkipsLoginOutputAndDeliversALargeMessage) {
  WriteAll(agent_end_.get(), "Welcome to the cluster\n" + std::string(70'000, '*'));
  AgentStream agent(loop_, std::move(agent_end_), AgentStream::Side::kAgent, {});
  const std::string text(1 << 20, '\xff');
  agent.Send(AgentMessageType::kOutput, ProcessOutput{1, text});
  loop_.Run();
  EXPECT_TRUE(received_ == text);
}

TEST_F(AgentStreamTest, RefusesAnotherVersion) {
  WriteAll(agent_end_.get(), "metacomm agent protocol 999\n");
  loop_.Run();
  EXPECT_THAT(close_reason_, testing::HasSubstr("another version"));
}

TEST_F(AgentStreamTest, ClosesOnAnOversizedMessage) {
  WriteAll(agent_end_.get(), std::string(kGreeting) + "\xff\xff\xff\xff\x01");
  loop_.Run();
  EXPECT_THAT(close_reason_, testing::HasSubstr("malformed"));
}

}  // namespace
}  // namespace metacomm
