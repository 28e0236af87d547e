#include "codec/bytes/match_window.h"

#include <algorithm>

namespace metacomm {
namespace {

constexpr uint8_t kMaxVolatility = 7;
constexpr uint32_t kShortContextSize = 4;
constexpr uint32_t kLongContextSize = 22;
constexpr uint32_t kMaxVerifiedLength = 48;
// The aligned match is replaced by a hashed one that is this much longer.
constexpr uint32_t kReplacementMargin = 44;
constexpr uint32_t kMaxSkippedSize = 200;

bool IsNumberByte(uint8_t byte) { return (byte >= '0' && byte <= '9') || byte == '.' || byte == '-'; }

}  // namespace

MatchWindow::MatchWindow(size_t size)
    : bytes_(size), volatilities_(size), entries_(size / sizeof(uint32_t)), index_mask_(size - 1) {}

size_t MatchWindow::MeasureStableSpan(size_t max_size) const {
  for (uint32_t size = 0; size < std::min<size_t>(max_size, aligned_.distance); ++size) {
    if (GetVolatility(aligned_.distance - size) != 0) return size;
  }
  return max_size;
}

size_t MatchWindow::CountSampleChanges(uint64_t position, ByteView bytes) const {
  constexpr size_t kBlockSize = 64, kBlockCount = 128;
  size_t change_count = 0;
  for (size_t start = 0; start < bytes.size(); start += std::max(kBlockSize, bytes.size() / kBlockCount)) {
    for (size_t offset = start; offset < std::min(start + kBlockSize, bytes.size()); ++offset)
      change_count += bytes[offset] != bytes_[(position + offset) & index_mask_];
  }
  return change_count;
}

void MatchWindow::AlignWith(uint64_t reference_position) {
  aligned_ = {
      .distance = static_cast<uint32_t>(std::clamp<uint64_t>(position_ - reference_position, 1, size())),
      .length = 16};
}

void MatchWindow::TryCandidate(uint32_t distance) {
  if (distance == 0 || distance == hashed_.distance) return;
  uint32_t length = 0;
  while (length < kMaxVerifiedLength && GetByte(length + 1) == GetByte(distance + length + 1)) ++length;
  if (length > hashed_.length) hashed_ = {distance, length};
}

void MatchWindow::RealignText(uint8_t byte) {
  uint32_t& distance = aligned_.distance;
  const uint32_t min_distance = distance - std::min(distance - 1, kMaxSkippedSize);
  if (byte == '\n') {
    while (distance > min_distance && GetByte(distance) != '\n') --distance;
  } else if (IsNumberByte(GetByte(1)) && !IsNumberByte(byte)) {
    while (distance > min_distance && IsNumberByte(GetByte(distance))) --distance;
  } else if (GetByte(distance) == '\n' || (IsNumberByte(GetByte(1)) && !IsNumberByte(GetByte(distance)))) {
    ++distance;
  }
}

void MatchWindow::AppendByte(uint8_t byte, bool is_text) {
  const bool is_miss = byte != GetByte(aligned_.distance);
  const uint8_t volatility =
      is_miss ? kMaxVolatility : std::max<uint8_t>(GetVolatility(aligned_.distance), 1) - 1;
  for (Match* match : {&aligned_, &hashed_}) {
    const bool is_hit = byte == GetByte(match->distance);
    match->length = is_hit ? match->length + 1 : 0;
    match->misses = 2 * match->misses + !is_hit;
  }
  if (is_miss && is_text) RealignText(byte);
  // The contexts end before `byte`, so that their entries have been fetched while it was coded.
  const auto hash_short_context = [&] { return HashContext(~recent_bytes_ << (64 - 8 * kShortContextSize)); };
  const uint32_t long_distance = ExchangePosition(HashContext(long_context_), position_);
  const uint32_t short_distance = ExchangePosition(hash_short_context(), position_);
  StoreByte(byte, volatility);
  for (const uint32_t hash : {HashContext(long_context_), hash_short_context()})
    __builtin_prefetch(&entries_[hash & index_mask_ / 4]);
  if (hashed_.length < kLongContextSize) TryCandidate(long_distance);
  if (hashed_.length <= kShortContextSize) TryCandidate(short_distance);
  if (hashed_.length >= aligned_.length + kReplacementMargin && (aligned_.misses & 0xffff) != 0)
    std::swap(aligned_, hashed_);
}

}  // namespace metacomm
