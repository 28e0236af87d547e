#include "result_log/storage/block_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>
#include <optional>

#include "base/byte_stream.h"

namespace metacomm {
namespace {

constexpr size_t kGroupLength = 16;  // Residuals with one bit width.
constexpr size_t kLayoutSampleSize = 128;
// A wider residual would not fit 64 bits together with a partial byte, so it takes all 64.
constexpr unsigned kMaxPackedWidth = 56;
constexpr uint8_t kSecondOrderFlag = 0x80;
constexpr uint8_t kMarkerFlag = 0x40;
constexpr std::array<double, 8> kPowersOfTen = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7};

template <typename Word>
using WordArray = std::array<Word, kMaxLogBlockSize / sizeof(Word) + kGroupLength>;

// How a block divides into words.
struct WordLayout {
  unsigned size_log2 = 0;
  bool is_big_endian = false;
  size_t offset = 0;  // Of the first word.
};

[[noreturn]] void ThrowMalformedBlock() { throw Error(ErrorCode::kProtocol, "malformed block of results"); }

template <typename Word>
Word ConvertByteOrder(Word word, bool is_big_endian) {
  if (is_big_endian == (std::endian::native == std::endian::big)) return word;
  return static_cast<Word>(__builtin_bswap64(word) >> (64 - 8 * sizeof word));
}

template <typename Word>
Word LoadWord(const uint8_t* bytes, bool is_big_endian = false) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return ConvertByteOrder(word, is_big_endian);
}

template <typename Word>
void StoreWord(uint8_t* bytes, Word word, bool is_big_endian = false) {
  word = ConvertByteOrder(word, is_big_endian);
  std::memcpy(bytes, &word, sizeof word);
}

// Copies `count` words between a block and native memory.
template <typename Word>
void CopyWords(const void* source, size_t count, bool is_big_endian, void* destination) {
  if (is_big_endian == (std::endian::native == std::endian::big)) {
    std::memcpy(destination, source, count * sizeof(Word));
    return;
  }
  for (size_t offset = 0; offset < count * sizeof(Word); offset += sizeof(Word)) {
    StoreWord(static_cast<uint8_t*>(destination) + offset,
              LoadWord<Word>(static_cast<const uint8_t*>(source) + offset), true);
  }
}

template <typename Word>
Word EncodeZigzag(Word difference) {
  return static_cast<Word>(difference << 1 ^ (0 - (difference >> (8 * sizeof(Word) - 1))));
}

template <typename Word>
Word DecodeZigzag(Word residual) {
  return static_cast<Word>(residual >> 1 ^ (0 - (residual & 1)));
}

// ---- Floats with few decimals ----

// The user's program may have set another rounding mode, or enabled traps.
class DefaultFloatScope {
 public:
  DefaultFloatScope(const DefaultFloatScope&) = delete;
  DefaultFloatScope& operator=(const DefaultFloatScope&) = delete;
#if defined(__powerpc__) && !defined(_SOFT_FLOAT)
  // glibc's fesetenv uses the instruction mffsl, which QEMU 7 refuses on a 32-bit PowerPC.
  DefaultFloatScope() {
    asm volatile("mffs %0" : "=f"(previous_) : : "memory");
    SetStatusRegister(0);
  }
  ~DefaultFloatScope() { SetStatusRegister(previous_); }

 private:
  static void SetStatusRegister(double bits) { asm volatile("mtfsf 255, %0" : : "f"(bits) : "memory"); }

  double previous_ = 0;
#else
  DefaultFloatScope() {
    std::feholdexcept(&previous_);
    std::fesetround(FE_TONEAREST);
  }
  ~DefaultFloatScope() { std::fesetenv(&previous_); }

 private:
  std::fenv_t previous_{};
#endif
};

