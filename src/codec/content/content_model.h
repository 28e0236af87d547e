// Codes a series of similar byte strings, such as one output file of successive members, after inflating
// their deflate streams.
#pragma once

#include "codec/content/plain_model.h"
#include "codec/deflate/deflate_model.h"

namespace metacomm {

// Both objects of a pair must get the same `history` in each call. The decoder throws kProtocol.
class ContentModel {
 public:
  // Of a new object.
  static constexpr size_t kStateSize = 32 << 10;

  template <typename Coder>
  void Code(BatchContext<Coder>& context, ArrayHistory& history, std::span<uint8_t> content);

 private:
  PatchModel descriptions_;
  PlainModel remainder_, inflated_;
  DeflateModel deflate_;
};

}  // namespace metacomm
