// RankServer, HostProxy and SiteClient together, on real sockets.
#include <gmock/gmock.h>

#include "testing/local_job.h"
#include "testing/run_until.h"
#include "transport/host_proxy.h"

namespace metacomm {
namespace {

using testing::ElementsAre;

class RankServerTest : public testing::Test {
 protected:
  using Events = std::vector<std::string>;

  explicit RankServerTest(Duration reissue_timeout = kReissueTimeout) : job_({"tcp"}, 2, reissue_timeout) {
    for (const size_t index : {0, 1}) StartGateway(index);
    EXPECT_TRUE(RunUntil(
        loop_, [&] { return gateways_[0]->IsReachable({0, 1}) && gateways_[1]->IsReachable({0, 0}); }));
  }

  void StartGateway(size_t index) {
    gateways_[index].reset();
    events_[index].clear();
    gateways_[index] = std::make_unique<LocalGateway>(job_.MakeContext(0, index), [&](RankServer& server) {
      Events& events = events_[index];
      RankServer::Callbacks callbacks;
      callbacks.on_connected = [&](ClientId, const ClientIdentity&) { events.emplace_back("connected"); };
      callbacks.on_frame = [&](ClientId client, const SharedBytes& frame) {
        if (AsText(frame).starts_with("echo")) return server.Send(client, FrameType::kEnsemble, frame);
        events.emplace_back(AsText(frame));
        if (events.back() == "malformed") throw Error(ErrorCode::kProtocol, "malformed frame");
      };
      callbacks.on_disconnected = [&](ClientId) { events.emplace_back("disconnected"); };
      callbacks.on_rank_died = [&](Rank, Incarnation, const std::optional<ExitNotice>& notice) {
        events.push_back(notice ? "exited with " + std::to_string(notice->exit_status) : "silent");
      };
      server.SetCallbacks(callbacks);
    });
  }

  std::unique_ptr<SiteClient> Connect(const ProcessContext& context, ClientRole role = ClientRole::kWorker) {
    auto client = std::make_unique<SiteClient>(loop_, context, role, SiteClient::Callbacks());
    EXPECT_TRUE(RunUntil(loop_, [&] { return client->IsConnected(0) && client->IsConnected(1); }));
    return client;
  }

  Events GetEvents(size_t index) {
    const auto lock = gateways_[index]->Pause();
    return events_[index];
  }
  Events WaitForEvents(size_t index, size_t count) {
    RunUntil(loop_, [&] { return GetEvents(index).size() >= count; });
    return GetEvents(index);
  }
  void RunFor(Duration duration) {
    RunUntil(loop_, [] { return false; }, duration);
  }

