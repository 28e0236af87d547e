// Routers on real sockets with TLS. Routing and rates over slow links are in router_core_test.cc.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/files/file_system.h"
#include "gateway/link/credentials.h"
#include "gateway/link/link_manager.h"
#include "gateway/link/tls_stream.h"
#include "gateway/routing/router_thread.h"
#include "launcher/config/host.h"
#include "testing/run_until.h"
#include "transport/socket.h"
#include "wire/frame_type.h"

namespace metacomm {
namespace {

using testing::HasSubstr;

class RouterTest : public testing::Test {
 protected:
  struct Gateway {
    ProcessContext context;
    std::unique_ptr<RouterThread> thread;
    Router* router = nullptr;
    std::vector<std::string> messages;
    std::vector<Packet> packets;
    std::map<GatewayId, int> session_counts;
  };

  RouterTest() {
    std::string pattern = testing::TempDir() + "router_test.XXXXXX";
    directory_ = mkdtemp(pattern.data());
    GenerateCredentials(directory_);
    job_.job_id = 7;
    dup2(FileDescriptor(creat((directory_ + "/log").c_str(), 0600)).get(), STDERR_FILENO);
  }
  ~RouterTest() override {
    dup2(standard_error_.get(), STDERR_FILENO);
    std::fputs(ReadFile(directory_ + "/log").c_str(), stderr);
    std::filesystem::remove_all(directory_);
  }

  // Site i has the one rank i + 1.
  void AddSite(const std::string& name, size_t gateway_count) {
    SiteDescription site{
        .name = name, .first_rank = static_cast<Rank>(job_.sites.size() + 1), .worker_count = 1};
    for (size_t index = 0; index < gateway_count; ++index) {
      // A bound socket that does not listen reserves the port, and refuses connections.
      const FileDescriptor listener = ListenOn({"127.0.0.1", 0});
      site.gateways.push_back({.link_address = GetLocalAddress(listener.get())});
      reserved_ports_.push_back(ReservePort(listener));
    }
    job_.sites.push_back(site);
  }

  void AddLink(SiteIndex dialing_site, SiteIndex listening_site) {
    LinkDescription link{dialing_site, listening_site};
    for (const GatewayDescription& gateway : job_.sites[listening_site].gateways)
      link.dial_addresses.push_back(gateway.link_address);
    job_.links.push_back(link);
  }

  Gateway& StartGateway(GatewayId id, const std::string& directory = "") {
    gateways_.erase(id);
    Gateway& gateway = gateways_[id];
    gateway.context = {.job = job_,
                       .job_directory = directory.empty() ? directory_ : directory,
                       .site = id.site,
                       .rank = id.index,
                       .incarnation = next_incarnation_++};
    gateway.thread = std::make_unique<RouterThread>(loop_, gateway.context);
    gateway.router = &gateway.thread->router();
    gateway.router->SetHandlers(Service::kEnsemble,
                                {.on_session = [&gateway](GatewayId peer) { ++gateway.session_counts[peer]; },
                                 .on_message =
                                     [&gateway](GatewayId, TrafficClass, const SharedBytes& message) {
                                       gateway.messages.emplace_back(AsText(message));
                                     }});
    gateway.router->SetRankPacketHandler(
        [&gateway](Packet packet) { gateway.packets.push_back(std::move(packet)); });
    return gateway;
  }

  bool RunUntil(const std::function<bool()>& condition) { return metacomm::RunUntil(loop_, condition, 30s); }

  bool RunUntilConnected() {
    return RunUntil([&] {
      for (const auto& [id, gateway] : gateways_) {
        for (const auto& [peer, unused] : gateways_) {
          if (peer != id && !gateway.router->IsReachable(peer)) return false;
        }
      }
      return true;
    });
  }

  // Returns whether a gateway logs a line that matches `pattern`.
  bool WaitForLogLine(const std::string& pattern) {
    return RunUntil(
        [&] { return testing::Value(ReadFile(directory_ + "/log"), testing::ContainsRegex(pattern)); });
  }