// A float becomes 4 k + e, where it is e units in the last place from k / 10^digit_count, and -2 <= e < 2.
template <typename Word>
struct DecimalMapping {
  using Float = std::conditional_t<sizeof(Word) == 4, float, double>;
  using Signed = std::make_signed_t<Word>;
  // Within these limits, the quotient is also the same with the x87's intermediate precision.
  static constexpr size_t kMaxDigitCount = sizeof(Word) == 4 ? 7 : 4;
  static constexpr double kMaxInteger = sizeof(Word) == 4 ? 0x1p20 : 0x1p44;

  static Word DivideInteger(Signed integer, size_t digit_count) {
    return std::bit_cast<Word>(static_cast<Float>(static_cast<double>(integer) / kPowersOfTen[digit_count]));
  }

  static bool MapWord(Word word, size_t digit_count, Word& mapped) {
    const double scaled = std::bit_cast<Float>(word) * kPowersOfTen[digit_count];
    if (!(std::abs(scaled) < kMaxInteger)) return false;
    const auto integer = static_cast<Signed>(scaled + std::copysign(0.5, scaled));
    const Word error = word - DivideInteger(integer, digit_count);
    mapped = 4 * static_cast<Word>(integer) + error;
    return error + 2 < 4;
  }

  // Returns 1 plus the number of digits, or 0 if the words are unchanged.
  [[gnu::noinline]] static uint8_t MapWords(std::span<Word> words) {
    WordArray<Word> mapped;
    for (size_t digit_count = 0; digit_count <= kMaxDigitCount; ++digit_count) {
      size_t index = 0;
      while (index < words.size() && MapWord(words[index], digit_count, mapped[index])) ++index;
      if (index < words.size()) continue;
      std::copy_n(mapped.begin(), words.size(), words.begin());
      return digit_count + 1;
    }
    return 0;
  }

  [[gnu::noinline]] static void RestoreWords(std::span<Word> words, size_t digit_count) {
    if (digit_count > kMaxDigitCount) ThrowMalformedBlock();
    for (Word& word : words) {
      const Word biased = word + 2;
      word = DivideInteger(static_cast<Signed>(biased) >> 2, digit_count) + (biased & 3) - 2;
    }
  }
};

// ---- Cells without data ----

// Returns the value of most of the sampled runs.
template <typename Word>
std::optional<Word> FindMarker(std::span<const Word> words) {
  std::optional<Word> marker;
  size_t vote_count = 0;
  for (size_t index = 0; index + 2 < words.size(); index += 8) {
    if (words[index] != words[index + 1] || words[index] != words[index + 2]) continue;
    if (vote_count == 0) marker = words[index];
    vote_count = marker == words[index] ? vote_count + 1 : vote_count - 1;
  }
  return marker;
}

// A length is below 2^14, and so a varint of one or two bytes.
void WriteRunLength(size_t length, uint8_t*& output) {
  if (length >= 0x80) *output++ = static_cast<uint8_t>(length | 0x80);
  *output++ = static_cast<uint8_t>(length >= 0x80 ? length >> 7 : length);
}

// Writes the lengths of the alternating runs of values and markers. Returns the number of remaining words.
template <typename Word>
size_t RemoveMarkerRuns(std::span<Word> words, Word marker, uint8_t*& output) {
  constexpr size_t kMinRunLength = std::max<size_t>(4 / sizeof(Word), 1);
  size_t value_count = 0;
  for (auto begin = words.begin(); begin != words.end();) {
    const auto run = std::search_n(begin, words.end(), kMinRunLength, marker);
    const auto end = std::find_if(run, words.end(), [marker](Word word) { return word != marker; });
    WriteRunLength(run - begin, output);
    WriteRunLength(end - run, output);
    std::memmove(words.data() + value_count, &*begin, (run - begin) * sizeof(Word));
    value_count += run - begin;
    begin = end;
  }
  return value_count;
}

// Calls visit(value_count, marker_count) for each pair of runs.
template <typename Visit>
void ReadMarkerRuns(ByteReader& reader, size_t word_count, const Visit& visit) {
  while (word_count > 0) {
    const size_t value_count = reader.ReadVarint(word_count);
    const size_t marker_count = reader.ReadVarint(word_count - value_count);
    visit(value_count, marker_count);
    word_count -= value_count + marker_count;
  }
}

