#include "store/blob_directory.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cinttypes>
#include <utility>

#include "base/checksum.h"
#include "base/files/pinned_directory.h"
#include "base/text.h"

namespace metacomm {
namespace {

// A file has a record for each chunk: its checksum, and its contents.
constexpr size_t kChecksumSize = 8;
constexpr uint64_t kRecordStride = kChecksumSize + kBlobChunkSize;
constexpr uint64_t kUnitsPerDirectory = 4096;
constexpr const char* kIncomingDirectory = "/incoming";
constexpr std::string_view kCopyExtension = ".copy";
constexpr std::string_view kOwnerPrefix = "owner-";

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

std::string GetBlobPath(const std::string& store_path, const BlobFile& file) {
  return fmt::format("{}/{}/{}{}", store_path, file.id.unit_id / kUnitsPerDirectory, FormatBlobName(file.id),
                     file.is_copy ? kCopyExtension : "");
}

std::optional<BlobChunk> ReadChunkRecord(File& file, const BlobId& id, uint64_t index) {
  Bytes record(kChecksumSize + id.GetChunkSize(index));
  if (file.Read(index * kRecordStride, record) != record.size()) return std::nullopt;
  const SharedBytes bytes(std::move(record));
  BlobChunk chunk{LoadBigEndian<uint64_t>(bytes.data()), bytes.Slice(bytes.view().subspan(kChecksumSize))};
  return IsValidChunk(id, index, chunk) ? std::optional(std::move(chunk)) : std::nullopt;
}

}  // namespace

void BlobDirectory::AppendBlobFiles(const std::string& store_path, std::vector<BlobFile>& files) const {
  for (const std::string& group : file_system_.ListDirectory(store_path)) {
    if (!ParseNumber<uint64_t>(group)) continue;
    CountProgress();
    const std::string group_path = fmt::format("{}/{}", store_path, group);
    for (const std::string& name : file_system_.ListDirectory(group_path)) {
      const std::optional<BlobId> id = ParseBlobName(name);
      if (!id) continue;
      const BlobFile file{*id, name.ends_with(kCopyExtension)};
      if (GetBlobPath(store_path, file) == fmt::format("{}/{}", group_path, name)) files.push_back(file);
    }
  }
}

std::optional<Error> CatchError(const std::function<void()>& operation) {
  try {
    operation();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  }
}

bool HasServedStore(const ProcessContext& context) {
  const EarlierStores stores = ListEarlierStores(context);
  const auto is_served = [&](const std::string& path) {
    const BlobDirectory directory(GetPosixFileSystem(), path);
    bool has_owner = false;
    TryStorageOperation([&] { has_owner = directory.ReadOwners().contains(context.host); });
    return has_owner || directory.ReadToken(context.rank) != 0;
  };
  return is_served(GetStoreDirectory(context)) || std::ranges::any_of(stores.owned_paths, is_served) ||
         std::ranges::any_of(stores.foreign_paths, is_served);
}

std::vector<std::string> BlobDirectory::ListPaths(bool includes_foreign_paths) const {
  std::vector<std::string> paths = {path_};
  std::ranges::copy(earlier_stores_.owned_paths, std::back_inserter(paths));
  if (includes_foreign_paths) std::ranges::copy(earlier_stores_.foreign_paths, std::back_inserter(paths));
  return paths;
}

bool BlobDirectory::HasEntries() const {
  return std::ranges::any_of(
      ListPaths(true), [&](const std::string& path) { return !file_system_.ListDirectory(path).empty(); });
}

std::optional<BlobChunk> BlobDirectory::ReadChunk(const BlobId& id, uint64_t index) const {
  if (index >= id.CountChunks()) return std::nullopt;
  std::exception_ptr read_error;
  for (const std::string& path : ListPaths(true)) {
    for (const bool is_copy : {false, true}) {
      try {
        const auto file = file_system_.OpenFile(GetBlobPath(path, {id, is_copy}), OpenMode::kRead);
        if (auto chunk = file ? ReadChunkRecord(*file, id, index) : std::nullopt) return chunk;
      } catch (const Error&) {
        if (!read_error) read_error = std::current_exception();
      }
    }
  }
  if (read_error) std::rethrow_exception(read_error);
  return std::nullopt;
}

bool BlobDirectory::HasOriginal(const BlobId& id) const {
  return file_system_.OpenFile(GetBlobPath(path_, {id}), OpenMode::kRead) != nullptr;
}

void BlobDirectory::WriteCopyChunk(const BlobId& id, uint64_t index, const BlobChunk& chunk) const {
  const std::string path = GetBlobPath(path_, {id, true});
  CreateEntry(file_system_, path,
              [&] { WriteRecord(*file_system_.OpenFile(path, OpenMode::kWrite), index, chunk); });
}

void BlobDirectory::RemoveBlob(const BlobFile& file) const {
  CountProgress();
  for (const std::string& path : ListPaths(false)) file_system_.RemoveFile(GetBlobPath(path, file));
}

std::vector<BlobFile> BlobDirectory::ListBlobs() const {
  std::vector<BlobFile> files;
  AppendBlobFiles(path_, files);
  // A file system that the site has left may be failing.
  for (const std::string& path : earlier_stores_.owned_paths)
    TryStorageOperation([&] { AppendBlobFiles(path, files); });
  return files;
}

void BlobDirectory::LinkForeignBlobs() const {
  for (const std::string& foreign_path : earlier_stores_.foreign_paths) {
    const std::string marker_path =
        fmt::format("{}/linked-{:016x}", path_, ComputeChecksum(AsBytes(foreign_path)));
    TryStorageOperation([&] {
      if (ReadFileIfExists(marker_path, file_system_)) return;
      std::vector<BlobFile> files;
      AppendBlobFiles(foreign_path, files);
      std::set<std::string> groups;
      for (const BlobFile& file : files) {
        if (file.is_copy) continue;
        CountProgress();
        const std::string path = GetBlobPath(path_, file);
        if (groups.insert(GetParentDirectory(path)).second)
          file_system_.CreateDirectories(GetParentDirectory(path));
        if (link(GetBlobPath(foreign_path, file).c_str(), ResolvePinnedPath(path).c_str()) != 0 &&
            errno != EEXIST && errno != ENOENT)
          ThrowSystemError("link " + path);
      }
      for (const std::string& group : groups) file_system_.SyncDirectory(group);
      if (!groups.empty()) ReplaceFile(marker_path, foreign_path, {}, file_system_);
    });
  }
}

void BlobDirectory::WriteOwner(const std::string& host, const std::string& origin_location) const {
  for (const std::string& path : ListPaths(false)) {
    TryStorageOperation([&] {
      if (!file_system_.ListDirectory(path).empty())
        ReplaceFile(fmt::format("{}/{}{}", path, kOwnerPrefix, host), origin_location, {}, file_system_);
    });
  }
}

std::map<std::string, std::string> BlobDirectory::ReadOwners() const {
  std::map<std::string, std::string> owners;
  for (const std::string& name : file_system_.ListDirectory(path_)) {
    if (name.starts_with(kOwnerPrefix) && !IsTemporaryPath(name))
      owners[name.substr(kOwnerPrefix.size())] = ReadFile(fmt::format("{}/{}", path_, name), file_system_);
  }
  return owners;
}

BlobDirectory::Writer::Writer(const BlobDirectory& directory, const BlobId& id, uint64_t writer_id)
    : file_system_(directory.file_system_),
      store_path_(directory.path_),
      blob_path_(GetBlobPath(directory.path_, {id})),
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
  if (const std::optional<Error> failure = CommitGroup(std::array{this}).front()) throw Error(*failure);
}

