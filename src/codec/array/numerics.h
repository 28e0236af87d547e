// Arithmetic for the predictor. The decoder must repeat the encoder's results bit for bit on any
// architecture, so it uses only IEEE 754 basic operations in a fixed order: no libm, no fused multiply-add
// and no excess precision.
#pragma once

#include <bit>
#include <cfloat>
#include <cstdint>
#include <cstring>

static_assert(FLT_EVAL_METHOD != 2, "the codec needs SSE2 arithmetic: compile with -msse2 -mfpmath=sse");

// Compiles a function for AVX2 as well, and selects at load time, which is too early for ThreadSanitizer. All
// callees that take or return a vector must be inlined, since the two versions pass vectors differently.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && !defined(__NO_INLINE__)
#define METACOMM_VECTORIZED [[gnu::target_clones("arch=x86-64-v3", "default"), gnu::flatten]]
#else
#define METACOMM_VECTORIZED
#endif

namespace metacomm {

constexpr size_t kLaneCount = 4;
// A typedef, because Clang does not let an alias declaration lower the alignment.
typedef double Doubles __attribute__((vector_size(kLaneCount * sizeof(double)), aligned(8), may_alias));

inline Doubles LoadDoubles(const double* source) { return *reinterpret_cast<const Doubles*>(source); }
inline Doubles LoadDoubles(const float* source) {
  return Doubles{source[0], source[1], source[2], source[3]};
}
inline void StoreDoubles(double* destination, Doubles values) {
  *reinterpret_cast<Doubles*>(destination) = values;
}

// Piecewise linear, and exact at powers of two. ApproximateLog2(0) is -1023; the sign is ignored.
inline float ApproximateLog2(double value) {
  const auto high_bits = static_cast<int32_t>(std::bit_cast<uint64_t>(value) >> 32 & 0x7fffffff);
  return static_cast<float>(high_bits - (1023 << 20)) * 0x1p-20F;
}

// Requires |exponent| < 1000.
inline double ApproximateExp2(float exponent) {
  return std::bit_cast<double>(static_cast<uint64_t>(static_cast<int32_t>(exponent * 0x1p20F) + (1023 << 20))
                               << 32);
}

// Unlike std::clamp, maps NaN to `lower`.
template <typename Number>
Number ClampNumber(Number value, Number lower, Number upper) {
  const Number raised = value > lower ? value : lower;
  return raised < upper ? raised : upper;
}

// Interleave negative and positive differences: 0, -1, 1, -2, ...
inline uint64_t FoldSign(uint64_t difference) { return difference << 1 ^ -(difference >> 63); }
inline uint64_t UnfoldSign(uint64_t folded) { return folded >> 1 ^ -(folded & 1); }

}  // namespace metacomm
