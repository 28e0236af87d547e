#include "codec/file_codec.h"

#include "wire/result_batch.h"

namespace metacomm {
namespace {

// Ids that collide share their history, which costs only bytes.
constexpr uint64_t kSeriesCount = 251;

// A content travels as a fragment of a result, whose type identifies the series.
TypePtr MakeSeriesType(uint8_t series_index) {
  return Type::MakeArray(Type::MakeScalar(CType::kByte, Abi{}), {kMaxFilePartSize + series_index});
}

}  // namespace

Bytes FileEncoder::Encode(ByteView content, CompressionLevel level, uint64_t series_id, uint64_t offset) {
  static_assert(kMaxFilePartSize == kMaxBatchPayloadSize);
  METACOMM_CHECK(content.size() <= kMaxFilePartSize);
  if (content.empty()) return {};
  const auto series_index = static_cast<uint8_t>(series_id % kSeriesCount);
  const TypePtr type = MakeSeriesType(series_index);
  encoder_.AddType(type);
  offset = offset % kMaxResultSize / kMaxFilePartSize * kMaxFilePartSize;
  const ResultBatch batch{.type_id = type->id(),
                          .units = {0, 1},
                          .fragment = Fragment{0, offset, offset + content.size()},
                          .payload = {nullptr, content}};
  Bytes frame = encoder_.Encode(EncodeResultBatch(batch), level);
  frame.push_back(series_index);
  return frame;
}

Bytes FileDecoder::Decode(ByteView frame) {
  if (frame.empty()) return {};
  decoder_.AddType(MakeSeriesType(frame.back()));
  const SharedBytes payload = ParseResultBatch(decoder_.Decode(frame.first(frame.size() - 1))).payload;
  return {payload.view().begin(), payload.view().end()};
}

}  // namespace metacomm
