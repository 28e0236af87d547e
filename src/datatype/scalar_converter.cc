#include "datatype/scalar_converter.h"

#include <array>
#include <cstring>
#include <type_traits>

#include "datatype/scalar.h"

namespace metacomm {
namespace {

using CheckFunction = ScalarConverter::CheckFunction;
using ConvertFunction = ScalarConverter::ConvertFunction;

template <bool kSwap, typename Integer>
[[gnu::always_inline]] inline Integer SwapBytesIf(Integer value) {
  if constexpr (!kSwap) {
    return value;
  } else if constexpr (sizeof value == 2) {
    return __builtin_bswap16(value);
  } else if constexpr (sizeof value == 4) {
    return __builtin_bswap32(value);
  } else {
    return __builtin_bswap64(value);
  }
}

template <typename Integer, bool kSwap>
[[gnu::always_inline]] inline Integer LoadInteger(const uint8_t* source) {
  Integer value;
  std::memcpy(&value, source, sizeof value);
  return SwapBytesIf<kSwap>(value);
}

// A kernel is a struct with an inline Run, so that RunVectorized can compile it for each instruction set.
template <typename Source, typename Destination, bool kSwapSource, bool kSwapDestination>
struct IntegerKernel {
  [[gnu::always_inline]] static void ConvertOne(const uint8_t* source, uint8_t* destination) {
    const auto value =
        SwapBytesIf<kSwapDestination>(static_cast<Destination>(LoadInteger<Source, kSwapSource>(source)));
    std::memcpy(destination, &value, sizeof value);
  }
  [[gnu::always_inline]] static void Run(const uint8_t* __restrict source, uint8_t* __restrict destination,
                                         size_t count) {
#pragma GCC unroll 4
    for (size_t index = 0; index < count; ++index) {
      ConvertOne(source + index * sizeof(Source), destination + index * sizeof(Destination));
    }
  }
};

// Returns the bits of 64-bit values that lie outside the 32-bit range.
template <bool kIsSigned, bool kSwap>
struct RangeKernel {
  [[gnu::always_inline]] static uint64_t GetExcessBits(const uint8_t* source) {
    return (LoadInteger<uint64_t, kSwap>(source) + (kIsSigned ? uint64_t{1} << 31 : 0)) >> 32;
  }
  [[gnu::always_inline]] static uint64_t Run(const uint8_t* source, size_t count) {
    uint64_t excess_bits = 0;
    for (size_t index = 0; index < count; ++index) excess_bits |= GetExcessBits(source + index * 8);
    return excess_bits;
  }
};

// Shorter runs use the strided loop, which has no vector prologue.
constexpr size_t kMinVectorCount = 16;

#ifdef __x86_64__
template <typename Kernel, typename... Arguments>
[[gnu::target("avx2")]] auto RunWithAvx2(Arguments... arguments) {
  return Kernel::Run(arguments...);
}
#endif

template <typename Kernel, typename... Arguments>
auto RunVectorized(Arguments... arguments) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return RunWithAvx2<Kernel>(arguments...);
#endif
  return Kernel::Run(arguments...);
}

template <typename Source, typename Destination, bool kSwapSource, bool kSwapDestination>
void ConvertIntegers(const ScalarConverter&, StridedAddress source, StridedAddress destination,
                     size_t count) {
  using Kernel = IntegerKernel<Source, Destination, kSwapSource, kSwapDestination>;
  if (count >= kMinVectorCount && source.stride == sizeof(Source) &&
      destination.stride == sizeof(Destination)) {
    return RunVectorized<Kernel>(source.GetPointer(0), destination.GetPointer(0), count);
  }
#pragma GCC unroll 4
  for (size_t index = 0; index < count; ++index)
    Kernel::ConvertOne(source.GetPointer(index), destination.GetPointer(index));
}

template <bool kIsSigned, bool kSwap>
bool CheckRange(const ScalarConverter&, StridedAddress source, size_t count) {
  using Kernel = RangeKernel<kIsSigned, kSwap>;
  if (count >= kMinVectorCount && source.stride == 8)
    return RunVectorized<Kernel>(source.GetPointer(0), count) == 0;
  uint64_t excess_bits = 0;
  for (size_t index = 0; index < count; ++index)
    excess_bits |= Kernel::GetExcessBits(source.GetPointer(index));
  return excess_bits == 0;
}

void CopyBlocks(const ScalarConverter& converter, StridedAddress source, StridedAddress destination,
                size_t count) {
  const size_t size = converter.source_size();
  if (source.stride == destination.stride && static_cast<size_t>(source.stride) == size) {
    std::memcpy(destination.GetPointer(0), source.GetPointer(0), size * count);
    return;
  }
  for (size_t index = 0; index < count; ++index)
    std::memcpy(destination.GetPointer(index), source.GetPointer(index), size);
}

void ConvertEach(const ScalarConverter& converter, StridedAddress source, StridedAddress destination,
                 size_t count) {
  const ScalarFormat format = converter.destination_format();
  for (size_t index = 0; index < count; ++index) {
    uint8_t* const output = destination.GetPointer(index);
    METACOMM_CHECK(ConvertScalar(converter.source_format(), source.GetPointer(index), format, output));
    std::memset(output + format.size, 0, converter.destination_size() - format.size);
  }
}

bool CheckEach(const ScalarConverter& converter, StridedAddress source, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    if (converter.FindRefusingFormat(source.GetPointer(index))) return false;
  }
  return true;
}

