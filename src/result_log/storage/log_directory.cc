#include "result_log/storage/log_directory.h"

#include "base/checksum.h"
#include "result_log/storage/record.h"

namespace metacomm {
namespace {

constexpr std::string_view kFileMagic = "metacomm";
constexpr size_t kFileChecksumSize = 8;
constexpr std::string_view kCommandExtension = ".command";
constexpr const char* kSnapshotFile = "/snapshot";
constexpr const char* kVersion3SnapshotFile = "/checkpoint";  // Its name in versions 1 to 3.

std::string EncodeFile(std::initializer_list<ByteView> body_parts) {
  ByteWriter writer;
  writer.WriteRaw(AsBytes(kFileMagic));
  writer.WriteFixed(kLogFormatVersion);
  for (const ByteView part : body_parts) writer.WriteRaw(part);
  writer.WriteFixed(ComputeChecksum(writer.bytes()));
  return std::string(AsText(writer.bytes()));
}

struct FileBody {
  uint32_t version = 0;
  Bytes bytes;
};

// Returns nullopt if the file is missing or damaged.
std::optional<FileBody> ReadFileBody(FileSystem& file_system, const std::string& path,
                                     size_t size_limit = SIZE_MAX) {
  auto contents = ReadFileIfExists(path, file_system);
  if (contents && contents->size() > size_limit) contents->resize(size_limit);
  if (!contents || contents->size() < kFileMagic.size() + sizeof kLogFormatVersion + kFileChecksumSize ||
      !contents->starts_with(kFileMagic) || !HasValidChecksum(AsBytes(*contents))) {
    return std::nullopt;
  }
  ByteReader reader(
      AsBytes(*contents).first(contents->size() - kFileChecksumSize).subspan(kFileMagic.size()));
  const auto version = reader.ReadFixed<uint32_t>();
  CheckFormatVersion(version, path);
  return FileBody{version, Bytes(reader.remaining().begin(), reader.remaining().end())};
}

template <typename T>
T DecodeFileBody(const SharedBytes& body) {
  return Deserialize<T>(body);
}

template <>
LogSnapshot DecodeFileBody(const SharedBytes& body) {
  ByteReader reader(body);
  IndexExtent index;
  ReadValue(reader, body, index);
  return {index, LogState::Decode(reader, body)};
}

template <typename T>
std::optional<T> ReadFileValue(FileSystem& file_system, const std::string& path) {
  auto body = ReadFileBody(file_system, path);
  if (!body) return std::nullopt;
  // A later version only appends fields, and zero bytes decode as zeros and empty containers.
  if (body->version < kLogFormatVersion) body->bytes.resize(body->bytes.size() + Serialize(T{}).size());
  try {
    return DecodeFileBody<T>(std::move(body->bytes));
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kInvalidArgument) throw;
    return std::nullopt;
  }
}

std::string GetCheckedRecordsPath(const std::string& log_directory, uint64_t segment) {
  return log_directory + "/" + FormatSegmentName(segment, ".checked");
}

std::string GetCommandPath(const std::string& log_directory, uint64_t id) {
  return log_directory + "/commands/" + FormatSegmentName(id, kCommandExtension);
}

}  // namespace

CommitPoint LogSnapshot::GetCommitPoint() const {
  return {state.epochs.empty() ? 0 : state.epochs.back().epoch, state.end_position, state.chained_hash};
}

std::optional<Promise> LogDirectory::ReadPromise() const {
  return ReadFileValue<Promise>(file_system_, path_ + "/promise");
}

void LogDirectory::WritePromise(const Promise& promise) const {
  ReplaceFile(path_ + "/promise", EncodeFile({Serialize(promise)}), {}, file_system_);
}

void LogDirectory::RemovePromise() const { file_system_.RemoveFile(path_ + "/promise"); }

std::optional<CheckedRecords> LogDirectory::ReadCheckedRecords(uint64_t segment) const {
  try {
    return ReadFileValue<CheckedRecords>(file_system_, GetCheckedRecordsPath(path_, segment));
  } catch (const Error&) {
    return std::nullopt;
  }
}

