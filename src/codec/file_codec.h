// Lossless compression of one ordered, reliable stream of similar byte strings, such as the input files of
// successive members (docs/internals/compression.md).
//
// Both ends keep a history, so the decoder must get every frame exactly once, in order. When either end
// restarts, or after any exception from Decode, replace both objects. Each object is used by one thread at a
// time.
#pragma once

#include "codec/result_codec.h"

namespace metacomm {

// The limit for one call. Pass a longer file in consecutive parts.
constexpr size_t kMaxFilePartSize = size_t{1} << 20;

class FileEncoder {
 public:
  // The decoder learns `history_size` from the first frame.
  explicit FileEncoder(size_t history_size = kDefaultHistorySize) : encoder_(history_size) {}

  // Returns the frame for `content`, which has at most kMaxFilePartSize bytes and starts at `offset` in its
  // file, a multiple of that size. Contents with equal `series_id` and `offset` are predicted from each
  // other: use one id for each kind of file, such as a hash of its name.
  Bytes Encode(ByteView content, CompressionLevel level, uint64_t series_id = 0, uint64_t offset = 0);

 private:
  BatchEncoder encoder_;
};

class FileDecoder {
 public:
  // Returns the exact content, after verifying its checksum. Throws kProtocol otherwise.
  Bytes Decode(ByteView frame);

 private:
  BatchDecoder decoder_;
};

}  // namespace metacomm
