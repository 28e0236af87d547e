#include "wire/packet.h"

namespace metacomm {
namespace {

constexpr uint8_t kCompressedFlag = 0x80;  // In the byte of the traffic class.

}  // namespace

PacketHeader EncodePacketHeader(const Packet& packet) {
  PacketHeader header;
  StoreBigEndian(&header[0], packet.source.encoded());
  StoreBigEndian(&header[4], packet.destination.encoded());
  header[8] = static_cast<uint8_t>(packet.traffic_class) | (packet.is_compressed ? kCompressedFlag : 0);
  header[9] = packet.hop_count;
  return header;
}

Packet ParsePacket(const SharedBytes& encoded) {
  ByteReader reader(encoded);
  Packet packet;
  packet.source = Endpoint(reader.ReadFixed<uint32_t>());
  packet.destination = Endpoint(reader.ReadFixed<uint32_t>());
  auto traffic_class = reader.ReadFixed<uint8_t>();
  packet.is_compressed = (traffic_class & kCompressedFlag) != 0;
  traffic_class &= ~kCompressedFlag;
  if (traffic_class >= kTrafficClassCount) {
    throw Error(ErrorCode::kProtocol, "malformed packet: traffic_class " + std::to_string(traffic_class));
  }
  packet.traffic_class = static_cast<TrafficClass>(traffic_class);
  packet.hop_count = reader.ReadFixed<uint8_t>();
  packet.payload = encoded.Slice(reader.remaining());
  return packet;
}

}  // namespace metacomm