void LogDirectory::WriteCheckedRecords(uint64_t segment, const CheckedRecords& records) const {
  try {
    ReplaceFile(GetCheckedRecordsPath(path_, segment), EncodeFile({Serialize(records)}),
                {.is_durable = false}, file_system_);
  } catch (const Error&) {
    return;
  }
}

void LogDirectory::RemoveCheckedRecords(uint64_t segment) const {
  try {
    file_system_.RemoveFile(GetCheckedRecordsPath(path_, segment));
  } catch (const Error&) {
    return;
  }
}

std::unique_ptr<File> LogDirectory::OpenCommitFile(OpenMode mode) const {
  return file_system_.OpenFile(path_ + "/commit", mode);
}

CommitPoint LogDirectory::ReadCommitPoint() const {
  // A read that overlaps the writer's update may see a mixture of two versions.
  constexpr int kMaxReadCount = 100;
  // The writer does not truncate a file that damage has made longer.
  constexpr size_t kFileSize =
      kFileMagic.size() + sizeof kLogFormatVersion + 3 * sizeof(uint64_t) + kFileChecksumSize;
  for (int read_count = 0; read_count < kMaxReadCount; ++read_count) {
    const auto body = ReadFileBody(file_system_, path_ + "/commit", kFileSize);
    if (!body || body->bytes.size() != 3 * sizeof(uint64_t)) continue;
    ByteReader reader(body->bytes);
    return {reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint64_t>()};
  }
  return {};
}

void LogDirectory::WriteCommitPoint(File& file, const CommitPoint& point) {
  ByteWriter writer;
  for (const uint64_t value : {point.epoch, point.position, point.chained_hash}) writer.WriteFixed(value);
  file.Write(0, AsBytes(EncodeFile({writer.bytes()})));
}

std::string LogDirectory::GetSnapshotPath() const {
  const bool has_version3_file =
      file_system_.OpenFile(path_ + kVersion3SnapshotFile, OpenMode::kRead) != nullptr;
  return path_ + (has_version3_file ? kVersion3SnapshotFile : kSnapshotFile);
}

std::optional<LogSnapshot> LogDirectory::ReadSnapshot() const {
  return ReadFileValue<LogSnapshot>(file_system_, GetSnapshotPath());
}

IndexExtent LogDirectory::WriteSnapshot(IndexExtent index, const std::vector<Bytes>& blocks,
                                        ByteView serialized_state) const {
  const auto file = file_system_.OpenFile(path_ + "/index", OpenMode::kWrite);
  for (const Bytes& block : blocks) {
    WriteRecord(*file, RecordType::kIndexBlock, block, index.size, index.chained_hash);
  }
  if (file->GetSize() > index.size) file->Truncate(index.size);
  file->Sync();
  ReplaceFile(path_ + kSnapshotFile, EncodeFile({Serialize(index), serialized_state}), {}, file_system_);
  // A file that returns after a power loss is an earlier snapshot of the same log.
  file_system_.RemoveFile(path_ + kVersion3SnapshotFile);
  return index;
}

void LogDirectory::RemoveSnapshot() const {
  file_system_.RemoveFile(path_ + kVersion3SnapshotFile);
  file_system_.RemoveFile(path_ + kSnapshotFile);
  file_system_.SyncDirectory(path_);
}

bool LogDirectory::ReadIndex(const IndexExtent& extent, LogIndex* index) const {
  const auto file = file_system_.OpenFile(path_ + "/index", OpenMode::kRead);
  if (!file) return extent.size == 0;
  RecordScanner scanner(*file, 0, std::min(extent.size, file->GetSize()));
  while (const auto record = scanner.ReadRecord()) {
    try {
      if (index != nullptr) index->AddBlock(record->body);
    } catch (const Error&) {
      return false;
    }
  }
  return scanner.position() == extent.size && scanner.chained_hash() == extent.chained_hash;
}