template <typename Source, typename Destination>
ConvertFunction SelectByteOrders(ScalarFormat source, ScalarFormat destination) {
  const bool swaps_destination = destination.byte_order != kNativeByteOrder;
  if (source.byte_order != kNativeByteOrder) {
    return swaps_destination ? ConvertIntegers<Source, Destination, true, true>
                             : ConvertIntegers<Source, Destination, true, false>;
  }
  return swaps_destination ? ConvertIntegers<Source, Destination, false, true>
                           : ConvertIntegers<Source, Destination, false, false>;
}

ConvertFunction SelectConvertFunction(ScalarFormat source, ScalarFormat destination) {
  if (HaveSameBits(source, destination) && source.byte_order != destination.byte_order) {
    if (source.size == 2) return ConvertIntegers<uint16_t, uint16_t, true, false>;
    if (source.size == 4) return ConvertIntegers<uint32_t, uint32_t, true, false>;
    if (source.size == 8) return ConvertIntegers<uint64_t, uint64_t, true, false>;
  } else if (source.is_integer() && source.size == 4 && destination.size == 8) {
    return source.encoding == Encoding::kSigned ? SelectByteOrders<int32_t, uint64_t>(source, destination)
                                                : SelectByteOrders<uint32_t, uint64_t>(source, destination);
  } else if (source.is_integer() && source.size == 8 && destination.size == 4) {
    return SelectByteOrders<uint64_t, uint32_t>(source, destination);
  }
  return ConvertEach;
}

bool HoldsEveryValue(ScalarFormat source, ScalarFormat destination) {
  if (HaveSameBits(source, destination)) return true;
  if (source.is_float())
    return source.encoding <= Encoding::kBinary64 && destination.encoding > source.encoding;
  return source.is_integer() && destination.size > source.size &&
         (source.encoding == Encoding::kUnsigned || destination.encoding == Encoding::kSigned);
}

CheckFunction SelectCheckFunction(ScalarFormat source, ScalarFormat declared, ScalarFormat destination) {
  const bool fits_declared = HoldsEveryValue(source, declared);
  const bool fits_destination = HoldsEveryValue(source, destination);
  if (fits_declared && fits_destination) return nullptr;
  const auto is_narrowing = [&](ScalarFormat format) {
    return source.is_integer() && source.size == 8 && format.size == 4 && format.encoding == source.encoding;
  };
  if (!(fits_declared || is_narrowing(declared)) || !(fits_destination || is_narrowing(destination)))
    return CheckEach;
  const bool swaps = source.byte_order != kNativeByteOrder;
  if (source.encoding == Encoding::kSigned) return swaps ? CheckRange<true, true> : CheckRange<true, false>;
  return swaps ? CheckRange<false, true> : CheckRange<false, false>;
}

}  // namespace

ScalarConverter::ScalarConverter(ScalarFormat source_format, ScalarFormat declared_format,
                                 ScalarFormat destination_format, size_t destination_size)
    : source_format_(source_format),
      declared_format_(declared_format),
      destination_format_(destination_format),
      source_size_(source_format.size),
      destination_size_(destination_size),
      check_(SelectCheckFunction(source_format, declared_format, destination_format)),
      convert_(SelectConvertFunction(source_format, destination_format)) {
  if (HaveSameBits(source_format, destination_format) && source_size_ == destination_size &&
      source_format.byte_order == destination_format.byte_order) {
    const ScalarConverter copy(destination_size);
    convert_ = copy.convert_;
    if (!can_refuse()) *this = copy;
  }
}

ScalarConverter::ScalarConverter(size_t size) : is_copy_(true), source_size_(size), destination_size_(size) {
  convert_ = size == 1   ? ConvertIntegers<uint8_t, uint8_t, false, false>
             : size == 2 ? ConvertIntegers<uint16_t, uint16_t, false, false>
             : size == 4 ? ConvertIntegers<uint32_t, uint32_t, false, false>
             : size == 8 ? ConvertIntegers<uint64_t, uint64_t, false, false>
                         : CopyBlocks;
}

std::optional<ScalarFormat> ScalarConverter::FindRefusingFormat(const uint8_t* source) const {
  std::array<uint8_t, 16> converted;
  if (!ConvertScalar(source_format_, source, declared_format_, converted.data())) return declared_format_;
  if (declared_format_ != destination_format_ &&
      !ConvertScalar(source_format_, source, destination_format_, converted.data())) {
    return destination_format_;
  }
  return std::nullopt;
}

}  // namespace metacomm
