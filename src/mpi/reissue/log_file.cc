#include "mpi/reissue/log_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>

#include "base/checksum.h"
#include "base/error.h"
#include "base/system/blocking_write.h"

namespace metacomm::mpi {
namespace {

constexpr size_t kLogBufferSize = 256 << 10;
constexpr size_t kMaxUnwrittenLogSize = 64 << 20;
// This leaves the program its share of the disk.
constexpr uint64_t kReservedDiskSize = 1 << 30;

}  // namespace

void LogFile::WriteAtEnd(ByteView bytes) {
  std::error_code ignored;
  if (std::filesystem::space(directory_, ignored).available < kReservedDiskSize + bytes.size())
    throw Error(ErrorCode::kSystem, fmt::format("{} has less than 1 GiB free", directory_.string()));
  if (!file_) {
    std::string path = directory_ / "replay-XXXXXX";
    file_ = FileDescriptor(mkostemp(path.data(), O_CLOEXEC));
    if (!file_) ThrowSystemError("cannot create a file in " + directory_.string());
    unlink(path.c_str());
  }
  if (lseek(file_.get(), static_cast<off_t>(file_size_), SEEK_SET) < 0 ||
      !WriteBlocking(file_.get(), bytes, write))
    ThrowSystemError("cannot write to " + directory_.string());
  file_size_ += bytes.size();
}

Extent LogFile::Append(ByteView bytes) {
  const Extent extent{file_size_ + buffer_.size(), bytes.size(), ComputeChecksum(bytes)};
  if (!failure_.empty()) return extent;
  try {
    if (buffer_.size() + bytes.size() >= kLogBufferSize) {
      WriteAtEnd(buffer_);
      buffer_.clear();
      WriteAtEnd(bytes);
      return extent;
    }
  } catch (const Error& error) {
    if (buffer_.size() + bytes.size() > kMaxUnwrittenLogSize) {
      failure_ = error.what();
      file_ = {};
      buffer_ = Bytes();
      return extent;
    }
  }
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  return extent;
}

SharedBytes LogFile::Read(const Extent& extent) const {
  const auto [offset, size, checksum] = extent;
  if (!failure_.empty()) throw Error(ErrorCode::kSystem, failure_);
  if (offset >= file_size_) return SharedBytes::Copy(ByteView(buffer_).subspan(offset - file_size_, size));
  Bytes bytes(size);
  for (size_t read_size = 0; read_size < size;) {
    const ssize_t count =
        pread(file_.get(), &bytes[read_size], size - read_size, static_cast<off_t>(offset + read_size));
    if (count == 0) break;
    if (count < 0 && errno != EINTR) ThrowSystemError("cannot read from " + directory_.string());
    read_size += std::max<ssize_t>(count, 0);
  }
  // A file server may lose a write without an error.
  if (ComputeChecksum(bytes) != checksum) {
    throw Error(ErrorCode::kSystem,
                fmt::format("its file in {} has a wrong checksum at offset {}", directory_.string(), offset));
  }
  return SharedBytes(std::move(bytes));
}

}  // namespace metacomm::mpi
