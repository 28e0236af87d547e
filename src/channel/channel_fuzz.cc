// Gives arbitrary packets to a channel that is also sending. Its own packets must stay well formed.
#include <fuzzer/FuzzedDataProvider.h>

#include "channel/channel.h"
#include "channel/channel_packet.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  FuzzedDataProvider input(data, size);
  Channel channel(1, 0, {.window_size = 4096});
  TimePoint now(1h);
  while (input.remaining_bytes() > 0) {
    now += 1ms * input.ConsumeIntegral<uint8_t>();
    channel.Send({}, Bytes(input.ConsumeIntegral<uint8_t>() * 8));
    while (channel.HasPacket(now)) {
      const SharedBytes packet = channel.PullPacket(now, Channel::kMinPacketSize);
      METACOMM_CHECK(packet.size() <= Channel::kMinPacketSize &&
                     Deserialize<ChannelHeader>(packet).source == 1);
    }
    try {
      channel.HandlePacket(input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>()), now);
      while (channel.Receive()) continue;
    } catch (const Error& error) {
      METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
    }
  }
  return 0;
}
