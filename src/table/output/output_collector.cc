#include "table/output/output_collector.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/files/file_system.h"
#include "base/quantity.h"
#include "datatype/precision.h"
#include "table/output/array_reader.h"
#include "table/output/mapped_file.h"
#include "table/output/producer_abi.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

Field MakeStandardOutputField() {
  return {std::string(kStandardOutputField), Type::MakeVariableArray(Type::MakeScalar(CType::kChar, Abi{}))};
}

Field MakeDigestField() {
  return {std::string(kExecutableDigestField),
          Type::MakeArray(Type::MakeScalar(CType::kChar, Abi{}), {kExecutableDigestSize})};
}

bool HasTimeRankField(const MemberDefinition& definition) {
  return definition.SavesDirectoryDetails() &&
         std::ranges::any_of(definition.outputs, [](const OutputOption& output) {
           return output.kind == OutputKind::kFile && !output.text.starts_with(kKeptFilePrefix);
         });
}

void CheckResultSize(uint64_t size) {
  if (size > kMaxResultSize)
    throw InvalidOutput(fmt::format("makes the outputs exceed the limit of {}", FormatSize(kMaxResultSize)));
}

void CheckFileSize(const OutputDeclaration& declaration, uint64_t size) {
  if (!declaration.has_variable_length && size != CountElements(declaration.shape))
    throw InvalidOutput(fmt::format("has {} bytes; expected {}", size, CountElements(declaration.shape)));
}

// The worker reuses `output`. After each fork of a reader, its next write to each page faults, so that pages
// should be huge. The margin is for the small fields that follow.
void ReserveOutputSpace(size_t size, Bytes& output) {
  constexpr size_t kHugePageSize = 2 << 20;
  if (size < kHugePageSize || output.size() + size <= output.capacity()) return;
  output.reserve(std::max(output.size() + size + kHugePageSize, 2 * output.capacity()));
  void* start = output.data();
  if (size_t capacity = output.capacity();
      std::align(kHugePageSize, kHugePageSize, start, capacity) != nullptr)
    madvise(start, capacity / kHugePageSize * kHugePageSize, MADV_HUGEPAGE);
}

// A mapping saves a copy, but reading it raises SIGBUS if the file shrinks. Only the member's processes,
// which have ended, have used a file of the scratch directory that has no other name.
SharedBytes LoadOutputFile(const fs::path& scratch_path, const std::string& target, uint64_t size) {
  constexpr uint64_t kMinMappedSize = 1 << 20;
  const fs::path path = scratch_path / target;
  if (size >= kMinMappedSize && fs::hard_link_count(path) == 1 &&
      fs::canonical(path) == fs::canonical(scratch_path) / target)
    return MapFile(path);
  const auto contents = std::make_shared<const std::string>(ReadFile(path));
  return {contents, AsBytes(*contents)};
}

Field PackArray(std::string name, const TypedArray& array, Bytes& output) {
  if (array.has_variable_length) PackVariableArray(array.shape[0], {}, output);
  const ByteView elements = array.elements;
  ReserveOutputSpace(elements.size(), output);
  output.insert(output.end(), elements.begin(), elements.end());
  Field field{std::move(name), array.MakeType(), array.units, 0, array.missing_value, array.attributes};
  if (!array.dimension_names.empty())
    field.attributes[kDimensionsAttribute] = fmt::format("{}", fmt::join(array.dimension_names, "/"));
  return field;
}

}  // namespace

TypePtr MakeResultType(const MemberDefinition& definition) {
  std::vector<Field> fields;
  if (!definition.discards_standard_output) fields.push_back(MakeStandardOutputField());
  for (const OutputDeclaration& output : ParseOutputDeclarations(definition.outputs))
    fields.push_back(output.MakeField());
  if (HasTimeRankField(definition)) fields.push_back(MakeTimeRankField());
  fields.push_back(MakeDigestField());
  return Type::MakeRecord(std::move(fields));
}

OutputCollector::OutputCollector(const MemberDefinition& definition, const std::string& site_name)
    : declarations_(ParseOutputDeclarations(definition.outputs)),
      requires_finite_values_(definition.requires_finite_values),
      saves_standard_output_(!definition.discards_standard_output),
      has_check_(!definition.check_command.empty()),
      saves_directory_details_(definition.SavesDirectoryDetails()),
      saves_time_ranks_(HasTimeRankField(definition)) {
  if (const auto abi = definition.output_abis.find(site_name); abi != definition.output_abis.end())
    producer_abi_ = ParseAbi(abi->second);
  for (OutputDeclaration& output : declarations_) {
    output.counts_empty_footer_lines = definition.counts_empty_footer_lines;
    output.reader_version = definition.reader_version;
  }
  const NameIndex columns(definition.column_names);
  for (const OutputDeclaration& output : declarations_)
    path_templates_.emplace_back(output.file, TextTemplate::Syntax::kBraces, "output " + output.name,
                                 columns);
}

bool OutputCollector::NeedsStandardOutput() const {
  return saves_standard_output_ || has_check_ ||
         std::ranges::count(declarations_, OutputDeclaration::kStandardOutputFile, &OutputDeclaration::file) >
             0;
}

std::string OutputCollector::RenderPath(size_t index, uint64_t unit_id,
                                        std::span<const std::string_view> cells) const {
  return NormalizeScratchPath(path_templates_[index].Render(unit_id, cells),
                              "output " + declarations_[index].name);
}

std::vector<std::string> OutputCollector::ListPaths(uint64_t unit_id,
                                                    std::span<const std::string_view> cells) const {
  std::vector<std::string> paths;
  for (size_t index = 0; index < declarations_.size(); ++index) {
    if (declarations_[index].file == OutputDeclaration::kStandardOutputFile) continue;
    paths.push_back(RenderPath(index, unit_id, cells));
  }
  return paths;
}

