// Searches for matches as the common deflate compressors do, so that their decisions can be predicted.
#pragma once

#include <array>

#include "codec/deflate/deflate_stream.h"

namespace metacomm {

struct SearchParameters {
  enum Family : uint8_t {
    kZlibFast,    // Hashes 3 bytes, and does not index the inside of matches longer than `lazy_length`.
    kZlib,        // Hashes 3 bytes.
    kLibdeflate,  // Hashes 4 bytes, and tries one match of 3.
  };

  Family family;
  uint16_t good_length;  // After a match of this length, the search at the next byte is shortened.
  uint16_t lazy_length;  // After a match of this length, there is no search at the next byte.
  uint16_t nice_length;  // A match of this length ends a search.
  uint16_t chain_length;
};

// zlib's levels 6, 1 to 5 and 7 to 9, then libdeflate's levels 2 to 9.
constexpr std::array<SearchParameters, 17> kSearchParameters{
    {{SearchParameters::kZlib, 8, 16, 128, 128},
     {SearchParameters::kZlibFast, 4, 4, 8, 4},
     {SearchParameters::kZlibFast, 4, 5, 16, 8},
     {SearchParameters::kZlibFast, 4, 6, 32, 32},
     {SearchParameters::kZlib, 4, 4, 16, 16},
     {SearchParameters::kZlib, 8, 16, 32, 32},
     {SearchParameters::kZlib, 8, 32, 128, 256},
     {SearchParameters::kZlib, 32, 128, 258, 1024},
     {SearchParameters::kZlib, 32, 258, 258, 4096},
     {SearchParameters::kLibdeflate, 0, 0, 10, 6},
     {SearchParameters::kLibdeflate, 0, 0, 14, 12},
     {SearchParameters::kLibdeflate, 0, 0, 30, 16},
     {SearchParameters::kLibdeflate, 0, 30, 30, 16},
     {SearchParameters::kLibdeflate, 0, 65, 65, 35},
     {SearchParameters::kLibdeflate, 0, 130, 130, 100},
     {SearchParameters::kLibdeflate, 0, 258, 258, 300},
     {SearchParameters::kLibdeflate, 0, 258, 258, 600}}};

constexpr size_t kMaxDistanceIndex = 512;

// The offsets of successive calls must not decrease. Its time is linear in the size of the content.
class MatchFinder {
 public:
  MatchFinder(ByteView content, SearchParameters parameters);

  // Returns the longest match at `offset`, or one of length 0. `previous_length` is that of the match at the
  // byte before, which this one competes with, or 0.
  DeflateMatch FindMatch(size_t offset, uint32_t previous_length);
  // Call it for each match that the compressor chose.
  void AcceptMatch(DeflateMatch match);
  // Numbers the candidates that have the match's offset and at least its length from 1, nearest first.
  // Returns the number of `match`, or 0 if the search does not find it. It has no effect on other calls.
  size_t FindDistanceIndex(DeflateMatch match);
  // The inverse, which ignores match.distance. Returns 1 if there is no such candidate.
  uint16_t GetDistance(DeflateMatch match, size_t index);

 private:
  uint32_t ComputeHash(size_t offset) const;
  uint32_t ComputeShortHash(size_t offset) const;
  void IndexPrefix(size_t end);
  uint32_t MeasureMatch(size_t offset, size_t candidate, uint32_t max_length) const;
  // Calls function(candidate), nearest first, while it returns true.
  template <typename Function>
  void VisitCandidates(size_t offset, size_t max_count, const Function& function);

  ByteView content_;
  SearchParameters parameters_;
  size_t hashed_size_;
  size_t indexed_size_ = 0;
  size_t remaining_step_count_;
  // Entries are an offset plus 1, or 0.
  std::vector<uint32_t> heads_, short_heads_, links_;
};

}  // namespace metacomm
