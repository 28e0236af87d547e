#include "codec/deflate/deflate_stream.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/error.h"

namespace metacomm {
namespace {

constexpr uint32_t kEndSymbol = 256, kLengthSymbolCount = 29, kDistanceSymbolCount = 30;
constexpr int kMaxCodeLength = 15;

// Reads zeros beyond the end.
class BitReader {
 public:
  explicit BitReader(ByteView input) : input_(input) {}

  // `count` is at most 16.
  uint32_t PeekBits(int count) const {
    const size_t offset = position_ / 8;
    uint32_t window = 0;
    if (offset + 3 <= input_.size()) {
      window = input_[offset] | input_[offset + 1] << 8 | input_[offset + 2] << 16;
    } else {
      for (size_t index = offset; index < input_.size(); ++index)
        window |= input_[index] << 8 * (index - offset);
    }
    return window >> position_ % 8 & ((1U << count) - 1);
  }
  uint32_t ReadBits(int count) {
    const uint32_t bits = PeekBits(count);
    position_ += count;
    return bits;
  }
  void SkipBits(size_t count) { position_ += count; }
  size_t position() const { return position_; }
  bool is_overrun() const { return position_ > 8 * input_.size(); }

 private:
  ByteView input_;
  size_t position_ = 0;
};

class BitWriter {
 public:
  explicit BitWriter(Bytes& output) : output_(output) {}

  void WriteBits(uint32_t bits, int count) {
    pending_bits_ |= bits << pending_count_;
    for (pending_count_ += count; pending_count_ >= 8; pending_count_ -= 8, pending_bits_ >>= 8)
      output_.push_back(static_cast<uint8_t>(pending_bits_));
  }
  void CopyBits(BitReader reader, size_t count) {
    for (int width = 0; count > 0; count -= width) {
      width = static_cast<int>(std::min<size_t>(count, 16));
      WriteBits(reader.ReadBits(width), width);
    }
  }
  void PadToByte() { WriteBits(0, -pending_count_ & 7); }

 private:
  Bytes& output_;
  uint32_t pending_bits_ = 0;
  int pending_count_ = 0;
};

class HuffmanCode {
 public:
  static constexpr uint32_t kInvalidSymbol = 0xfff;

  // Returns false if the lengths need more codes than exist.
  bool Assign(ByteView lengths) {
    std::array<uint32_t, kMaxCodeLength + 2> next_codes{};
    for (const uint8_t length : lengths) next_codes[length + 1] += length != 0;
    for (int length = 1; length <= kMaxCodeLength; ++length) {
      next_codes[length] = (next_codes[length - 1] + next_codes[length]) << 1;
      if (next_codes[length] + next_codes[length + 1] > 1U << length) return false;
    }
    codes_ = {};
    for (size_t symbol = 0; symbol < lengths.size(); ++symbol) {
      const uint8_t length = lengths[symbol];
      if (length == 0) continue;
      codes_[symbol].length = length;
      const uint32_t code = next_codes[length]++;
      for (int bit = 0; bit < length; ++bit) codes_[symbol].bits |= (code >> bit & 1) << (length - 1 - bit);
    }
    return true;
  }
  void PrepareReading() {
    max_length_ = std::ranges::max(codes_, {}, &Code::length).length;
    table_.assign(size_t{1} << max_length_, kInvalidSymbol << 4);
    for (size_t symbol = 0; symbol < codes_.size(); ++symbol) {
      const Code code = codes_[symbol];
      for (size_t index = code.bits; code.length != 0 && index < table_.size();
           index += size_t{1} << code.length)
        table_[index] = static_cast<uint16_t>(symbol << 4 | code.length);
    }
  }
  uint32_t ReadSymbol(BitReader& reader) const {
    const uint32_t entry = table_[reader.PeekBits(max_length_)];
    reader.SkipBits(entry & 15);
    return entry >> 4;
  }
  void WriteSymbol(uint32_t symbol, BitWriter& writer) const {
    writer.WriteBits(codes_[symbol].bits, codes_[symbol].length);
  }

