#include "codec/content/plain_model.h"

#include "codec/transform/numeric_text.h"
#include "codec/transform/text_regions.h"

namespace metacomm {
namespace {

// Descriptions, remainders and arrays are at most this many times as large as their content: a digit and its
// delimiter become 8 bytes of an array, or 7 of the remainder.
constexpr size_t kMaxExpansion = 5;
constexpr size_t kMaxArrayListSize = 32 * SplitContent::kMaxArrayCount;

uint8_t EncodeFormat(ScalarFormat format) {
  return 4 * (std::countr_zero(format.size) - 1) + 2 * format.is_float() +
         (format.byte_order == ByteOrder::kBig);
}

ScalarFormat ReadFormat(ByteReader& reader) {
  const uint64_t code = reader.ReadVarint(11);
  const auto size = static_cast<uint8_t>(2 << code / 4);
  const Encoding encoding = (code & 2) == 0 || size == 2 ? Encoding::kSigned
                            : size == 4                  ? Encoding::kBinary32
                                                         : Encoding::kBinary64;
  return {encoding, size, (code & 1) != 0 ? ByteOrder::kBig : ByteOrder::kLittle};
}

Bytes WriteArrayList(const SplitContent& split) {
  ByteWriter writer;
  for (const SplitContent::Array& array : split.arrays) {
    writer.WriteVarint(array.key);
    writer.WriteVarint(EncodeFormat(array.format));
    writer.WriteVarint(array.row_length);
    writer.WriteVarint(array.packed.size() / array.format.size);
  }
  return writer.TakeBytes();
}

void ReadArrayList(ByteView list, size_t max_size, SplitContent& split) {
  for (ByteReader reader(list); !reader.remaining().empty();) {
    if (split.arrays.size() == SplitContent::kMaxArrayCount) ThrowSizeMismatch();
    SplitContent::Array& array = split.arrays.emplace_back();
    array.key = reader.ReadVarint();
    array.format = ReadFormat(reader);
    array.row_length = reader.ReadVarint(UINT32_MAX);
    array.packed.resize(array.format.size * reader.ReadVarint(max_size / array.format.size));
    max_size -= array.packed.size();
  }
}

}  // namespace

void ThrowSizeMismatch() {
  throw Error(ErrorCode::kProtocol, "malformed frame: the parts of a file do not fit its size");
}

template <typename Coder>
void PlainModel::SplitModel::Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size,
                                  SplitContent& split) {
  max_size = kMaxExpansion * (max_size + 4);
  descriptions_.Code(context, history, max_size, split.description);
  remainders_.Code(context, history, max_size, split.remainder);
  Bytes list = WriteArrayList(split);
  array_lists_.Code(context, history, kMaxArrayListSize, list);
  if constexpr (!Coder::kIsEncoder) ReadArrayList(list, max_size, split);
  for (SplitContent::Array& array : split.arrays) {
    // Short arrays and last segments are padded with zeros.
    const size_t size = array.packed.size();
    const size_t last_count = size / array.format.size % ArrayModel::kMaxValueCount;
    if (last_count != 0 && last_count < ArrayModel::kMinValueCount)
      array.packed.resize(size + (ArrayModel::kMinValueCount - last_count) * array.format.size);
    if (size == 0) continue;
    history.CodeSegments(context, arrays_[{array.key, EncodeFormat(array.format)}],
                         {.format = array.format, .row_length = array.row_length}, 0, array.packed);
    array.packed.resize(size);
  }
}

template <typename Coder>
void PlainModel::CodeParts(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size,
                           Bytes& content, std::span<const size_t> boundaries) {
  TextRegions regions;
  if constexpr (Coder::kIsEncoder) regions = SplitTextRegions(content);
  regions_.Code(context, history, max_size, regions.description);
  SplitContent split;
  if constexpr (Coder::kIsEncoder) split = splitter_.Split(regions.binary, boundaries);
  binary_.Code(context, history, max_size, split);
  if constexpr (!Coder::kIsEncoder) regions.binary = JoinBinary(split);
  split = Coder::kIsEncoder ? SplitText(regions.text, grouper_) : SplitContent{};
  text_.Code(context, history, max_size, split);
  if constexpr (!Coder::kIsEncoder) {
    regions.text = JoinText(split, max_size);
    content = JoinTextRegions(regions);
    if (content.size() > max_size) ThrowSizeMismatch();
  }
}

template <typename Coder>
void PlainModel::Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size, Bytes& content,
                      std::span<const size_t> boundaries) {
  const bool is_noise = Coder::kIsEncoder && IsNoise(content);
  const bool is_split = context.coder.CodeBit(split_flags_, choice_.is_split() && !is_noise);
  size_t start_bit_count = 0;
  if constexpr (Coder::kIsEncoder) start_bit_count = context.coder.GetBitCount();
  if (is_split) {
    CodeParts(context, history, max_size, content, boundaries);
  } else {
    contents_.Code(context, history, max_size, content);
  }
  if constexpr (Coder::kIsEncoder) {
    if (context.mixes_contexts && !content.empty() && !is_noise && history.HasByteModel(content.size()))
      choice_.AddContent(content, context.coder.GetBitCount() - start_bit_count);
  }
}

template void PlainModel::Code(BatchContext<RangeEncoder>&, ArrayHistory&, size_t, Bytes&,
                               std::span<const size_t>);
template void PlainModel::Code(BatchContext<RangeDecoder>&, ArrayHistory&, size_t, Bytes&,
                               std::span<const size_t>);

}  // namespace metacomm
