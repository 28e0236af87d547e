// Splits binary content into arrays of numbers and the bytes between them.
#pragma once

#include "codec/transform/layout_search.h"
#include "codec/transform/split_content.h"

namespace metacomm {

// One object serves a series of similar contents.
class BinarySplitter {
 public:
  // No array continues across one of the ascending `boundaries`, unless it is short.
  SplitContent Split(ByteView content, std::span<const size_t> boundaries = {});

 private:
  struct Part {
    ValueRun run;
    size_t array_index = 0;
  };
  struct Array {
    ScalarFormat format;
    size_t size = 0, row_length = 0;
  };

  // `content` has the size of `image_`.
  void UpdateLayout(ByteView content, std::span<const size_t> boundaries);
  void ReplaceLayout(ByteView content, std::span<const ValueRun> runs, std::span<const size_t> boundaries);
  void AddRun(ByteView content, ValueRun run, std::span<const size_t> boundaries);
  void AddSection(size_t content_size, ValueRun section, size_t row_length);
  void AddPart(ValueRun run, size_t row_length);

  // The latest content, laid over the earlier ones if its size or start differs a little. The layout refers
  // to it.
  Bytes image_;
  std::vector<ValueRun> first_runs_;  // Of the first content in the image.
  std::vector<Part> parts_;           // In order of offset.
  std::vector<Array> arrays_;
  size_t first_open_index_ = 0;  // Earlier arrays have a history.
  ByteOrder byte_order_ = ByteOrder::kLittle;
  bool has_shifted_ = false;
  size_t change_count_ = 0;  // Of the image.
};

// Throws kProtocol if `split` is malformed.
Bytes JoinBinary(const SplitContent& split);

}  // namespace metacomm
