// Codes each packet by itself, because packets may be lost or take any path.
#pragma once

#include "wire/packet.h"

namespace metacomm {

// Chooses the level with which the most data crosses one link, from a sample of the packets.
class PacketEncoder {
 public:
  // Leaves `packet` unchanged unless it gets smaller. `link_capacity` is in bytes per second.
  void CompressPacket(Packet& packet, double link_capacity);

 private:
  // Of recent packets at one level, per byte of input.
  struct Cost {
    double seconds = 0, output_size = 0;
  };

  size_t SelectLevel(double link_capacity) const;

  std::array<Cost, 3> costs_{Cost{0, 1}};  // No compression, zstd and prediction.
  uint64_t packet_count_ = 0;
};

// Logs the cause and leaves packet.is_compressed set if the payload does not decode.
void DecompressPacket(Packet& packet);

}  // namespace metacomm
