// Codes a series of similar byte strings, whose deflate streams, if any, stay as they are. It either codes
// each as bytes, or separates text from binary and splits both into numbers and a remainder that repeats.
#pragma once

#include "codec/content/patch_model.h"
#include "codec/content/split_choice.h"
#include "codec/transform/binary_layout.h"
#include "codec/transform/number_groups.h"

namespace metacomm {

// Throws kProtocol.
[[noreturn]] void ThrowSizeMismatch();

// One object either encodes or decodes.
class PlainModel {
 public:
  // The decoder replaces `content`, and throws kProtocol if it would exceed `max_size`. The encoder may pass
  // `boundaries` as for BinarySplitter::Split.
  template <typename Coder>
  void Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size, Bytes& content,
            std::span<const size_t> boundaries = {});

 private:
  class SplitModel {
   public:
    // `max_size` is that of the content.
    template <typename Coder>
    void Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size, SplitContent& split);

   private:
    PatchModel descriptions_, remainders_, array_lists_;
    std::map<std::pair<uint64_t, uint8_t>, SegmentModels> arrays_;  // By key and format.
  };

  template <typename Coder>
  void CodeParts(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size, Bytes& content,
                 std::span<const size_t> boundaries);

  BitModel split_flags_;
  PatchModel contents_, regions_;
  SplitModel binary_, text_;

  // Encoder.
  BinarySplitter splitter_;
  NumberGrouper grouper_;
  SplitChoice choice_;
};

}  // namespace metacomm
