// One direction of an endless zstd stream, so that each part can refer to earlier ones.
#pragma once

#include <zstd.h>

#include "base/bytes.h"

namespace metacomm {

// The context is allocated at the first use. One object either compresses or decompresses.
class ZstdStream {
 public:
  // A block's header and tables outweigh any gain on less.
  static constexpr size_t kMinUsefulSize = 24;

  // The compressor's window is an eighth of `history_size`, from 128 KiB to 2 MiB.
  ZstdStream(int level, size_t history_size);

  // Appends blocks that end at the end of `input`.
  void Compress(ByteView input, Bytes& output);
  // `input` is the output of one or more calls of Compress. Throws kProtocol unless it exactly fills
  // `output`.
  void Decompress(ByteView input, std::span<uint8_t> output);

 private:
  int level_, window_log_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_{nullptr, ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor_{nullptr, ZSTD_freeDCtx};
};

}  // namespace metacomm