  FileDescriptor ConnectToFirstGateway() {
    ResolvedAddress address;
    getsockname(reserved_ports_.front().get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
    return StartConnect(address);
  }

  // Dials gateway 0 of site 0 with the credentials in `directory`, sends `frames`, and returns why it was
  // closed.
  std::string SendFrames(const std::string& directory,
                         const std::vector<std::pair<LinkFrameType, Bytes>>& frames) {
    const TlsContext context = CreateTlsContext(directory);
    // Only the listener's check of the certificate is under test.
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_NONE, nullptr);
    std::string reason;
    TlsStream stream(loop_, context, ConnectToFirstGateway(), TlsStream::Side::kDialer,
                     {.on_frame = [](LinkFrameType, const SharedBytes&) {},
                      .on_closed = [&](const Error& error) { reason = error.what(); }});
    for (const auto& [type, body] : frames) stream.Send(type, body);
    RunUntil([&] { return !reason.empty(); });
    return reason;
  }

  std::string CreateOtherCredentials() {
    std::string directory = directory_ + "/other";
    std::filesystem::create_directory(directory);
    GenerateCredentials(directory);
    return directory;
  }

  const FileDescriptor standard_error_{dup(STDERR_FILENO)};
  std::string directory_;
  JobDescription job_;
  EventLoop loop_;
  std::map<GatewayId, Gateway> gateways_;

