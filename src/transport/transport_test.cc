// One suite for all site transports.
#include "transport/transport.h"

#include <gtest/gtest.h>

#include <random>

#include "testing/run_until.h"
#include "transport/socket.h"
#include "transport/stream_connector.h"
#include "transport/tcp_stream.h"

namespace metacomm {
namespace {

// One rank's end of a stream. It writes `output` and collects `input`.
struct End final : StreamHandler {
  End(EventLoop& loop, const std::string& transport_name, Rank rank)
      : transport(CreateTransport(transport_name, loop, "127.0.0.1")),
        connector(loop, *transport, {1, "secret", {ClientRole::kMpiRank, 0, rank, rank + 1}}, "127.0.0.1",
                  [this](ProcessId, std::unique_ptr<Stream> new_stream) {
                    stream = std::move(new_stream);
                    has_failed = !stream;
                    if (stream) stream->Start(*this);
                    if (stream) HandleWritable();
                  }) {}

  std::span<uint8_t> GetDirectBuffer() override {
    return std::span(direct_buffer).first(input.size() % 3 * 500);
  }
  void HandleInput(ByteView bytes) override { input.insert(input.end(), bytes.begin(), bytes.end()); }
  void HandleWritable() override {
    const ByteView rest = ByteView(output).subspan(written_size);
    const ByteView pieces[] = {rest.first(rest.size() / 3), {}, rest.subspan(rest.size() / 3)};
    if (!rest.empty()) written_size += stream->Write(pieces);
  }
  void HandleClose() override { stream.reset(); }

  void Send(size_t size, std::mt19937& random) {
    std::generate_n(std::back_inserter(output), size, std::ref(random));
    if (stream) HandleWritable();
  }

  std::unique_ptr<Transport> transport;
  StreamConnector connector;
  std::unique_ptr<Stream> stream;
  bool has_failed = false;
  Bytes output;
  size_t written_size = 0;
  Bytes input;
  std::array<uint8_t, 1000> direct_buffer;
};

class TransportTest : public testing::TestWithParam<std::string> {
 protected:
  bool PollUntil(const std::function<bool()>& condition) {
    return RunUntil(loop_, [&] {
      while (dialer_.transport->Poll() || listener_.transport->Poll()) continue;
      return condition();
    });
  }
  void Connect() {
    dialer_.connector.Connect(1, listener_.connector.GetAddress());
    ASSERT_TRUE(PollUntil([&] { return dialer_.stream && listener_.stream; }));
  }
  void ExpectDelivery() {
    ASSERT_TRUE(PollUntil([&] {
      return dialer_.input.size() >= listener_.output.size() &&
             listener_.input.size() >= dialer_.output.size();
    }));
    ASSERT_TRUE(dialer_.input == listener_.output && listener_.input == dialer_.output);
  }

  std::mt19937 random_{1};
  EventLoop loop_;
  End dialer_{loop_, GetParam(), 0};
  End listener_{loop_, GetParam(), 1};
};

TEST_P(TransportTest, CarriesBytesBothWaysFromTheFirstMoment) {
  listener_.Send(100, random_);
  Connect();
  EXPECT_EQ(dynamic_cast<TcpStream*>(dialer_.stream.get()) != nullptr, GetParam() == "tcp");
  for (int round = 0; round < 40; ++round) {
    for (int count = 0; count < 50; ++count) {
      (random_() % 2 == 0 ? dialer_ : listener_).Send(random_() % (1 << random_() % 18), random_);
    }
    ExpectDelivery();
  }
}

TEST_P(TransportTest, AppliesBackpressureUntilThePeerReads) {
  Connect();
  dialer_.Send(32 << 20, random_);
  EXPECT_LT(dialer_.written_size, dialer_.output.size());
  ExpectDelivery();
}

TEST_P(TransportTest, WakesASleepingLoop) {
  Connect();
  dialer_.Send(1, random_);
  ExpectDelivery();
  std::unique_lock lock(loop_.mutex());
  const Duration timeout = listener_.transport->PrepareToSleep();
  dialer_.Send(1, random_);
  EXPECT_TRUE(loop_.RunOnce(lock, std::min<Duration>(timeout, 20s)) || timeout < 1s);
  listener_.transport->FinishSleep();
  lock.unlock();
  ExpectDelivery();
}

TEST_P(TransportTest, ReportsThePeersCloseAndConnectsAgain) {
  Connect();
  dialer_.Send(8 << 20, random_);
  listener_.stream.reset();
  ASSERT_TRUE(PollUntil([&] { return !dialer_.stream; }));
  dialer_.output.clear();
  dialer_.written_size = 0;
  Connect();
  dialer_.Send(100'000, random_);
  ExpectDelivery();
}

TEST_P(TransportTest, RefusesAnotherRankAtTheAddress) {
  dialer_.connector.Connect(2, listener_.connector.GetAddress());
  EXPECT_TRUE(PollUntil([&] { return dialer_.has_failed; }));
}

TEST_P(TransportTest, FallsBackToTcpWhenTheListenerDeclines) {
  End plain(loop_, "tcp", 1);
  plain.Send(1000, random_);
  dialer_.connector.Connect(1, plain.connector.GetAddress());
  EXPECT_TRUE(PollUntil([&] { return dialer_.input == plain.output; }));
}

INSTANTIATE_TEST_SUITE_P(All, TransportTest, testing::Values("tcp", "shm", "ofi"),
                         [](const auto& info) { return info.param; });

TEST(TcpStreamTest, ClosesWhenThePeerTakesNothingForSeconds) {
  EventLoop loop;
  End end(loop, "tcp", 0);
  const FileDescriptor listener = ListenOn({"127.0.0.1", 0});
  ResolvedAddress address;
  getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  end.stream = std::make_unique<TcpStream>(loop, StartConnect(address));
  end.stream->Start(end);
  end.output.resize(32 << 20);
  end.HandleWritable();
  EXPECT_TRUE(RunUntil(loop, [&] { return !end.stream; }));
}

TEST(ShmTransportTest, DeclinesASegmentThatIsNotOnThisHost) {
  EventLoop loop;
  const auto transport = CreateTransport("shm", loop, "127.0.0.1");
  const Bytes description = transport->MakeOffer()->GetDescription();
  // The same process id and descriptor now name another file, as they may on another host.
  const auto other_offer = transport->MakeOffer();
  EXPECT_FALSE(transport->AnswerOffer(description));
  EXPECT_TRUE(transport->AnswerOffer(other_offer->GetDescription()));
}

}  // namespace
}  // namespace metacomm
