#include "codec/stream/content_model.h"

#include "codec/deflate/container.h"
#include "codec/transform/numeric_text.h"
#include "codec/transform/text_regions.h"

namespace metacomm {
namespace {

// Descriptions, remainders and arrays are at most this many times as large as their content: a digit and its
// delimiter become 8 bytes of an array, or 7 of the remainder.
constexpr size_t kMaxExpansion = 5;
constexpr size_t kMaxArrayListSize = 32 * SplitContent::kMaxArrayCount;

[[noreturn]] void ThrowSizeMismatch() {
  throw Error(ErrorCode::kProtocol, "malformed frame: the parts of a file do not fit its size");
}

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

template <typename Coder>
void ContentModel::SplitModel::Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size,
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
void ContentModel::PlainModel::Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size,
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
void ContentModel::Code(BatchContext<Coder>& context, ArrayHistory& history, std::span<uint8_t> content) {
  static_assert(sizeof(ContentModel) <= kStateSize);
  Container container;
  if constexpr (Coder::kIsEncoder) container = SplitContainer(content, context.inflation_budget);
  descriptions_.Code(context, history, 2 * content.size(), container.description);
  remainder_.Code(context, history, content.size(), container.remainder);
  std::vector<size_t> boundaries{0};
  for (const DeflateStream& stream : container.streams)
    boundaries.push_back(boundaries.back() + stream.content.size());
  if (!container.description.empty())
    inflated_.Code(context, history, kMaxInflatedSize, container.inflated, boundaries);
  if constexpr (Coder::kIsEncoder) {
    for (DeflateStream& stream : container.streams) deflate_.Encode(context.coder, stream);
  } else {
    if (container.inflated.size() > context.inflation_budget) ThrowSizeMismatch();
    context.inflation_budget -= container.inflated.size();
    RestoreStreamContents(container);
    for (DeflateStream& stream : container.streams) {
      deflate_.Decode(context.coder, context.inflation_budget / kDeflateBlockCost, stream);
      context.inflation_budget -= kDeflateBlockCost * stream.blocks.size();
    }
    const Bytes joined = JoinContainer(container);
    if (joined.size() != content.size()) ThrowSizeMismatch();
    std::ranges::copy(joined, content.begin());
  }
}

template void ContentModel::Code(BatchContext<RangeEncoder>&, ArrayHistory&, std::span<uint8_t>);
template void ContentModel::Code(BatchContext<RangeDecoder>&, ArrayHistory&, std::span<uint8_t>);

}  // namespace metacomm
