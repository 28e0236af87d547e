// Encoder only: finds the numbers in bytes whose type does not locate them.
#pragma once

#include <array>

#include "base/bytes.h"
#include "datatype/abi.h"

namespace metacomm {

// The formats that opaque bytes, such as a model's binary output file, are tested for.
constexpr std::array<ScalarFormat, 4> kDetectedFormats{{{Encoding::kBinary32, 4, ByteOrder::kLittle},
                                                        {Encoding::kBinary32, 4, ByteOrder::kBig},
                                                        {Encoding::kBinary64, 8, ByteOrder::kLittle},
                                                        {Encoding::kBinary64, 8, ByteOrder::kBig}}};

constexpr size_t kMinDetectedSize = 512;

// Returns an index into kDetectedFormats if nearly all of `bytes` looks like such floats. Needs
// kMinDetectedSize bytes.
std::optional<size_t> DetectFloatFormat(ByteView bytes);
// Returns the offset of the first whole value: the one at which the most significant bytes vary least.
size_t DetectPhase(ByteView bytes, ScalarFormat format);

}  // namespace metacomm
