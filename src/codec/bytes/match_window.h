// The latest bytes of a stream, and two predictions of the next byte from earlier positions in them.
#pragma once

#include <utility>
#include <vector>

#include "base/bytes.h"

namespace metacomm {

inline uint32_t HashContext(uint64_t context) {
  return static_cast<uint32_t>((context ^ context >> 29) * 0x9e3779b97f4a7c15 >> 32);
}

class MatchWindow {
 public:
  // Bytes of state per byte of the window.
  static constexpr size_t kStateFactor = 3;

  struct Match {
    uint32_t distance = 1;
    uint32_t length = 0;
    uint32_t misses = 0;  // One bit for each of the latest bytes.
  };

  // `size` is a power of two of at most 4 MiB.
  explicit MatchWindow(size_t size);

  size_t size() const { return index_mask_ + 1; }
  uint64_t position() const { return position_; }
  // The latest 8 bytes, with the last one lowest.
  uint64_t recent_bytes() const { return recent_bytes_; }
  // It follows the corresponding string of an earlier member, across the fields that differ.
  const Match& aligned_match() const { return aligned_; }
  // It follows the latest occurrence of the recent bytes.
  const Match& hashed_match() const { return hashed_; }

  uint8_t GetByte(uint32_t distance) const { return bytes_[GetIndex(distance)]; }
  // Nonzero if that byte, or a recent one from which it was copied, differed from its aligned match.
  uint8_t GetVolatility(uint32_t distance) const { return volatilities_[GetIndex(distance)]; }
  // Returns how many of the next bytes of the aligned match have no volatility, up to `max_size`.
  size_t MeasureStableSpan(size_t max_size) const;

  // Compares a sample of `bytes` with the string at `position`.
  size_t CountSampleChanges(uint64_t position, ByteView bytes) const;

  // Starts a string whose predecessor is at `reference_position`.
  void AlignWith(uint64_t reference_position);
  // In text, the aligned match skips or repeats bytes where a number or a line has another length.
  void AppendByte(uint8_t byte, bool is_text);
  // Appends the aligned match's next byte, and returns it.
  uint8_t AppendStableByte() {
    const uint8_t byte = GetByte(aligned_.distance);
    StoreKnownByte(byte);
    ++aligned_.length;
    aligned_.misses <<= 1;
    hashed_.length = 0;
    return byte;
  }
  // For bytes that both ends have.
  void AppendKnownBytes(ByteView bytes) {
    for (const uint8_t byte : bytes) StoreKnownByte(byte);
  }

 private:
  size_t GetIndex(uint32_t distance) const { return static_cast<size_t>(position_ - distance) & index_mask_; }
  // Enters `position` under `hash`, and returns the distance to the earlier position with that hash, or 0.
  uint32_t ExchangePosition(uint32_t hash, uint64_t position) {
    // The high bits of an entry are further bits of the hash, which saves reading most false candidates.
    const auto entry = static_cast<uint32_t>((hash & ~index_mask_) | (position & index_mask_));
    const uint32_t earlier = std::exchange(entries_[hash & index_mask_ / 4], entry);
    return (entry ^ earlier) <= index_mask_ ? (entry - earlier) & index_mask_ : 0;
  }
  void StoreByte(uint8_t byte, uint8_t volatility) {
    bytes_[GetIndex(0)] = byte;
    volatilities_[GetIndex(0)] = volatility;
    ++position_;
    recent_bytes_ = recent_bytes_ << 8 | byte;
    // The factor is a multiple of 8, so a byte has no effect after 22 more.
    long_context_ = long_context_ * 0x2545f4914f6cdd18 + byte + 1;
  }
  void StoreKnownByte(uint8_t byte) {
    if (position_ % 2 == 0) ExchangePosition(HashContext(long_context_), position_);
    StoreByte(byte, 0);
  }
  void TryCandidate(uint32_t distance);
  void RealignText(uint8_t byte);

  Bytes bytes_, volatilities_;
  std::vector<uint32_t> entries_;  // Positions, by the hash of the bytes before them.
  uint32_t index_mask_;
  uint64_t position_ = 0, recent_bytes_ = 0, long_context_ = 0;
  Match aligned_, hashed_;
};

}  // namespace metacomm
