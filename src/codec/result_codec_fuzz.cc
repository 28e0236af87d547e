// The first input byte selects the level and the mode. The rest is either changes to a valid stream, which
// the decoder must refuse or decode without a fault, or the values of results, which must round-trip.
#include <algorithm>

#include "testing/codec_support.h"

namespace metacomm {
namespace {

constexpr size_t kLevelCount = static_cast<size_t>(CompressionLevel::kSlowPrediction) + 1;

const TypePtr& GetMixedType() {
  static const TypePtr type = MakeMixedType(ParseAbi("ppc32"));
  return type;
}

std::vector<Bytes> MakeValidFrames(CompressionLevel level) {
  const Type& type = *GetMixedType();
  BatchEncoder encoder;
  encoder.AddType(GetMixedType());
  ResultGenerator generator(1);
  std::vector<Bytes> frames;
  frames.reserve(5);
  for (uint64_t unit = 0; unit < 4; ++unit)
    frames.push_back(encoder.Encode(MakeBatch(type, unit, {generator.MakeResult(type)}), level));
  const SharedBytes payload = generator.MakeResult(type);
  const Fragment fragment{1, kMaxBatchPayloadSize, kMaxBatchPayloadSize + payload.size()};
  frames.push_back(encoder.Encode(
      EncodeResultBatch({.type_id = type.id(), .units = {4, 5}, .fragment = fragment, .payload = payload}),
      level));
  return frames;
}

// Each change is a frame index, a signed 2-byte position and a byte to XOR. Frames after a refusal are
// decoded too, since a checksum is verified only after the state has changed.
void DecodeChangedStream(CompressionLevel level, ByteView changes) {
  static std::array<std::vector<Bytes>, kLevelCount> valid_frames;
  std::vector<Bytes>& cached_frames = valid_frames[static_cast<size_t>(level)];
  if (cached_frames.empty()) cached_frames = MakeValidFrames(level);
  std::vector<Bytes> frames = cached_frames;
  for (; changes.size() >= 4; changes = changes.subspan(4)) {
    Bytes& frame = frames[changes[0] % frames.size()];
    const size_t distance = LoadBigEndian<uint16_t>(&changes[1]) % frame.size();
    frame[changes[0] < 128 ? distance : frame.size() - 1 - distance] ^= changes[3];
  }
  BatchDecoder decoder;
  decoder.AddType(GetMixedType());
  for (const Bytes& frame : frames) {
    try {
      METACOMM_CHECK(HasValidChecksum(decoder.Decode(frame)));
    } catch (const Error& error) {
      METACOMM_CHECK(error.code() == ErrorCode::kProtocol);
      if (std::string_view(error.what()).find("checksum") == std::string_view::npos) return;
    }
  }
}

// The results are overlapping windows of `values`, so that they are related.
void TransferValues(CompressionLevel level, CType c_type, ByteView values) {
  const TypePtr scalar = Type::MakeScalar(c_type, Abi{});
  const TypePtr type = Type::MakeArray(scalar, {values.size() / scalar->size() * 3 / 4});
  BatchEncoder encoder;
  BatchDecoder decoder;
  encoder.AddType(type);
  decoder.AddType(type);
  for (uint64_t unit = 0; unit < 6; ++unit) {
    const ByteView result = values.subspan(
        std::min<size_t>(unit % 4 * scalar->size(), values.size() - type->size()), type->size());
    const SharedBytes batch = MakeBatch(*type, unit, {Bytes(result.begin(), result.end())});
    METACOMM_CHECK(AsText(decoder.Decode(encoder.Encode(batch, level))) == AsText(batch));
  }
}

}  // namespace
}  // namespace metacomm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  if (size < 2) return 0;
  const auto level = static_cast<CompressionLevel>(std::min<size_t>(data[0] % 8, kLevelCount - 1));
  if (data[0] < 128) {
    DecodeChangedStream(level, {data + 1, size - 1});
  } else {
    TransferValues(level, static_cast<CType>(data[1] < 200 ? data[1] % kCTypeCount : 0),
                   {data + 2, size - 2});
  }
  return 0;
}
