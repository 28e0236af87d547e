#include "transport/connection.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/resource.h>

#include <random>

#include "testing/run_until.h"
#include "transport/listener.h"
#include "transport/socket.h"

namespace metacomm {
namespace {

using testing::HasSubstr;

const Credentials kCredentials{7, "secret", {ClientRole::kWorker, 0, 3, 5, "node"}};

class ConnectionTest : public testing::Test {
 protected:
  struct End {
    Connection::Handlers MakeHandlers() {
      return {.on_frame = [this](FrameType, SharedBytes frame) { frames.push_back(std::move(frame)); },
              .on_closed = [this](const Error& cause) { error = cause; }};
    }

    std::unique_ptr<Connection> connection;
    std::vector<SharedBytes> frames;
    std::optional<Error> error;
  };

  void StartDial(const Credentials& credentials = kCredentials, const std::string& host = "127.0.0.1") {
    client_.connection = Dial(loop_, {host, port_}, credentials, client_.MakeHandlers());
  }

  void Connect() {
    StartDial();
    ASSERT_TRUE(RunUntil(loop_, [&] { return client_.connection->IsOpen(); }));
  }

  std::unique_ptr<Listener> Listen(uint16_t port) {
    return std::make_unique<Listener>(loop_, SocketAddress{"127.0.0.1", port}, kCredentials,
                                      [this](auto connection) {
                                        connection->SetHandlers(server_.MakeHandlers());
                                        server_.connection = std::move(connection);
                                      });
  }

