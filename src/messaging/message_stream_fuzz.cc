// Parses arbitrary bytes on two paths as the message stream from another rank, while sending to it.
#include <fuzzer/FuzzedDataProvider.h>

#include "messaging/message_parser.h"

namespace metacomm {
namespace {

struct FuzzedPeer final : MessageReceiver, ByteWritable {
  uint8_t* BeginMessage(Rank, ByteView, size_t payload_size) override {
    METACOMM_CHECK(!payload);
    if (payload_size > 1 << 16) throw Error(ErrorCode::kProtocol, "the payload is too large");
    return payload.emplace(payload_size).data();
  }
  void EndMessage(Rank) override {
    METACOMM_CHECK(payload.has_value());
    payload.reset();
  }
  void HandlePeerDeath(Rank) override {}
  void HandleAbort(int, const std::string&) override {}
  size_t Write(std::span<const ByteView> pieces) override {
    return pieces[0].size() + (pieces.size() > 1 ? pieces[1].size() / 2 : 0);
  }

  std::optional<Bytes> payload;
};

}  // namespace
}  // namespace metacomm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  FuzzedDataProvider input(data, size);
  FuzzedPeer peer;
  MessageParser parser(0, peer);
  ResumableStream stream(parser, input.ConsumeBool());
  stream.StartPath();
  std::array<ResumableStream::Input, 2> paths;
  try {
    while (input.remaining_bytes() > 0) {
      stream.queue().AppendCopy(Bytes(input.ConsumeIntegral<uint8_t>()));
      stream.Write(peer);
      ResumableStream::Input& path = paths[input.ConsumeBool()];
      stream.HandleInput(path, input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>()));
    }
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
  }
  return 0;
}
