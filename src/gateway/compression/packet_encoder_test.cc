#include "gateway/compression/packet_encoder.h"

#include <gtest/gtest.h>

#include "testing/codec_support.h"

namespace metacomm {
namespace {

constexpr double kSlowLinkCapacity = 1000;

// Returns the bytes that 100 packets from `make_payload` take on the link, relative to their size.
double MeasureLinkShare(const std::function<Bytes()>& make_payload, double link_capacity) {
  PacketEncoder encoder;
  double size = 0, link_size = 0;
  for (int index = 0; index < 100; ++index) {
    const SharedBytes payload = make_payload();
    Packet packet{.payload = payload};
    encoder.CompressPacket(packet, link_capacity);
    size += static_cast<double>(payload.size());
    link_size += static_cast<double>(packet.payload.size());
    if (packet.is_compressed) DecompressPacket(packet);
    EXPECT_FALSE(packet.is_compressed);
    EXPECT_TRUE(AsText(packet.payload) == AsText(payload));
  }
  return link_size / size;
}

TEST(PacketEncoderTest, CompressesOnlyWhereThatIsFaster) {
  ResultGenerator generator(1);
  const TypePtr type = Type::MakeArray(Type::MakeScalar(CType::kFloat, ParseAbi("ppc32")), {4000});
  const auto make_floats = [&] { return generator.MakeResult(*type); };
  EXPECT_LT(MeasureLinkShare(make_floats, kSlowLinkCapacity), 0.8);
  EXPECT_GT(MeasureLinkShare(make_floats, 1e13), 0.98);
  EXPECT_EQ(MeasureLinkShare([&] { return generator.MakeNoise(16000); }, kSlowLinkCapacity), 1);
}

TEST(PacketEncoderTest, DamagedPacketStaysCompressed) {
  Packet packet{.payload = Bytes(16000, 7)};
  PacketEncoder().CompressPacket(packet, kSlowLinkCapacity);
  packet.payload = packet.payload.Slice(0, packet.payload.size() - 2);
  DecompressPacket(packet);
  EXPECT_TRUE(packet.is_compressed);
}

}  // namespace
}  // namespace metacomm
