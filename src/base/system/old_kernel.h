// What Linux 3.10 and glibc 2.17, the oldest supported, provide only in another way.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/system/file_descriptor.h"

namespace metacomm {

// Returns a file in memory that has no path, and closes on exec. Its link in /proc/PID/fd contains `name`.
// The descriptor is invalid after an error, with errno set.
FileDescriptor CreateAnonymousFile(const std::string& name);

// From the kernel's cryptographic generator. Throws kSystem.
void FillRandomBytes(std::span<uint8_t> bytes);

void CloseDescriptorsFrom(int first_descriptor);

}  // namespace metacomm
