#include "codec/stream/zstd_stream.h"

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace metacomm {
namespace {

// Two results of the maximum batch size.
constexpr int kMaxWindowLog = 21;
constexpr int kMinWindowLog = 17;

size_t CheckStatus(size_t status, ErrorCode code = ErrorCode::kSystem) {
  if (ZSTD_isError(status) != 0) throw Error(code, std::string("zstd: ") + ZSTD_getErrorName(status));
  return status;
}

}  // namespace

ZstdStream::ZstdStream(int level, size_t history_size)
    : level_(level),
      window_log_(
          std::clamp(static_cast<int>(std::bit_width(history_size)) - 4, kMinWindowLog, kMaxWindowLog)) {}

void ZstdStream::Compress(ByteView input, Bytes& output) {
  if (input.empty()) return;
  if (!compressor_) {
    compressor_.reset(ZSTD_createCCtx());
    if (!compressor_) throw std::bad_alloc();
    CheckStatus(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, level_));
    CheckStatus(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_windowLog, window_log_));
    if (level_ > 3) CheckStatus(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_hashLog, window_log_ - 2));
  }
  ZSTD_inBuffer source{input.data(), input.size(), 0};
  for (size_t pending_size = 1; pending_size != 0;) {
    const size_t old_size = output.size();
    output.resize(old_size + ZSTD_compressBound(input.size()));
    ZSTD_outBuffer destination{output.data(), output.size(), old_size};
    pending_size = CheckStatus(ZSTD_compressStream2(compressor_.get(), &destination, &source, ZSTD_e_flush));
    output.resize(destination.pos);
  }
}

void ZstdStream::Decompress(ByteView input, std::span<uint8_t> output) {
  if (input.empty() && output.empty()) return;
  if (!decompressor_) {
    decompressor_.reset(ZSTD_createDCtx());
    if (!decompressor_) throw std::bad_alloc();
    CheckStatus(ZSTD_DCtx_setParameter(decompressor_.get(), ZSTD_d_windowLogMax, kMaxWindowLog));
  }
  ZSTD_inBuffer source{input.data(), input.size(), 0};
  ZSTD_outBuffer destination{output.data(), output.size(), 0};
  while (source.pos < source.size || destination.pos < destination.size) {
    const size_t old_position = source.pos + destination.pos;
    CheckStatus(ZSTD_decompressStream(decompressor_.get(), &destination, &source), ErrorCode::kProtocol);
    if (source.pos + destination.pos == old_position) {
      throw Error(ErrorCode::kProtocol, "zstd: the data does not have the declared size of " +
                                            std::to_string(output.size()) + " bytes");
    }
  }
}

}  // namespace metacomm
