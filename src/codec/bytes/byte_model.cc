#include "codec/bytes/byte_model.h"

namespace metacomm {
namespace {

constexpr size_t kMinSpanSize = 16, kMaxSpanSize = 256;
// A span needs a match of this length before it.
constexpr uint32_t kMinSpanMatchLength = 8;
// After a match of this length, a flag says whether it continues. Otherwise all 8 bits are coded.
constexpr uint32_t kMinTextMatchLength = 8, kMinGridMatchLength = 40;
constexpr size_t kMaxReferenceCount = 128;
// A match with this many misses in its last 32 bytes is no longer aligned.
constexpr int kMaxMissCount = 12;

bool IsAlmostCertain(BitModel model) { return model.probability() < 16 || model.probability() > 65536 - 16; }

// The first bits of a bucket may have been coded without it.
int CountObservations(const std::array<BitCounter, 16>& counters) {
  return std::max({counters[1] & 15, counters[2] & 15, counters[3] & 15, counters[4] & 15, counters[8] & 15});
}

// Up to 7.
uint32_t ClassifyLength(uint32_t length) { return std::min<uint32_t>(std::bit_width(length), 7); }

}  // namespace

ByteModel::ByteModel(size_t window_size)
    : window_(window_size),
      buckets_(2 * window_size / sizeof(Bucket)),
      hit_counters_(window_size / 4 / sizeof(BitCounter)) {}

size_t ByteModel::GetStateSize(size_t window_size) {
  constexpr size_t kFixedStateSize = 32 << 10;
  static_assert(sizeof(ByteModel) <= kFixedStateSize);
  return kFixedStateSize + (MatchWindow::kStateFactor + 2) * window_size + window_size / 4;
}

ByteModel::Contexts ByteModel::ComputeContexts(uint64_t offset) const {
  const uint64_t recent = window_.recent_bytes();
  const MatchWindow::Match& match = window_.aligned_match();
  const auto get_byte = [&](uint32_t distance) -> uint64_t { return window_.GetByte(distance); };
  const uint64_t left = get_byte(cell_size_), above = get_byte(row_size_);
  const uint64_t aligned = get_byte(match.distance) | get_byte(match.distance - cell_size_) << 8 | left << 16;
  std::array<uint64_t, kContextCount> contexts;
  if (is_text_) {
    contexts = {recent & 0xff,
                recent & 0xffff,
                recent & 0xffffff,
                recent & 0xffffffffff,
                word_hash_ | uint64_t{previous_word_hash_ & 0xffff} << 32 | left << 48,
                above | left << 8 | column_ << 16,
                aligned | (match.misses & 3) << 24};
  } else if (!has_classes_) {
    contexts = {column_,
                (recent & 0xff) | column_ % cell_size_ << 8,
                recent & 0xffff,
                recent & 0xffffff,
                above | (recent & 0xff) << 8 | get_byte(row_size_ + 1) << 16,
                offset << 16 | (recent & 0xffff),
                get_byte(match.distance) | (match.misses & 3) << 8 | column_ << 10};
  } else {
    const uint64_t adjacent =
        left | above << 8 | get_byte(row_size_ - cell_size_) << 16 | get_byte(row_size_ + cell_size_) << 24;
    // The sums of the similar grids: at this cell, and their errors at the adjacent ones.
    const auto sum_references = [&](uint32_t distance) {
      uint64_t sum = 0;
      for (const uint32_t reference_distance : reference_distances_)
        sum += get_byte(reference_distance + distance);
      return sum;
    };
    const uint64_t sum = sum_references(0);
    const uint64_t error = (reference_distances_.size() * (left + above) - sum_references(cell_size_) -
                            sum_references(row_size_)) &
                           0xfff;
    contexts = {sum | (adjacent & 0xffff) << 12 | uint64_t{column_ % cell_size_} << 28,
                sum | error << 12,
                recent & 0xffffff,
                adjacent | get_byte(2 * cell_size_) << 32 | get_byte(2 * row_size_) << 40 |
                    get_byte(match.distance) << 48,
                offset,
                offset << 32 | adjacent,
                aligned | get_byte(match.distance + cell_size_) << 24 |
                    get_byte(match.distance + row_size_) << 32 | above << 40};
  }
  Contexts hashes;
  for (size_t index = 0; index < kContextCount; ++index)
    hashes[index] = HashContext(16 * contexts[index] + 2 * index + is_text_ + 1);
  return hashes;
}

inline void ByteModel::FindBuckets(Contexts hashes, uint32_t prefix,
                                   std::span<Bucket*, kContextCount> buckets) {
  const auto get_index = [&](uint32_t hash) { return hash >> 10 & (buckets_.size() - 1); };
  for (uint32_t& hash : hashes) __builtin_prefetch(&buckets_[get_index(hash += prefix * 0x9e3779b1)]);
  for (size_t index = 0; index < kContextCount; ++index) {
    Bucket &first = buckets_[get_index(hashes[index])], &second = buckets_[get_index(hashes[index]) ^ 1];
    const auto tag = static_cast<BitCounter>(hashes[index]);
    buckets[index] = first.counters[0] == tag ? &first : &second;
    if (buckets[index]->counters[0] == tag) continue;
    buckets[index] =
        CountObservations(first.counters) <= CountObservations(second.counters) ? &first : &second;
    buckets[index]->counters = {tag};
  }
}

template <typename Coder>
uint8_t ByteModel::CodeLiteral(Coder& coder, const Contexts& contexts, uint8_t byte, bool is_miss) {
  const MatchWindow::Match& match = window_.hashed_match();
  const uint32_t expected = 256 + window_.GetByte(match.distance);
  const uint32_t state = 1 + 4 * std::min(match.length, 14U) + 2 * is_miss +
                         (window_.GetByte(window_.aligned_match().distance) == (expected & 255));
  auto& bit_models = literal_bits_[has_classes_ ? column_ % cell_size_ : GridShape::kMaxCellSize + is_text_];
  uint32_t prefix = 1;
  for (int shift = 7; shift >= 0;) {
    const uint32_t nibble_prefix = prefix;
    std::array<Bucket*, kContextCount> buckets{};
    for (uint32_t node = 1; node < 16; --shift) {
      bool bit = (byte >> shift & 1) != 0;
      // Most bits of a class never vary, and need no contexts.
      if (BitModel& model = bit_models[prefix]; IsAlmostCertain(model)) {
        bit = coder.CodeBit(model, bit);
        node = 2 * node + bit;
        prefix = 2 * prefix + bit;
        continue;
      }
      if (buckets[0] == nullptr) FindBuckets(contexts, nibble_prefix, buckets);
      Mixer::Inputs inputs;
      for (size_t index = 0; index < kContextCount; ++index) inputs[index] = &buckets[index]->counters[node];
      const bool is_consistent = expected >> (shift + 1) == prefix;
      inputs.back() =
          &literal_match_counters_[is_consistent * (16 * state + 2 * shift + (expected >> shift & 1))];
      const size_t mixer_index = 8 * is_text_ + 4 * is_miss + 2 * (shift < 4) + is_consistent;
      bit = literal_mixers_[mixer_index].CodeBit(coder, inputs, bit);
      bit_models[prefix].Update(bit);
      node = 2 * node + bit;
      prefix = 2 * prefix + bit;
    }
  }
  return static_cast<uint8_t>(prefix);
}

template <typename Coder>
uint8_t ByteModel::CodeByte(Coder& coder, const Contexts& contexts, uint8_t byte, bool is_miss) {
  const MatchWindow::Match &aligned = window_.aligned_match(), &hashed = window_.hashed_match();
  const uint32_t volatility = window_.GetVolatility(aligned.distance);
  const bool is_stable = volatility == 0 && std::popcount(aligned.misses) < kMaxMissCount;
  const bool is_aligned = aligned.length >= hashed.length || (is_stable && aligned.length != 0);
  const MatchWindow::Match& match = is_aligned ? aligned : hashed;
  if (!is_miss && (match.length >= (has_classes_ ? kMinGridMatchLength * cell_size_ : kMinTextMatchLength) ||
                   (is_aligned && is_stable))) {
    const uint8_t expected = window_.GetByte(match.distance);
    const size_t mixer_index = 4 * is_text_ + 2 * is_aligned +
                               (expected == window_.GetByte((is_aligned ? hashed : aligned).distance));
    Mixer::Inputs inputs;
    for (size_t index = 0; index < kContextCount; ++index)
      inputs[index] =
          &hit_counters_[(contexts[index] + expected * 0x9e3779b1) >> 10 & (hit_counters_.size() - 1)];
    inputs.back() =
        &hit_match_counters_[((8 * window_.GetVolatility(match.distance) + ClassifyLength(aligned.length)) *
                                  8 +
                              ClassifyLength(hashed.length)) *
                                 8 +
                             mixer_index];
    if (hit_mixers_[mixer_index].CodeBit(coder, inputs, byte == expected)) return expected;
    is_miss = true;
  }
  return CodeLiteral(coder, contexts, byte, is_miss);
}

void ByteModel::TrackText(uint8_t byte) {
  ++column_;
  if (is_text_ ? byte == '\n' : column_ == row_size_) row_size_ = std::exchange(column_, 0);
  if ((byte | 0x20) >= 'a') {
    word_hash_ = word_hash_ * 773 + byte;
  } else if (word_hash_ != 0) {
    previous_word_hash_ = std::exchange(word_hash_, 0);
  }
}

template <typename Coder>
size_t ByteModel::CodeStableSpan(Coder& coder, std::span<uint8_t> bytes) {
  const auto append_byte = [&](size_t index) { TrackText(bytes[index] = window_.AppendStableByte()); };
  size_t size = 0;
  while (Coder::kIsEncoder && size < bytes.size() &&
         bytes[size] == window_.GetByte(window_.aligned_match().distance))
    append_byte(size++);
  const bool is_complete =
      coder.CodeBit(span_flags_[span_outcomes_ % 4][std::bit_width(bytes.size() / 8)], size == bytes.size());
  span_outcomes_ = 2 * span_outcomes_ + is_complete;
  size = is_complete
             ? bytes.size()
             : std::min<size_t>(coder.CodeRaw(size, static_cast<int>(std::bit_width(bytes.size() - 1))),
                                bytes.size() - 1);
  for (size_t index = 0; !Coder::kIsEncoder && index < size; ++index) append_byte(index);
  return size;
}

template <typename Coder>
bool ByteModel::CodeCellPadding(Coder& coder, uint8_t& byte) {
  constexpr uint32_t kMinProbability = 65536 - 128;
  BitModel& model = padding_flags_[column_ % cell_size_];
  const uint8_t above = window_.GetByte(row_size_);
  if (model.probability() < kMinProbability || !coder.CodeBit(model, byte == above)) return false;
  byte = above;
  window_.AppendByte(byte, false);
  TrackText(byte);
  return true;
}

template <typename Coder>
void ByteModel::CodeShape(Coder& coder, Series& series, ByteView bytes) {
  GridShape& shape = series.shape;
  if (std::has_single_bit(++series.string_count)) {
    if constexpr (Coder::kIsEncoder) shape = DetectGridShape(bytes);
    shape.row_size = row_sizes_.CodeBounded(coder, shape.row_size, GridShape::kMaxRowSize);
    shape.cell_size = cell_sizes_.CodeBounded(coder, shape.cell_size - 1, GridShape::kMaxCellSize - 1) + 1;
    shape.has_classes = coder.CodeBit(class_flags_, shape.has_classes);
  }
  has_classes_ = shape.has_classes;
  is_text_ = shape.row_size == 0;
  row_size_ = shape.row_size;
  cell_size_ = shape.cell_size;
  column_ = 0;
}

template <typename Coder>
METACOMM_VECTORIZED void ByteModel::CodeBytes(Coder& coder, std::span<uint8_t> bytes) {
  for (size_t offset = 0; offset < bytes.size();) {
    bool is_miss = false;
    if (window_.aligned_match().length >= kMinSpanMatchLength * cell_size_) {
      if (const size_t size = window_.MeasureStableSpan(std::min(bytes.size() - offset, kMaxSpanSize));
          size >= kMinSpanSize * cell_size_) {
        const size_t equal_size = CodeStableSpan(coder, bytes.subspan(offset, size));
        offset += equal_size;
        if (equal_size == size) continue;
        is_miss = true;
      }
    }
    if (!is_miss && has_classes_ && cell_size_ > 1 && CodeCellPadding(coder, bytes[offset])) {
      ++offset;
      continue;
    }
    const uint8_t byte = bytes[offset] = CodeByte(coder, ComputeContexts(offset), bytes[offset], is_miss);
    ++offset;
    if (has_classes_) padding_flags_[column_ % cell_size_].Update(byte == window_.GetByte(row_size_));
    window_.AppendByte(byte, is_text_);
    TrackText(byte);
  }
}

template <typename Coder>
void ByteModel::CodeReference(Coder& coder, Series& series, ByteView previous, ByteView bytes) {
  std::vector<uint64_t>& positions = series.positions;
  std::erase_if(positions,
                [&](uint64_t position) { return window_.position() - position > window_.size() * 3 / 4; });
  if (positions.empty()) {
    positions.push_back(window_.position());
    window_.AppendKnownBytes(previous);
  }
  const bool is_grid = has_classes_ && previous.size() == bytes.size();
  const size_t count = is_grid ? std::min(positions.size(), kMaxReferenceCount) : 1;
  positions.erase(positions.begin(), positions.end() - static_cast<ptrdiff_t>(count));
  // Each is the number of bytes that differ, and the age.
  std::vector<std::pair<size_t, size_t>> ranking(count);
  for (size_t age = 0; Coder::kIsEncoder && count > 1 && age < count; ++age)
    ranking[age] = {window_.CountSampleChanges(positions[count - 1 - age], bytes), age};
  std::ranges::sort(ranking);
  for (size_t rank = 0; rank < reference_distances_.size(); ++rank) {
    const size_t age =
        rank < count ? coder.CodeRaw(ranking[rank].second, static_cast<int>(std::bit_width(count - 1))) : 0;
    reference_distances_[rank] =
        static_cast<uint32_t>(window_.position() - positions[count - 1 - std::min(age, count - 1)]);
  }
  window_.AlignWith(window_.position() - reference_distances_[0]);
  positions.push_back(window_.position());
}

template <typename Coder>
void ByteModel::Code(Coder& coder, Series& series, ByteView previous, std::span<uint8_t> bytes) {
  CodeShape(coder, series, bytes);
  CodeReference(coder, series, previous, bytes);
  CodeBytes(coder, bytes);
}

template void ByteModel::Code(RangeEncoder&, Series&, ByteView, std::span<uint8_t>);
template void ByteModel::Code(RangeDecoder&, Series&, ByteView, std::span<uint8_t>);

}  // namespace metacomm