std::vector<std::pair<std::string, const OutputDeclaration*>> OutputCollector::ListValuePaths(
    uint64_t unit_id, std::span<const std::string_view> cells) const {
  std::vector<std::pair<std::string, const OutputDeclaration*>> paths;
  for (size_t index = 0; index < declarations_.size(); ++index) {
    const OutputDeclaration& declaration = declarations_[index];
    if (declaration.file == OutputDeclaration::kStandardOutputFile) continue;
    paths.emplace_back(RenderPath(index, unit_id, cells), &declaration);
  }
  return paths;
}

void OutputCollector::CollectOutput(const OutputDeclaration& declaration, const std::string& path,
                                    const FinishedAttempt& attempt, std::vector<Field>& fields,
                                    TimeRanks& time_ranks, Bytes& output) {
  SharedBytes file_contents;
  CompanionFiles companions;
  std::string_view contents = attempt.standard_output;
  if (declaration.file != OutputDeclaration::kStandardOutputFile) {
    std::vector<std::string> paths = ListMatchingFiles(attempt.scratch_path, path);
    // Brackets from a cell, as in the label "a[1]", are part of the name.
    if (declaration.file.find('[') == std::string::npos && path.find_first_of("*?") == std::string::npos &&
        !paths.empty() && !fs::exists(attempt.scratch_path / path))
      paths.clear();
    std::erase_if(paths, [&](const std::string& file) { return attempt.unchanged_inputs.contains(file); });
    if (paths.empty())
      throw InvalidOutput(fs::is_directory(attempt.scratch_path / path) ? "is a directory without files"
                                                                        : "is missing");
    uint64_t size = 0;
    for (const std::string& file : paths) size += fs::file_size(attempt.scratch_path / file);
    CheckResultSize(size + output.size());
    if (declaration.kind == OutputKind::kFile && paths[0] != path) {
      CheckFileSize(declaration, size);
      fields.push_back({declaration.name, MakeFileSetType()});
      if (!saves_directory_details_) return PackFileSet(attempt.scratch_path, paths, {}, output);
      time_ranks[declaration.name] = RankModificationTimes(attempt.scratch_path, paths);
      return PackFileSet(attempt.scratch_path, paths, ListEmptyDirectories(attempt.scratch_path, path),
                         output);
    }
    if (paths.size() > 1) throw InvalidOutput(fmt::format("matches {} files; expected one", paths.size()));
    companions.output_path = attempt.scratch_path / paths[0];
    file_contents = LoadOutputFile(attempt.scratch_path, paths[0], size);
    contents = AsText(file_contents);
  }
  if (declaration.kind == OutputKind::kFile) {
    CheckFileSize(declaration, contents.size());
    fields.push_back(declaration.MakeField());
    ReserveOutputSpace(kArrayLengthSize + contents.size(), output);
    return PackVariableArray(contents.size(), AsBytes(contents), output);
  }
  const auto get_producer_abi = [&] {
    if (!producer_abi_)
      producer_abi_ = FindProducerAbi(attempt.scratch_path, attempt.executable, attempt.arguments);
    return *producer_abi_;
  };
  const TypedArray array = ReadOutputArray(declaration, contents, get_producer_abi, companions);
  if (requires_finite_values_) CheckFiniteValues(declaration, array);
  fields.emplace_back(PackArray(declaration.name, array, output)).precision = declaration.precision;
  for (const TypedArray& coordinate : array.coordinates) {
    fields.emplace_back(PackArray(declaration.name + '.' + coordinate.name, coordinate, output))
        .attributes[kCoordinateOfAttribute] = declaration.name;
  }
}

ExecutionOutcome OutputCollector::CollectOutputs(const FinishedAttempt& attempt, Bytes& output) {
  const size_t initial_size = output.size();
  std::vector<Field> fields;
  TimeRanks time_ranks;
  std::string subject = "the standard output";
  try {
    if (saves_standard_output_) {
      CheckResultSize(attempt.standard_output.size());
      fields.push_back(MakeStandardOutputField());
      PackVariableArray(attempt.standard_output.size(), AsBytes(attempt.standard_output), output);
    }
    for (size_t index = 0; index < declarations_.size(); ++index) {
      const std::string path = RenderPath(index, attempt.unit_id, attempt.cells);
      subject = declarations_[index].file == OutputDeclaration::kStandardOutputFile
                    ? "the standard output"
                    : "output " + EscapeUnprintable(path);
      const size_t field_index = fields.size();
      CollectOutput(declarations_[index], path, attempt, fields, time_ranks, output);
      SetStorePolicy(fields[field_index], declarations_[index].store);
    }
    if (saves_time_ranks_) {
      fields.push_back(MakeTimeRankField());
      PackTimeRanks(time_ranks, output);
    }
    fields.push_back(MakeDigestField());
    output.insert(output.end(), attempt.executable_digest.begin(), attempt.executable_digest.end());
    CheckResultSize(output.size() - initial_size);
  } catch (const InvalidOutput& problem) {
    return {ExecutionOutcome::Kind::kFailure, subject + ' ' + problem.what()};
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kInvalidArgument) {
      conflict_ = subject + ' ' + error.what();
      return {ExecutionOutcome::Kind::kRefusal, *conflict_};
    }
    if (error.code() != ErrorCode::kNotFound) throw;
    return {ExecutionOutcome::Kind::kRefusal, fmt::format("cannot read {}: {}", subject, error.what())};
  }
  const TypePtr type = Type::MakeRecord(std::move(fields));
  RoundToPrecision(*type, std::span(output).subspan(initial_size));
  return {.result_type = type};
}

}  // namespace metacomm
