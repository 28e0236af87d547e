// Codes a series of similar byte strings, such as one output file of successive members. It inflates their
// deflate streams, separates text from binary, and splits each into numbers and a remainder that repeats.
#pragma once

#include "codec/deflate/deflate_model.h"
#include "codec/stream/patch_model.h"
#include "codec/transform/binary_layout.h"
#include "codec/transform/number_groups.h"

namespace metacomm {

// Both objects of a pair must get the same `history` in each call. The decoder throws kProtocol.
class ContentModel {
 public:
  // Of a new object.
  static constexpr size_t kStateSize = 28 << 10;

  template <typename Coder>
  void Code(BatchContext<Coder>& context, ArrayHistory& history, std::span<uint8_t> content);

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

  // For content whose deflate streams, if any, stay as they are.
  class PlainModel {
   public:
    template <typename Coder>
    void Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size, Bytes& content,
              std::span<const size_t> boundaries = {});

   private:
    PatchModel regions_;
    SplitModel binary_, text_;
    // Encoder.
    BinarySplitter splitter_;
    NumberGrouper grouper_;
  };

  PatchModel descriptions_;
  PlainModel remainder_, inflated_;
  DeflateModel deflate_;
};

}  // namespace metacomm