// ---- Residuals ----

template <typename Word>
uint8_t* PackGroup(const std::array<Word, kGroupLength>& residuals, unsigned width, uint8_t* output) {
  if (width > kMaxPackedWidth) {
    CopyWords<Word>(residuals.data(), kGroupLength, false, output);
    return output + sizeof residuals;
  }
  uint64_t bits = 0;
  unsigned bit_count = 0;
  for (const uint64_t residual : residuals) {
    bits |= residual << bit_count;
    bit_count += width;
    StoreWord(output, bits);
    output += bit_count / 8;
    bits >>= bit_count & ~7U;
    bit_count %= 8;
  }
  return output;
}

// `words` has room for whole groups.
template <typename Word>
uint8_t* WriteResiduals(Word* words, size_t count, uint8_t* output) {
  StoreWord(output, words[0]);
  output += sizeof(Word);
  std::fill_n(words + count, kGroupLength, words[count - 1]);
  std::array<Word, kGroupLength + 1> differences{};
  for (size_t begin = 1; begin < count; begin += kGroupLength) {
    differences[0] = differences[kGroupLength];
    for (size_t index = 0; index < kGroupLength; ++index)
      differences[index + 1] = words[begin + index] - words[begin + index - 1];
    std::array<Word, kGroupLength> first_order, second_order;
    Word first_bits = 0, second_bits = 0;
    for (size_t index = 0; index < kGroupLength; ++index) {
      first_bits |= first_order[index] = EncodeZigzag(differences[index + 1]);
      second_bits |= second_order[index] = EncodeZigzag<Word>(differences[index + 1] - differences[index]);
    }
    const bool is_second_order = second_bits < first_bits;
    unsigned width = std::bit_width(std::min(first_bits, second_bits));
    if (width > kMaxPackedWidth) width = 64;
    *output++ = static_cast<uint8_t>(width | (is_second_order ? kSecondOrderFlag : 0));
    output = PackGroup(is_second_order ? second_order : first_order, width, output);
  }
  return output;
}

template <typename Word>
void ReadResiduals(ByteReader& reader, size_t count, Word* words) {
  Word word = words[0] = LoadWord<Word>(reader.ReadRaw(sizeof(Word)).data()), difference = 0;
  std::array<uint8_t, (kGroupLength + 1) * sizeof(uint64_t)> padded_group{};
  for (size_t begin = 1; begin < count; begin += kGroupLength) {
    const uint8_t header = reader.ReadRaw(1)[0];
    const unsigned width = header & ~kSecondOrderFlag;
    if (width > 8 * sizeof(Word) || (width > kMaxPackedWidth && width != 64)) ThrowMalformedBlock();
    const uint8_t* group = reader.ReadRaw(width * kGroupLength / 8).data();
    if (reader.remaining().size() < sizeof(uint64_t)) {
      std::copy_n(group, width * kGroupLength / 8, padded_group.begin());
      group = padded_group.data();
    }
    const uint64_t mask = width == 64 ? UINT64_MAX : (uint64_t{1} << width) - 1;
    const Word order_mask = (header & kSecondOrderFlag) != 0 ? static_cast<Word>(-1) : 0;
    for (size_t index = 0, bit = 0; index < kGroupLength; ++index, bit += width) {
      const auto residual = static_cast<Word>(LoadWord<uint64_t>(group + bit / 8) >> bit % 8 & mask);
      difference = (difference & order_mask) + DecodeZigzag(residual);
      words[begin + index] = word += difference;
    }
  }
}

// ---- Blocks ----

template <typename Word>
uint8_t* WriteValues(Word* words, size_t count, uint8_t* output) {
  uint8_t mapping = 0;
  if constexpr (sizeof(Word) >= 4) {
    const DefaultFloatScope scope;
    mapping = DecimalMapping<Word>::MapWords({words, count});
  }
  Word used_bits = 0;
  for (size_t index = 0; index < count; ++index) used_bits |= words[index];
  const int shift = used_bits == 0 ? 0 : std::countr_zero(used_bits);
  // An arithmetic shift keeps integers around 0 close to each other.
  for (size_t index = 0; shift > 0 && index < count; ++index)
    words[index] = static_cast<std::make_signed_t<Word>>(words[index]) >> shift;
  *output++ = mapping;
  *output++ = static_cast<uint8_t>(shift);
  return WriteResiduals(words, count, output);
}

