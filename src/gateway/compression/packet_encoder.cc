#include "gateway/compression/packet_encoder.h"

#include <ctime>

#include "codec/file_codec.h"

namespace metacomm {
namespace {

constexpr std::array kLevels{CompressionLevel::kNone, CompressionLevel::kZstd,
                             CompressionLevel::kFastPrediction};
// Enough for the models of one packet, but not for a lag filter per value.
constexpr size_t kPacketHistorySize = size_t{512} << 10;
// Each level codes one of this many packets, whatever its cost.
constexpr uint64_t kSampleInterval = 64;
constexpr double kSampleWeight = 0.25;
// A level must be this much faster than a lower one. Processor time counts twice, so that the link's capacity
// can show that it is higher than its estimate.
constexpr double kMinGain = 1.02;
constexpr double kProcessorTimeFactor = 2;

double GetThreadSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace

size_t PacketEncoder::SelectLevel(double link_capacity) const {
  const auto get_seconds = [&](size_t index) {
    return std::max(kProcessorTimeFactor * costs_[index].seconds, costs_[index].output_size / link_capacity);
  };
  size_t best_index = 0;
  for (size_t index = 1; index < costs_.size(); ++index) {
    // A sample may take a tenth of the time in which the link carries the interval's packets.
    const bool is_sample_due = packet_count_ % kSampleInterval == index - 1 &&
                               costs_[index].seconds < kSampleInterval / (10 * link_capacity);
    if (is_sample_due) return index;
    if (kMinGain * get_seconds(index) < get_seconds(best_index)) best_index = index;
  }
  return best_index;
}

void PacketEncoder::CompressPacket(Packet& packet, double link_capacity) {
  const size_t index = SelectLevel(link_capacity);
  ++packet_count_;
  if (index == 0) return;
  const double start_seconds = GetThreadSeconds();
  Bytes frame = FileEncoder(kPacketHistorySize).Encode(packet.payload, kLevels[index]);
  const auto size = static_cast<double>(packet.payload.size());
  Cost& cost = costs_[index];
  const double weight = cost.output_size == 0 ? 1 : kSampleWeight;
  cost.seconds += weight * ((GetThreadSeconds() - start_seconds) / size - cost.seconds);
  cost.output_size += weight * (static_cast<double>(frame.size()) / size - cost.output_size);
  if (frame.size() >= packet.payload.size()) return;
  packet.payload = std::move(frame);
  packet.is_compressed = true;
}

void DecompressPacket(Packet& packet) {
  try {
    packet.payload = FileDecoder().Decode(packet.payload);
    packet.is_compressed = false;
  } catch (const Error& error) {
    LogMessage(std::string("a packet is sent again without compression: ") + error.what());
  }
}

}  // namespace metacomm
