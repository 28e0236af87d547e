// Codes a series of byte strings, each of which probably equals the one before in most places.
#pragma once

#include "codec/content/array_history.h"

namespace metacomm {

// Whether a sample of the bytes is uniformly distributed. False if they are few.
bool IsNoise(ByteView bytes);

// One object either encodes or decodes.
class PatchModel {
 public:
  // The decoder replaces `bytes`, and throws kProtocol if they would exceed `max_size`.
  template <typename Coder>
  void Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size, Bytes& bytes);

 private:
  template <typename Coder>
  void CodeEdits(BatchContext<Coder>& context, Bytes& bytes);

  Bytes previous_;
  ByteModel::Series series_;
  BitModel equal_flags_, mixing_flags_, last_flags_, alignment_flags_;
  IntegerModel size_changes_, copy_sizes_, literal_sizes_;
};

}  // namespace metacomm
