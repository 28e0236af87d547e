#include "ensemble/site/gateway_storage.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {
namespace {

constexpr uint64_t kStateVersion = 1;

// Stored after the checksum of its encoding.
struct StateFile {
  uint64_t version = kStateVersion;
  uint64_t run_id = 0;
  SharedBytes state;
  METACOMM_FIELDS(version, run_id, state)
};

}  // namespace

GatewayStorage::GatewayStorage(FileSystem& file_system, const std::string& directory, uint64_t run_id)
    : file_system_(file_system),
      state_path_(directory + "/state"),
      commit_path_(directory + "/commit"),
      run_id_(run_id),
      has_run_before_(!file_system.ListDirectory(directory + "/spool").empty()) {}

PersistentGatewayState GatewayStorage::ReadState() {
  PersistentGatewayState state = ReadStateFile();
  if (const std::optional<SharedBytes> body = ReadCheckedRecord(file_system_, commit_path_, 0, run_id_)) {
    ByteReader reader(*body);
    const CommitPoint point{reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint64_t>(),
                            reader.ReadFixed<uint64_t>()};
    state.commit_point = std::max(state.commit_point.value_or(point), point);
  }
  return state;
}

void GatewayStorage::WriteCommitPoint(const CommitPoint& point) {
  ByteWriter writer;
  for (const uint64_t value : {point.epoch, point.position, point.chained_hash}) writer.WriteFixed(value);
  // After a failure, the next WriteState tests the disk, which limits the rate of messages.
  if (is_state_stale_ || !WriteCheckedRecord(file_system_, commit_path_, 0, run_id_, writer.bytes())) return;
  TryStorageOperation([&] {
    file_system_.OpenFile(commit_path_, OpenMode::kWrite)->Sync();
    if (!has_commit_file_) file_system_.SyncDirectory(GetParentDirectory(commit_path_));
    has_commit_file_ = true;
  });
}

PersistentGatewayState GatewayStorage::ReadStateFile() {
  const std::optional<std::string> contents = ReadFileIfExists(state_path_, file_system_);
  if (!contents) return {.has_run_before = has_run_before_};
  const ByteView bytes = AsBytes(*contents);
  if (bytes.size() < 8 || LoadBigEndian<uint64_t>(bytes.data()) != ComputeChecksum(bytes.subspan(8))) {
    LogMessage(state_path_ + " fails its checksum and is ignored");
    return {.has_run_before = has_run_before_};
  }
  const auto file = Deserialize<StateFile>(SharedBytes::Copy(bytes.subspan(8)));
  if (file.version != kStateVersion || file.run_id != run_id_) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} has version {} and run id {:x}; expected version {} and run id {:x}",
                            state_path_, file.version, file.run_id, kStateVersion, run_id_));
  }
  auto state = Deserialize<PersistentGatewayState>(file.state);
  state.has_run_before = has_run_before_;
  return state;
}

void GatewayStorage::WriteState(const PersistentGatewayState& state) {
  const Bytes body = Serialize(StateFile{kStateVersion, run_id_, Serialize(state)});
  ByteWriter writer;
  writer.WriteFixed(ComputeChecksum(body));
  writer.WriteRaw(body);
  is_state_stale_ =
      !TryStorageOperation([&] { ReplaceFile(state_path_, AsText(writer.bytes()), {}, file_system_); });
}

}  // namespace metacomm
