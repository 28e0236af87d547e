#include "wire/handshake.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "wire/hmac.h"

namespace metacomm {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

const Credentials kWorker{7, "a long random job secret", {ClientRole::kWorker, 1, 42, 1234, "node-1"}};
const Credentials kGateway{7, kWorker.secret, {ClientRole::kGateway, 1, 0, 99, "edge"}};

std::string FormatHex(const Bytes& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

struct Exchange {
  explicit Exchange(const Credentials& dialer_credentials)
      : sides{Handshake(Handshake::Side::kDialer, dialer_credentials),
              Handshake(Handshake::Side::kListener, kGateway)} {
    for (size_t sender = 0;; sender = 1 - sender) {
      const SharedBytes message = sides[sender].TakeOutput();
      if (message.empty()) return;
      messages.push_back(message);
      try {
        sides[1 - sender].HandleMessage(message);
      } catch (const Error& error) {
        errors[1 - sender] = error.what();
      }
    }
  }

  std::array<Handshake, 2> sides;
  std::array<std::string, 2> errors;
  std::vector<SharedBytes> messages;
};

TEST(HmacTest, MatchesThePublishedVectors) {
  EXPECT_EQ(FormatHex(ComputeSha256({})), "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
  EXPECT_EQ(FormatHex(ComputeSha256(AsBytes("abcdbcdecdefdefgefghfghighijhijkijkljklmklmnlmnomnopnopq"))),
            "248d6a61d20638b8e5c026930c3e6039a33ce45964ff2167f6ecedd419db06c1");
  // RFC 4231, test cases 2 and 6.
  EXPECT_EQ(FormatHex(ComputeHmac(AsBytes("Jefe"), AsBytes("what do ya want for nothing?"))),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
  EXPECT_EQ(FormatHex(ComputeHmac(Bytes(131, 0xaa),
                                  AsBytes("Test Using Larger Than Block-Size Key - Hash Key First"))),
            "60e431591ee0b67f0d8a26aacbf5b77f8e0bc6213728c5140546040f0ee37f54");
}

TEST(HandshakeTest, ExchangesIdentitiesWithoutTheSecret) {
  const Exchange exchange(kWorker);
  for (const Handshake& side : exchange.sides) EXPECT_TRUE(side.is_complete());
  EXPECT_EQ(exchange.sides[0].peer().GetFields(), kGateway.identity.GetFields());
  EXPECT_EQ(exchange.sides[1].peer().GetFields(), kWorker.identity.GetFields());
  for (const SharedBytes& message : exchange.messages) {
    EXPECT_THAT(std::string(AsText(message)), Not(HasSubstr(kWorker.secret)));
  }
}

TEST(HandshakeTest, NamesTheCauseOfARefusalAtBothEnds) {
  for (const auto& [credentials, cause] :
       {std::pair(Credentials{7, "other", kWorker.identity}, "wrong job secret"),
        {Credentials{8, kWorker.secret, kWorker.identity}, "different jobs"}}) {
    const Exchange exchange(credentials);
    for (const Handshake& side : exchange.sides) EXPECT_FALSE(side.is_complete());
    EXPECT_THAT(exchange.errors, testing::Each(HasSubstr(cause)));
  }
}

TEST(HandshakeTest, DialerSendsNoProofToAnUnexpectedPeer) {
  EXPECT_TRUE(Exchange(kWorker.ExpectPeer({ClientRole::kGateway, 0, 1})).sides[1].is_complete());
  for (const ExpectedPeer& peer :
       {ExpectedPeer{ClientRole::kGateway, 1, 1}, {ClientRole::kGateway, 0, 2}, {ClientRole::kReplica, 0}}) {
    const Exchange exchange(kWorker.ExpectPeer(peer));
    EXPECT_FALSE(exchange.sides[1].is_complete());
    EXPECT_THAT(exchange.errors, testing::Each(HasSubstr("another process of the job")));
  }
}

TEST(HandshakeTest, RefusesAnotherVersion) {
  Bytes greeting = Handshake(Handshake::Side::kDialer, kWorker).TakeOutput();
  StoreBigEndian<uint16_t>(&greeting[4], 999);
  EXPECT_THAT([&] { Handshake(Handshake::Side::kListener, kGateway).HandleMessage(Bytes(greeting)); },
              ThrowsMessage<Error>(HasSubstr("protocol version 999 differs")));
}

TEST(HandshakeTest, RefusesAReplayedProof) {
  const Exchange recorded(kWorker);
  for (const size_t sender : {0, 1}) {
    Handshake handshake(sender == 0 ? Handshake::Side::kListener : Handshake::Side::kDialer, kGateway);
    handshake.HandleMessage(recorded.messages[sender]);
    EXPECT_THROW(handshake.HandleMessage(recorded.messages[sender + 2]), Error);
  }
}

}  // namespace
}  // namespace metacomm
