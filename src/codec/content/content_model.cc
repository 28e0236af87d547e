#include "codec/content/content_model.h"

#include "codec/deflate/container.h"

namespace metacomm {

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
    std::copy(joined.begin(), joined.end(), content.begin());
  }
}

template void ContentModel::Code(BatchContext<RangeEncoder>&, ArrayHistory&, std::span<uint8_t>);
template void ContentModel::Code(BatchContext<RangeDecoder>&, ArrayHistory&, std::span<uint8_t>);

}  // namespace metacomm
