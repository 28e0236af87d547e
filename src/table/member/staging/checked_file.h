// File operations that report every error, also the delayed write error that NFS returns from close.
// Failures throw kSystem.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/system/file_descriptor.h"
#include "table/output/mapped_file.h"

namespace metacomm {

using BlockConsumer = std::function<void(ByteView block)>;

FileDescriptor OpenForReading(const std::string& path);
// `path` must not exist.
FileDescriptor CreateNewFile(const std::string& path, mode_t mode);
// `path` names the file in messages.
void WriteChecked(const FileDescriptor& file, ByteView bytes, const std::string& path);
void CloseChecked(FileDescriptor file, const std::string& path);

void WriteNewFile(const std::string& path, ByteView contents, bool is_executable);
// Shares the data blocks where the file system can.
void CopyToNewFile(const FileDescriptor& source, const std::string& path, bool is_executable);
// `time` is since the Unix epoch.
void SetModificationTime(const std::string& path, Duration time);
// Passes the file from `offset` to its end to `consume`, in blocks.
void ReadBlocks(const std::string& path, uint64_t offset, const BlockConsumer& consume);

// Creates the directory and waits for its lock. Returns no descriptor if that fails, as on a file system
// without locks. The lock may exclude only the processes of this host.
FileDescriptor LockDirectory(const std::string& path);

// Also removes directories without write permission. Returns false after a failure.
bool RemoveDirectoryTree(const std::string& path);

}  // namespace metacomm
