#include "study/summaries/summary_files.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/checksum.h"
#include "base/system/processor_count.h"
#include "base/text.h"
#include "export/output_file.h"
#include "study/definition/stored_study.h"
#include "study/planner/study_planner.h"
#include "study/summaries/study_summary.h"
#include "table/output/formats/shared_library.h"

namespace metacomm {
namespace {

// Each line has the name of a file in summaries/, a space, and the checksum of what it was computed from.
// That is empty while the file is replaced.
constexpr const char* kSummaryIndexFile = "/summaries.index";
// A further line may have this prefix and the stamp of a log for which no file or warning is due.
constexpr std::string_view kLogStampPrefix = "/log ";

// Changes with the study, and with each unit, outcome, discard and withdrawal.
std::string FormatLogStamp(const LogState& log) {
  ByteWriter writer;
  for (const uint64_t value :
       {log.run_id, log.takeover_count, log.gap_count, log.addition_position, log.discard_position})
    writer.WriteVarint(value);
  for (const RangeSet* units : {&log.saved_units, &log.failed_units, &log.withdrawn_units})
    units->Write(writer);
  WriteValue(writer, log.job.value().attributes);
  return fmt::format("{:016x}", ComputeChecksum(writer.bytes()));
}

class SummaryDirectory {
 public:
  explicit SummaryDirectory(const std::string& output_directory)
      : index_path_(output_directory + kSummaryIndexFile), path_(output_directory + "/summaries") {
    const std::string index = ReadFileIfExists(index_path_).value_or("");
    for (const std::string_view line : SplitText(index, '\n')) {
      if (line.starts_with(kLogStampPrefix)) log_stamp_ = line.substr(kLogStampPrefix.size());
      const size_t space = line.rfind(' ');
      if (space != std::string_view::npos && line.find('/') == std::string_view::npos)
        checksums_.emplace(line.substr(0, space), line.substr(space + 1));
    }
  }

  const std::string& path() const { return path_; }

  bool IsCurrent(const std::string& log_stamp) const {
    return log_stamp == log_stamp_ && std::ranges::all_of(checksums_, [&](const auto& entry) {
             return std::filesystem::exists(path_ + '/' + entry.first);
           });
  }

  // Any later change of a file removes the stamp.
  void SetLogStamp(const std::string& log_stamp) {
    if (!checksums_.empty()) WriteIndex(log_stamp);
  }

  // Removes the files that lack these checksums.
  void RemoveOutdatedFiles(const std::map<std::string, std::string>& checksums) {
    const auto remove_if_outdated = [&](const auto& entry) {
      const std::string path = path_ + '/' + entry.first;
      if (checksums.contains(entry.first) && checksums.at(entry.first) == entry.second)
        return !std::filesystem::exists(path);
      GetPosixFileSystem().RemoveFile(path);
      return true;
    };
    if (std::erase_if(checksums_, remove_if_outdated) > 0) WriteIndex();
  }

  bool HasFile(const std::string& name) const { return checksums_.contains(name); }

  void RefuseForeignFile(const std::string& name) const {
    const std::string path = path_ + '/' + name;
    if (HasFile(name) || !std::filesystem::exists(std::filesystem::symlink_status(path))) return;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the study has not written {}, and would replace it; move that file away", path));
  }

  void WriteFile(const std::string& name, const std::string& checksum,
                 const std::function<void(const std::string&)>& write_file) {
    RefuseForeignFile(name);
    FileSystem& file_system = GetPosixFileSystem();
    file_system.CreateDirectories(path_);
    checksums_[name].clear();
    WriteIndex();
    WriteFileAtomically(path_ + '/' + name, [&](const std::string& path) {
      write_file(path);
      file_system.OpenFile(path, OpenMode::kWrite)->Sync();
    });
    file_system.SyncDirectory(path_);
    checksums_[name] = checksum;
    WriteIndex();
  }

 private:
  void WriteIndex(const std::string& log_stamp = "") const {
    std::string text = log_stamp.empty() ? "" : fmt::format("{}{}\n", kLogStampPrefix, log_stamp);
    for (const auto& [name, checksum] : checksums_) text += fmt::format("{} {}\n", name, checksum);
    ReplaceFile(index_path_, text);
  }

