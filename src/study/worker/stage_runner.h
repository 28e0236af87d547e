// Runs the members of one stage: turns upstream values into cells and files, and passes those to the
// MemberRunner of a table run.
#pragma once

#include "store/blob_reference.h"
#include "study/worker/stage_description.h"
#include "study/worker/stage_input.h"
#include "table/member/member_runner.h"

namespace metacomm {

class StageRunner {
 public:
  // `runner` has the stage's member definition, and must outlive this object.
  StageRunner(StageDescription description, MemberRunner& runner);

  // `unit_id` is that of the job. On success, appends the packed result to `output`. Throws BlobUnavailable.
  ExecutionOutcome RunMember(uint64_t unit_id, const StageInput& input, BlobReader& blobs, Bytes& output);

  const std::string& name() const { return description_.name; }
  const MemberRunner& runner() const { return runner_; }

 private:
  // An upstream field's files. `name` is that of its file or directory, or empty for the matches of a glob.
  struct UpstreamFiles {
    std::string name;
    std::vector<std::pair<std::string, SharedBytes>>
        files;                                   // By path below the name; a single file has none.
    std::vector<std::string> empty_directories;  // Likewise.
    std::vector<uint32_t> time_ranks;            // One for each file, or none.
  };

  // Where the copies of an upstream field go.
  struct UpstreamCopies {
    const StageDescription::Reference* reference = nullptr;
    const UpstreamValue* value = nullptr;
    std::vector<std::string> targets;
  };

  // These throw kInvalidArgument, kConversion and BlobUnavailable.
  UpstreamFiles ReadUpstreamFiles(const StageDescription::Reference& reference, const UpstreamValue& value,
                                  BlobReader& blobs) const;
  // Returns the member's input, whose files are `copies`. They refer to `input`.
  LinkedMemberInput ExpandInput(const StageInput& input, BlobReader& blobs,
                                std::vector<UpstreamCopies>& copies) const;
  // It has only one field in memory at a time.
  void AddUpstreamFiles(const LinkedMemberInput& member, const std::vector<UpstreamCopies>& copies,
                        BlobReader& blobs, ScratchDirectory& scratch) const;

  void AddStageUses(const StageInput& input, std::vector<ObservedFile>& files) const;
  // Returns the absolute paths of the files and directories that the cells of the command may name.
  std::vector<std::string> ListRowPaths(const StageInput& input) const;

  // Returns the digits of a scalar for the column's fields of fixed width, as a table run has those of a
  // cell.
  std::string FitScalarToFields(const UpstreamValue& value, size_t column_index) const;

  const StageDescription description_;
  MemberRunner& runner_;
  const NameIndex columns_;
  std::vector<TextTemplate> templates_;  // All that may have a reference, other than lists of arguments.
  const std::filesystem::path working_directory_ = std::filesystem::current_path();
};

}  // namespace metacomm