std::vector<std::optional<Error>> BlobDirectory::Writer::CommitGroup(std::span<Writer* const> writers) {
  std::vector<std::optional<Error>> failures(writers.size());
  const auto run_step = [&](const std::function<void(Writer&)>& step) {
    for (size_t index = 0; index < writers.size(); ++index) {
      if (!failures[index]) failures[index] = CatchError([&] { step(*writers[index]); });
    }
  };
  if (writers.size() > 1) run_step([](Writer& writer) { writer.file_->StartWriteback(); });
  run_step([](Writer& writer) { std::exchange(writer.file_, nullptr)->Sync(); });
  run_step([](Writer& writer) {
    CreateEntry(writer.file_system_, writer.blob_path_,
                [&] { writer.file_system_.RenameFile(writer.temporary_path_, writer.blob_path_); });
    writer.temporary_path_.clear();
  });
  // A sync that follows a failed one proves nothing, so its failure is that of all its writers.
  std::map<std::string, std::optional<Error>> synced_directories;
  const auto sync_directory = [&](const Writer& writer, const std::string& path) {
    const auto [entry, is_new] = synced_directories.try_emplace(path);
    std::optional<Error>& failure = entry->second;
    if (is_new) failure = CatchError([&] { writer.file_system_.SyncDirectory(path); });
    if (failure) throw Error(*failure);
  };
  run_step([&](Writer& writer) { sync_directory(writer, GetParentDirectory(writer.blob_path_)); });
  // Another process may have created such a directory, and not yet synced its entry.
  run_step([&](Writer& writer) { sync_directory(writer, writer.store_path_); });
  return failures;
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
