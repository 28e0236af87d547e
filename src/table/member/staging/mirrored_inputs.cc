#include "table/member/staging/mirrored_inputs.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "base/checksum.h"
#include "base/quantity.h"
#include "result_log/storage/segmented_storage.h"
#include "table/member/staging/stored_inputs.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Of a piece of a shared file, and the minimum of a batch of members' inputs.
constexpr uint64_t kReplySize = uint64_t{1} << 20;
constexpr std::string_view kBatchExtension = ".inputs";
constexpr std::string_view kOriginalsMarker = "has-originals";
constexpr std::string_view kStagePrefix = "stage-";

// For a piece of the shared file `sha256` or, without that, for a batch of members' inputs.
struct InputRequest {
  std::string sha256;
  uint64_t first_index = 0;  // A byte offset or a unit id.
  uint64_t row_count = 0;    // A batch ends there at the latest.
  uint64_t job_index = 0;
  METACOMM_FIELDS(sha256, first_index, row_count, job_index)
};

// The inputs of consecutive units. Its file is named by the unit id after the last.
struct InputBatch {
  std::vector<SharedBytes> inputs;
  uint64_t checksum = 0;
  METACOMM_FIELDS(inputs, checksum)

  uint64_t ComputeInputChecksum() const {
    uint64_t value = 0;
    for (const SharedBytes& input : inputs) value = ComputeChecksum(input, value);
    return value;
  }
};

using TableJobs = std::vector<TableJob>;

TableJobs LoadRequiredJobs(const fs::path& directory) {
  std::optional<StoredJobs> stored = LoadTableJobs(directory);
  if (!stored) throw Error(ErrorCode::kNotFound, "table.bin is missing");
  return std::move(stored->jobs);
}

// Returns the jobs of kAppendedTableFile if they have the rows of `jobs` and further ones.
std::optional<TableJobs> LoadAppendedJobs(const TableJobs& jobs, const fs::path& directory) {
  std::optional<StoredJobs> appended = LoadTableJobs((directory / kAppendedTableFile).parent_path());
  bool has_more_rows = false;
  const auto is_extended = [&](const TableJob& appended_job, const TableJob& job) {
    const uint64_t row_count = job.members.row_count();
    has_more_rows |= appended_job.members.row_count() > row_count;
    return appended_job.members.row_count() >= row_count &&
           ComputeInputVersion(appended_job, row_count) == ComputeInputVersion(job);
  };
  if (!appended || !std::ranges::equal(appended->jobs, jobs, is_extended) || !has_more_rows)
    return std::nullopt;
  return std::move(appended->jobs);
}

TableJobs LoadLongestJobs(const fs::path& directory) {
  const TableJobs jobs = LoadRequiredJobs(directory);
  return LoadAppendedJobs(jobs, directory).value_or(jobs);
}

MemberDefinition MergeStoredFiles(const TableJobs& jobs) {
  MemberDefinition files;
  for (const TableJob& job : jobs) AddStoredFiles(job.definition, files);
  return files;
}

// The parent of the copies of one job's inputs. Those of later stages lie in that of the first.
fs::path GetCopyRoot(const fs::path& directory, size_t job_index) {
  const fs::path root = directory / "member-inputs";
  return job_index == 0 ? root : root / fmt::format("{}{}", kStagePrefix, job_index);
}

fs::path GetCopyDirectory(const TableJob& job, const fs::path& root,
                          std::optional<uint64_t> row_count = std::nullopt) {
  return root / fmt::format("{:016x}", ComputeInputVersion(job, row_count));
}

std::set<uint64_t> ListBatchEnds(const fs::path& copy_directory) {
  return ListSegments(GetPosixFileSystem(), copy_directory, kBatchExtension);
}

// The rest of the space is for the log.
void CheckFreeSpace(const fs::path& directory, double missing_size) {
  const auto available_size = static_cast<double>(fs::space(directory).available);
  if (missing_size <= available_size / 2) return;
  throw Error(
      ErrorCode::kDiskFull,
      fmt::format("a copy of the input files needs {} more, which is over half of the {} that are free",
                  FormatSize(missing_size), FormatSize(available_size)));
}

void MirrorSharedFiles(const MemberDefinition& files, const fs::path& directory,
                       const InputRequestHandler& fetch) {
  const auto read_from_master = [&](const InputFile& file, uint64_t offset, const BlockConsumer& consume) {
    for (; offset < file.size; offset += kReplySize)
      consume(fetch(Serialize(InputRequest{file.sha256, offset})));
  };
  CheckFreeSpace(directory, static_cast<double>(GetUnstoredSize(files, directory)));
  StoreInputFiles(files, directory, read_from_master);
}

