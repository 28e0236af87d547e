// The unit that gateways route, best effort (docs/internals/wire-format.md).
#pragma once

#include <array>

#include "wire/job_description.h"

namespace metacomm {

// In descending order of priority.
enum class TrafficClass : uint8_t { kControl, kMessage, kBulk };
constexpr size_t kTrafficClassCount = 3;

// A rank or a gateway.
class Endpoint {
 public:
  Endpoint() = default;
  // `rank` must be below 2^31, and `gateway.site` below 2^15.
  static Endpoint OfRank(Rank rank) { return Endpoint(rank); }
  static Endpoint OfGateway(GatewayId gateway) {
    return Endpoint(kGatewayFlag | uint32_t{gateway.site} << 16 | gateway.index);
  }
  explicit Endpoint(uint32_t encoded) : encoded_(encoded) {}

  bool is_gateway() const { return (encoded_ & kGatewayFlag) != 0; }
  Rank rank() const { return encoded_; }
  GatewayId gateway() const {
    return {static_cast<SiteIndex>((encoded_ & ~kGatewayFlag) >> 16), static_cast<uint16_t>(encoded_)};
  }
  uint32_t encoded() const { return encoded_; }
  auto operator<=>(const Endpoint&) const = default;

 private:
  static constexpr uint32_t kGatewayFlag = uint32_t{1} << 31;
  uint32_t encoded_ = 0;
};

// The endpoint of an MPI rank that has moved to another site has this flag, then that site, then the rank.
constexpr Rank kMovedRankFlag = Rank{1} << 30;
constexpr int kMovedRankBitCount = 20;

inline Endpoint GetMpiEndpoint(const JobDescription& job, Rank rank, SiteIndex site) {
  return Endpoint::OfRank(
      job.GetSiteOfRank(rank) == site ? rank : kMovedRankFlag | Rank{site} << kMovedRankBitCount | rank);
}
inline Rank GetRankOfEndpoint(Endpoint endpoint) {
  return endpoint.rank() < kMovedRankFlag ? endpoint.rank()
                                          : endpoint.rank() % (Rank{1} << kMovedRankBitCount);
}
// Where the rank runs. An unknown rank or site counts as the master's site.
inline SiteIndex GetSiteOfEndpoint(const JobDescription& job, Endpoint endpoint) {
  if (endpoint.rank() < kMovedRankFlag) return job.GetSiteOfRank(endpoint.rank());
  const Rank site = (endpoint.rank() - kMovedRankFlag) >> kMovedRankBitCount;
  return site < job.sites.size() ? static_cast<SiteIndex>(site) : job.master_site;
}

struct Packet {
  Endpoint source;
  Endpoint destination;
  TrafficClass traffic_class = TrafficClass::kControl;
  uint8_t hop_count = 0;
  SharedBytes payload;
  bool is_compressed = false;  // Only between gateways.
};

// An encoded packet is its header followed by its payload.
using PacketHeader = std::array<uint8_t, 10>;
PacketHeader EncodePacketHeader(const Packet& packet);
// Throws kProtocol. The payload shares `encoded`.
Packet ParsePacket(const SharedBytes& encoded);

}  // namespace metacomm
