// Seeded output files of an ensemble, in the formats that models write, for the codec's tests.
#pragma once

#include <algorithm>
#include <cstring>
#include <functional>

#include "codec/file_codec.h"
#include "testing/codec_support.h"

namespace metacomm {

// The values of the next member.
inline std::vector<double> MakeFlows(ResultGenerator& generator, size_t count) {
  const Bytes packed =
      generator.MakeResult(*Type::MakeArray(Type::MakeScalar(CType::kDouble, GetNativeAbi()), {count}));
  std::vector<double> flows(count);
  std::memcpy(flows.data(), packed.data(), packed.size());
  return flows;
}

using FileMaker = std::function<Bytes(const std::vector<double>& flows)>;

// Sends 40 members of 3,000 values through a new stream, and checks each. Returns the bits per value of the
// last 10.
inline double MeasureFiles(const FileMaker& make_file) {
  constexpr size_t kValueCount = 3000;
  FileEncoder encoder;
  FileDecoder decoder;
  ResultGenerator generator(1);
  size_t size = 0;
  for (int member = 0; member < 40; ++member) {
    const Bytes file = make_file(MakeFlows(generator, kValueCount));
    const Bytes frame = encoder.Encode(file, CompressionLevel::kPrediction);
    METACOMM_CHECK(decoder.Decode(frame) == file);
    if (member >= 30) size += frame.size();
  }
  return 8.0 * static_cast<double>(size) / (10 * kValueCount);
}

template <typename Value>
Bytes PackValues(std::span<const double> flows, ByteOrder byte_order = ByteOrder::kLittle, double scale = 1) {
  Bytes packed;
  for (const double flow : flows) {
    auto bytes = std::bit_cast<std::array<uint8_t, sizeof(Value)>>(static_cast<Value>(scale * flow));
    if (byte_order != kNativeByteOrder) std::ranges::reverse(bytes);
    packed.insert(packed.end(), bytes.begin(), bytes.end());
  }
  return packed;
}

}  // namespace metacomm
