#pragma once

namespace metacomm {

// In a process on a host that the testbed emulates: that host's directory, whose name is the host's name.
constexpr const char* kEmulatedHostVariable = "METACOMM_EMULATED_HOST";

}  // namespace metacomm
