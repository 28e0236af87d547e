#include "summary/fold/plane_coding.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include "summary/fold/wide_lanes.h"

namespace metacomm {
namespace {

enum class WordCoding : uint8_t { kConstant, kUnsigned, kSigned, kDifferences };
// Bits are written and read in whole words, so the noise ends with that many spare bytes.
constexpr size_t kNoisePaddingSize = 8;
constexpr unsigned kMaxBitRunLength = 56;

uint64_t MoveSignLast(uint64_t word) { return word << 1 ^ (0 - (word >> 63)); }
uint64_t MoveSignFirst(uint64_t word) { return word >> 1 ^ (0 - (word & 1)); }
uint64_t ShiftSigned(uint64_t word, int shift) { return static_cast<int64_t>(word) >> shift; }
uint64_t ConvertLittleEndian(uint64_t word) {
  return std::endian::native == std::endian::little ? word : __builtin_bswap64(word);
}
uint64_t GetLowBits(uint64_t word, unsigned count) { return word & ((uint64_t{1} << count) - 1); }

// Compares the codings on a sample. Returns the best, and the mean bit count of its words that are not 0.
std::pair<WordCoding, unsigned> SelectWordCoding(std::span<const uint64_t> words, int shift, bool has_sign) {
  constexpr size_t kSampleStride = 7;
  struct Cost {
    uint64_t bit_count = 0, word_count = 0;
    void AddWord(uint64_t word) {
      bit_count += std::bit_width(word);
      word_count += word != 0 ? 1 : 0;
    }
  } plain, differences;
  for (size_t index = 1; index < words.size(); index += kSampleStride) {
    const uint64_t word = ShiftSigned(words[index], shift);
    plain.AddWord(has_sign ? MoveSignLast(word) : word);
    differences.AddWord(MoveSignLast(word - ShiftSigned(words[index - 1], shift)));
  }
  const bool uses_differences = differences.bit_count <= plain.bit_count;
  const Cost& cost = uses_differences ? differences : plain;
  const WordCoding plain_coding = has_sign ? WordCoding::kSigned : WordCoding::kUnsigned;
  return {
      uses_differences ? WordCoding::kDifferences : plain_coding,
      static_cast<unsigned>((cost.bit_count + cost.word_count / 2) / std::max<uint64_t>(cost.word_count, 1))};
}

struct WordFormat {
  WordCoding coding = WordCoding::kConstant;
  unsigned mean_count = 0;
  int shift = 0;
};

// Returns the size of the noise.
size_t SplitWords(std::span<const uint64_t> words, WordFormat format, uint8_t* symbols, uint8_t* noise) {
  uint8_t* output = noise;
  uint64_t pending_bits = 0, previous = 0;
  unsigned pending_count = 0;
  const auto write_bits = [&](uint64_t bits, unsigned count) {
    pending_bits |= GetLowBits(bits, count) << pending_count;
    pending_count += count;
    const uint64_t stored = ConvertLittleEndian(pending_bits);
    std::memcpy(output, &stored, sizeof stored);
    output += pending_count / 8;
    pending_bits >>= pending_count / 8 * 8;
    pending_count %= 8;
  };
  for (uint64_t word : words) {
    word = ShiftSigned(word, format.shift);
    if (format.coding == WordCoding::kDifferences) word -= std::exchange(previous, word);
    if (format.coding != WordCoding::kUnsigned) word = MoveSignLast(word);
    // The leading bit is implied. Symbols are relative to the mean, so that all planes have similar ones.
    const unsigned count = std::bit_width(word | 1) - 1, mask = 0U - (word != 0 ? 1U : 0U);
    *symbols++ = static_cast<uint8_t>(mask & ((count - format.mean_count + 32) % 64 + 1));
    write_bits(word, std::min(count, kMaxBitRunLength));
    if (count > kMaxBitRunLength) write_bits(word >> kMaxBitRunLength, count - kMaxBitRunLength);
  }
  return output - noise + (pending_count > 0 ? 1 : 0);
}

// Returns the number of bits that it has read. `noise` is followed by its padding.
uint64_t JoinWords(const uint8_t* symbols, ByteView noise, WordFormat format, uint64_t low_bits,
                   std::span<uint64_t> words) {
  uint64_t position = 0, previous = 0;
  const auto read_bits = [&](unsigned count) {
    uint64_t stored = 0;
    std::memcpy(&stored, noise.data() + std::min<uint64_t>(position / 8, noise.size()), sizeof stored);
    return GetLowBits(ConvertLittleEndian(stored) >> std::exchange(position, position + count) % 8, count);
  };
  for (uint64_t& output : words) {
    const unsigned symbol = *symbols++, leading_bit = symbol != 0 ? 1 : 0;
    const unsigned count = (0U - leading_bit) & ((symbol + format.mean_count + 31) % 64);
    uint64_t word = uint64_t{leading_bit} << count | read_bits(std::min(count, kMaxBitRunLength));
    if (count > kMaxBitRunLength) word |= read_bits(count - kMaxBitRunLength) << kMaxBitRunLength;
    if (format.coding != WordCoding::kUnsigned) word = MoveSignFirst(word);
    if (format.coding == WordCoding::kDifferences) word = previous += word;
    output = word << format.shift | low_bits;
  }
  return position;
}

// `first` gets blocks of its own, so that it does not share the statistics of `second`.
Bytes CompressParts(ByteView first, ByteView second) {
  constexpr size_t kMinSeparateSize = 256;
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), first.size() + second.size());
  Bytes compressed(ZSTD_compressBound(first.size()) + ZSTD_compressBound(second.size()));
  ZSTD_outBuffer output{compressed.data(), compressed.size(), 0};
  const auto compress = [&](ByteView part, ZSTD_EndDirective directive) {
    ZSTD_inBuffer input{part.data(), part.size(), 0};
    const size_t pending_size = ZSTD_compressStream2(context.get(), &output, &input, directive);
    METACOMM_CHECK(ZSTD_isError(pending_size) == 0 && input.pos == input.size);
    return pending_size;
  };
  compress(first, first.size() >= kMinSeparateSize ? ZSTD_e_flush : ZSTD_e_continue);
  const size_t pending_size = compress(second, ZSTD_e_end);
  METACOMM_CHECK(pending_size == 0);
  return {compressed.data(), compressed.data() + output.pos};
}

}  // namespace