void LogDirectory::QueueCommand(const SteeringCommand& command) const {
  file_system_.CreateDirectories(path_ + "/commands");
  ReplaceFile(GetCommandPath(path_, command.id), EncodeFile({Serialize(command)}), {}, file_system_);
}

std::vector<SteeringCommand> LogDirectory::ListCommands() const {
  std::vector<SteeringCommand> commands;
  for (const uint64_t id : ListSegments(file_system_, path_ + "/commands", kCommandExtension)) {
    if (auto command = ReadFileValue<SteeringCommand>(file_system_, GetCommandPath(path_, id)))
      commands.push_back(std::move(*command));
  }
  return commands;
}

void LogDirectory::RemoveCommands(const std::function<bool(const SteeringCommand&)>& is_removed) const {
  for (const SteeringCommand& command : ListCommands()) {
    if (!is_removed(command)) continue;
    file_system_.RemoveFile(GetCommandPath(path_, command.id));
    file_system_.SyncDirectory(path_ + "/commands");
  }
}

SteeringState LogDirectory::ReadCommittedSteering() const {
  return ReadFileValue<SteeringState>(file_system_, path_ + "/steering").value_or(SteeringState());
}

void LogDirectory::WriteCommittedSteering(const SteeringState& steering) const {
  if (steering != ReadCommittedSteering())
    ReplaceFile(path_ + "/steering", EncodeFile({Serialize(steering)}), {}, file_system_);
  RemoveCommands([&](const SteeringCommand& command) { return steering.Contains(command); });
}

SteeringState LogDirectory::ReadRequestedSteering() const {
  // In this order, a command that is committed meanwhile is in at least one of the two.
  const std::vector<SteeringCommand> commands = ListCommands();
  SteeringState steering = ReadCommittedSteering();
  for (const SteeringCommand& command : commands) {
    if (!steering.Contains(command)) steering.Apply(command);
  }
  return steering;
}

bool LogDirectory::HasTakeoverRequest() const {
  return file_system_.OpenFile(path_ + "/takeover", OpenMode::kRead) != nullptr;
}

void LogDirectory::CreateTakeoverRequest() const {
  file_system_.OpenFile(path_ + "/takeover", OpenMode::kWrite);
}

void LogDirectory::RemoveTakeoverRequest() const {
  if (!HasTakeoverRequest()) return;
  file_system_.RemoveFile(path_ + "/takeover");
  file_system_.SyncDirectory(path_);
}

bool LogDirectory::HasLatestMarker() const {
  return file_system_.OpenFile(path_ + "/latest", OpenMode::kRead) != nullptr;
}

void LogDirectory::CreateLatestMarker() const {
  file_system_.CreateDirectories(path_);
  file_system_.OpenFile(path_ + "/latest", OpenMode::kWrite);
  file_system_.SyncDirectory(path_);
}

void LogDirectory::RemoveLatestMarker() const {
  if (!HasLatestMarker()) return;
  file_system_.RemoveFile(path_ + "/latest");
  file_system_.SyncDirectory(path_);
}

void LogDirectory::CreateReserve(size_t size) const {
  try {
    const auto file = file_system_.OpenFile(path_ + "/reserve", OpenMode::kWrite);
    if (file->GetSize() < size) file->Write(0, Bytes(size));
  } catch (const Error&) {
    RemoveReserve();
    throw;
  }
}

void LogDirectory::RemoveReserve() const {
  try {
    file_system_.RemoveFile(path_ + "/reserve");
  } catch (const Error&) {
    return;  // The next write reports the disk's failure.
  }
}

std::unique_ptr<File> LockDirectory(FileSystem& file_system, const std::string& directory,
                                    const std::string& owner) {
  file_system.CreateDirectories(directory);
  auto lock = file_system.OpenFile(directory + "/lock", OpenMode::kWrite);
  if (!lock->TryLock()) throw Error(ErrorCode::kFenced, directory + " is in use by another " + owner);
  for (const std::string& name : file_system.ListDirectory(directory)) {
    if (IsTemporaryPath(name)) file_system.RemoveFile((directory + "/").append(name));
  }
  return lock;
}

}  // namespace metacomm
