// The description is empty for an empty content. Otherwise it has the size of the content before and after
// the image, and that of the image before and after the content. Three numbers for each part follow: the size
// of the bytes before it, its array and its size. The content outside the image is at the end of the
// remainder.
#include "codec/transform/binary_layout.h"

#include <algorithm>

#include "base/byte_stream.h"
#include "codec/array/array_model.h"
#include "codec/transform/content_alignment.h"

namespace metacomm {
namespace {

// Short runs are joined to pay for an array's weights. Long ones are cut, since they may hold several
// variables.
constexpr size_t kMinArrayLength = 2000;
constexpr size_t kPartLength = 4096;
constexpr size_t kPartRowCount = 64;
// Fewer changes between two runs do not justify a search.
constexpr size_t kMinChangedCount = 96;
// A smaller content that keeps its size is no fragment.
constexpr size_t kMinFragmentSize = size_t{1} << 19;

size_t GetEnd(const ValueRun& run) { return run.offset + run.size; }

// Extends each run to an earlier one that is almost the same, so that the values keep their indices.
void KeepEarlierBounds(std::span<const ValueRun> earlier_runs, std::vector<ValueRun>& runs) {
  for (size_t index = 0; index < runs.size(); ++index) {
    ValueRun& run = runs[index];
    const auto earlier = std::ranges::upper_bound(earlier_runs, run.offset + run.size / 2, {}, GetEnd);
    if (earlier == earlier_runs.end() || earlier->format != run.format ||
        (run.offset - earlier->offset) % run.format.size != 0)
      continue;
    const size_t start = std::min(run.offset, earlier->offset), end = std::max(GetEnd(run), GetEnd(*earlier));
    if (end - start <= run.size + run.size / 8 && (index == 0 || start >= GetEnd(runs[index - 1])) &&
        (index + 1 == runs.size() || end <= runs[index + 1].offset))
      run = {start, end - start, run.format};
  }
}

// Returns the row length of the middle of a run, or 0.
size_t FindRowLength(ByteView content, ValueRun run) {
  const size_t count = std::min(run.size / run.format.size, ArrayModel::kMaxValueCount);
  const size_t offset = run.offset + (run.size / run.format.size - count) / 2 * run.format.size;
  std::vector<uint64_t> codes(count);
  const auto mapping = ValueMapping::Analyze(run.format, 0, content.subspan(offset), codes);
  std::vector<double> numbers(count);
  std::ranges::transform(codes, numbers.begin(), [&](uint64_t code) { return mapping.ToNumber(code); });
  return DetectRowLength(numbers);
}

// Returns the offsets at which a long stretch of one nonzero value ends, such as the padding after a
// variable, if enough values for an array follow before the next one.
std::vector<size_t> FindVariableStarts(ByteView content, ValueRun run) {
  constexpr size_t kMinPaddingLength = 64;
  const size_t size = run.format.size;
  std::vector<size_t> starts;
  uint64_t previous_word = 0;
  for (size_t offset = run.offset, length = 0; offset < GetEnd(run); offset += size, ++length) {
    const uint64_t word = LoadWord(&content[offset], size, kNativeByteOrder);
    if (word == previous_word) continue;
    if (length >= kMinPaddingLength && previous_word != 0) {
      if (!starts.empty() && offset - starts.back() < kMinArrayLength * size) starts.pop_back();
      starts.push_back(offset);
    }
    previous_word = word;
    length = 0;
  }
  if (!starts.empty() && GetEnd(run) - starts.back() < kMinArrayLength * size) starts.pop_back();
  return starts;
}

}  // namespace

void BinarySplitter::AddPart(ValueRun run, size_t row_length) {
  // A long run has an array of its own, whose indices then correspond to those of other variables.
  size_t index = run.size < kMinArrayLength * run.format.size ? first_open_index_ : arrays_.size();
  while (index < arrays_.size() &&
         (arrays_[index].format != run.format || arrays_[index].size >= kMinArrayLength * run.format.size))
    ++index;
  if (index == SplitContent::kMaxArrayCount) return;
  if (index == arrays_.size()) arrays_.push_back({.format = run.format, .row_length = row_length});
  arrays_[index].size += run.size;
  parts_.push_back({run, index});
}

void BinarySplitter::AddSection(size_t content_size, ValueRun section, size_t row_length) {
  const size_t value_size = section.format.size;
  // The number of arrays is limited.
  const size_t max_size =
      std::max({kPartLength, kPartRowCount * row_length, content_size / value_size / 128}) * value_size;
  for (; section.size > max_size + max_size / 2; section.size -= max_size, section.offset += max_size)
    AddPart({section.offset, max_size, section.format}, row_length);
  AddPart(section, row_length);
}

void BinarySplitter::AddRun(ByteView content, ValueRun run, std::span<const size_t> boundaries) {
  const size_t value_size = run.format.size;
  while (run.size != 0) {
    const auto boundary = std::ranges::lower_bound(boundaries, run.offset + kMinArrayLength * value_size);
    ValueRun section = run;
    if (boundary != boundaries.end() && *boundary + kMinArrayLength * value_size <= GetEnd(run))
      section.size = (*boundary - run.offset) / value_size * value_size;
    run = {GetEnd(section), run.size - section.size, run.format};
    const size_t row_length = section.size > kPartLength * value_size ? FindRowLength(content, section) : 0;
    for (const size_t start :
         row_length == 0 ? FindVariableStarts(content, section) : std::vector<size_t>()) {
      AddSection(content.size(), {section.offset, start - section.offset, run.format}, 0);
      section = {start, GetEnd(section) - start, run.format};
    }
    AddSection(content.size(), section, row_length);
  }
}

void BinarySplitter::ReplaceLayout(ByteView content, std::span<const ValueRun> runs,
                                   std::span<const size_t> boundaries) {
  parts_.clear();
  arrays_.clear();
  first_open_index_ = 0;
  for (const ValueRun& run : runs) AddRun(content, run, boundaries);
}

// A change of an array discards its history. So after the second content, searches only add arrays, unless
// most of the layout is wrong. They become rarer with time.
void BinarySplitter::UpdateLayout(ByteView content, std::span<const size_t> boundaries) {
  ++change_count_;
  if (!std::has_single_bit(change_count_) && change_count_ % 256 != 0) return;
  std::vector<ValueRun> runs = FindValueRuns(content, image_, byte_order_);
  int64_t balance = 0;
  for (const ValueRun& run : runs) {
    const auto part = std::ranges::upper_bound(parts_, run.offset + run.size / 2, {},
                                               [](const Part& other) { return GetEnd(other.run); });
    const bool is_known = part != parts_.end() && part->run.format == run.format &&
                          (run.offset - part->run.offset) % run.format.size == 0;
    balance += (is_known ? 2 : -1) * static_cast<int64_t>(run.size);
  }
  if (change_count_ == 1) KeepEarlierBounds(std::exchange(first_runs_, {}), runs);
  if (change_count_ == 1 || balance < 0) return ReplaceLayout(content, runs, boundaries);
  first_open_index_ = arrays_.size();
  const size_t old_count = parts_.size();
  for (size_t index = 0; index <= old_count; ++index) {
    const size_t start = index == 0 ? 0 : GetEnd(parts_[index - 1].run);
    const ByteView gap =
        content.first(index == old_count ? content.size() : parts_[index].run.offset).subspan(start);
    const ByteView reference = ByteView(image_).subspan(start, gap.size());
    if (CountChanges(gap, reference) < kMinChangedCount) continue;
    ByteOrder byte_order = byte_order_;
    for (const ValueRun& run : FindValueRuns(gap, reference, byte_order))
      AddRun(content, {start + run.offset, run.size, run.format}, boundaries);
  }
  std::ranges::sort(parts_, {}, [](const Part& part) { return part.run.offset; });
}

SplitContent BinarySplitter::Split(ByteView content, std::span<const size_t> boundaries) {
  if (content.empty()) return {};
  const auto [smaller_size, larger_size] = std::minmax({content.size(), image_.size()});
  ptrdiff_t shift = 0;
  if (larger_size - smaller_size > smaller_size / 16) {
    image_ = Bytes(content.begin(), content.end());
    first_runs_ = FindValueRuns(content, {}, byte_order_);
    ReplaceLayout(content, first_runs_, boundaries);
    change_count_ = 0;
    has_shifted_ = false;
  } else if (smaller_size != larger_size || has_shifted_ ||
             (smaller_size >= kMinFragmentSize && change_count_ < 4)) {
    shift = FindShift(content, image_);
    has_shifted_ |= shift != 0;
  }
  const ByteView head = content.first(std::max<ptrdiff_t>(-shift, 0));
  const size_t start = std::max<ptrdiff_t>(shift, 0);
  const ByteView body =
      content.subspan(head.size(), std::min(content.size() - head.size(), image_.size() - start));
  const ByteView tail = content.subspan(head.size() + body.size());
  if (!std::equal(body.begin(), body.end(), &image_[start])) {
    Bytes image = image_;
    std::copy_n(body.data(), body.size(), &image[start]);
    UpdateLayout(image, boundaries);
    image_ = std::move(image);
  }

  SplitContent split;
  for (const Array& array : arrays_)
    split.arrays.push_back({split.arrays.size(), array.format, array.row_length});
  ByteWriter description, remainder;
  for (const size_t size : {head.size(), tail.size(), start, image_.size() - start - body.size()})
    description.WriteFixed(static_cast<uint32_t>(size));
  size_t position = 0;
  for (const auto& [run, array_index] : parts_) {
    description.WriteVarint(run.offset - position);
    description.WriteVarint(array_index);
    description.WriteVarint(run.size);
    remainder.WriteRaw(ByteView(image_).first(run.offset).subspan(position));
    position = GetEnd(run);
    Bytes& packed = split.arrays[array_index].packed;
    packed.insert(packed.end(), &image_[run.offset], image_.data() + position);
  }
  for (const ByteView bytes : {ByteView(image_).subspan(position), head, tail}) remainder.WriteRaw(bytes);
  split.description = description.TakeBytes();
  split.remainder = remainder.TakeBytes();
  return split;
}

Bytes JoinBinary(const SplitContent& split) {
  if (split.description.empty()) return {};
  ByteReader description(split.description), remainder(split.remainder);
  std::array<uint64_t, 4> sizes{};
  for (uint64_t& size : sizes) size = description.ReadFixed<uint32_t>();
  const auto [head_size, tail_size, start_margin, end_margin] = sizes;
  std::vector<ByteReader> arrays;
  arrays.reserve(split.arrays.size());
  for (const SplitContent::Array& array : split.arrays) arrays.emplace_back(array.packed);
  ByteWriter image;
  while (!description.remaining().empty() && !arrays.empty()) {
    image.WriteRaw(remainder.ReadRaw(description.ReadVarint()));
    ByteReader& array = arrays[description.ReadVarint(arrays.size() - 1)];
    image.WriteRaw(array.ReadRaw(description.ReadVarint()));
  }
  // A size that has wrapped around is refused.
  image.WriteRaw(remainder.ReadRaw(remainder.remaining().size() - head_size - tail_size));
  ByteReader body(image.bytes());
  body.ReadRaw(start_margin);
  ByteWriter content;
  content.WriteRaw(remainder.ReadRaw(head_size));
  content.WriteRaw(body.ReadRaw(body.remaining().size() - end_margin));
  content.WriteRaw(remainder.remaining());
  return content.TakeBytes();
}

}  // namespace metacomm
