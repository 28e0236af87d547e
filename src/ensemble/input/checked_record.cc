#include "ensemble/input/checked_record.h"

#include <sys/statvfs.h>

#include <algorithm>

#include "base/byte_stream.h"
#include "base/checksum.h"

namespace metacomm {

bool WriteCheckedRecord(FileSystem& file_system, const std::string& path, uint64_t offset, uint64_t key,
                        ByteView body) {
  ByteWriter header;
  header.WriteFixed(ComputeChecksum(body, key));
  const ByteView parts[] = {header.bytes(), body};
  return TryStorageOperation(
      [&] { file_system.OpenFile(path, OpenMode::kWritePrivate)->WriteParts(offset, parts); });
}

bool ReplaceCheckedRecord(FileSystem& file_system, const std::string& path, uint64_t key, ByteView body) {
  const std::string new_path = path + ".new";
  return TryStorageOperation([&] { file_system.RemoveFile(new_path); }) &&
         WriteCheckedRecord(file_system, new_path, 0, key, body) &&
         TryStorageOperation([&] { file_system.RenameFile(new_path, path); });
}

std::optional<SharedBytes> ReadCheckedRecord(FileSystem& file_system, const std::string& path,
                                             uint64_t offset, uint64_t key, uint64_t max_size) {
  Bytes record;
  const bool is_read = TryStorageOperation([&] {
    const std::unique_ptr<File> file = file_system.OpenFile(path, OpenMode::kRead);
    if (!file) return;
    const uint64_t size = file->GetSize();
    record.resize(std::min(size - std::min(size, offset), kRecordHeaderSize + max_size));
    record.resize(file->Read(offset, record));
  });
  if (!is_read || record.size() < kRecordHeaderSize) return std::nullopt;
  const SharedBytes bytes(std::move(record));
  SharedBytes body = bytes.Slice(bytes.view().subspan(kRecordHeaderSize));
  if (ComputeChecksum(body, key) != LoadBigEndian<uint64_t>(bytes.data())) return std::nullopt;
  return body;
}

uint64_t GetAvailableSize(const std::string& path) {
  struct statvfs status{};
  return statvfs(path.c_str(), &status) == 0 ? uint64_t{status.f_bavail} * status.f_frsize : UINT64_MAX / 2;
}

}  // namespace metacomm
