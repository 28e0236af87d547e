// Blocking messages on a stream socket between two processes of one program.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace metacomm {

// A failure means that the peer has died, which ReceiveMessage tells.
void SendMessage(int socket, ByteView body);
// Returns nullopt at the end of the stream.
std::optional<Bytes> ReceiveMessage(int socket);

}  // namespace metacomm
