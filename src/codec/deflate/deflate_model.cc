#include "codec/deflate/deflate_model.h"

namespace metacomm {
namespace {

constexpr size_t kTrialSize = 48 << 10;
constexpr size_t kMaxChoiceInterval = size_t{32} << 20;

// 0 if there is no next match, and 2 if a lazy compressor would prefer it.
size_t CompareMatches(SearchParameters::Family family, DeflateMatch current, DeflateMatch next) {
  if (next.length == 0) return 0;
  const int gain = 4 * (next.length - current.length) + static_cast<int>(std::bit_width(current.distance)) -
                   static_cast<int>(std::bit_width(next.distance));
  return family != SearchParameters::kLibdeflate || gain > 2 ? 2 : 1;
}

}  // namespace

template <typename Coder>
DeflateMatch DeflateModel::CodeMatch(Coder& coder, MatchFinder& finder, DeflateMatch predicted,
                                     size_t max_length, DeflateMatch match) {
  match.offset = predicted.offset;
  if (predicted.length != 0 && predicted.length <= max_length &&
      coder.CodeBit(prediction_flags_[std::min(predicted.length - kMinMatchLength, 2U)],
                    match.length == predicted.length && match.distance == predicted.distance))
    return predicted;
  match.length =
      coder.CodeBit(length_flags_, match.length == predicted.length)
          ? predicted.length
          : lengths_.CodeBounded(coder, match.length - kMinMatchLength, kMaxMatchLength - kMinMatchLength) +
                kMinMatchLength;
  if (match.length < kMinMatchLength || match.length > max_length)
    throw Error(ErrorCode::kProtocol,
                "malformed frame: a deflate match has length " + std::to_string(match.length));
  size_t index = 0;
  if constexpr (Coder::kIsEncoder) index = finder.FindDistanceIndex(match);
  index = distance_indices_.CodeBounded(coder, index, kMaxDistanceIndex);
  match.distance = index == 0 ? coder.CodeRaw(match.distance - 1, 15) + 1 : finder.GetDistance(match, index);
  return match;
}

template <typename Coder>
void DeflateModel::CodeMatches(Coder& coder, size_t max_offset, DeflateStream& stream) {
  const SearchParameters parameters = kSearchParameters[parameters_index_];
  MatchFinder finder(stream.content, parameters);
  size_t offset = 0, end = 0, match_index = 0;
  std::array<bool, 8> last_decisions{};
  DeflateMatch next;
  for (const DeflateBlock& block : stream.blocks) {
    end += block.size;
    if (block.type == DeflateBlock::kStored) offset = end;
    while (offset < std::min(end, max_offset)) {
      const DeflateMatch current =
          next.length != 0 && next.offset == offset ? next : finder.FindMatch(offset, 0);
      const bool is_lazy = parameters.family != SearchParameters::kZlibFast && current.length != 0 &&
                           current.length < parameters.lazy_length;
      next = is_lazy ? finder.FindMatch(offset + 1, current.length) : DeflateMatch{};
      DeflateMatch match;
      if (Coder::kIsEncoder && match_index < stream.matches.size() &&
          stream.matches[match_index].offset == offset)
        match = stream.matches[match_index++];
      // Compressors ignore short matches that are far away, or in text.
      const size_t length_class = current.length == 0 ? 0 : std::min(current.length - 2, 7);
      const size_t distance_class =
          current.length > kMinMatchLength ? 0 : (current.distance > 4096) + (current.distance > 8192);
      const size_t comparison = CompareMatches(parameters.family, current, next);
      const bool is_match =
          coder.CodeBit(match_flags_[length_class][distance_class][comparison][last_decisions[length_class]],
                        match.length != 0);
      if (distance_class == 0 && comparison != 2) last_decisions[length_class] = is_match;
      if (!is_match) {
        if (comparison != 2) next = {};
        ++offset;
        continue;
      }
      match = CodeMatch(coder, finder, current, end - offset, match);
      if constexpr (!Coder::kIsEncoder) stream.matches.push_back(match);
      finder.AcceptMatch(match);
      offset += match.length;
    }
  }
}

template <typename Coder>
void DeflateModel::CodeBlocks(Coder& coder, size_t max_block_count, DeflateStream& stream) {
  parameters_index_ = parameter_indices_.CodeBounded(coder, parameters_index_, kSearchParameters.size() - 1);
  size_t remaining_size = stream.content.size();
  bool is_last = false;
  for (size_t index = 0; !is_last; ++index) {
    if (index == max_block_count)
      throw Error(ErrorCode::kProtocol, "malformed frame: too many deflate blocks");
    is_last = coder.CodeBit(last_block_flags_, index + 1 == stream.blocks.size());
    DeflateBlock& block = Coder::kIsEncoder ? stream.blocks[index] : stream.blocks.emplace_back();
    block.type =
        static_cast<DeflateBlock::Type>(block_types_.CodeBounded(coder, block.type, DeflateBlock::kDynamic));
    block.size = is_last ? remaining_size : block_sizes_.CodeBounded(coder, block.size, remaining_size);
    remaining_size -= block.size;
    if (block.type != DeflateBlock::kDynamic) continue;
    block.header.resize(header_sizes_.CodeBounded(coder, block.header.size(), DeflateBlock::kMaxHeaderSize));
    for (uint8_t& byte : block.header) byte = static_cast<uint8_t>(coder.CodeRaw(byte, 8));
  }
  CodeMatches(coder, SIZE_MAX, stream);
}

void DeflateModel::ChooseParameters(DeflateStream& stream) {
  const auto measure_cost = [&](size_t index) {
    DeflateModel model;
    model.parameters_index_ = index;
    RangeEncoder encoder;
    model.CodeMatches(encoder, kTrialSize, stream);
    ByteWriter writer;
    encoder.Finish(writer);
    return writer.bytes().size();
  };
  // Learning the contexts takes this much.
  constexpr size_t kMinCost = 12;
  size_t best_cost = measure_cost(parameters_index_);
  for (size_t index = 0; index < kSearchParameters.size() && best_cost > kMinCost; ++index) {
    const size_t cost = measure_cost(index);
    if (cost < best_cost) parameters_index_ = index;
    best_cost = std::min(best_cost, cost);
  }
}

void DeflateModel::Encode(RangeEncoder& encoder, DeflateStream& stream) {
  if (stream.content.size() >= size_until_choice_) {
    ChooseParameters(stream);
    size_until_choice_ = choice_interval_ =
        std::min(2 * choice_interval_ + std::min(stream.content.size(), kTrialSize), kMaxChoiceInterval);
  } else {
    size_until_choice_ -= stream.content.size();
  }
  CodeBlocks(encoder, SIZE_MAX, stream);
}

void DeflateModel::Decode(RangeDecoder& decoder, size_t max_block_count, DeflateStream& stream) {
  CodeBlocks(decoder, max_block_count, stream);
}

}  // namespace metacomm
