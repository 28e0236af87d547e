// The description has three numbers for each run: the size of the bytes before it, its array and its size.
#include "codec/transform/binary_layout.h"

#include <algorithm>
#include <numeric>

#include "base/byte_stream.h"

namespace metacomm {
namespace {

// Short runs are joined to pay for an array's weights. Long ones are cut, since they may hold several
// variables.
constexpr size_t kMinArrayLength = 2000;
constexpr size_t kMaxPartLength = 8192;
// Fewer changes between two runs do not justify a search.
constexpr size_t kMinChangedCount = 96;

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

}  // namespace

void BinarySplitter::AddRun(ValueRun run) {
  while (run.size != 0) {
    const size_t max_size = kMaxPartLength * run.format.size;
    const size_t size = run.size > max_size + max_size / 2 ? max_size : run.size;
    auto array =
        std::find_if(arrays_.begin() + first_open_index_, arrays_.end(), [&](const ValueRun& candidate) {
          return candidate.format == run.format && candidate.size < kMinArrayLength * run.format.size;
        });
    if (array == arrays_.end()) {
      if (arrays_.size() == SplitContent::kMaxArrayCount) return;
      array = arrays_.insert(array, {.format = run.format});
    }
    array->size += size;
    parts_.push_back({{run.offset, size, run.format}, static_cast<size_t>(array - arrays_.begin())});
    run.offset += size;
    run.size -= size;
  }
}

// A change of an array would discard its history, so later searches only add arrays.
void BinarySplitter::UpdateLayout(ByteView content) {
  const bool is_comparable = content.size() == previous_.size();
  if (!is_comparable || !has_compared_) {
    parts_.clear();
    arrays_.clear();
    skip_count_ = skip_interval_ = 0;
  }
  has_compared_ = is_comparable;
  if (skip_count_ > 0) {
    --skip_count_;
    return;
  }
  first_open_index_ = static_cast<ptrdiff_t>(arrays_.size());
  const size_t old_count = parts_.size();
  for (size_t index = 0; index <= old_count; ++index) {
    const size_t start = index == 0 ? 0 : GetEnd(parts_[index - 1].run);
    const ByteView gap =
        content.first(index == old_count ? content.size() : parts_[index].run.offset).subspan(start);
    const ByteView reference = is_comparable ? ByteView(previous_).subspan(start, gap.size()) : ByteView();
    if (is_comparable && std::inner_product(gap.begin(), gap.end(), reference.begin(), size_t{0}, std::plus(),
                                            std::not_equal_to()) < kMinChangedCount)
      continue;
    std::vector<ValueRun> runs = FindValueRuns(gap, reference);
    if (!is_comparable) first_runs_ = runs;
    if (is_comparable && old_count == 0) KeepEarlierBounds(first_runs_, runs);
    for (const ValueRun& run : runs) AddRun({start + run.offset, run.size, run.format});
    skip_count_ = 2 * skip_interval_ + 1;
  }
  if (skip_count_ != 0) skip_interval_ = skip_count_ = std::min<size_t>(skip_count_, 256);
  std::ranges::sort(parts_, {}, [](const Part& part) { return part.run.offset; });
}

SplitContent BinarySplitter::Split(ByteView content) {
  if (!std::ranges::equal(content, previous_)) {
    UpdateLayout(content);
    previous_.assign(content.begin(), content.end());
  }
  SplitContent split;
  for (const ValueRun& array : arrays_)
    split.arrays.push_back({.key = split.arrays.size(), .format = array.format});
  ByteWriter description, remainder;
  size_t position = 0;
  for (const auto& [run, array_index] : parts_) {
    description.WriteVarint(run.offset - position);
    description.WriteVarint(array_index);
    description.WriteVarint(run.size);
    remainder.WriteRaw(content.first(run.offset).subspan(position));
    position = GetEnd(run);
    Bytes& packed = split.arrays[array_index].packed;
    packed.insert(packed.end(), &content[run.offset], content.data() + position);
  }
  remainder.WriteRaw(content.subspan(position));
  split.description = description.TakeBytes();
  split.remainder = remainder.TakeBytes();
  return split;
}

Bytes JoinBinary(const SplitContent& split) {
  std::vector<ByteReader> arrays;
  arrays.reserve(split.arrays.size());
  for (const SplitContent::Array& array : split.arrays) arrays.emplace_back(array.packed);
  ByteReader remainder(split.remainder);
  ByteWriter content;
  for (ByteReader description(split.description); !description.remaining().empty() && !arrays.empty();) {
    content.WriteRaw(remainder.ReadRaw(description.ReadVarint()));
    ByteReader& array = arrays[description.ReadVarint(arrays.size() - 1)];
    content.WriteRaw(array.ReadRaw(description.ReadVarint()));
  }
  content.WriteRaw(remainder.remaining());
  return content.TakeBytes();
}

}  // namespace metacomm
