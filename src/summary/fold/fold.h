// A fold takes members and partials, and gives a partial or the summary's maps (docs/internals/folds.md).
//
// A partial is an immutable, compressed aggregate of some members. Its bytes, and so the maps, depend only on
// the set of members: not on their order, their grouping into earlier partials, or the ABI. Memory does not
// grow with the number of cells.
#pragma once

#include <bit>
#include <functional>
#include <limits>
#include <optional>

#include "datatype/abi.h"
#include "summary/summary_maps.h"

namespace metacomm {

struct ByteSource {
  uint64_t size = 0;
  // Returns exactly that range. A fold calls it on its caller's thread, with ascending offsets.
  std::function<SharedBytes(uint64_t offset, uint64_t size)> read_range;

  static ByteSource FromBytes(const SharedBytes& bytes);
  static ByteSource Concatenate(std::vector<ByteSource> parts);
  ByteSource Slice(uint64_t offset, uint64_t slice_size) const;
};

// Packed numbers of any ABI.
struct FoldArray {
  ScalarFormat format;
  Bytes missing_value;  // One element, or empty. NaN is always missing.
  ByteSource elements;

  uint64_t CountElements() const { return elements.size / format.size; }
  // Converts `packed`, a part of the elements, with NaN for a missing one.
  void ConvertElements(ByteView packed, double* output) const;
};

// Throws kInvalidArgument unless a double has the integer `value` exactly.
template <typename Integer>
void RequireExactDouble(Integer value) {
  const uint64_t magnitude = value < 0 ? 0 - static_cast<uint64_t>(value) : static_cast<uint64_t>(value);
  if (64 - std::countl_zero(magnitude) - std::countr_zero(magnitude) <= std::numeric_limits<double>::digits)
    return;
  throw Error(ErrorCode::kInvalidArgument,
              "cannot summarize the integer " + std::to_string(value) +
                  ", which no double has exactly; to accept its rounding, save the field as double");
}

struct FoldMember {
  // One array, or those of a group, whose maximum counts. A skipped row has none.
  std::vector<FoldArray> arrays;
  double weight = 1;  // Finite, and at least 0.
  // Of the field. Thresholds and missing_as are rounded as its values were.
  bool is_single_precision = false;
  double precision = 0;

  double RoundLikeValues(double value) const;
};

struct FoldInputs {
  std::vector<FoldMember> members;
  std::vector<ByteSource> partials;  // Of the same definition, and of other members.
  // A partial of yet other members. The result lacks the values that it makes irrelevant, so it gives the
  // right maps only together with those members.
  std::optional<ByteSource> floor;
};

struct FoldResources {
  unsigned thread_count = 1;
  uint64_t buffer_size = uint64_t{256} << 20;  // For the members' bytes; at least one tile of each is read.
  // A tile of the partial has its members' values in place of their aggregate if that is smaller. The maps
  // stay the same, but the partial's bytes then depend on the order of the folds.
  bool may_list_members = false;
};

// The element is missing in only some members, and the definition has no missing_as.
struct RefusedElement : std::exception {
  explicit RefusedElement(uint64_t refused_index) : index(refused_index) {}
  uint64_t index;
};

// The following throw RefusedElement, kCorruption for a damaged partial, and what the sources throw. A
// definition with order statistics needs a resolution. Arrays may differ in length.

// Passes the partial to `write`, in pieces.
void FoldToPartial(const SummaryDefinition& definition, const FoldInputs& inputs, FoldResources resources,
                   const std::function<void(ByteView)>& write);
// `maps` is at least as long as any array.
void FoldToMaps(const SummaryDefinition& definition, const FoldInputs& inputs, FoldResources resources,
                SummaryMaps& maps);

// Calls run_task for each index, on up to `thread_count` threads. Rethrows an exception of a task.
void RunInParallel(uint64_t task_count, uint64_t thread_count, const std::function<void(uint64_t)>& run_task);

}  // namespace metacomm
