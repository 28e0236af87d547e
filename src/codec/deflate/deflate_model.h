// Codes a deflate stream whose content both ends have. It repeats the compressor's search, and codes where
// the compressor decided otherwise, so any compressor's stream is restored, and a known one's costs almost
// nothing.
#pragma once

#include "codec/array/range_coder.h"
#include "codec/deflate/match_finder.h"

namespace metacomm {

// One object either encodes or decodes a series of streams.
class DeflateModel {
 public:
  void Encode(RangeEncoder& encoder, DeflateStream& stream);
  // Adds the blocks and matches to `stream`, which has its content. Throws kProtocol.
  void Decode(RangeDecoder& decoder, size_t max_block_count, DeflateStream& stream);

 private:
  void ChooseParameters(DeflateStream& stream);
  template <typename Coder>
  void CodeBlocks(Coder& coder, size_t max_block_count, DeflateStream& stream);
  // Codes the matches that start before `max_offset`.
  template <typename Coder>
  void CodeMatches(Coder& coder, size_t max_offset, DeflateStream& stream);
  template <typename Coder>
  DeflateMatch CodeMatch(Coder& coder, MatchFinder& finder, DeflateMatch predicted, size_t max_length,
                         DeflateMatch match);

  size_t parameters_index_ = 0;
  // Encoder: the parameters are chosen again at growing intervals of content.
  size_t choice_interval_ = 0, size_until_choice_ = 0;

  // By the length of the match that the search found, its distance, the search at the next byte, and the last
  // decision about a match of that length.
  BitModel match_flags_[8][3][3][2];
  BitModel prediction_flags_[3], length_flags_, last_block_flags_;
  IntegerModel parameter_indices_, block_types_, block_sizes_, header_sizes_, lengths_, distance_indices_;
};

}  // namespace metacomm
