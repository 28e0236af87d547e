// The frames between two gateways (docs/internals/gateways.md). Their version is kProtocolVersion.
#pragma once

#include "wire/job_description.h"

namespace metacomm {

constexpr size_t kMaxLinkFrameSize = size_t{4} << 20;
constexpr uint8_t kMaxStreamCount = 32;

enum class LinkFrameType : uint8_t {
  kHello = 1,
  kJoin = 2,
  kProbe = 3,
  kEcho = 4,
  kRoutes = 5,  // A RouteList.
  kLinkUsage = 6,
  kDetourRequest = 7,
  kDetourOffer = 8,
  kPacket = 9,         // An encoded Packet.
  kSparePacket = 10,   // Likewise; the receiver relays it at the lowest priority.
  kKeepalive = 11,     // Empty; on a data stream.
  kProbeRequest = 12,  // Inside a site: the index of a site whose sessions the receiver should probe often.
};

// The first frame of each side on every stream.
struct LinkHello {
  uint16_t protocol_version = 0;
  uint64_t job_id = 0;
  GatewayId gateway;
  Incarnation incarnation = 0;
  bool has_bbr = false;
  RunIdentity run;
  uint64_t launch_id = 0;
  METACOMM_FIELDS(protocol_version, job_id, gateway, incarnation, has_bbr, run, launch_id)
};

// The dialer's second frame, which does not wait for the listener's hello. A higher session_number replaces
// the session; stream 0 is the priority stream.
struct LinkJoin {
  GatewayId listener;  // The gateway that the dialer expects at this address.
  uint64_t session_number = 0;
  uint8_t stream_index = 0;
  METACOMM_FIELDS(listener, session_number, stream_index)
};

struct LinkProbe {
  Duration send_time{};
  uint32_t sent_size = 0;  // The bodies of the session's earlier frames, modulo 2^32.
  METACOMM_FIELDS(send_time, sent_size)
};

struct ProbeEcho {
  Duration send_time{};     // From the probe.
  Duration receive_time{};  // On the clock of the gateway that echoes.
  bool is_delayed = false;  // The probe arrived together with earlier ones, so it may have waited for them.
  bool has_overtaken_data = false;  // Much of what was sent before the probe had not arrived.
  METACOMM_FIELDS(send_time, receive_time, is_delayed, has_overtaken_data)
};

// The gateways to which the sender has a working direct link.
using RouteList = std::map<GatewayId, Incarnation>;

enum class RateMode : uint8_t { kTracking, kDraining, kCompeting };

// A period in which all gateways of a site leave RateMode::kTracking together.
struct RatePhase {
  uint64_t number = 0;
  RateMode mode = RateMode::kTracking;
  Duration remaining{};
  METACOMM_FIELDS(number, mode, remaining)
};

// Tells the other gateways of the sender's site how it uses the link to `site`.
struct LinkUsage {
  SiteIndex site = 0;
  uint32_t sent_size = 0;      // Bytes since the previous report.
  uint32_t spare_size = 0;     // The part of sent_size that was spare traffic.
  bool is_backlogged = false;  // It has more to send than it can.
  bool is_overloaded = false;  // Its queue has not been empty for a while, not counting spare traffic.
  uint16_t detour_user_count = 0;
  uint64_t capacity = 0;  // Bytes per second; 0 until it has been measured.
  Duration target_delay{};
  RatePhase phase;
  METACOMM_FIELDS(site, sent_size, spare_size, is_backlogged, is_overloaded, detour_user_count, capacity,
                  target_delay, phase)
};

// Asks how fast the receiver will relay bulk packets to `site`.
struct DetourRequest {
  SiteIndex site = 0;
  bool is_required = false;  // The sender has no direct link. Otherwise it asks for spare capacity only.
  METACOMM_FIELDS(site, is_required)
};

struct DetourOffer {
  SiteIndex site = 0;
  uint64_t rate = 0;  // Bytes per second.
  METACOMM_FIELDS(site, rate)
};

}  // namespace metacomm
