// What the link emulator process (`metacomm testbed emulate DIR`) needs to know. It is stored in
// DIR/testbed/links.json.
#pragma once

#include <string>
#include <vector>

#include "wire/job_description.h"

namespace metacomm {

// Applies to each direction of a link separately, and is shared by all of its connections.
struct LinkShape {
  double bits_per_second = 0;  // Counted on IP packets; 0 is unlimited.
  Duration delay = 0s;         // One way.
  Duration queue = 500ms;      // The longest wait in the FIFO before the bottleneck.
  bool operator==(const LinkShape&) const = default;
};

// The emulator forwards each connection that it accepts on `listen_address` to `target_address`.
struct EmulatedRoute {
  SocketAddress listen_address;
  SocketAddress target_address;
};

struct EmulatedLink {
  std::string dialing_site;
  std::string listening_site;
  LinkShape shape;
  std::vector<EmulatedRoute> routes;  // One per gateway of listening_site.
};

// Creates DIR/testbed (mode 0700) if needed.
void WriteEmulatorConfiguration(const std::string& output_directory, const std::vector<EmulatedLink>& links);
// Throws kInvalidArgument if the run has no emulated links.
std::vector<EmulatedLink> ReadEmulatorConfiguration(const std::string& output_directory);

}  // namespace metacomm
