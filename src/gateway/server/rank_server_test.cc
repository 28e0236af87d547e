// RankServer and SiteClient together, on real sockets.
#include <gmock/gmock.h>

#include "testing/local_job.h"
#include "testing/run_until.h"
#include "transport/site_client.h"

namespace metacomm {
namespace {

using testing::ElementsAre;

class RankServerTest : public testing::Test {
 protected:
  using Events = std::vector<std::string>;

  RankServerTest() {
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
      callbacks.on_frame = [&](ClientId, const SharedBytes& frame) {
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
  LocalJob job_{{"tcp"}, 2, kReissueTimeout};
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

}  // namespace
}  // namespace metacomm
