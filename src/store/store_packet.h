#pragma once

#include "base/serialization.h"

namespace metacomm {

// An encoded StoreMessage, as a message of the ensemble protocol.
struct StorePacket {
  SharedBytes header;
  SharedBytes tail;  // The contents of a chunk, if any. A link compresses them.
  METACOMM_FIELDS(header)
};

}  // namespace metacomm
