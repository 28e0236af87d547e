// Codes arrays in segments, and keeps all of a stream's models within its history size.
#pragma once

#include <map>

#include "codec/array/array_model.h"
#include "codec/bytes/byte_model.h"
#include "codec/content/batch_context.h"

namespace metacomm {

struct ArrayFormat {
  ScalarFormat format;
  uint64_t row_length = 0;  // The distance between rows in the declared shape, or 0.
  double precision = 0;     // As declared, or 0.
};

// The models of one array, by segment.
using SegmentModels = std::map<size_t, std::unique_ptr<ArrayModel>>;

// Sizes are accounted equally at both ends and on every architecture.
class ArrayHistory {
 public:
  explicit ArrayHistory(size_t max_size) : max_size_(max_size) {}

  size_t max_size() const { return max_size_; }
  size_t state_size() const { return state_size_; }

  // `models` must live until EvictMembers returns false.
  template <typename Coder>
  void CodeSegments(BatchContext<Coder>& context, SegmentModels& models, const ArrayFormat& array,
                    size_t first_segment, std::span<uint8_t> bytes);
  // Whether the history is large enough for the byte model to code a string of `size` bytes.
  bool HasByteModel(size_t size) const;
  ByteModel& GetByteModel();
  // Accounts for other state.
  void ResizeState(size_t old_size, size_t new_size) { state_size_ += new_size - old_size; }
  // Removes the oldest members while the state is too large. Returns false if it still is, with none left.
  bool EvictMembers();

 private:
  void EvictOldestMember();

  size_t max_size_;
  size_t state_size_ = 0, filter_size_ = 0;
  std::unique_ptr<ByteModel> byte_model_;
  std::deque<ArrayModel*> member_owners_;  // One entry per member, oldest first.
};

}  // namespace metacomm
