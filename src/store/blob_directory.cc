#include "store/blob_directory.h"

#include <fmt/format.h>

#include <cinttypes>
#include <filesystem>

#include "base/text.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// A file has a record for each chunk: its checksum, and its contents.
constexpr size_t kChecksumSize = 8;
constexpr uint64_t kRecordStride = kChecksumSize + kBlobChunkSize;
constexpr uint64_t kUnitsPerDirectory = 4096;
constexpr const char* kIncomingDirectory = "/incoming";
constexpr std::string_view kCopyExtension = ".copy";

std::string FormatBlobName(const BlobId& id) {
  return fmt::format("{}-{}-{}-{}-{}", id.unit_id, id.generation, id.field_index, FormatBlobDigest(id.digest),
                     id.size);
}

// The name may have a suffix.
std::optional<BlobId> ParseBlobName(const std::string& name) {
  BlobId id;
  // NOLINTNEXTLINE(cert-err34-c): the comparison below rejects a number that is out of range.
  std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64 "-%" SCNu32 "-%16" SCNx64 "%16" SCNx64 "-%" SCNu64,
              &id.unit_id, &id.generation, &id.field_index, &id.digest.high, &id.digest.low, &id.size);
  return id.size > 0 && name.starts_with(FormatBlobName(id)) ? std::optional(id) : std::nullopt;
}

void WriteRecord(File& file, uint64_t index, const BlobChunk& chunk) {
  ByteWriter header;
  header.WriteFixed(chunk.checksum);
  const ByteView parts[] = {header.bytes(), chunk.contents};
  file.WriteParts(index * kRecordStride, parts);
}

// Calls `create`, and creates the directory of `path` only if that fails. CreateDirectories syncs every
// ancestor, and WriteToken has done so for those of the store.
void CreateEntry(FileSystem& file_system, const std::string& path, const std::function<void()>& create) {
  try {
    create();
  } catch (const Error&) {
    file_system.CreateDirectories(GetParentDirectory(path));
    create();
  }
}

}  // namespace

std::string GetStoreDirectory(const JobDescription& job, SiteIndex site, uint64_t run_id,
                              const std::string& agent_directory) {
  const SiteDescription& description = job.sites.at(site);
  if (description.store_directory.empty())
    return fmt::format("{}/{}/{}-{:016x}", agent_directory, kStoresDirectory, description.name, run_id);
  return fmt::format("{}/{}-store-{:016x}", description.store_directory, description.name,
                     run_id ^ job.directory_salt);
}

std::string GetStoreDirectory(const ProcessContext& context) {
  return GetStoreDirectory(context.job, context.site, context.run.id,
                           std::filesystem::path(context.data_directory).parent_path().parent_path());
}

std::string BlobDirectory::GetBlobPath(const BlobFile& file) const {
  return fmt::format("{}/{}/{}{}", path_, file.id.unit_id / kUnitsPerDirectory, FormatBlobName(file.id),
                     file.is_copy ? kCopyExtension : "");
}

std::optional<BlobChunk> BlobDirectory::ReadChunk(const BlobId& id, uint64_t index) const {
  if (index >= id.CountChunks()) return std::nullopt;
  for (const bool is_copy : {false, true}) {
    try {
      const std::unique_ptr<File> file = file_system_.OpenFile(GetBlobPath({id, is_copy}), OpenMode::kRead);
      if (!file) continue;
      Bytes record(kChecksumSize + id.GetChunkSize(index));
      if (file->Read(index * kRecordStride, record) != record.size()) continue;
      const SharedBytes bytes(std::move(record));
      BlobChunk chunk{LoadBigEndian<uint64_t>(bytes.data()),
                      bytes.Slice(bytes.view().subspan(kChecksumSize))};
      if (IsValidChunk(id, index, chunk)) return chunk;
    } catch (const Error& error) {
      LogMessage(error.what());
    }
  }
  return std::nullopt;
}

bool BlobDirectory::HasOriginal(const BlobId& id) const {
  return file_system_.OpenFile(GetBlobPath({id}), OpenMode::kRead) != nullptr;
}

