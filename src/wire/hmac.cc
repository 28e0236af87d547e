#include "wire/hmac.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>

#include "base/byte_stream.h"
#include "base/system/old_kernel.h"

namespace metacomm {
namespace {

constexpr size_t kBlockSize = 64;
using HashState = std::array<uint32_t, 8>;
constexpr HashState kInitialState = {0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                     0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
constexpr std::array<uint32_t, 64> kRoundConstants = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

void CompressBlock(const uint8_t* block, HashState& state) {
  using std::rotr;
  std::array<uint32_t, 64> schedule;
  for (size_t index = 0; index < 16; ++index) schedule[index] = LoadBigEndian<uint32_t>(block + 4 * index);
  for (size_t index = 16; index < 64; ++index) {
    const uint32_t early = schedule[index - 15];
    const uint32_t late = schedule[index - 2];
    schedule[index] = schedule[index - 16] + (rotr(early, 7) ^ rotr(early, 18) ^ early >> 3) +
                      schedule[index - 7] + (rotr(late, 17) ^ rotr(late, 19) ^ late >> 10);
  }
  HashState working = state;
  for (size_t round = 0; round < 64; ++round) {
    const auto [a, b, c, d, e, f, g, h] = working;
    const uint32_t first = h + (rotr(e, 6) ^ rotr(e, 11) ^ rotr(e, 25)) + ((e & f) ^ (~e & g)) +
                           kRoundConstants[round] + schedule[round];
    const uint32_t second = (rotr(a, 2) ^ rotr(a, 13) ^ rotr(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
    working = {first + second, a, b, c, d + first, e, f, g};
  }
  for (size_t index = 0; index < state.size(); ++index) state[index] += working[index];
}

Bytes HashWithKey(Bytes key_block, uint8_t mask, ByteView message) {
  for (uint8_t& byte : key_block) byte ^= mask;
  key_block.insert(key_block.end(), message.begin(), message.end());
  return ComputeSha256(key_block);
}

}  // namespace

Bytes ComputeSha256(ByteView message) {
  Bytes padded((message.size() + 8) / kBlockSize * kBlockSize + kBlockSize);
  *std::ranges::copy(message, padded.begin()).out = 0x80;
  StoreBigEndian(&padded[padded.size() - 8], uint64_t{message.size()} * 8);
  HashState state = kInitialState;
  for (size_t offset = 0; offset < padded.size(); offset += kBlockSize) CompressBlock(&padded[offset], state);
  Bytes digest(sizeof state);
  for (size_t index = 0; index < state.size(); ++index) StoreBigEndian(&digest[4 * index], state[index]);
  return digest;
}

Bytes ComputeHmac(ByteView key, ByteView message) {
  Bytes key_block = key.size() > kBlockSize ? ComputeSha256(key) : Bytes(key.begin(), key.end());
  key_block.resize(kBlockSize);
  return HashWithKey(key_block, 0x5c, HashWithKey(key_block, 0x36, message));
}

bool AreDigestsEqual(ByteView left, ByteView right) {
  if (left.size() != right.size()) return false;
  volatile uint8_t difference = 0;
  for (size_t index = 0; index < left.size(); ++index) difference = difference | (left[index] ^ right[index]);
  return difference == 0;
}

Bytes GenerateRandomBytes(size_t size) {
  Bytes bytes(size);
  FillRandomBytes(bytes);
  return bytes;
}

}  // namespace metacomm
