#include "channel/resumable_stream.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "base/error.h"

namespace metacomm {
namespace {

struct Path final : ByteWritable {
  size_t Write(std::span<const ByteView> pieces) override {
    const size_t initial_size = bytes.size();
    for (const ByteView piece : pieces) {
      const size_t size = std::min(piece.size(), capacity - bytes.size());
      bytes.insert(bytes.end(), piece.begin(), piece.begin() + size);
    }
    return bytes.size() - initial_size;
  }

  size_t capacity;
  Bytes bytes;
  ResumableStream::Input input;
};

struct Side final : ByteSink {
  explicit Side(bool is_path_permanent = false) : stream(*this, is_path_permanent) { StartPath(1000); }

  std::span<uint8_t> GetDirectBuffer() override { return {}; }
  void HandleInput(ByteView bytes) override { received.insert(received.end(), bytes.begin(), bytes.end()); }

  void StartPath(size_t capacity) {
    paths.emplace_back().capacity = capacity;
    stream.StartPath();
  }
  void Send(const Bytes& bytes) {
    stream.queue().AppendShared(SharedBytes::Copy(bytes));
    sent.insert(sent.end(), bytes.begin(), bytes.end());
  }
  void Read(Path& path, size_t size) {
    stream.HandleInput(path.input, ByteView(path.bytes).first(size));
    path.bytes.erase(path.bytes.begin(), path.bytes.begin() + size);
  }

  ResumableStream stream;
  std::list<Path> paths;  // From this side; the last is in use.
  Bytes sent;
  Bytes received;
};

void ExchangeUntilIdle(Side& first, Side& second) {
  do {
    for (const auto& [from, to] : {std::pair(&first, &second), std::pair(&second, &first)}) {
      from->stream.Write(from->paths.back());
      to->Read(from->paths.back(), from->paths.back().bytes.size());
    }
  } while (first.stream.HasOutput() || second.stream.HasOutput());
}

TEST(ResumableStreamTest, LosesAndRepeatsNothingWhenPathsChangeAtAnyByte) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::mt19937_64 random(seed);
    std::array<Side, 2> sides;
    for (int step = 0; step < 400; ++step) {
      const size_t index = random() % 2;
      Side& side = sides[index];
      const uint64_t action = random() % 20;
      if (action == 0) {
        side.StartPath(1 + random() % (2 << random() % 13));
      } else if (action < 4) {
        Bytes bytes(random() % (1 << random() % 13));
        for (uint8_t& byte : bytes) byte = random();
        if (action == 2) {
          side.stream.AppendAndWrite(side.paths.back(), std::array{ByteView(bytes)});
          side.sent.insert(side.sent.end(), bytes.begin(), bytes.end());
        } else {
          side.Send(bytes);
        }
        if (action == 1) side.stream.RequestAcknowledgement();
      } else if (action < 11) {
        side.stream.Write(side.paths.back());
      } else {
        // A replaced path may still deliver what it holds.
        Path& path =
            action < 14 ? *std::next(side.paths.begin(), random() % side.paths.size()) : side.paths.back();
        sides[1 - index].Read(path, random() % (path.bytes.size() + 1));
      }
    }
    for (Side& side : sides) side.stream.RequestAcknowledgement();
    ExchangeUntilIdle(sides[0], sides[1]);
    for (const size_t index : {0, 1}) {
      ASSERT_EQ(sides[index].received, sides[1 - index].sent);
      ASSERT_TRUE(sides[index].stream.queue().empty());
    }
  }
}

TEST(ResumableStreamTest, BoundsTheRetentionOfAOneWayFlow) {
  Side sender;
  Side receiver;
  for (int count = 0; count < 1000; ++count) {
    sender.Send(Bytes(2000));
    ExchangeUntilIdle(sender, receiver);
    ASSERT_LE(sender.stream.queue().size(), 256U << 10);
  }
}

TEST(ResumableStreamTest, RetainsNothingForAPermanentPath) {
  Side sender(true);
  sender.Send(Bytes(500));
  sender.stream.Write(sender.paths.back());
  EXPECT_TRUE(sender.stream.queue().empty());
}

TEST(ResumableStreamTest, KeepsEveryByteWhenAPathBecomesPermanentAtAnyMoment) {
  for (int permanent_step = 0; permanent_step < 40; ++permanent_step) {
    Side sender;
    Side receiver;
    for (int step = 0; step < 40; ++step) {
      if (step == 1) sender.StartPath(100);
      if (step == 1 + permanent_step) sender.stream.MakePathPermanent();
      const Bytes bytes(step * 37 % 150, static_cast<uint8_t>(step));
      sender.stream.AppendAndWrite(sender.paths.back(), std::array<ByteView, 2>{bytes, bytes});
      for (int count = 0; count < 2; ++count)
        sender.sent.insert(sender.sent.end(), bytes.begin(), bytes.end());
      if (step % 3 == 0) ExchangeUntilIdle(sender, receiver);
    }
    EXPECT_EQ(receiver.received, sender.sent);
    EXPECT_EQ(sender.stream.queue().empty(), sender.stream.is_path_permanent());
  }
}

TEST(ResumableStreamTest, RefusesAPathThatStartsPastAGap) {
  Side sender;
  Side receiver;
  sender.Send(Bytes(10));
  sender.stream.RequestAcknowledgement();
  ExchangeUntilIdle(sender, receiver);
  sender.StartPath(100);
  Side foreign_peer;
  EXPECT_THROW(ExchangeUntilIdle(sender, foreign_peer), Error);
}

}  // namespace
}  // namespace metacomm