void PlaneWriter::WriteWords(std::span<const uint64_t> words) {
  if (words.empty()) return;
  uint64_t varying_bits = 0;
  for (const uint64_t word : words) varying_bits |= word ^ words[0];
  if (varying_bits == 0) {
    WriteVarint(static_cast<uint8_t>(WordCoding::kConstant));
    return WriteVarint(words[0]);
  }
  const int shift = std::countr_zero(varying_bits);
  const auto [coding, mean_count] = SelectWordCoding(words, shift, (varying_bits | words[0]) >> 63 != 0);
  for (const uint64_t number : {static_cast<uint64_t>(coding), uint64_t{mean_count},
                                static_cast<uint64_t>(shift), GetLowBits(words[0], shift)})
    WriteVarint(number);
  bytes().resize(bytes().size() + words.size());
  uint8_t* const symbols = bytes().data() + bytes().size() - words.size();
  const auto noise =
      std::make_unique_for_overwrite<uint8_t[]>(sizeof(uint64_t) * words.size() + kNoisePaddingSize);
  size_t noise_size = 0;
  RunOnLanes([&, format = WordFormat{coding, mean_count, shift}](auto) {
    noise_size = SplitWords(words, format, symbols, noise.get());
  });
  noise_.insert(noise_.end(), noise.get(), noise.get() + noise_size);
}

void PlaneWriter::WritePlane(std::span<const double> plane, PlaneContents contents) {
  // Most planes of a dry tile are constant, and so is one of counts.
  if (!plane.empty() && std::memcmp(plane.data(), plane.data() + 1, plane.size_bytes() - sizeof(double)) == 0)
    plane = plane.first(1);
  std::vector<uint64_t> words(plane.size());
  std::ranges::transform(plane, words.begin(), [=](double value) {
    return contents == PlaneContents::kCounts ? static_cast<int64_t>(value) : std::bit_cast<int64_t>(value);
  });
  WriteWords(words);
}

// The block is the noise, the other bytes, and the size of the noise in 8 bytes, which are also its padding.
Bytes PlaneWriter::Finish() {
  WriteFixed(uint64_t{noise_.size()});
  return CompressParts(noise_, bytes());
}

PlaneReader::PlaneReader(ByteView compressed) : ByteReader({}), block_(DecompressBlock(compressed)) {
  ByteReader reader(block_);
  const ByteView contents = reader.ReadRaw(block_.size() - std::min(block_.size(), kNoisePaddingSize));
  static_cast<ByteReader&>(*this) = ByteReader(contents);
  noise_ = ReadRaw(reader.ReadFixed<uint64_t>());
}

void PlaneReader::ReadWords(std::span<uint64_t> words) {
  if (words.empty()) return;
  const auto coding = static_cast<WordCoding>(ReadVarint(static_cast<uint8_t>(WordCoding::kDifferences)));
  if (coding == WordCoding::kConstant) {
    std::ranges::fill(words, ReadVarint());
    return;
  }
  const WordFormat format{coding, static_cast<unsigned>(ReadVarint(64)), static_cast<int>(ReadVarint(63))};
  const uint64_t low_bits = ReadVarint();
  const uint8_t* const symbols = ReadRaw(words.size()).data();
  uint64_t bit_count = 0;
  RunOnLanes([&](auto) { bit_count = JoinWords(symbols, noise_, format, low_bits, words); });
  ByteReader rest(noise_);
  rest.ReadRaw((bit_count + 7) / 8);
  noise_ = rest.remaining();
}

void PlaneReader::ReadPlane(PlaneContents contents, std::span<double> plane) {
  std::vector<uint64_t> words(plane.size());
  ReadWords(words);
  std::ranges::transform(words, plane.begin(), [=](uint64_t word) {
    return contents == PlaneContents::kCounts ? static_cast<double>(static_cast<int64_t>(word))
                                              : std::bit_cast<double>(word);
  });
}

Bytes CompressBlock(ByteView bytes) { return CompressParts({}, bytes); }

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
