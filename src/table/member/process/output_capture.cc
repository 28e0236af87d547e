#include "table/member/process/output_capture.h"

#include <array>

#include "table/member/staging/checked_file.h"

namespace metacomm {
namespace {

constexpr size_t kMaxBufferedSize = 4 << 20;

}  // namespace

void OutputCapture::ReadAvailable(int pipe) {
  std::array<uint8_t, 64 << 10> block;
  for (int count = 0; count < 32 && !IsTooLarge(); ++count) {
    const ssize_t size = read(pipe, block.data(), block.size());
    if (size <= 0) return;
    size_ += size;
    buffer_.insert(buffer_.end(), block.begin(), block.begin() + size);
    if (overflow_file_) {
      WriteChecked(overflow_file_, ByteView(block).first(size), overflow_path_);
    } else if (size_limit_ > 0 && size_ > kMaxBufferedSize) {
      overflow_file_ = CreateNewFile(overflow_path_, 0600);
      WriteChecked(overflow_file_, buffer_, overflow_path_);
    }
    if ((size_limit_ == 0 || overflow_file_) && buffer_.size() > 2 * kTailSize)
      buffer_.erase(buffer_.begin(), buffer_.end() - kTailSize);
    if (std::cmp_less(size, block.size())) return;
  }
}

SharedBytes OutputCapture::TakeContents() {
  if (!overflow_file_ || IsTooLarge()) return std::move(buffer_);
  CloseChecked(std::move(overflow_file_), overflow_path_);
  return MapFile(overflow_path_);
}

}  // namespace metacomm
