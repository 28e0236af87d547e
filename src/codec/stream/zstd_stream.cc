#include "codec/stream/zstd_stream.h"

#include "base/error.h"

namespace metacomm {
namespace {

// Two results of the maximum batch size.
constexpr int kWindowLog = 21;

size_t CheckStatus(size_t status, ErrorCode code = ErrorCode::kSystem) {
  if (ZSTD_isError(status) != 0) throw Error(code, std::string("zstd: ") + ZSTD_getErrorName(status));
  return status;
}

}  // namespace

void ZstdStream::Compress(ByteView input, Bytes& output) {
  if (input.empty()) return;
  if (!compressor_) {
    compressor_.reset(ZSTD_createCCtx());
    if (!compressor_) throw std::bad_alloc();
    CheckStatus(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, level_));
    CheckStatus(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_windowLog, kWindowLog));
    if (level_ > 3) CheckStatus(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_hashLog, 19));
    if (level_ > 9) CheckStatus(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_chainLog, 20));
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
    CheckStatus(ZSTD_DCtx_setParameter(decompressor_.get(), ZSTD_d_windowLogMax, kWindowLog));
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
