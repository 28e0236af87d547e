#pragma once

#include <cstdint>
#include <memory>

namespace metacomm::mpi {

// Returns uninitialized memory for a message. Large pieces are reused, because their page faults would take
// longer than the message. Thread-safe.
std::shared_ptr<uint8_t[]> AllocateBlockStorage(size_t size);

}  // namespace metacomm::mpi
