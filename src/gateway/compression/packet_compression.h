#pragma once

#include <set>

#include "gateway/compression/ordered_tasks.h"
#include "gateway/compression/packet_encoder.h"
#include "gateway/routing/router.h"

namespace metacomm {

// Carries the packets of MPI ranks between sites, and compresses the large ones (docs/internals/gateways.md).
// Packets of one class between two ranks keep their order; a small one waits for nothing else.
class PacketCompression {
 public:
  // Installs the router's handlers for rank packets and Service::kPacketCompression. `deliver` receives the
  // packets for this site.
  PacketCompression(EventScheduler& scheduler, const JobDescription& job, Router& router,
                    std::function<void(const Packet&)> deliver);

  // Best effort.
  void SendPacket(Packet packet);

 private:
  // One direction of the link to a site.
  struct Stage {
    explicit Stage(EventScheduler& scheduler) : tasks(scheduler) {}

    PacketEncoder encoder;  // For the thread of `tasks`.
    std::map<std::tuple<Endpoint, Endpoint, TrafficClass>, size_t> pending_counts;
    size_t initial_size = 0;  // Compressed before the link's capacity was known.
    OrderedTasks tasks;
  };
  using Output = std::function<void(Packet)>;

  // `transform`, if any, runs on the stage's thread.
  static void PassPacket(Stage& stage, Packet packet, std::function<void(Packet&)> transform, Output output);
  void ReceivePacket(Packet packet);
  void ReportFailure(SiteIndex site);

  EventScheduler& scheduler_;
  const JobDescription& job_;
  Router& router_;
  const std::function<void(const Packet&)> deliver_;
  std::set<SiteIndex> failed_sites_;  // They could not decode a packet.
  std::map<SiteIndex, Stage> outgoing_stages_;
  std::map<SiteIndex, Stage> incoming_stages_;
};

}  // namespace metacomm