// A host that has once seen every file as it was at the start shares the files with the origin. One that is
// modified later is withheld by any master, so it is no obstacle to a takeover.
bool HasOriginalInputs(const TableJob& job, const fs::path& copy_directory) {
  const fs::path marker_path = copy_directory / kOriginalsMarker;
  try {
    const bool is_unmodified = MemberInputReader(job).ComputeAllStamps() == job.input_stamps;
    if (fs::exists(marker_path)) return true;
    if (is_unmodified) ReplaceFile(marker_path, "");
    return is_unmodified;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// Returns the complete copy of the inputs as they were before rows were appended, if there is one.
std::optional<fs::path> FindCopyOfEarlierRows(const TableJob& job, const fs::path& root) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(root, ignored)) {
    const std::set<uint64_t> ends = ListBatchEnds(entry.path());
    if (!ends.empty() && *ends.rbegin() < job.members.row_count() &&
        GetCopyDirectory(job, root, *ends.rbegin()) == entry.path())
      return entry.path();
  }
  return std::nullopt;
}

void MirrorMemberInputs(const TableJob& job, size_t job_index, const fs::path& directory,
                        const InputRequestHandler& fetch) {
  const fs::path root = GetCopyRoot(directory, job_index), copy_directory = GetCopyDirectory(job, root);
  if (const auto earlier_copy = fs::exists(copy_directory) ? std::nullopt : FindCopyOfEarlierRows(job, root))
    fs::rename(*earlier_copy, copy_directory);
  if (!fs::exists(copy_directory)) {
    std::error_code is_missing;
    for (const fs::directory_entry& entry : fs::directory_iterator(root, is_missing)) {
      if (!entry.path().filename().native().starts_with(kStagePrefix)) fs::remove_all(entry.path());
    }
    GetPosixFileSystem().CreateDirectories(copy_directory);
  }
  const std::set<uint64_t> batch_ends = ListBatchEnds(copy_directory);
  const uint64_t row_count = job.members.row_count();
  if (batch_ends.contains(row_count) || HasOriginalInputs(job, copy_directory)) return;
  const uint64_t first_unit_id = batch_ends.empty() ? 0 : *batch_ends.rbegin();
  double copied_size = 0;
  for (uint64_t end = first_unit_id; end < row_count;) {
    const SharedBytes reply = fetch(Serialize(InputRequest{"", end, row_count, job_index}));
    end += Deserialize<InputBatch>(reply).inputs.size();
    copied_size += static_cast<double>(reply.size());
    const double mean_size = copied_size / static_cast<double>(end - first_unit_id);
    CheckFreeSpace(directory,
                   static_cast<double>(reply.size()) + mean_size * static_cast<double>(row_count - end));
    ReplaceFile(copy_directory / FormatSegmentName(end, kBatchExtension), AsText(reply));
  }
}

class InputServer {
 public:
  explicit InputServer(const fs::path& directory)
      : jobs_(LoadLongestJobs(directory)),
        shared_files_(ListSharedFiles(MergeStoredFiles(jobs_), directory)) {
    for (const TableJob& job : jobs_) member_inputs_.emplace_back(job, directory, member_inputs_.size());
  }

  Bytes HandleRequest(const InputRequest& request) {
    if (!request.sha256.empty()) return ReadPiece(shared_files_.at(request.sha256), request.first_index);
    return PackBatch(member_inputs_.at(request.job_index), request.first_index,
                     std::min(request.row_count, jobs_[request.job_index].members.row_count()));
  }

 private:
  static Bytes PackBatch(MemberInputSource& source, uint64_t unit_id, uint64_t row_count) {
    // The caller then makes a new server, which has the appended rows.
    if (unit_id >= row_count)
      throw Error(ErrorCode::kNotFound, "the input files of the appended rows are not served yet");
    InputBatch batch;
    for (uint64_t size = 0; size < kReplySize && unit_id < row_count; ++unit_id)
      size += batch.inputs.emplace_back(source.PackInput(unit_id)).size();
    batch.checksum = batch.ComputeInputChecksum();
    return Serialize(batch);
  }

  static Bytes ReadPiece(const SharedFile& shared, uint64_t offset) {
    const std::string path = shared.get_path();
    const std::unique_ptr<File> file = GetPosixFileSystem().OpenFile(path, OpenMode::kRead);
    if (!file) throw Error(ErrorCode::kNotFound, path + " was removed");
    Bytes piece(kReplySize);
    piece.resize(file->Read(offset, piece));
    return piece;
  }