template <typename Word>
void ReadValues(ByteReader& reader, size_t count, Word* words) {
  const size_t mapping = reader.ReadVarint(sizeof(Word) >= 4 ? kPowersOfTen.size() : 0);
  const auto shift = static_cast<unsigned>(reader.ReadVarint(8 * sizeof(Word) - 1));
  ReadResiduals(reader, count, words);
  for (size_t index = 0; shift > 0 && index < count; ++index) words[index] <<= shift;
  if constexpr (sizeof(Word) >= 4) {
    if (mapping == 0) return;
    const DefaultFloatScope scope;
    DecimalMapping<Word>::RestoreWords({words, count}, mapping - 1);
  }
}

template <typename Word>
uint8_t* EncodeWords(ByteView block, WordLayout layout, uint8_t* output) {
  size_t count = (block.size() - layout.offset) / sizeof(Word);
  WordArray<Word> words;
  CopyWords<Word>(&block[layout.offset], count, layout.is_big_endian, words.data());
  const std::optional<Word> marker = FindMarker<Word>({words.data(), count});
  *output++ = static_cast<uint8_t>(layout.size_log2 | (layout.is_big_endian ? 4 : 0) | layout.offset << 3 |
                                   (marker ? kMarkerFlag : 0));
  output = std::ranges::copy(block.first(layout.offset), output).out;
  output = std::ranges::copy(block.subspan(layout.offset + count * sizeof(Word)), output).out;
  if (marker) {
    StoreWord(output, *marker);
    output += sizeof(Word);
    count = RemoveMarkerRuns<Word>({words.data(), count}, *marker, output);
  }
  return count == 0 ? output : WriteValues(words.data(), count, output);
}

template <typename Word>
void DecodeWords(ByteReader& reader, WordLayout layout, bool has_marker, std::span<uint8_t> block) {
  if (layout.offset >= sizeof(Word) || layout.offset + sizeof(Word) > block.size()) ThrowMalformedBlock();
  const size_t word_count = (block.size() - layout.offset) / sizeof(Word);
  uint8_t* output = std::ranges::copy(reader.ReadRaw(layout.offset), block.data()).out;
  std::ranges::copy(reader.ReadRaw((block.size() - layout.offset) % sizeof(Word)),
                    output + word_count * sizeof(Word));
  WordArray<Word> values;
  if (!has_marker) {
    ReadValues(reader, word_count, values.data());
    return CopyWords<Word>(values.data(), word_count, layout.is_big_endian, output);
  }
  const Word marker = LoadWord<Word>(reader.ReadRaw(sizeof(Word)).data());
  ByteReader run_reader = reader;
  size_t total_value_count = 0;
  ReadMarkerRuns(reader, word_count, [&](size_t value_count, size_t) { total_value_count += value_count; });
  if (total_value_count > 0) ReadValues(reader, total_value_count, values.data());
  const Word* next_value = values.data();
  const Word stored_marker = ConvertByteOrder(marker, layout.is_big_endian);
  ReadMarkerRuns(run_reader, word_count, [&](size_t value_count, size_t marker_count) {
    uint8_t* const markers = output + value_count * sizeof(Word);
    CopyWords<Word>(next_value, value_count, layout.is_big_endian, output);
    for (size_t index = 0; index < marker_count; ++index)
      std::memcpy(markers + index * sizeof(Word), &stored_marker, sizeof(Word));
    next_value += value_count;
    output = markers + marker_count * sizeof(Word);
  });
}

template <typename Function>
auto VisitWordType(unsigned size_log2, const Function& function) {
  if (size_log2 == 0) return function(uint8_t{});
  if (size_log2 == 1) return function(uint16_t{});
  return size_log2 == 2 ? function(uint32_t{}) : function(uint64_t{});
}

