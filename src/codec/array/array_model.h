// Codes the successive values of one array field. Each is predicted by a weighted sum of similar earlier
// members, and a lag filter on the residual (docs/internals/compression.md).
#pragma once

#include "codec/array/array_planner.h"
#include "codec/array/range_coder.h"

namespace metacomm {

// One object either encodes or decodes. Both ends must make the same calls in the same order.
class ArrayModel {
 public:
  static constexpr size_t kMinValueCount = 32;
  static constexpr size_t kMaxValueCount = size_t{1} << 16;

  // `format` is an integer of 2 to 8 bytes, binary32 or binary64. `row_length` and `precision` are 0 if they
  // are unknown.
  static std::unique_ptr<ArrayModel> Create(ScalarFormat format, size_t row_length, double precision = 0);
  virtual ~ArrayModel() = default;

  // Both add the array as a member and to `siblings`, unless it has been the same in the last three calls. It
  // has from kMinValueCount to kMaxValueCount values. `grows_filter` allows the lag filter its own
  // coefficients for each index of this array.
  virtual void Encode(RangeEncoder& encoder, ByteView packed, SiblingArrays& siblings, bool grows_filter,
                      PlanningEffort effort) = 0;
  virtual void Decode(RangeDecoder& decoder, std::span<uint8_t> packed, SiblingArrays& siblings,
                      bool grows_filter) = 0;
  virtual void RemoveOldestMember() = 0;
  virtual size_t GetMemberCount() const = 0;
  // The bytes of state. It is equal at both ends and on every architecture.
  virtual size_t GetStateSize() const = 0;
  // The part of it that `grows_filter` has added.
  virtual size_t GetFilterSize() const = 0;
};

}  // namespace metacomm
