#include "table/member/checkpoint_archive.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/serialization.h"
#include "base/system/large_buffer.h"
#include "table/member/checkpoint_files.h"
#include "table/member/staging/checked_file.h"

namespace metacomm {
namespace {

// An archive is a list of these, followed by the contents of each file.
struct ArchiveEntry {
  std::string path;
  uint64_t size = 0;
  Duration modification_time{};  // A model may restart from the newest of several files.
  bool is_executable = false;
  METACOMM_FIELDS(path, size, modification_time, is_executable)
};

struct ArchiveLink {
  std::string path, target;
  bool is_below_scratch = false;  // The target was absolute, and is stored relative to the scratch directory.
  METACOMM_FIELDS(path, target, is_below_scratch)
};

// Follows the contents, except in the archives of release 0.3.0.
struct ArchiveTrailer {
  std::vector<ArchiveLink> links;
  std::set<std::string> directories;
  std::vector<std::string> removed_paths;
  METACOMM_FIELDS(links, directories, removed_paths)
};

// Follows the trailer of an archive with a directory or several files. Releases up to 0.4.0 did not write it,
// and chose such a set by the files' times, so it may mix two states.
constexpr uint8_t kCommitMark = 1;

struct ParsedArchive {
  std::vector<ArchiveEntry> entries;
  std::vector<ByteView> contents;
  ArchiveTrailer trailer;
  bool is_committed = false;
};

bool NeedsCommitMark(const std::vector<ArchiveEntry>& entries, const ArchiveTrailer& trailer) {
  return entries.size() > 1 || !trailer.directories.empty();
}

ParsedArchive ParseArchive(const SharedBytes& archive) {
  ByteReader reader(archive);
  ParsedArchive parsed;
  ReadValue(reader, archive, parsed.entries);
  for (const ArchiveEntry& entry : parsed.entries) parsed.contents.push_back(reader.ReadRaw(entry.size));
  if (!reader.remaining().empty()) ReadValue(reader, archive, parsed.trailer);
  parsed.is_committed = !NeedsCommitMark(parsed.entries, parsed.trailer) || !reader.remaining().empty();
  return parsed;
}

ArchiveLink ReadLink(const std::filesystem::path& directory, const std::string& path) {
  const std::filesystem::path target = std::filesystem::read_symlink(directory / path);
  const auto inner_path = target.is_absolute() ? FindPathBelow(target, directory) : std::nullopt;
  return {path, inner_path.value_or(target), inner_path.has_value()};
}

// Returns the number of bytes read, which is below buffer.size() at the end of the file or after an error.
size_t ReadAt(const FileDescriptor& file, uint64_t offset, std::span<uint8_t> buffer) {
  size_t size = 0;
  while (size < buffer.size()) {
    const ssize_t count =
        pread(file.get(), &buffer[size], buffer.size() - size, static_cast<off_t>(offset + size));
    if (count <= 0) break;
    size += count;
  }
  return size;
}

bool HasContents(const FileDescriptor& file, ByteView contents) {
  Bytes block(256 << 10);
  for (uint64_t offset = 0;; offset += block.size()) {
    const size_t size = ReadAt(file, offset, block);
    const ByteView expected =
        contents.subspan(offset, std::min<uint64_t>(block.size(), contents.size() - offset));
    if (AsText(expected) != AsText(std::span(block).first(size))) return false;
    if (size < block.size()) return true;
  }
}

}  // namespace

// The files are read before and after `is_complete`. Their times cannot show a write in between, because some
// file systems keep only seconds.
std::optional<SharedBytes> PackCheckpointFiles(
    const std::filesystem::path& directory, const ArchivePaths& paths,
    const std::function<bool(const std::vector<FileVersion>&)>& is_complete) {
  std::vector<FileDescriptor> files;
  std::vector<ArchiveEntry> entries;

  std::vector<FileVersion> versions;
  uint64_t content_size = 0;
  ArchiveTrailer trailer{{}, paths.directories, paths.removed_paths};
  for (const std::string& path : paths.files) {
    if (std::filesystem::is_symlink(directory / path)) {
      trailer.links.push_back(ReadLink(directory, path));
      continue;
    }
    struct stat status{};
    if (fstat(files.emplace_back(OpenForReading(directory / path)).get(), &status) != 0) return std::nullopt;
    const FileVersion& version = versions.emplace_back(GetFileVersion(status));
    entries.push_back({path, version.size, version.modification_time, (status.st_mode & S_IXUSR) != 0});
    content_size += status.st_size;
  }
  const Bytes header = Serialize(entries);
  Bytes trailer_bytes = Serialize(trailer);
  if (NeedsCommitMark(entries, trailer)) trailer_bytes.push_back(kCommitMark);
  const std::shared_ptr<uint8_t[]> buffer =
      AllocateBuffer(header.size() + content_size + trailer_bytes.size());
  uint8_t* end = std::ranges::copy(header, buffer.get()).out;
  std::vector<std::span<uint8_t>> contents;
  for (size_t index = 0; index < files.size(); ++index) {
    if (ReadAt(files[index], 0, contents.emplace_back(end, entries[index].size)) != entries[index].size)
      return std::nullopt;
    end += entries[index].size;
  }
  if (!is_complete(versions)) return std::nullopt;
  for (size_t index = 0; index < files.size(); ++index) {
    struct stat status{};
    if (!HasContents(files[index], contents[index]) || fstat(files[index].get(), &status) != 0 ||
        GetFileVersion(status) != versions[index])
      return std::nullopt;
  }
  return SharedBytes(buffer, {buffer.get(), std::ranges::copy(trailer_bytes, end).out});
}

bool IsArchiveCommitted(const SharedBytes& archive) { return ParseArchive(archive).is_committed; }

void UnpackCheckpointFiles(const SharedBytes& archive, const std::filesystem::path& directory) {
  const auto [entries, contents, trailer, is_committed] = ParseArchive(archive);
  for (const std::string& path : trailer.removed_paths) std::filesystem::remove_all(directory / path);
  for (const std::string& path : trailer.directories) std::filesystem::create_directories(directory / path);
  const auto clear_path = [&](const std::string& relative_path) {
    std::filesystem::path path = directory / relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::filesystem::remove(path);
    return path;
  };
  for (size_t index = 0; index < entries.size(); ++index) {
    const std::filesystem::path path = clear_path(entries[index].path);
    WriteNewFile(path, contents[index], entries[index].is_executable);
    SetModificationTime(path, entries[index].modification_time);
  }
  for (const ArchiveLink& link : trailer.links)
    std::filesystem::create_symlink(link.is_below_scratch ? (directory / link.target).native() : link.target,
                                    clear_path(link.path));
}

uint64_t ComputeArchiveChecksum(const SharedBytes& archive) {
  ByteReader reader(archive);
  std::vector<ArchiveEntry> entries;
  ReadValue(reader, archive, entries);
  for (ArchiveEntry& entry : entries) entry.modification_time = {};
  return ComputeChecksum(reader.remaining(), ComputeChecksum(Serialize(entries)));
}

}  // namespace metacomm
