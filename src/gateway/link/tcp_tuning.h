// TCP options of the streams between gateways (journal/link-streams.md).
#pragma once

#include <cstddef>
#include <cstdint>

namespace metacomm {

// False if the kernel refuses BBR to this process, or if the environment has METACOMM_BBR=0. Without BBR a
// lossy link needs many streams, so set that only where the network's operator forbids BBR.
bool IsBbrAllowed();
void SelectBbr(int socket);
// Selects cubic or, if the kernel refuses it, Reno, and makes the socket fail after 20 s without an answer.
// Returns false if the socket's route locks an algorithm other than BBR, so that SelectBbr would fail. The
// route applies only after connect or accept.
bool ConfigureLinkSocket(int socket);
// The bytes in the socket that TCP has not yet transmitted; 0 if the kernel does not report them.
size_t GetSocketUnsentSize(int socket);
// Whether nothing is unsent and the congestion window has room for one more segment.
bool IsCongestionWindowOpen(int socket);
// The segments that TCP has sent again; 0 if the kernel does not report them.
uint32_t GetRetransmissionCount(int socket);

}  // namespace metacomm
