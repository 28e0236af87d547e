#include "store/store_messages.h"

namespace metacomm {
namespace {

template <size_t kIndex = 0>
StoreMessage DecodeStoreAlternative(size_t tag, ByteReader& reader, const StorePacket& packet) {
  if constexpr (kIndex == std::variant_size_v<StoreMessage>) {
    throw Error(ErrorCode::kProtocol, "malformed store message: unknown tag " + std::to_string(tag));
  } else {
    if (tag != kIndex) return DecodeStoreAlternative<kIndex + 1>(tag, reader, packet);
    std::variant_alternative_t<kIndex, StoreMessage> message;
    ReadValue(reader, packet.header, message);
    if constexpr (requires { message.tail; }) message.tail = packet.tail;
    return message;
  }
}

}  // namespace

StorePacket EncodeStoreMessage(const StoreMessage& message) {
  ByteWriter writer;
  writer.WriteVarint(message.index());
  SharedBytes tail;
  std::visit(
      [&](const auto& alternative) {
        WriteValue(writer, alternative);
        if constexpr (requires { alternative.tail; }) tail = alternative.tail;
      },
      message);
  return {writer.TakeBytes(), std::move(tail)};
}

StoreMessage DecodeStoreMessage(const StorePacket& packet) {
  ByteReader reader(packet.header);
  const size_t tag = reader.ReadVarint(UINT8_MAX);
  return DecodeStoreAlternative(tag, reader, packet);
}

}  // namespace metacomm
