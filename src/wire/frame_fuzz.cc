// Parses arbitrary bytes as frames, cut at arbitrary points, and each frame as the message of its type.
#include <algorithm>

#include "wire/frame.h"
#include "wire/handshake.h"
#include "wire/membership.h"
#include "wire/packet.h"

namespace metacomm {
namespace {

void HandleFrame(const Frame& frame, Handshake& handshake, Membership& membership) {
  if (frame.type == FrameType::kHandshake) {
    handshake.HandleMessage(frame.content);
    METACOMM_CHECK(!handshake.is_complete());
  } else if (frame.type == FrameType::kPacket) {
    const PacketHeader header = EncodePacketHeader(ParsePacket(frame.content));
    METACOMM_CHECK(std::ranges::equal(header, frame.content.view().first(header.size())));
  } else if (frame.type == FrameType::kMembership) {
    const auto update = Deserialize<Membership>(frame.content);
    membership.Merge(update);
    METACOMM_CHECK(membership.Merge(update).empty());
  } else if (frame.type == FrameType::kExitNotice) {
    Deserialize<ExitNotice>(frame.content);
  }
}

}  // namespace
}  // namespace metacomm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  if (size == 0) return 0;
  const size_t piece_size = 1 + data[0] / 2;
  Handshake handshake(static_cast<Handshake::Side>(data[0] % 2), {.secret = "secret"});
  Membership membership;
  FrameParser parser;
  try {
    for (size_t offset = 1; offset < size; offset += piece_size) {
      ByteView piece(data + offset, std::min(piece_size, size - offset));
      while (const auto frame = parser.Parse(piece, kMaxHandshakeSize))
        HandleFrame(*frame, handshake, membership);
      METACOMM_CHECK(piece.empty());
    }
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
  }
  return 0;
}