  std::string index_path_, path_, log_stamp_;
  std::map<std::string, std::string> checksums_;
};

bool MayHaveSummaryFiles(const StudyDefinition& study, const std::string& output_directory) {
  return !study.summaries.empty() || std::filesystem::exists(output_directory + kSummaryIndexFile);
}

std::vector<std::string> WriteSnapshotSummaries(StudySnapshot& snapshot) {
  const std::string& output_directory = snapshot.output_directory();
  const std::vector<StudySummary>& summaries = snapshot.study().summaries;
  std::vector<StudySummaryReader> readers;
  std::map<std::string, std::string> checksums;
  std::vector<std::string> warnings;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const StudySummaryReader& reader = readers.emplace_back(snapshot, index);
    if (!reader.IsFinal()) continue;
    const std::string& name = summaries[index].name;
    if (reader.units().saved.empty()) {
      warnings.push_back(fmt::format("summary {} has no file, because none of its rows has a result", name));
      continue;
    }
    checksums[name + ".nc"] = fmt::format("{:016x}", reader.ComputeChecksum());
    if (const uint64_t omitted_count = reader.units().omitted.size(); omitted_count > 0) {
      warnings.push_back(
          fmt::format("summary {} leaves out {} failed or blocked rows, which may be the extreme ones; see "
                      "its omitted_row",
                      name, omitted_count));
    }
    if (const uint64_t incomplete_count = reader.units().incomplete.size(); incomplete_count > 0) {
      warnings.push_back(fmt::format(
          "summary {} has {} rows whose groups leave out failed or blocked rows, which may be the "
          "extreme ones; see its incomplete_row",
          name, incomplete_count));
    }
  }
  SummaryDirectory directory(output_directory);
  directory.RemoveOutdatedFiles(checksums);
  std::string refusal;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const std::string name = summaries[index].name + ".nc";
    if (!checksums.contains(name) || directory.HasFile(name)) continue;
    try {
      directory.WriteFile(name, checksums[name], [&](const std::string& path) {
        RunResults results(output_directory, snapshot.MakeStageView(summaries[index].field.stage_index));
        const SummarySet summary = readers[index].ComputeSummary(
            results, {.temporary_directory = directory.path(), .thread_count = GetProcessorCount()});
        WriteNetcdfSummaries(results, summary, {}, path);
      });
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kInvalidArgument) throw;
      if (refusal.empty()) refusal = fmt::format("summary {}: {}", summaries[index].name, error.what());
    }
  }
  if (!refusal.empty()) throw Error(ErrorCode::kInvalidArgument, refusal);
  if (warnings.empty()) directory.SetLogStamp(FormatLogStamp(snapshot.reader().state()));
  return warnings;
}

}  // namespace

void RequireNetcdfForSummaries() {
#ifndef METACOMM_LINKS_FORMAT_LIBRARIES
  try {
    FindNetcdfFunction("nc_create");
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the study's summaries are NetCDF files, and need libnetcdf: {}", error.what()));
  }
#endif
}

void RefuseForeignSummaries(const StudyDefinition& study, const std::string& output_directory) {
  const SummaryDirectory directory(output_directory);
  for (const StudySummary& summary : study.summaries) directory.RefuseForeignFile(summary.name + ".nc");
}

void RemoveStudySummaries(const std::string& output_directory) {
  SummaryDirectory(output_directory).RemoveOutdatedFiles({});
}

std::vector<std::string> WriteStudySummaries(const std::string& output_directory) {
  if (!HasStoredStudy(output_directory)) return {};
  if (const std::optional<StudyDefinition> study = LoadStudy(output_directory);
      !study || !MayHaveSummaryFiles(*study, output_directory))
    return {};
  const std::unique_ptr<ResultReader> reader = OpenResultReader(output_directory, UnitScope::kAll);
  if (!AreStudyAttributes(reader->state().job->attributes) ||
      SummaryDirectory(output_directory).IsCurrent(FormatLogStamp(reader->state())))
    return {};
  StudySnapshot snapshot(*reader, output_directory);
  return WriteSnapshotSummaries(snapshot);
}

void WriteStudySummaries(const std::string& output_directory, const StudyPlanner& planner,
                         uint64_t log_position) {
  if (!MayHaveSummaryFiles(planner.graph().study(), output_directory)) return;
  const std::unique_ptr<ResultReader> reader = OpenResultReader(output_directory, UnitScope::kAll);
  StudySnapshot snapshot = reader->state().discard_position < log_position
                               ? StudySnapshot(*reader, output_directory, planner)
                               : StudySnapshot(*reader, output_directory);
  WriteSnapshotSummaries(snapshot);
}

}  // namespace metacomm