 private:
  static FileDescriptor ReservePort(const FileDescriptor& listener) {
    ResolvedAddress address;
    getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
    shutdown(listener.get(), SHUT_RDWR);
    FileDescriptor reservation(socket(AF_INET, SOCK_STREAM, 0));
    const int enabled = 1;
    setsockopt(reservation.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    EXPECT_EQ(bind(reservation.get(), reinterpret_cast<sockaddr*>(&address.storage), address.size), 0);
    return reservation;
  }

  std::vector<FileDescriptor> reserved_ports_;
  Incarnation next_incarnation_ = 1;
};

TEST_F(RouterTest, CredentialsArePrivateAndKept) {
  const std::string key_path = directory_ + "/" + kGatewayKeyFile;
  struct stat before{};
  struct stat after{};
  ASSERT_EQ(stat(key_path.c_str(), &before), 0);
  GenerateCredentials(directory_);
  ASSERT_EQ(stat(key_path.c_str(), &after), 0);
  EXPECT_EQ(before.st_mode & 0777, 0600);
  EXPECT_EQ(before.st_ino, after.st_ino);
}

TEST_F(RouterTest, DeliversMessagesInOrderDirectlyAndThroughThirdSite) {
  for (const char* name : {"a", "b", "c"}) AddSite(name, 2);
  AddLink(0, 1);
  AddLink(2, 1);
  for (uint16_t index = 0; index < 6; ++index)
    StartGateway({static_cast<SiteIndex>(index / 2), static_cast<uint16_t>(index % 2)});
  ASSERT_TRUE(RunUntilConnected());
  Router& sender = *gateways_.at({0, 0}).router;
  EXPECT_FALSE(sender.GetLinkStatistics(1).is_detoured);
  EXPECT_TRUE(sender.GetLinkStatistics(2).is_detoured);

  std::vector<std::string> expected;
  for (const size_t size : {0, 1, 2000, 3'000'000, 5, 70'000})
    expected.emplace_back(size, static_cast<char>('a' + expected.size()));
  for (const GatewayId peer : {GatewayId{0, 1}, GatewayId{1, 1}, GatewayId{2, 0}}) {
    for (const TrafficClass traffic_class :
         {TrafficClass::kControl, TrafficClass::kMessage, TrafficClass::kBulk}) {
      for (const std::string& message : expected) {
        const ByteView bytes = AsBytes(message);
        sender.SendMessage(peer, Service::kEnsemble, traffic_class, bytes.first(bytes.size() / 2),
                           SharedBytes::Copy(bytes.subspan(bytes.size() / 2)));
      }
      std::vector<std::string>& messages = gateways_.at(peer).messages;
      ASSERT_TRUE(RunUntil([&] { return messages.size() >= expected.size(); }));
      EXPECT_TRUE(std::exchange(messages, {}) == expected);
    }
  }
}

TEST_F(RouterTest, DeliversRankPacketsAtTheSiteOfTheRank) {
  for (const char* name : {"a", "b", "c"}) AddSite(name, 1);
  AddLink(0, 1);
  AddLink(1, 2);
  for (SiteIndex site = 0; site < 3; ++site) StartGateway({site, 0});
  ASSERT_TRUE(RunUntilConnected());
  for (SiteIndex site = 1; site < 3; ++site) {
    gateways_.at({0, 0}).router->SendPacket(
        {Endpoint::OfRank(1), Endpoint::OfRank(site + 1), TrafficClass::kMessage, 0, Bytes{1, 2, 3}});
    const std::vector<Packet>& packets = gateways_.at({site, 0}).packets;
    ASSERT_TRUE(RunUntil([&] { return !packets.empty(); }));
    EXPECT_EQ(packets[0].destination.rank(), site + 1);
    EXPECT_THAT(packets[0].payload.view(), testing::ElementsAre(1, 2, 3));
  }
}

TEST_F(RouterTest, RestartOfEitherSideStartsNewSession) {
  AddSite("a", 1);
  AddSite("b", 1);
  AddLink(0, 1);
  StartGateway({0, 0});
  StartGateway({1, 0});
  for (const SiteIndex site : {0, 1}) {
    ASSERT_TRUE(RunUntilConnected());
    const GatewayId id{site, 0};
    Gateway& survivor = gateways_.at({static_cast<SiteIndex>(1 - site), 0});
    gateways_.erase(id);
    ASSERT_TRUE(RunUntil([&] { return !survivor.router->IsReachable(id); }));
    survivor.router->SendMessage(id, Service::kEnsemble, TrafficClass::kControl, AsBytes("old"));
    const Gateway& restarted = StartGateway(id);
    ASSERT_TRUE(RunUntilConnected());
    EXPECT_EQ(survivor.session_counts[id], 2);
    survivor.router->SendMessage(id, Service::kEnsemble, TrafficClass::kControl, AsBytes("new"));
    ASSERT_TRUE(RunUntil([&] { return !restarted.messages.empty(); }));
    EXPECT_THAT(restarted.messages, testing::ElementsAre("new"));
  }
}

TEST_F(RouterTest, LateJoinOfADeadGatewayDoesNotDisplaceItsSuccessor) {
  AddSite("a", 1);
  AddSite("b", 1);
  AddLink(1, 0);
  Gateway& listener = StartGateway({0, 0});
  const TlsContext context = CreateTlsContext(directory_);
  bool has_hello = false, is_closed = false;
  TlsStream stream(loop_, context, ConnectToFirstGateway(), TlsStream::Side::kDialer,
                   {.on_frame = [&](LinkFrameType, const SharedBytes&) { has_hello = true; },
                    .on_closed = [&](const Error&) { is_closed = true; }});
  stream.Send(LinkFrameType::kHello, Serialize(LinkHello{kProtocolVersion, job_.job_id, {1, 0}, 1}));
  ASSERT_TRUE(RunUntil([&] { return has_hello; }));
  const Gateway& successor = StartGateway({1, 0});
  ASSERT_TRUE(RunUntilConnected());
  stream.Send(LinkFrameType::kJoin, Serialize(LinkJoin{{0, 0}, 1, 0}));
  stream.Flush();
  ASSERT_TRUE(RunUntil([&] { return is_closed; }));
  successor.router->SendMessage({0, 0}, Service::kEnsemble, TrafficClass::kControl, AsBytes("alive"));
  EXPECT_TRUE(RunUntil([&] { return !listener.messages.empty(); }));
  EXPECT_EQ((listener.session_counts[{1, 0}]), 1);
}

TEST_F(RouterTest, ConnectionFloodDoesNotEvictASlowHandshake) {
  AddSite("a", 1);
  AddSite("b", 1);
  AddLink(1, 0);
  RaiseDescriptorLimit();
  StartGateway({0, 0});
  const TlsContext context = CreateTlsContext(directory_);
  int frame_count = 0;
  bool is_closed = false;
  TlsStream stream(loop_, context, ConnectToFirstGateway(), TlsStream::Side::kDialer,
                   {.on_frame = [&](LinkFrameType, const SharedBytes&) { ++frame_count; },
                    .on_closed = [&](const Error&) { is_closed = true; }});
  const TimePoint start_time = GetMonotonicTime();
  stream.SetServerName(FormatServerName(job_.job_id));
  ASSERT_TRUE(RunUntil([&] { return frame_count == 1; }));
  std::vector<FileDescriptor> flood(600);
  std::ranges::generate(flood, [&] { return ConnectToFirstGateway(); });
  char byte = 0;
  ASSERT_TRUE(RunUntil([&] { return recv(flood.front().get(), &byte, 1, MSG_DONTWAIT) == 0; }));
  stream.Send(LinkFrameType::kHello, Serialize(LinkHello{kProtocolVersion, job_.job_id, {1, 0}, 1}));
  stream.Send(LinkFrameType::kJoin, Serialize(LinkJoin{{0, 0}, 1, 0}));
  stream.Flush();
  ASSERT_TRUE(RunUntil([&] { return is_closed || frame_count > 1; }));
  EXPECT_TRUE(!is_closed || GetMonotonicTime() - start_time > 7s) << "closed before the handshake timeout";
}

TEST_F(RouterTest, AddressOfAnotherGatewayOpensNoSession) {
  AddSite("a", 2);
  AddSite("b", 1);
  AddLink(1, 0);
  std::ranges::reverse(job_.links[0].dial_addresses);
  const Gateway& listener = StartGateway({0, 1});
  StartGateway({1, 0});
  EXPECT_TRUE(WaitForLogLine("link from .*not expected on this link"));
  EXPECT_TRUE(listener.session_counts.empty());
}

TEST_F(RouterTest, ClosedPortErrorNamesTheHop) {
  AddSite("a", 1);
  AddSite("b", 1);
  AddLink(0, 1);
  StartGateway({0, 0});
  EXPECT_TRUE(WaitForLogLine("link from gateway 0 of site a to gateway 0 of site b at " +
                             FormatAddress(job_.links[0].dial_addresses[0]) + ": Connection refused"));
}

TEST_F(RouterTest, DialerRefusesCertificateOfAnotherAuthority) {
  AddSite("a", 1);
  AddSite("b", 1);
  AddLink(0, 1);
  const Gateway& foreign_peer = StartGateway({1, 0}, CreateOtherCredentials());
  StartGateway({0, 0});
  EXPECT_TRUE(WaitForLogLine("link from gateway 0 of site a.*credentials are not those of this job"));
  EXPECT_TRUE(foreign_peer.session_counts.empty());
}

TEST_F(RouterTest, RefusesAnotherJobWithTheSameCredentials) {
  AddSite("a", 1);
  AddSite("b", 1);
  AddLink(0, 1);
  const Gateway& listener = StartGateway({1, 0});
  job_.job_id = 8;
  StartGateway({0, 0});
  EXPECT_TRUE(WaitForLogLine("link from gateway 0 of site a.*another job: job id 7, expected 8"));
  EXPECT_TRUE(listener.session_counts.empty());
}

TEST_F(RouterTest, ListenerClosesInvalidStreamsAndKeepsRunning) {
  AddSite("a", 1);
  AddSite("b", 1);
  AddLink(1, 0);
  const Gateway& listener = StartGateway({0, 0});
  const std::pair hello(LinkFrameType::kHello,
                        Serialize(LinkHello{kProtocolVersion, job_.job_id, {1, 0}, 1000}));
  const std::pair join(LinkFrameType::kJoin, Serialize(LinkJoin{{0, 0}, 1, 0}));
  EXPECT_THAT(SendFrames(CreateOtherCredentials(), {hello, join}), HasSubstr("alert"));
  EXPECT_NE(SendFrames(directory_, {join}), "");
  EXPECT_NE(SendFrames(directory_, {{LinkFrameType::kHello,
                                     Serialize(LinkHello{kProtocolVersion + 1, job_.job_id, {1, 0}, 1000})},
                                    join}),
            "");
  EXPECT_NE(
      SendFrames(
          directory_,
          {{LinkFrameType::kHello, Serialize(LinkHello{kProtocolVersion, job_.job_id, {9, 0}, 1000})}, join}),
      "");
  EXPECT_NE(SendFrames(directory_,
                       {hello, {LinkFrameType::kJoin, Serialize(LinkJoin{{0, 0}, 1, kMaxStreamCount})}}),
            "");
  EXPECT_TRUE(listener.session_counts.empty());
  EXPECT_NE(SendFrames(directory_, {hello, join, {LinkFrameType::kPacket, Bytes{1}}}), "");
  StartGateway({1, 0});
  EXPECT_TRUE(RunUntilConnected());
}

TEST_F(RouterTest, MissingCredentialsErrorNamesTheFile) {
  AddSite("a", 1);
  EXPECT_THAT([&] { StartGateway({0, 0}, directory_ + "/absent"); },
              testing::ThrowsMessage<Error>(HasSubstr("absent/ca.pem: No such file")));
}

}  // namespace
}  // namespace metacomm
