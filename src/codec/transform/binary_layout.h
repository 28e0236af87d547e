// Splits binary content into arrays of numbers and the bytes between them.
#pragma once

#include "codec/transform/layout_search.h"
#include "codec/transform/split_content.h"

namespace metacomm {

// One object serves a series of similar contents.
class BinarySplitter {
 public:
  SplitContent Split(ByteView content);

 private:
  struct Part {
    ValueRun run;
    size_t array_index = 0;
  };

  void UpdateLayout(ByteView content);
  void AddRun(ValueRun run);

  Bytes previous_;
  std::vector<ValueRun> first_runs_;  // From the first content of this size.
  std::vector<Part> parts_;           // In order of offset.
  std::vector<ValueRun> arrays_;      // Their formats and sizes.
  ptrdiff_t first_open_index_ = 0;    // Earlier arrays have a history.
  bool has_compared_ = false;         // The layout was inferred from two contents of this size.
  size_t skip_count_ = 0, skip_interval_ = 0;
};

// Throws kProtocol if `split` is malformed.
Bytes JoinBinary(const SplitContent& split);

}  // namespace metacomm