  static constexpr Duration kReissueTimeout = 1500ms;
  LocalJob job_;
  const ProcessContext worker_context_ = job_.MakeRankContext(1);
  const ExitNotice exit_notice_{1, worker_context_.incarnation, 3};
  EventLoop loop_;
  std::array<Events, 2> events_;
  std::array<std::unique_ptr<LocalGateway>, 2> gateways_;
};

TEST_F(RankServerTest, ReportsAnExitOnceAfterTheLastFrames) {
  auto worker = Connect(worker_context_);
  const auto agent = Connect(job_.MakeContext(0, 0), ClientRole::kAgent);
  {
    const auto lock = gateways_[0]->Pause();
    agent->ReportExit(exit_notice_);
    agent->Flush();
    worker->Send(0, FrameType::kEnsemble, AsBytes("result"));
    worker->Flush();
    worker.reset();
  }
  EXPECT_TRUE(RunUntil(loop_, [&] { return !agent->HasUnacknowledgedExits(); }));
  RunFor(kReissueTimeout);
  EXPECT_THAT(WaitForEvents(0, 4), ElementsAre("connected", "result", "disconnected", "exited with 3"));
  EXPECT_THAT(WaitForEvents(1, 3), ElementsAre("connected", "disconnected", "exited with 3"));
}

TEST_F(RankServerTest, DeliversAnExitThatHappenedWhileEveryGatewayWasDown) {
  const auto agent = Connect(job_.MakeContext(0, 0), ClientRole::kAgent);
  gateways_ = {};
  agent->ReportExit(exit_notice_);
  ASSERT_TRUE(RunUntil(loop_, [&] { return !agent->IsConnected(0) && !agent->IsConnected(1); }));
  EXPECT_TRUE(agent->HasUnacknowledgedExits());
  StartGateway(1);
  EXPECT_THAT(WaitForEvents(1, 1), ElementsAre("exited with 3"));
}

TEST_F(RankServerTest, TreatsAClosedConnectionAsSuspicionOnly) {
  const auto worker = Connect(worker_context_);
  worker->Send(0, FrameType::kEnsemble, AsBytes("malformed"));
  // A frame that a worker may not send closes its connection too.
  worker->Send(1, FrameType::kExitNotice, Serialize(exit_notice_));
  RunFor(kReissueTimeout);
  EXPECT_THAT(WaitForEvents(0, 4), ElementsAre("connected", "malformed", "disconnected", "connected"));
  EXPECT_THAT(WaitForEvents(1, 3), ElementsAre("connected", "disconnected", "connected"));
}

TEST_F(RankServerTest, DeclaresASilentRankDeadAndAcceptsItsReturn) {
  const auto worker = Connect(worker_context_);
  // The worker's loop does not run, as if it were paused.
  EventLoop other_loop;
  ASSERT_TRUE(RunUntil(other_loop, [&] { return GetEvents(0).size() == 3 && GetEvents(1).size() == 3; }));
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(WaitForEvents(index, 4), ElementsAre("connected", "disconnected", "silent", "connected"));
  }
}

TEST_F(RankServerTest, LeavesAPausedGatewayWhichDeclaresNobodyDead) {
  const auto worker = Connect(worker_context_);
  {
    const auto lock = gateways_[0]->Pause();
    EXPECT_TRUE(RunUntil(loop_, [&] { return !worker->IsConnected(0); }));
    RunFor(kReissueTimeout);
  }
  RunFor(kReissueTimeout);
  EXPECT_THAT(WaitForEvents(0, 3), ElementsAre("connected", "disconnected", "connected"));
  EXPECT_THAT(GetEvents(1), ElementsAre("connected"));
}

TEST_F(RankServerTest, KeepsTwoLiveIncarnationsOfAWorker) {
  const auto first = Connect(worker_context_);
  const auto second = Connect(job_.MakeRankContext(1));
  RunFor(100ms);
  EXPECT_THAT(WaitForEvents(0, 2), ElementsAre("connected", "connected"));
}

TEST_F(RankServerTest, RefusesAWrongSecretWithAFatalError) {
  ProcessContext context = worker_context_;
  context.secret = "other";
  std::string message;
  const SiteClient client(loop_, context, ClientRole::kWorker,
                          {.on_fatal_error = [&](const Error& error) { message = error.what(); }});
  EXPECT_TRUE(RunUntil(loop_, [&] { return !message.empty(); }));
  EXPECT_THAT(message, testing::HasSubstr("wrong job secret"));
  EXPECT_THAT(GetEvents(0), ElementsAre());
}

class IdleAgentTest : public RankServerTest {
 protected:
  IdleAgentTest() : RankServerTest(10min) {}
};

TEST_F(IdleAgentTest, GetsNoFastHeartbeatsAndLeavesASilentGatewayOnceItSends) {
  const auto agent = Connect(job_.MakeContext(0, 0), ClientRole::kAgent);
  RunFor(LivenessTiming::kAgentIdleDelay + 2s);
  uint64_t received_size = 0;
  ASSERT_TRUE(RunUntil(loop_, [&] {
    received_size = agent->FindConnection(1)->GetReceivedSize();
    RunFor(1500ms);
    return !agent->IsConnected(1) || agent->FindConnection(1)->GetReceivedSize() == received_size;
  }));
  ASSERT_TRUE(agent->IsConnected(0) && agent->IsConnected(1));
  const auto pause = gateways_[0]->Pause();
  agent->Send(0, FrameType::kExitNotice, Serialize(exit_notice_));
  EXPECT_TRUE(RunUntil(loop_, [&] { return !agent->IsConnected(0); }));
  EXPECT_TRUE(agent->IsConnected(1));
}

// The agent runs on a thread of its own, and the worker on loop_.
class TunnelTest : public RankServerTest {
 protected:
  TunnelTest() {
    EXPECT_TRUE(RunUntil(loop_, [&] {
      return worker_->IsConnected(0) && worker_->IsConnected(1) && !GetEvents(0).empty() &&
             !GetEvents(1).empty();
    }));
  }
  ~TunnelTest() override {
    agent_loop_.Stop();
    agent_thread_.join();
  }

  std::unique_ptr<SiteClient> StartWorker() {
    const auto dial_gateway = [this](size_t index, const Credentials& credentials,
                                     Connection::Handlers handlers) {
      ++direct_dial_count_;
      return SiteClient::MakeSocketDialer(loop_, worker_context_)(index, credentials, std::move(handlers));
    };
    const auto record_frame = [this](size_t index, FrameType type, const SharedBytes& frame) {
      if (type == FrameType::kEnsemble) echoes_[index].emplace_back(AsText(frame));
    };
    return std::make_unique<SiteClient>(
        loop_, dial_gateway, worker_context_, ClientRole::kWorker,
        SiteClient::Callbacks{.on_disconnected = [this](size_t) { ++disconnection_count_; },
                              .on_frame = record_frame},
        [this](const Credentials& credentials, Connection::Handlers handlers) {
          return Dial(loop_, agent_address_, credentials, std::move(handlers));
        });
  }

