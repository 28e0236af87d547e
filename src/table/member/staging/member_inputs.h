// The input of one unit: a row and, with --input, the member's own files from the master's host.
#pragma once

#include <functional>

#include "ensemble/protocol/member_input.h"
#include "table/input/text_template.h"
#include "table/member/staging/named_files.h"

namespace metacomm {

// Splits "SOURCE[:TARGET]". Without a TARGET, the result has an empty one.
MemberInputOption ParseMemberInputOption(const std::string& text);
// Returns `source` if it lies below the working directory, and otherwise its name.
std::filesystem::path GetDefaultTarget(const std::filesystem::path& source);

// An --input option, with the placeholders of its paths.
struct MemberInputTemplate {
  TextTemplate source;
  std::optional<TextTemplate> target;

  std::filesystem::path RenderTarget(uint64_t unit_id, std::span<const std::string_view> cells) const;
};
std::vector<MemberInputTemplate> ParseMemberInputTemplates(const MemberDefinition& definition);

class ScratchDirectory;

// These members follow the serialized MemberInput, up to the last one that is not empty.
struct LinkedMemberInput : MemberInput {
  InputLinks links;
  // For each of `files`, how many distinct modification times among them precede its own.
  std::vector<uint32_t> time_ranks;

  // The worker of a study sets these. They are not serialized.
  std::optional<uint64_t> row_index;  // What the member gets as its unit id.
  // By column. An argument that is only its placeholder becomes these arguments.
  std::map<size_t, std::vector<std::string>> argument_lists;
  std::function<void(ScratchDirectory& scratch)> add_upstream_files;  // Optional.
};

// Whether or not the member has files. The result of the second refers to `packed`.
Bytes SerializeMemberInput(const LinkedMemberInput& input);
LinkedMemberInput DeserializeMemberInput(ByteView packed);

// The result refers to `packed`.
LinkedMemberInput UnpackMemberInput(const MemberDefinition& definition, ByteView packed);

// For an input with files. A copy of them has other times, and is still the same input.
Bytes RemoveTimeRanks(ByteView packed);

// Multiplies the cells that are numbers with a decimal point or an exponent.
Bytes ScaleMemberInput(const MemberDefinition& definition, ByteView packed, double factor);
std::string ScalePackedRow(std::string_view packed_row, double factor);
std::string ScaleCell(std::string_view cell, double factor);

// Returns a nonzero number that differs for other rows or other files of --input. Only the first `row_count`
// rows count.
uint64_t ComputeInputVersion(const TableJob& job, std::optional<uint64_t> row_count = std::nullopt);

// Reads the members' files on the master's host.
class MemberInputReader {
 public:
  // `job` must outlive this object.
  explicit MemberInputReader(const TableJob& job);

  // Returns a checksum of the names and versions of the member's files. Throws kInvalidArgument if one is
  // missing or has an invalid target, or if they are too large.
  uint64_t ComputeStamp(uint64_t unit_id) const;
  std::vector<uint64_t> ComputeAllStamps() const;
  // Digests the files that more than a few rows name. Later rows do not change the result for earlier ones,
  // whose inputs must stay the same when rows are appended.
  std::map<std::string, RepeatedInput> FindRepeatedInputs() const;
  // Files that differ from their stamp in the job are withheld. Throws if they cannot be read.
  Bytes PackInput(uint64_t unit_id) const;

 private:
  FileSelection SelectSource(const MemberInputTemplate& input, uint64_t unit_id,
                             std::span<const std::string_view> cells) const;
  FileSelection SelectFiles(uint64_t unit_id) const;

  const TableJob& job_;
  std::vector<MemberInputTemplate> inputs_;
  std::set<std::string> template_targets_;
};

}  // namespace metacomm