 private:
  struct Code {
    uint16_t bits = 0;  // In the order of the stream.
    uint8_t length = 0;
  };

  std::array<Code, 288> codes_;
  std::vector<uint16_t> table_;
  int max_length_ = 0;
};

struct BlockCodes {
  HuffmanCode literals, distances;

  // Returns false if the header is malformed.
  bool ReadHeader(DeflateBlock::Type type, BitReader& reader) {
    Bytes lengths;
    if (type == DeflateBlock::kFixed) {
      for (const auto& [end, length] : {std::pair{144, 8}, {256, 9}, {280, 7}, {288, 8}, {320, 5}})
        lengths.resize(end, length);
      return Assign(lengths, 288);
    }
    const size_t literal_count = 257 + reader.ReadBits(5);
    const size_t total_count = literal_count + 1 + reader.ReadBits(5);
    constexpr std::array<uint8_t, 19> kOrder{16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                             11, 4,  12, 3, 13, 2, 14, 1, 15};
    std::array<uint8_t, kOrder.size()> length_lengths{};
    for (const uint8_t symbol : std::span(kOrder).first(4 + reader.ReadBits(4)))
      length_lengths[symbol] = reader.ReadBits(3);
    HuffmanCode length_code;
    if (!length_code.Assign(length_lengths)) return false;
    length_code.PrepareReading();
    while (lengths.size() < total_count) {
      const uint32_t symbol = length_code.ReadSymbol(reader);
      if (symbol > 18 || (symbol == 16 && lengths.empty())) return false;
      const size_t count = symbol < 16   ? 1
                           : symbol < 18 ? 3 + reader.ReadBits(symbol == 16 ? 2 : 3)
                                         : 11 + reader.ReadBits(7);
      const uint8_t length = symbol < 16 ? symbol : symbol == 16 ? lengths.back() : 0;
      lengths.insert(lengths.end(), count, length);
    }
    return lengths.size() == total_count && Assign(lengths, literal_count);
  }