  void WaitWhileTheWorkerIsPaused(size_t event_count) {
    EventLoop other_loop;
    ASSERT_TRUE(RunUntil(other_loop, [&] {
      return GetEvents(0).size() == event_count && GetEvents(1).size() == event_count;
    }));
  }

  const ProcessContext agent_context_ = job_.MakeContext(0, 0);
  const SocketAddress agent_address_{"@" + agent_context_.job_directory};
  EventLoop agent_loop_;
  HostProxy proxy_{
      agent_loop_, SiteClient::MakeSocketDialer(agent_loop_, agent_context_), agent_context_, {}};
  const Listener listener_{agent_loop_, agent_address_, MakeCredentials(agent_context_, ClientRole::kAgent),
                           std::bind_front(&HostProxy::AddWorker, &proxy_)};
  std::thread agent_thread_{[this] { agent_loop_.Run(); }};
  int direct_dial_count_ = 0;
  int disconnection_count_ = 0;
  std::array<Events, 2> echoes_;
  std::unique_ptr<SiteClient> worker_ = StartWorker();
};

TEST_F(TunnelTest, KeepsAWorkerAliveWithoutAConnectionOfItsOwn) {
  RunFor(kReissueTimeout);
  worker_->Send(1, FrameType::kEnsemble, AsBytes("echo"));
  EXPECT_TRUE(RunUntil(loop_, [&] { return !echoes_[1].empty(); }));
  for (const size_t index : {0, 1}) EXPECT_THAT(GetEvents(index), ElementsAre("connected"));
  EXPECT_EQ(direct_dial_count_, 0);
}

TEST_F(TunnelTest, ReportsAnExitAfterTheLastFrames) {
  {
    const std::lock_guard lock(agent_loop_.mutex());
    worker_->Send(0, FrameType::kEnsemble, AsBytes("result"));
    worker_->Flush();
    worker_.reset();
    proxy_.client().ReportExit(exit_notice_);
  }
  EXPECT_THAT(WaitForEvents(0, 4), ElementsAre("connected", "result", "disconnected", "exited with 3"));
}

TEST_F(TunnelTest, AgentDeclaresASilentWorkerDeadAndAcceptsItsReturn) {
  WaitWhileTheWorkerIsPaused(3);
  for (const size_t index : {0, 1})
    EXPECT_THAT(WaitForEvents(index, 4), ElementsAre("connected", "disconnected", "silent", "connected"));
  EXPECT_EQ(direct_dial_count_, 0);
}

TEST_F(TunnelTest, WorkerOfASilentHostIsDead) {
  const std::lock_guard lock(agent_loop_.mutex());
  WaitWhileTheWorkerIsPaused(3);
  EXPECT_THAT(GetEvents(0), ElementsAre("connected", "disconnected", "silent"));
}

TEST_F(TunnelTest, WorkerOfAPausedAgentDialsTheGatewaysAndIsNotDead) {
  {
    const std::lock_guard lock(agent_loop_.mutex());
    RunFor(kReissueTimeout);
  }
  RunFor(kReissueTimeout);
  for (const size_t index : {0, 1}) {
    EXPECT_TRUE(worker_->IsConnected(index));
    EXPECT_THAT(GetEvents(index), testing::Not(testing::Contains("silent")));
  }
  EXPECT_GE(direct_dial_count_, 2);
}

TEST_F(TunnelTest, IsOpenedAgainAfterAMalformedFrameAndAfterAGatewayRestart) {
  worker_->Send(0, FrameType::kEnsemble, AsBytes("malformed"));
  EXPECT_THAT(WaitForEvents(0, 4), ElementsAre("connected", "malformed", "disconnected", "connected"));
  StartGateway(1);
  EXPECT_THAT(WaitForEvents(1, 1), ElementsAre("connected"));
  EXPECT_EQ(direct_dial_count_, 0);
}

TEST_F(TunnelTest, HeavyTrafficMovesToDirectConnectionsWithoutAGap) {
  Events sent_frames;
  for (int index = 0; index < 2000; ++index) {
    worker_->Send(0, FrameType::kEnsemble,
                  AsBytes(sent_frames.emplace_back("echo " + std::to_string(index))));
    if (index % 10 == 0) RunFor(100us);
  }
  EXPECT_TRUE(RunUntil(loop_, [&] { return echoes_[0].size() == sent_frames.size(); }));
  EXPECT_EQ(echoes_[0], sent_frames);
  EXPECT_EQ(direct_dial_count_, 2);
  // The agent is no longer needed.
  const std::lock_guard lock(agent_loop_.mutex());
  RunFor(kReissueTimeout);
  EXPECT_EQ(disconnection_count_, 0);
  for (const size_t index : {0, 1}) EXPECT_THAT(GetEvents(index), ElementsAre("connected"));
}

}  // namespace
}  // namespace metacomm