  const TableJobs jobs_;
  const std::map<std::string, SharedFile> shared_files_;
  std::deque<MemberInputSource> member_inputs_;
};

}  // namespace

void MirrorInputFiles(const fs::path& directory, const InputRequestHandler& fetch) {
  const TableJobs jobs = LoadRequiredJobs(directory);
  const MemberDefinition files = MergeStoredFiles(jobs);
  MirrorSharedFiles(files, directory, fetch);
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (!jobs[index].definition.member_inputs.empty())
      MirrorMemberInputs(jobs[index], index, directory, fetch);
  }
  if (LoadAppendedJobs(jobs, directory)) return;
  // Otherwise the master of this directory does that, once it has committed the table.
  if (!fs::exists(directory / kPreviousTableDirectory)) RemoveOtherInputFiles(files, directory);
  for (size_t index = 0; index < jobs.size(); ++index) {
    while (const auto earlier_copy = FindCopyOfEarlierRows(jobs[index], GetCopyRoot(directory, index)))
      fs::remove_all(*earlier_copy);
  }
}

void MirrorAppendedInputFiles(const fs::path& directory, const InputRequestHandler& fetch) {
  const TableJobs jobs = LoadRequiredJobs(directory);
  const std::optional<TableJobs> appended = LoadAppendedJobs(jobs, directory);
  if (!appended) return;
  MirrorSharedFiles(MergeStoredFiles(*appended), directory, fetch);
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (jobs[index].definition.member_inputs.empty()) continue;
    const fs::path root = GetCopyRoot(directory, index), current_copy = GetCopyDirectory(jobs[index], root),
                   next_copy = GetCopyDirectory((*appended)[index], root);
    if (fs::create_directories(next_copy)) {
      for (const uint64_t end : ListBatchEnds(current_copy)) {
        const std::string name = FormatSegmentName(end, kBatchExtension);
        fs::create_hard_link(current_copy / name, next_copy / name);
      }
    }
    MirrorMemberInputs((*appended)[index], index, directory, fetch);
  }
}

InputRequestHandler MakeInputServer(const fs::path& directory) {
  return [server = std::make_shared<InputServer>(directory)](const SharedBytes& request) {
    return server->HandleRequest(Deserialize<InputRequest>(request));
  };
}

MemberInputSource::MemberInputSource(const TableJob& job, const fs::path& directory, size_t job_index)
    : original_reader_(job) {
  if (job.definition.member_inputs.empty()) return;
  copy_directory_ = GetCopyDirectory(job, GetCopyRoot(directory, job_index));
  batch_ends_ = ListBatchEnds(copy_directory_);
  if (!batch_ends_.contains(job.members.row_count())) batch_ends_.clear();
}

Bytes MemberInputSource::PackInput(uint64_t unit_id) {
  const auto end = batch_ends_.upper_bound(unit_id);
  if (end == batch_ends_.end()) return original_reader_.PackInput(unit_id);
  const uint64_t first_unit_id = end == batch_ends_.begin() ? 0 : *std::prev(end);
  if (*end != loaded_end_) {
    const fs::path path = copy_directory_ / FormatSegmentName(*end, kBatchExtension);
    auto batch = Deserialize<InputBatch>(SharedBytes::Copy(AsBytes(ReadFile(path))));
    if (batch.checksum != batch.ComputeInputChecksum() || batch.inputs.size() != *end - first_unit_id)
      throw Error(ErrorCode::kCorruption, path.string() + " is damaged, or the file before it is missing");
    loaded_inputs_ = std::move(batch.inputs);
    loaded_end_ = *end;
  }
  const ByteView input = loaded_inputs_[unit_id - first_unit_id];
  return {input.begin(), input.end()};
}

Bytes MemberInputSource::PackInputWithRetries(uint64_t unit_id) {
  constexpr Duration kInputTimeout = 10min;
  const TimePoint deadline = GetMonotonicTime() + kInputTimeout;
  for (Duration delay = 100ms;; delay = std::min<Duration>(2 * delay, 5s)) {
    try {
      return PackInput(unit_id);
    } catch (const std::runtime_error& exception) {
      const auto* error = dynamic_cast<const Error*>(&exception);
      if ((error != nullptr && error->code() == ErrorCode::kCorruption) || GetMonotonicTime() > deadline)
        throw;
      LogMessage(exception.what());
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace metacomm
