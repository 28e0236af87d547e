#include "result_log/reader/result_source.h"

#include <algorithm>

#include "base/system/large_buffer.h"

namespace metacomm {
namespace {

// Returns the blocks that overlap [begin, end) of the payload.
std::span<const LogBlock> SelectBlocks(const BatchHead& head, uint64_t begin, uint64_t end) {
  return {std::ranges::partition_point(
              head.blocks, [&](const LogBlock& block) { return block.payload_offset + block.size <= begin; }),
          std::ranges::partition_point(head.blocks,
                                       [&](const LogBlock& block) { return block.payload_offset < end; })};
}

}  // namespace

std::shared_ptr<PositionReader> PositionReaderPool::AcquireReader() {
  std::unique_ptr<PositionReader> reader;
  if (const std::lock_guard lock(mutex_); !readers_.empty()) {
    reader = std::move(readers_.back());
    readers_.pop_back();
  }
  if (!reader) reader = std::make_unique<PositionReader>(directory_, end_position_);
  return {reader.release(), [this](PositionReader* released) {
            const std::lock_guard lock(mutex_);
            readers_.emplace_back(released);
          }};
}

ResultSource::ResultSource(std::shared_ptr<PositionReaderPool> pool, uint64_t position,
                           std::shared_ptr<const BatchHead> head, size_t payload_offset, size_t size)
    : size_(size),
      pool_(std::move(pool)),
      position_(position),
      head_(std::move(head)),
      payload_offset_(payload_offset) {}

ResultSource::ResultSource(std::shared_ptr<PositionReaderPool> pool, std::vector<uint64_t> fragment_positions,
                           std::shared_ptr<const BatchHead> head)
    : size_(head->batch.fragment.value().result_size),
      pool_(std::move(pool)),
      fragment_positions_(std::move(fragment_positions)),
      position_(fragment_positions_.front()),
      head_(std::move(head)) {
  if (fragment_positions_.size() != (size_ + kMaxBatchPayloadSize - 1) / kMaxBatchPayloadSize)
    pool_->AcquireReader()->ThrowIndexError(head_->batch.units.front());
}

ResultSource::Window ResultSource::ReadWindow(uint64_t begin, uint64_t end) {
  METACOMM_CHECK(begin <= end && end <= size_);
  if (!pool_) return {0, bytes_};
  if (begin == end) return {begin, {}};
  const std::shared_ptr<PositionReader> reader = pool_->AcquireReader();
  const bool is_fragmented = !fragment_positions_.empty();
  if (is_fragmented && end - begin == size_)
    return {0, reader->ReadFragments(head_->batch.units.front(), fragment_positions_).bytes};
  // The first and the last block may extend beyond the range.
  const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(end - begin + 2 * kMaxLogBlockSize);
  uint8_t* const begin_address = buffer.get() + kMaxLogBlockSize;
  uint64_t window_begin = begin, window_end = begin;
  while (window_end < end) {
    if (is_fragmented) LoadHead(*reader, window_end);
    const uint64_t first = is_fragmented ? window_end % kMaxBatchPayloadSize : payload_offset_ + window_end;
    uint64_t last = std::min<uint64_t>(first + end - window_end, head_->payload_size);
    uint8_t* const output = begin_address + (window_end - begin);
    if (head_->blocks.empty()) {
      // A record without blocks has been read whole.
      if (window_end == begin && last - first == end - begin) return {begin - first, head_->batch.payload};
      std::copy_n(head_->batch.payload.data() + first, last - first, output);
    } else {
      const std::span<const LogBlock> blocks = SelectBlocks(*head_, first, last);
      const uint64_t extra_size = first - blocks.front().payload_offset;
      reader->ReadBlocks(position_, blocks, output - extra_size);
      window_begin -= std::min(extra_size, window_begin);
      last = blocks.back().payload_offset + blocks.back().size;
    }
    window_end = std::min(window_end + last - first, size_);
  }
  return {window_begin, SharedBytes(buffer, {begin_address - (begin - window_begin),
                                             begin_address + (window_end - begin)})};
}

void ResultSource::LoadHead(PositionReader& reader, uint64_t offset) {
  const size_t index = offset / kMaxBatchPayloadSize;
  // The log almost always has the fragments in order, so the others are read only if it does not.
  for (bool is_sorted = false; GetFragmentIndex(reader, *head_) != index; is_sorted = true) {
    const uint64_t position = fragment_positions_[index];
    auto head = std::make_shared<const BatchHead>(reader.ReadBatchHead(position));
    if (GetFragmentIndex(reader, *head) != index) {
      if (is_sorted) reader.ThrowIndexError(head_->batch.units.front());
      SortFragments(reader);
      continue;
    }
    position_ = position;
    head_ = std::move(head);
  }
}

void ResultSource::SortFragments(PositionReader& reader) {
  for (const uint64_t position : std::vector(fragment_positions_))
    fragment_positions_[GetFragmentIndex(reader, reader.ReadBatchHead(position))] = position;
}

size_t ResultSource::GetFragmentIndex(const PositionReader& reader, const BatchHead& head) const {
  const std::optional<Fragment>& fragment = head.batch.fragment;
  const uint64_t unit_id = head_->batch.units.front();
  if (!fragment || fragment->result_size != size_ || head.batch.units.front() != unit_id)
    reader.ThrowIndexError(unit_id);
  return fragment->offset / kMaxBatchPayloadSize;
}

}  // namespace metacomm