// ---- The choice of the layout, which only the encoder makes ----

// A sample's words of every layout lie within this many bytes.
constexpr size_t kLayoutSampleExtent = kLayoutSampleSize + 2 * sizeof(uint64_t);

// Returns the sample with the fewest repeated words, since those fit every layout.
size_t FindLayoutSample(ByteView block) {
  size_t best_offset = 0, best_count = 0;
  for (size_t offset = 0; offset + kLayoutSampleExtent <= block.size(); offset += kLayoutSampleSize) {
    size_t count = 0;
    for (const uint8_t* word = &block[offset]; word <= &block[offset + kLayoutSampleSize]; word += 8)
      count += LoadWord<uint64_t>(word) != LoadWord<uint64_t>(word + 8) ? 1 : 0;
    if (count > best_count) best_offset = offset, best_count = count;
    if (count > kLayoutSampleSize / 8) break;
  }
  return best_offset;
}

template <typename Word>
size_t EstimateSampleBitCount(const uint8_t* sample, bool is_big_endian) {
  size_t bit_count = 0;
  Word previous = LoadWord<Word>(sample, is_big_endian);
  for (size_t offset = sizeof(Word); offset <= kLayoutSampleSize; offset += sizeof(Word)) {
    const Word word = LoadWord<Word>(sample + offset, is_big_endian);
    // A group's width exceeds the mean of its residuals, and it has a header.
    bit_count += std::bit_width(uint64_t{EncodeZigzag<Word>(word - previous)} | 1) + 2;
    previous = word;
  }
  return bit_count;
}

// Returns nullopt for noise.
std::optional<WordLayout> ChooseWordLayout(ByteView block) {
  const size_t sample_offset = FindLayoutSample(block);
  std::optional<WordLayout> best_layout;
  size_t best_bit_count = 8 * kLayoutSampleSize * 15 / 16;
  for (unsigned size_log2 = 0; size_log2 < 4; ++size_log2) {
    for (size_t index = 0; index < (size_log2 == 0 ? 1U : 2U << size_log2); ++index) {
      const WordLayout layout{size_log2, index >> size_log2 != 0, index % (1U << size_log2)};
      const size_t bit_count = VisitWordType(size_log2, [&]<typename Word>(Word) {
        return EstimateSampleBitCount<Word>(&block[sample_offset + layout.offset], layout.is_big_endian);
      });
      if (bit_count < best_bit_count) best_layout = layout, best_bit_count = bit_count;
    }
  }
  return best_layout;
}

}  // namespace

size_t EncodeLogBlock(ByteView block, std::span<uint8_t, kLogBlockBufferSize> output) {
  METACOMM_CHECK(block.size() <= kMaxLogBlockSize);
  if (block.size() < kLayoutSampleExtent) return 0;
  std::optional<WordLayout> layout = ChooseWordLayout(block);
  // Noise may still have runs of a marker.
  if (!layout && std::search_n(block.begin(), block.end(), kLayoutSampleSize, block.back()) != block.end())
    layout = {.size_log2 = 2};
  if (!layout) return 0;
  const size_t size = VisitWordType(layout->size_log2, [&]<typename Word>(Word) {
    return EncodeWords<Word>(block, *layout, output.data()) - output.data();
  });
  return size < block.size() ? size : 0;
}

void DecodeLogBlock(ByteView encoded, std::span<uint8_t> block) {
  if (block.size() > kMaxLogBlockSize) ThrowMalformedBlock();
  ByteReader reader(encoded);
  const auto header = static_cast<unsigned>(reader.ReadVarint(0x7f));
  const WordLayout layout{header & 3, (header & 4) != 0, header >> 3 & 7};
  VisitWordType(layout.size_log2, [&]<typename Word>(Word) {
    DecodeWords<Word>(reader, layout, (header & kMarkerFlag) != 0, block);
  });
  if (!reader.remaining().empty()) ThrowMalformedBlock();
}

}  // namespace metacomm
