// Codes byte strings by context mixing: words, templates with a few changing fields, and grids of classes.
// Spans that have been the same in the last members cost one flag, so the time follows the size of the
// output.
#pragma once

#include "codec/bytes/grid_shape.h"
#include "codec/bytes/match_window.h"
#include "codec/bytes/mixer.h"

namespace metacomm {

// One object either encodes or decodes.
class ByteModel {
 public:
  // What the model keeps about a series.
  struct Series {
    // In the window: of the latest string, and of the grids of the same size before it. Newest last.
    std::vector<uint64_t> positions;
    GridShape shape;
    uint32_t string_count = 0;
  };

  // `window_size` is a power of two.
  explicit ByteModel(size_t window_size);
  // Equal on every architecture.
  static size_t GetStateSize(size_t window_size);
  size_t window_size() const { return window_.size(); }

  // The decoder writes `bytes`. `previous` is the latest string of the series, however it was coded.
  template <typename Coder>
  void Code(Coder& coder, Series& series, ByteView previous, std::span<uint8_t> bytes);

 private:
  static constexpr size_t kContextCount = Mixer::kInputCount - 1;
  using Contexts = std::array<uint32_t, kContextCount>;
  // The counters of one context for 4 bits. The first element identifies the context.
  struct alignas(32) Bucket {
    std::array<BitCounter, 16> counters;
  };

  template <typename Coder>
  void CodeShape(Coder& coder, Series& series, ByteView bytes);
  // Aligns the window with an earlier string: for a grid the most similar one, otherwise the latest.
  template <typename Coder>
  void CodeReference(Coder& coder, Series& series, ByteView previous, ByteView bytes);
  template <typename Coder>
  void CodeBytes(Coder& coder, std::span<uint8_t> bytes);
  // Returns true if the byte, such as a delimiter or the top of an integer, is coded as a copy of the one
  // above.
  template <typename Coder>
  bool CodeCellPadding(Coder& coder, uint8_t& byte);
  // Returns the number of bytes that equal the aligned match.
  template <typename Coder>
  size_t CodeStableSpan(Coder& coder, std::span<uint8_t> bytes);
  template <typename Coder>
  uint8_t CodeByte(Coder& coder, const Contexts& contexts, uint8_t byte, bool is_miss);
  template <typename Coder>
  uint8_t CodeLiteral(Coder& coder, const Contexts& contexts, uint8_t byte, bool is_miss);
  Contexts ComputeContexts(uint64_t offset) const;
  // A new context replaces the rarer of the two in its cache line.
  void FindBuckets(Contexts hashes, uint32_t prefix, std::span<Bucket*, kContextCount> buckets);
  void TrackText(uint8_t byte);

  MatchWindow window_;
  std::vector<Bucket> buckets_;
  std::vector<BitCounter> hit_counters_;
  BitCounter literal_match_counters_[1024] = {}, hit_match_counters_[4096] = {};
  std::array<Mixer, 8> hit_mixers_;
  std::array<Mixer, 16> literal_mixers_;
  // By the position in a class, or else the kind of string, and by the bits before.
  BitModel literal_bits_[GridShape::kMaxCellSize + 2][256];
  BitModel span_flags_[4][8], padding_flags_[GridShape::kMaxCellSize], class_flags_;
  IntegerModel row_sizes_, cell_sizes_;
  uint32_t span_outcomes_ = 0;

  // Of the current string.
  std::array<uint32_t, 8> reference_distances_{};  // To the most similar grids.
  bool is_text_ = false, has_classes_ = false;
  uint32_t row_size_ = 0, cell_size_ = 1, column_ = 0, word_hash_ = 0, previous_word_hash_ = 0;
};

}  // namespace metacomm
