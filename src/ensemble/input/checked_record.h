// Records with a checksum, for data that is not synced because the master can send it again.
#pragma once

#include "base/files/file_system.h"

namespace metacomm {

constexpr uint64_t kRecordHeaderSize = 8;

// Writes the checksum of `key` and `body`, and then `body`. Returns false, and logs why, if that fails.
bool WriteCheckedRecord(FileSystem& file_system, const std::string& path, uint64_t offset, uint64_t key,
                        ByteView body);
// The same for a file of one record, which it replaces atomically.
bool ReplaceCheckedRecord(FileSystem& file_system, const std::string& path, uint64_t key, ByteView body);
// Reads a body that ends after `max_size` bytes or with the file. Returns nullopt if it is missing or
// damaged, or has another key.
std::optional<SharedBytes> ReadCheckedRecord(FileSystem& file_system, const std::string& path,
                                             uint64_t offset, uint64_t key, uint64_t max_size = UINT32_MAX);

// The bytes that the file system of `path` has left, or UINT64_MAX / 2 if that is unknown.
uint64_t GetAvailableSize(const std::string& path);

}  // namespace metacomm
