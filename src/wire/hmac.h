// SHA-256 (FIPS 180-4) and HMAC (RFC 2104). The rank library cannot link a cryptographic library.
#pragma once

#include "base/bytes.h"

namespace metacomm {

// Both return 32 bytes.
Bytes ComputeSha256(ByteView message);
Bytes ComputeHmac(ByteView key, ByteView message);

// Compares in a time that does not depend on the contents.
bool AreDigestsEqual(ByteView left, ByteView right);

// Returns bytes from the kernel's random number generator. Throws kSystem.
Bytes GenerateRandomBytes(size_t size);

}  // namespace metacomm
