// The ssh of emulated hosts.
#pragma once

#include "launcher/emulation/emulated_hosts.h"

namespace metacomm {

// Runs the shell command `script` on the host `name`, and returns its exit status, or ssh's 255. Its input
// and output stall while the host cannot be reached from that of this process.
int RunEmulatedShell(const EmulatedHosts& hosts, const std::string& name, const std::string& script);

}  // namespace metacomm
