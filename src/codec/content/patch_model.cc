#include "codec/content/patch_model.h"

#include "codec/transform/content_alignment.h"

namespace metacomm {
namespace {

constexpr size_t kMinCopySize = 12;

// Literal bytes, then bytes from the previous string: at the same distance from its start, or from its end.
struct Edit {
  size_t literal_size = 0, copy_size = 0;
  bool is_from_end = false;
};

// Whatever follows the edits is literal.
std::vector<Edit> FindEdits(ByteView previous, ByteView current) {
  const size_t suffix_size =
      std::mismatch(current.rbegin(), current.rend(), previous.rbegin(), previous.rend()).first -
      current.rbegin();
  const size_t end = current.size() - (suffix_size >= kMinCopySize ? suffix_size : 0);
  const size_t common_size = std::min(end, previous.size());
  std::vector<Edit> edits;
  size_t position = 0, copied_size = 0;
  for (size_t start = 0; start < common_size;) {
    const size_t size = std::mismatch(&current[start], current.data() + common_size, &previous[start]).first -
                        &current[start];
    if (size >= kMinCopySize) {
      edits.push_back({start - position, size});
      position = start + size;
      copied_size += size;
    }
    start += size + 1;
  }
  if (end < current.size()) edits.push_back({end - position, suffix_size, true});
  // zstd does better with text that has moved, and with changes that repeat.
  if (end - copied_size > current.size() / 4 + 16 || edits.size() > current.size() / 64 + 4) return {};
  return edits;
}

// The byte model codes about 1 MB/s of bytes that it cannot copy.
bool IsMixingWorthwhile(ByteView previous, ByteView current, PlanningEffort effort) {
  // The level of a stream must be able to change several times per second.
  constexpr size_t kMaxSize = 256 << 10;
  constexpr size_t kMinPatchedSize = 64 << 10, kBytesPerChange = 512;
  if (current.size() > kMaxSize && effort != PlanningEffort::kHigh) return false;
  if (IsNoise(current)) return false;
  // A few edits of a long string are much faster, and leave the window to other strings.
  return current.size() < kMinPatchedSize || previous.size() != current.size() ||
         CountChanges(previous, current) >= current.size() / kBytesPerChange;
}

}  // namespace

bool IsNoise(ByteView bytes) {
  constexpr size_t kSampleCount = 4096, kBlockCount = 64;
  if (bytes.size() < kSampleCount) return false;
  std::array<uint32_t, 256> counts{};
  size_t equal_pair_count = 0;
  for (size_t block = 0; block < kBlockCount; ++block) {
    for (const uint8_t byte : bytes.subspan(bytes.size() / kBlockCount * block, kSampleCount / kBlockCount))
      equal_pair_count += counts[byte]++;
  }
  // In noise, one pair in 256 is equal.
  return equal_pair_count < kSampleCount * kSampleCount / 2 / 240;
}

template <typename Coder>
void PatchModel::CodeEdits(BatchContext<Coder>& context, Bytes& bytes) {
  Coder& coder = context.coder;
  const std::vector<Edit> edits = Coder::kIsEncoder ? FindEdits(previous_, bytes) : std::vector<Edit>();
  std::span<uint8_t> rest = bytes;
  for (size_t index = 0; !rest.empty() && !coder.CodeBit(last_flags_, index == edits.size()); ++index) {
    Edit edit = Coder::kIsEncoder ? edits[index] : Edit{};
    edit.literal_size = literal_sizes_.CodeBounded(coder, edit.literal_size, rest.size() - 1);
    context.CodeBytes(rest.first(edit.literal_size));
    rest = rest.subspan(edit.literal_size);
    edit.is_from_end = coder.CodeBit(alignment_flags_, edit.is_from_end);
    edit.copy_size = edit.is_from_end
                         ? rest.size()
                         : copy_sizes_.CodeBounded(coder, edit.copy_size - 1, rest.size() - 1) + 1;
    ByteReader source(previous_);
    source.ReadRaw(edit.is_from_end ? previous_.size() - rest.size() : bytes.size() - rest.size());
    std::copy_n(source.ReadRaw(edit.copy_size).data(), edit.copy_size, rest.data());
    rest = rest.subspan(edit.copy_size);
  }
  context.CodeBytes(rest);
}

template <typename Coder>
void PatchModel::Code(BatchContext<Coder>& context, ArrayHistory& history, size_t max_size, Bytes& bytes) {
  Coder& coder = context.coder;
  if (previous_.size() <= max_size && coder.CodeBit(equal_flags_, Coder::kIsEncoder && bytes == previous_)) {
    if constexpr (!Coder::kIsEncoder) bytes = previous_;
    return;
  }
  const uint64_t size =
      previous_.size() + size_changes_.CodeSigned(coder, std::ssize(bytes) - std::ssize(previous_));
  if (size > max_size)
    throw Error(ErrorCode::kProtocol,
                "malformed frame: a template exceeds " + std::to_string(max_size) + " bytes");
  bytes.resize(size);
  if (context.mixes_contexts && history.HasByteModel(size) &&
      coder.CodeBit(mixing_flags_,
                    Coder::kIsEncoder && IsMixingWorthwhile(previous_, bytes, context.effort))) {
    history.GetByteModel().Code(coder, series_, previous_, bytes);
  } else {
    CodeEdits(context, bytes);
    series_.positions.clear();
  }
  history.ResizeState(previous_.size(), bytes.size());
  previous_ = Bytes(bytes);
}

template void PatchModel::Code(BatchContext<RangeEncoder>&, ArrayHistory&, size_t, Bytes&);
template void PatchModel::Code(BatchContext<RangeDecoder>&, ArrayHistory&, size_t, Bytes&);

}  // namespace metacomm
