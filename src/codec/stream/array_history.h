// Codes arrays in segments, and keeps all of a stream's models within its history size.
#pragma once

#include <map>

#include "codec/array/array_model.h"
#include "codec/stream/batch_context.h"
#include "codec/stream/column_layout.h"

namespace metacomm {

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
  void CodeSegments(BatchContext<Coder>& context, SegmentModels& models, const Column& column,
                    size_t first_segment, std::span<uint8_t> bytes);
  // Accounts for other state.
  void ResizeState(size_t old_size, size_t new_size) { state_size_ += new_size - old_size; }
  // Removes the oldest members while the state is too large. Returns false if it still is, with none left.
  bool EvictMembers();

 private:
  void EvictOldestMember();

  size_t max_size_;
  size_t state_size_ = 0, filter_size_ = 0;
  std::deque<ArrayModel*> member_owners_;  // One entry per member, oldest first.
};

}  // namespace metacomm