void BlobDirectory::WriteCopyChunk(const BlobId& id, uint64_t index, const BlobChunk& chunk) const {
  const std::string path = GetBlobPath({id, true});
  CreateEntry(file_system_, path,
              [&] { WriteRecord(*file_system_.OpenFile(path, OpenMode::kWrite), index, chunk); });
}

void BlobDirectory::RemoveBlob(const BlobFile& file) const { file_system_.RemoveFile(GetBlobPath(file)); }

std::vector<BlobFile> BlobDirectory::ListBlobs() const {
  std::vector<BlobFile> files;
  for (const std::string& group : file_system_.ListDirectory(path_)) {
    if (!ParseNumber<uint64_t>(group)) continue;
    const std::string group_path = fmt::format("{}/{}", path_, group);
    for (const std::string& name : file_system_.ListDirectory(group_path)) {
      const std::optional<BlobId> id = ParseBlobName(name);
      if (!id) continue;
      const BlobFile file{*id, name.ends_with(kCopyExtension)};
      if (GetBlobPath(file) == fmt::format("{}/{}", group_path, name)) files.push_back(file);
    }
  }
  return files;
}

BlobDirectory::Writer::Writer(const BlobDirectory& directory, const BlobId& id, uint64_t writer_id)
    : file_system_(directory.file_system_),
      store_path_(directory.path_),
      blob_path_(directory.GetBlobPath({id})),
      temporary_path_(
          fmt::format("{}{}/{}.{}", store_path_, kIncomingDirectory, FormatBlobName(id), writer_id)) {
  CreateEntry(file_system_, temporary_path_,
              [&] { file_ = file_system_.OpenFile(temporary_path_, OpenMode::kWrite); });
}

BlobDirectory::Writer::~Writer() {
  file_.reset();
  try {
    if (!temporary_path_.empty()) file_system_.RemoveFile(temporary_path_);
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

void BlobDirectory::Writer::AppendChunk(const BlobChunk& chunk) {
  WriteRecord(*file_, chunk_count_++, chunk);
}

void BlobDirectory::Writer::Commit() {
  file_->Sync();
  file_.reset();
  CreateEntry(file_system_, blob_path_, [&] { file_system_.RenameFile(temporary_path_, blob_path_); });
  temporary_path_.clear();
  file_system_.SyncDirectory(GetParentDirectory(blob_path_));
  // Another process may have created that directory, and not yet synced its entry.
  file_system_.SyncDirectory(store_path_);
}

void BlobDirectory::WriteOriginal(const BlobId& id, const SharedBytes& contents, uint64_t writer_id) const {
  Writer writer(*this, id, writer_id);
  for (uint64_t index = 0; index < id.CountChunks(); ++index)
    writer.AppendChunk(
        MakeBlobChunk(id, index, contents.Slice(index * kBlobChunkSize, id.GetChunkSize(index))));
  writer.Commit();
}

std::vector<UnfinishedWrite> BlobDirectory::ListUnfinishedWrites() const {
  std::vector<UnfinishedWrite> writes;
  for (const std::string& name : file_system_.ListDirectory(path_ + kIncomingDirectory)) {
    const std::string path = fmt::format("{}{}/{}", path_, kIncomingDirectory, name);
    if (const std::unique_ptr<File> file = file_system_.OpenFile(path, OpenMode::kRead))
      writes.emplace_back(path, file->GetSize());
  }
  return writes;
}

void BlobDirectory::WriteToken(uint16_t gateway_index, uint64_t token) const {
  file_system_.CreateDirectories(path_);
  ReplaceFile(fmt::format("{}/gateway-{}", path_, gateway_index), std::to_string(token),
              {.is_durable = false}, file_system_);
}

uint64_t BlobDirectory::ReadToken(uint16_t gateway_index) const {
  try {
    const auto text = ReadFileIfExists(fmt::format("{}/gateway-{}", path_, gateway_index), file_system_);
    return ParseNumber<uint64_t>(text.value_or("")).value_or(0);
  } catch (const Error&) {
    return 0;
  }
}

}  // namespace metacomm