 private:
  bool Assign(ByteView lengths, size_t literal_count) {
    return literals.Assign(lengths.first(literal_count)) && distances.Assign(lengths.subspan(literal_count));
  }
};

// Lengths and distances are a symbol and extra bits. There are 2^kShift symbols for each number of extra
// bits.
template <int kShift>
uint32_t ReadExtended(uint32_t symbol, BitReader& reader) {
  const int extra_count = std::max(static_cast<int>(symbol >> kShift) - 1, 0);
  return (symbol - (extra_count << kShift)) << extra_count | reader.ReadBits(extra_count);
}

template <int kShift>
void WriteExtended(uint32_t value, const HuffmanCode& code, uint32_t first_symbol, BitWriter& writer) {
  const int extra_count = std::max(static_cast<int>(std::bit_width(value)) - 1 - kShift, 0);
  code.WriteSymbol(first_symbol + (extra_count << kShift) + (value >> extra_count), writer);
  writer.WriteBits(value & ((1U << extra_count) - 1), extra_count);
}

bool ReadSymbols(BlockCodes& codes, BitReader& reader, size_t max_size, DeflateStream& stream) {
  codes.literals.PrepareReading();
  codes.distances.PrepareReading();
  Bytes& content = stream.content;
  while (content.size() <= max_size && !reader.is_overrun()) {
    const uint32_t symbol = codes.literals.ReadSymbol(reader);
    if (symbol < kEndSymbol) {
      content.push_back(static_cast<uint8_t>(symbol));
      continue;
    }
    if (symbol == kEndSymbol || symbol > kEndSymbol + kLengthSymbolCount) return symbol == kEndSymbol;
    const uint32_t length = symbol == kEndSymbol + kLengthSymbolCount
                                ? kMaxMatchLength
                                : kMinMatchLength + ReadExtended<2>(symbol - kEndSymbol - 1, reader);
    const uint32_t distance_symbol = codes.distances.ReadSymbol(reader);
    if (distance_symbol >= kDistanceSymbolCount) return false;
    const uint32_t distance = 1 + ReadExtended<1>(distance_symbol, reader);
    const size_t offset = content.size();
    if (distance > offset) return false;
    stream.matches.push_back(
        {static_cast<uint32_t>(offset), static_cast<uint16_t>(length), static_cast<uint16_t>(distance)});
    content.resize(offset + length);
    for (uint8_t* byte = &content[offset]; byte != content.data() + content.size(); ++byte)
      *byte = *(byte - distance);
  }
  return false;
}

bool ReadBlock(BitReader& reader, size_t max_size, DeflateStream& stream) {
  const uint32_t type = reader.ReadBits(2);
  if (type > DeflateBlock::kDynamic) return false;
  DeflateBlock& block =
      stream.blocks.emplace_back(DeflateBlock{.type = static_cast<DeflateBlock::Type>(type)});
  const size_t old_size = stream.content.size();
  if (type == DeflateBlock::kStored) {
    reader.SkipBits(-reader.position() & 7);
    block.size = reader.ReadBits(16);
    if ((block.size ^ reader.ReadBits(16)) != 0xffff) return false;
    while (stream.content.size() < old_size + block.size) stream.content.push_back(reader.ReadBits(8));
    return !reader.is_overrun();
  }
  const BitReader header = reader;
  BlockCodes codes;
  if (!codes.ReadHeader(block.type, reader)) return false;
  BitWriter header_writer(block.header);
  header_writer.CopyBits(header, reader.position() - header.position());
  header_writer.PadToByte();
  if (!ReadSymbols(codes, reader, max_size, stream)) return false;
  block.size = stream.content.size() - old_size;
  return true;
}

}  // namespace

std::optional<DeflateStream> ParseDeflate(ByteView& input, size_t& budget) {
  DeflateStream stream;
  BitReader reader(input);
  const auto get_cost = [&] { return stream.content.size() + kDeflateBlockCost * stream.blocks.size(); };
  bool is_valid = true;
  for (bool is_last = false; is_valid && !is_last;) {
    is_last = reader.ReadBits(1) != 0;
    is_valid = ReadBlock(reader, budget, stream) && get_cost() <= budget;
  }
  budget -= std::min(budget, get_cost());
  if (!is_valid || reader.is_overrun()) return std::nullopt;
  Bytes restored;
  WriteDeflate(stream, restored);
  if (!std::ranges::equal(restored, input.first((reader.position() + 7) / 8))) return std::nullopt;
  input = input.subspan(restored.size());
  return stream;
}

void WriteDeflate(const DeflateStream& stream, Bytes& output) {
  BitWriter writer(output);
  auto match = stream.matches.begin();
  size_t offset = 0;
  for (const DeflateBlock& block : stream.blocks) {
    writer.WriteBits(2 * block.type + (&block == &stream.blocks.back()), 3);
    const size_t end = offset + block.size;
    if (block.type == DeflateBlock::kStored) {
      writer.PadToByte();
      writer.WriteBits(block.size & 0xffff, 16);
      writer.WriteBits(~block.size & 0xffff, 16);
      output.insert(output.end(), stream.content.data() + offset, stream.content.data() + end);
      offset = end;
      continue;
    }
    BlockCodes codes;
    BitReader header(block.header);
    if (!codes.ReadHeader(block.type, header))
      throw Error(ErrorCode::kProtocol, "malformed frame: invalid header of a deflate block");
    writer.CopyBits(BitReader(block.header), header.position());
    while (offset < end) {
      if (match == stream.matches.end() || match->offset != offset) {
        codes.literals.WriteSymbol(stream.content[offset++], writer);
        continue;
      }
      if (match->length == kMaxMatchLength) {
        codes.literals.WriteSymbol(kEndSymbol + kLengthSymbolCount, writer);
      } else {
        WriteExtended<2>(match->length - kMinMatchLength, codes.literals, kEndSymbol + 1, writer);
      }
      WriteExtended<1>(match->distance - 1, codes.distances, 0, writer);
      offset += (match++)->length;
    }
    codes.literals.WriteSymbol(kEndSymbol, writer);
  }
  writer.PadToByte();
}

}  // namespace metacomm
