#include "gateway/checkpoint/checkpoint_files.h"

#include <filesystem>

#include "base/checksum.h"
#include "base/files/pinned_directory.h"

namespace metacomm {
namespace {

// Also the version of the format. The run id and this seed the header's checksum.
constexpr uint64_t kFormatSeed = 1;

}  // namespace

void CheckpointFiles::RecoverFiles(CheckpointIndex& index, TimePoint now) {
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    const uint64_t file_id = std::strtoull(name.c_str(), nullptr, 10);
    next_file_id_ = std::max(next_file_id_, file_id + 1);
    if (const std::optional<CheckpointHeader> header = ReadHeader(file_id)) {
      index.AddEntry({*header, file_id, now});
    } else {
      RemoveFile(file_id);
    }
  }
}

std::optional<CheckpointHeader> CheckpointFiles::ReadHeader(uint64_t file_id) {
  const std::unique_ptr<File> file = OpenFile(file_id);
  Bytes block(kContentOffset);
  if (!file || file->Read(0, block) != block.size()) return std::nullopt;
  const ByteView fields = ByteView(block).first(kContentOffset - sizeof(uint64_t));
  if (ComputeChecksum(fields, run_id_ + kFormatSeed) != LoadBigEndian<uint64_t>(&block[fields.size()]))
    return std::nullopt;
  const auto header = Deserialize<CheckpointHeader>(std::move(block));
  return file->GetSize() == kContentOffset + header.size ? std::optional(header) : std::nullopt;
}

std::unique_ptr<File> CheckpointFiles::CreateFile(uint64_t& file_id) {
  if (!has_directory_) file_system_.CreateDirectories(directory_);
  has_directory_ = false;  // It is created again after a failure.
  file_id = next_file_id_++;
  std::unique_ptr<File> file = file_system_.OpenFile(GetPath(file_id), OpenMode::kWritePrivate);
  has_directory_ = true;
  return file;
}

// Nothing is synced: after a power loss, the checksum of the contents shows a file that is incomplete.
void CheckpointFiles::CommitFile(File& file, const CheckpointHeader& header) const {
  Bytes fields = Serialize(header);
  fields.resize(kContentOffset - sizeof(uint64_t));
  ByteWriter writer;
  writer.WriteRaw(fields);
  writer.WriteFixed(ComputeChecksum(fields, run_id_ + kFormatSeed));
  file.Write(0, writer.bytes());
}

std::unique_ptr<File> CheckpointFiles::OpenFile(uint64_t file_id) {
  return file_system_.OpenFile(GetPath(file_id), OpenMode::kRead);
}

void CheckpointFiles::RemoveFile(uint64_t file_id) {
  try {
    file_system_.RemoveFile(GetPath(file_id));
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

uint64_t CheckpointFiles::GetAvailableSize() const {
  std::error_code error;
  return std::filesystem::space(ResolvePinnedPath(GetParentDirectory(directory_)), error).available;
}

}  // namespace metacomm
