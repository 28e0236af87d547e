#include "summary/fold/planes.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <memory>

namespace metacomm {

void WriteWords(std::span<const uint64_t> words, ByteWriter& writer) {
  if (words.empty()) return;
  uint64_t varying_bits = 0;
  for (const uint64_t word : words) varying_bits |= word ^ words[0];
  for (int shift = 0; shift < 64; shift += 8) {
    const bool varies = static_cast<uint8_t>(varying_bits >> shift) != 0;
    const size_t count = varies ? words.size() : 1;
    writer.WriteVarint(varies);
    writer.bytes().resize(writer.bytes().size() + count);
    uint8_t* const output = &writer.bytes().back() + 1 - count;
    for (size_t index = 0; index < count; ++index)
      output[index] = static_cast<uint8_t>(words[index] >> shift);
  }
}

void ReadWords(ByteReader& reader, std::span<uint64_t> words) {
  if (words.empty()) return;
  std::ranges::fill(words, 0);
  uint64_t constant_bits = 0;
  for (int shift = 0; shift < 64; shift += 8) {
    if (reader.ReadVarint(1) == 0) {
      constant_bits |= uint64_t{reader.ReadRaw(1)[0]} << shift;
      continue;
    }
    const ByteView bytes = reader.ReadRaw(words.size());
    for (size_t index = 0; index < words.size(); ++index) words[index] |= uint64_t{bytes[index]} << shift;
  }
  for (uint64_t& word : words) word |= constant_bits;
}

void WritePlane(std::span<const double> plane, PlaneContents contents, ByteWriter& writer) {
  std::vector<uint64_t> words(plane.size());
  std::ranges::transform(plane, words.begin(), [=](double value) {
    return contents == PlaneContents::kCounts ? static_cast<int64_t>(value) : std::bit_cast<int64_t>(value);
  });
  WriteWords(words, writer);
}

void ReadPlane(ByteReader& reader, PlaneContents contents, std::span<double> plane) {
  std::vector<uint64_t> words(plane.size());
  ReadWords(reader, words);
  std::ranges::transform(words, plane.begin(), [=](uint64_t word) {
    return contents == PlaneContents::kCounts ? static_cast<double>(static_cast<int64_t>(word))
                                              : std::bit_cast<double>(word);
  });
}

Bytes CompressBlock(ByteView bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  Bytes compressed(ZSTD_compressBound(bytes.size()));
  const size_t size =
      ZSTD_compress2(context.get(), compressed.data(), compressed.size(), bytes.data(), bytes.size());
  METACOMM_CHECK(ZSTD_isError(size) == 0);
  return {compressed.data(), compressed.data() + size};
}

Bytes DecompressBlock(ByteView compressed) {
  // A block of zstd has at least 3 bytes, and gives at most 128 KiB.
  constexpr uint64_t kMaxExpansion = 1 << 16;
  thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                                ZSTD_freeDCtx);
  const uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  Bytes bytes(size <= kMaxExpansion * compressed.size() ? size : 0);
  if (bytes.empty() || ZSTD_decompressDCtx(context.get(), bytes.data(), bytes.size(), compressed.data(),
                                           compressed.size()) != size)
    throw Error(ErrorCode::kProtocol, "a block fails its checksum");
  return bytes;
}

}  // namespace metacomm
