#pragma once

#include <cstdint>
#include <vector>

#include "base/system/file_descriptor.h"

namespace metacomm {

// Keeps ports from being given to other programs, also while the process that listens on one restarts. Each
// is held by a socket that is bound but does not listen, so a listener with SO_REUSEADDR can still bind it.
class PortReservation {
 public:
  uint16_t ReserveFreePort();
  // Also reserves the port `offset` above it.
  uint16_t ReserveFreePortPair(uint16_t offset);
  // Has no effect on a port that is being listened on.
  void ReservePort(uint16_t port);
  // Returns false if `port` is being listened on, or another reservation has it from this function.
  bool TryReservePort(uint16_t port);
  const std::vector<uint16_t>& ports() const { return ports_; }

 private:
  std::vector<FileDescriptor> sockets_;
  std::vector<uint16_t> ports_;
};

}  // namespace metacomm