  EventLoop loop_;
  End client_;
  End server_;
  std::unique_ptr<Listener> listener_ = Listen(0);
  const uint16_t port_ = listener_->GetPort();
};

TEST_F(ConnectionTest, CarriesFramesOfEverySizeInOrderFromBeforeTheHandshake) {
  StartDial(kCredentials, "localhost");
  std::mt19937 random(1);
  std::vector<Bytes> expected;
  for (int count = 0; count < 600; ++count) {
    Bytes& frame = expected.emplace_back(count % 100 < 2 ? 6 << 20 : random() % (1 << random() % 22));
    for (size_t index = 0; index < frame.size(); index += 31) frame[index] = random();
    const size_t header_size = std::min<size_t>(frame.size(), random() % 100);
    client_.connection->Send(FrameType::kEnsemble, ByteView(frame).first(header_size),
                             SharedBytes::Copy(ByteView(frame).subspan(header_size)));
  }
  ASSERT_TRUE(RunUntil(loop_, [&] { return server_.frames.size() == expected.size(); }));
  for (size_t index = 0; index < expected.size(); ++index) {
    ASSERT_TRUE(std::ranges::equal(server_.frames[index].view(), expected[index])) << index;
  }
  EXPECT_EQ(client_.connection->GetQueuedSize(), 0U);
  EXPECT_EQ(server_.connection->GetPeer().rank, 3U);
}

TEST_F(ConnectionTest, DeliversFlushedFramesBeforeTheClose) {
  Connect();
  client_.connection->Send(FrameType::kEnsemble, AsBytes("last"));
  client_.connection->Flush();
  client_.connection.reset();
  // Writing to the closed peer must not raise SIGPIPE.
  for (int count = 0; count < 3; ++count) {
    server_.connection->Send(FrameType::kHeartbeat, {});
    server_.connection->Flush();
  }
  ASSERT_TRUE(RunUntil(loop_, [&] { return server_.error.has_value(); }));
  EXPECT_EQ(server_.error->code(), ErrorCode::kSystem);
  EXPECT_EQ(server_.frames.size(), 1U);
}

// Larger than the buffers of a socket.
const SharedBytes& GetLargePayload() {
  static const SharedBytes payload = Bytes(size_t{96} << 20);
  return payload;
}

TEST_F(ConnectionTest, WritesALargePayloadWhileTheLoopDoesNotRun) {
  Connect();
  server_.connection->DisableReadAhead();
  const FileDescriptor receiver = server_.connection->ReleaseSocket();
  client_.connection->Send(FrameType::kEnsemble, {}, GetLargePayload());
  client_.connection->Flush();
  Bytes buffer(1 << 20);
  for (size_t size = 0; size < sizeof(FrameHeader) + GetLargePayload().size();) {
    pollfd request{receiver.get(), POLLIN, 0};
    ASSERT_EQ(poll(&request, 1, 60'000), 1);
    size += std::max<ssize_t>(recv(receiver.get(), buffer.data(), buffer.size(), 0), 0);
  }
  EXPECT_TRUE(RunUntil(loop_, [&] { return client_.connection->GetQueuedSize() == 0; }));
}

TEST_F(ConnectionTest, ClosesAtEitherEndDuringALargeWrite) {
  for (const bool is_closed_by_sender : {true, false}) {
    client_ = {};
    server_ = {};
    Connect();
    client_.connection->Send(FrameType::kEnsemble, {}, GetLargePayload());
    client_.connection->Flush();
    (is_closed_by_sender ? client_ : server_).connection.reset();
    ASSERT_TRUE(RunUntil(loop_, [&] { return (is_closed_by_sender ? server_ : client_).error.has_value(); }));
    EXPECT_TRUE(server_.frames.empty());
  }
}

TEST_F(ConnectionTest, ReportsAWrongSecret) {
  StartDial({7, "other", kCredentials.identity});
  ASSERT_TRUE(RunUntil(loop_, [&] { return client_.error.has_value(); }));
  EXPECT_EQ(client_.error->code(), ErrorCode::kProtocol);
  EXPECT_THAT(client_.error->what(), HasSubstr("wrong job secret"));
  EXPECT_FALSE(server_.connection);
}

TEST_F(ConnectionTest, DropsAForeignPeerAndKeepsServing) {
  const FileDescriptor foreign_peer(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{AF_INET, htons(port_), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(connect(foreign_peer.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  // A header that announces one byte more than a handshake may have.
  const FrameHeader header = EncodeFrameHeader(FrameType::kHandshake, kMaxHandshakeSize + 1);
  ASSERT_EQ(write(foreign_peer.get(), header.data(), header.size()), 5);
  char byte = 0;
  EXPECT_TRUE(RunUntil(loop_, [&] { return recv(foreign_peer.get(), &byte, 1, MSG_DONTWAIT) == 0; }, 5s));
  Connect();
}

TEST_F(ConnectionTest, ConnectionFloodDoesNotEvictASlowHandshake) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low_limit{64, limit.rlim_max};  // For 16 handshakes.
  setrlimit(RLIMIT_NOFILE, &low_limit);
  listener_.reset();
  listener_ = Listen(port_);
  setrlimit(RLIMIT_NOFILE, &limit);

  EventLoop dialer_loop;
  bool is_closed = false;
  const auto dialer = Dial(dialer_loop, {"127.0.0.1", port_}, kCredentials,
                           {.on_closed = [&](const Error&) { is_closed = true; }});
  ASSERT_TRUE(RunUntil(dialer_loop, [&] { return !dialer->GetLocalHost().empty(); }));
  int round_count = 0;
  RunUntil(dialer_loop, [&] { return ++round_count > 20; });  // Sends the greeting.
  std::vector<FileDescriptor> flood;
  const ResolvedAddress address = ResolveFirstAddress({"127.0.0.1", port_});
  ASSERT_TRUE(RunUntil(loop_, [&] {
    flood.push_back(StartConnect(address));
    char byte = 0;
    return recv(flood.front().get(), &byte, 1, MSG_DONTWAIT) == 0;
  }));
  ASSERT_TRUE(RunUntil(
      loop_, [&] { return RunUntil(dialer_loop, [&] { return is_closed || dialer->IsOpen(); }, 2ms); }));
  EXPECT_FALSE(is_closed);
}

TEST_F(ConnectionTest, ClosesOnAProtocolErrorFromTheHandler) {
  Connect();
  Connection::Handlers handlers = server_.MakeHandlers();
  handlers.on_frame = [](FrameType, const SharedBytes& frame) { Deserialize<ClientIdentity>(frame); };
  server_.connection->SetHandlers(handlers);
  client_.connection->Send(FrameType::kEnsemble, {});
  ASSERT_TRUE(RunUntil(loop_, [&] { return client_.error.has_value(); }));
  EXPECT_EQ(server_.error->code(), ErrorCode::kProtocol);
}

TEST_F(ConnectionTest, CanBeDestroyedInsideItsHandler) {
  Connect();
  server_.connection->SetHandlers({.on_frame = [this](FrameType, const SharedBytes& frame) {
    server_.connection->Send(FrameType::kHeartbeat, {});
    server_.connection.reset();
    server_.frames.push_back(frame);
  }});
  for (int count = 0; count < 3; ++count) client_.connection->Send(FrameType::kHeartbeat, {});
  ASSERT_TRUE(RunUntil(loop_, [&] { return client_.error.has_value(); }));
  EXPECT_EQ(server_.frames.size(), 1U);
}

TEST_F(ConnectionTest, ReportsAPortInUseAndRebindsAfterARestart) {
  Connect();
  EXPECT_THAT([&] { Listen(port_); }, testing::ThrowsMessage<Error>(
                                          HasSubstr("cannot listen on 127.0.0.1:" + std::to_string(port_))));
  server_.connection.reset();
  listener_.reset();
  listener_ = Listen(port_);
  Connect();
}

TEST_F(ConnectionTest, ReportsARefusedDial) {
  listener_.reset();
  StartDial();
  ASSERT_TRUE(RunUntil(loop_, [&] { return client_.error.has_value(); }));
  EXPECT_EQ(client_.error->code(), ErrorCode::kSystem);
  EXPECT_THAT(client_.error->what(), HasSubstr("Connection refused"));
}

TEST(FrameTest, RefusesAnOversizedFrame) {
  EXPECT_THROW(EncodeFrameHeader(FrameType::kEnsemble, kMaxFrameSize + 1), Error);
}

}  // namespace
}  // namespace metacomm
