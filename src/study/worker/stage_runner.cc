#include "study/worker/stage_runner.h"

#include <fmt/format.h>

#include <algorithm>

#include "ensemble/master/generations/stage_file_index.h"
#include "store/stored_field.h"
#include "study/worker/array_file_conversion.h"
#include "table/input/number_text.h"
#include "table/member/staging/named_files.h"
#include "table/output/file_set.h"
#include "table/output/typed_array.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Of the kept file of an array: the members of the ScalarFormat of its numbers, each added to 'A'.
constexpr const char* kElementFormatAttribute = "element_format";
// Present if those are x87 values that a 32-bit program has padded.
constexpr const char* kNarrowPaddingAttribute = "narrow_padding";
constexpr std::string_view kUpstreamDirectory = ".inputs";

// A command of an unknown ABI has written only files that describe themselves.
bool HasNarrowPointers(const MemberRunner& runner) {
  try {
    return runner.FindCommandAbi().pointer_size == 4;
  } catch (const InvalidOutput&) {
    return false;
  }
}

// A reader may get the file without the array, which may be deleted by then.
TypePtr AnnotateKeptFiles(const TypePtr& type, const MemberRunner& runner) {
  std::vector<Field> fields = type->fields();
  bool has_kept_file = false;
  for (Field& field : fields) {
    if (!field.name.starts_with(kKeptFilePrefix) || field.name == MakeTimeRankField().name) continue;
    const Type* element =
        std::ranges::find(fields, field.name.substr(kKeptFilePrefix.size()), &Field::name)->type.get();
    while (element->element()) element = element->element().get();
    const ScalarFormat format = element->format();
    field.attributes[kElementFormatAttribute] = {
        static_cast<char>('A' + static_cast<int>(format.encoding)), static_cast<char>('A' + format.size),
        static_cast<char>('A' + static_cast<int>(format.byte_order))};
    if (format.encoding == Encoding::kX87 && HasNarrowPointers(runner))
      field.attributes[kNarrowPaddingAttribute] = "yes";
    has_kept_file = true;
  }
  return has_kept_file ? Type::MakeRecord(std::move(fields)) : type;
}

ScalarFormat GetElementFormat(const Field& field) {
  const std::string& text = field.attributes.at(kElementFormatAttribute);
  return {static_cast<Encoding>(text.at(0) - 'A'), static_cast<uint8_t>(text.at(1) - 'A'),
          static_cast<ByteOrder>(text.at(2) - 'A')};
}

FieldValue ReadUpstreamField(const std::string& name, const Type& type, const SharedBytes& packed,
                             BlobReader& blobs) {
  const Field& field = type.fields().at(0);
  try {
    return ReadField(type, packed, field.name, blobs);
  } catch (const BlobUnavailable& error) {
    const bool may_be_deleted =
        error.code() == ErrorCode::kNotFound && GetStorePolicy(field) == StorePolicy::kTemporary;
    throw BlobUnavailable(
        error.code(), error.reference,
        fmt::format("cannot read {{{}}}: {}{}", name, error.what(),
                    may_be_deleted ? ". It has store=temporary, so it is deleted once its readers "
                                     "are saved; store=site keeps it"
                                   : ""));
  }
}

std::string GetOutputName(const std::string& path) {
  return path == OutputDeclaration::kStandardOutputFile ? std::string(kStandardOutputField)
                                                        : fs::path(path).filename().string();
}

bool IsAtOrBelow(std::string_view path, std::string_view directory) {
  if (directory.ends_with('/')) directory.remove_suffix(1);
  return path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/');
}

// Whether the attempt has looked for its data in that directory. An interpreter lists its search path too,
// where only the code that it loads counts.
bool IsDataListing(const ObservedFile& listing, const std::vector<ObservedFile>& files) {
  using Kind = ObservedFile::Kind;
  if (listing.kind != Kind::kListing || !listing.path.starts_with('/') || listing.IsFullDigest())
    return false;
  bool has_data = listing.digest == 0;
  for (const ObservedFile& file : files) {
    if (!file.is_input() || !IsAtOrBelow(file.path, listing.path)) continue;
    if (file.kind == Kind::kModule) return false;
    has_data |= file.kind == Kind::kData && file.path != listing.path;
  }
  return has_data;
}

std::vector<BlobReference> ListUpstreamBlobs(const StageInput& input) {
  std::vector<BlobReference> references;
  for (const std::vector<UpstreamValue>& values : input.values) {
    for (const UpstreamValue& value : values) {
      if (value.type_description.empty()) continue;
      for (const StoredField& field :
           ListStoredFields(*ParseType(value.type_description), value.packed_record))
        references.push_back(field.reference);
    }
  }
  return references;
}

}  // namespace

StageRunner::StageRunner(StageDescription description, MemberRunner& runner)
    : description_(std::move(description)),
      runner_(runner),
      columns_(runner.definition().column_names),
      templates_(ParseCommandTemplate(runner.definition().command, columns_)) {
  for (const InputFile& file : runner.definition().templates) {
    const std::string_view text = AsText(file.contents);
    templates_.emplace_back(text, SelectFileSyntax(file.target, text, runner.definition().command),
                            file.target, columns_);
  }
}

StageRunner::UpstreamFiles StageRunner::ReadUpstreamFiles(const StageDescription::Reference& reference,
                                                          const UpstreamValue& value,
                                                          BlobReader& blobs) const {
  const TypePtr type = ParseType(value.type_description);
  const FieldValue stored = ReadUpstreamField(reference.reference.name, *type, value.packed_record, blobs);
  const Field& field = stored.type->fields().at(0);
  const fs::path path = value.text;
  UpstreamFiles upstream{GetOutputName(value.text)};
  if (field.type->kind() != Type::Kind::kRecord) {
    upstream.files = {{"", stored.bytes.Slice(stored.bytes.view().subspan(kArrayLengthSize))}};
  } else if (const auto files = UnpackFileSet(stored.bytes); !reference.is_file_list) {
    // The glob of an array has one match.
    upstream = {fs::path(files.at(0).first).filename(), {{"", stored.bytes.Slice(files[0].second)}}};
  } else {
    const bool is_directory = files.at(0).first.starts_with(value.text + '/');
    fs::path directory = path;
    while (!is_directory && !directory.empty() && !files[0].first.starts_with(directory.native() + '/'))
      directory = directory.parent_path();
    if (!is_directory) upstream.name.clear();
    for (const auto& [file_path, contents] : files)
      upstream.files.emplace_back(fs::path(file_path).lexically_relative(directory),
                                  stored.bytes.Slice(contents));
    for (const std::string_view directory_path : UnpackEmptyDirectories(stored.bytes))
      upstream.empty_directories.push_back(fs::path(directory_path).lexically_relative(directory));
    upstream.time_ranks = UnpackTimeRanks(type, value.packed_record)[field.name];
  }
  if (!reference.array_output) return upstream;
  SharedBytes& contents = upstream.files[0].second;
  try {
    if (std::optional<Bytes> converted =
            ConvertArrayFile(ParseOutputDeclarations({*reference.array_output})[0], GetElementFormat(field),
                             field.attributes.contains(kNarrowPaddingAttribute) ? 4 : 8, AsText(contents),
                             [&] { return runner_.FindCommandAbi(); }))
      contents = std::move(*converted);
  } catch (const InvalidOutput& problem) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the reader of {{{}}} {}", reference.reference.name, problem.what()));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kConversion) throw;
    throw Error(error.code(), fmt::format("{{{}}} cannot be converted to the ABI of the stage {}: {}",
                                          reference.reference.name, name(), error.what()));
  }
  return upstream;
}

std::string StageRunner::FitScalarToFields(const UpstreamValue& value, size_t column_index) const {
  std::string text = value.text;
  for (const TextTemplate& text_template : templates_) {
    for (const FixedField& field : text_template.ListFixedFields()) {
      if (field.column_index != column_index) continue;
      // Fortran would place the missing decimal point by its format.
      if (value.is_real && !field.is_real && !field.is_integer && ClassifyCell(text) == CellKind::kInteger)
        text += ".0";
      if (description_.rounds_to_field && !field.FormatCell(text))
        text = field.RoundCell(text).value_or(text);
    }
  }
  return text;
}

void StageRunner::AddUpstreamFiles(const LinkedMemberInput& member, const std::vector<UpstreamCopies>& copies,
                                   BlobReader& blobs, ScratchDirectory& scratch) const {
  std::set<std::string> own_targets = scratch.own_files();
  for (const MemberInput::File& file : member.files) own_targets.insert(file.target);
  for (const auto& [reference, value, targets] : copies) {
    const UpstreamFiles upstream = ReadUpstreamFiles(*reference, *value, blobs);
    for (size_t index = 0; index < upstream.files.size(); ++index) {
      const auto& [path, contents] = upstream.files[index];
      for (const fs::path target : targets) {
        const std::string file_target =
            NormalizeScratchPath((path.empty() ? target : target / path).native(), "input");
        if (!own_targets.insert(file_target).second)
          throw Error(ErrorCode::kInvalidArgument, "two input files have the target " + file_target);
        // Results have no permissions, and a stage may build the program of the next one. What `input` names
        // itself may be an output too, which the model updates in place.
        if (path.empty() || scratch.IsReserved((target / "").lexically_normal().parent_path())) {
          scratch.AddContents(file_target, contents, /*is_executable=*/true);
        } else {
          scratch.AddDirectoryEntry(file_target, contents, /*is_executable=*/true);
        }
        if (!upstream.time_ranks.empty()) scratch.RankOwnFile(file_target, upstream.time_ranks.at(index));
      }
    }
    for (const std::string& path : upstream.empty_directories) {
      for (const fs::path target : targets)
        scratch.AddDirectory(NormalizeScratchPath((target / path).native(), "input"));
    }
  }
  blobs.PrefetchBlobs({});
}

LinkedMemberInput StageRunner::ExpandInput(const StageInput& input, BlobReader& blobs,
                                           std::vector<UpstreamCopies>& copies) const {
  LinkedMemberInput member = DeserializeMemberInput(input.member_input);
  member.row_index = input.unit_index;
  std::vector<std::string_view> cells;
  SplitPackedRow(AsText(member.packed_row), cells);
  cells.resize(columns_.names().size());
  std::vector<std::vector<std::string>> words(input.values.size());
  for (size_t index = 0; index < input.values.size(); ++index) {
    const StageDescription::Reference& described = description_.references.at(index);
    const StageReference& reference = described.reference;
    const size_t column = cells.size() - description_.references.size() + index;
    for (const UpstreamValue& value : input.values[index]) {
      if (value.type_description.empty()) {
        words[index].push_back(FitScalarToFields(value, column));
        continue;
      }
      const bool may_be_glob = value.text.find_first_of("*?[") != std::string::npos;
      const std::string file_name =
          may_be_glob ? ReadUpstreamFiles(described, value, blobs).name : GetOutputName(value.text);
      std::vector<std::string>& targets = copies.emplace_back(UpstreamCopies{&described, &value}).targets;
      for (const std::string& text : reference.targets) {
        targets.push_back(text.empty() ? file_name
                                       : TextTemplate(text, TextTemplate::Syntax::kBraces, "input", columns_)
                                             .Render(input.unit_index, cells));
      }
      // A question mark would be a wildcard in a shell script.
      const std::string directory_name =
          reference.is_optional ? reference.name.substr(0, reference.name.size() - 1) + ".optional"
                                : reference.name;
      words[index].push_back(fmt::format("{}/{}/{}{}{}", kUpstreamDirectory, directory_name,
                                         words[index].size(), file_name.empty() ? "" : "/", file_name));
      if (reference.is_argument) targets.push_back(words[index].back());
    }
    if (reference.is_per_row) {
      member.argument_lists[column] = words[index];
    } else {
      cells[column] = words[index].at(0);
    }
  }
  for (const TextTemplate& text_template : templates_) {
    if (const std::optional<CellProblem> problem = text_template.CheckCells(cells)) {
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("{{{}}}: {}", columns_.names()[problem->column_index], problem->description));
    }
  }
  std::string row;
  for (const std::string_view cell : cells) row.append(cell).push_back('\0');
  member.packed_row = SharedBytes::Copy(AsBytes(row));
  return member;
}

// These are the words of ComputeCellFileChecksums.
std::vector<std::string> StageRunner::ListRowPaths(const StageInput& input) const {
  const LinkedMemberInput member = DeserializeMemberInput(input.member_input);
  std::vector<std::string_view> cells;
  SplitPackedRow(AsText(member.packed_row), cells);
  cells.resize(columns_.names().size());
  std::vector<std::string> words, paths;
  for (const TextTemplate& argument : std::span(templates_).first(runner_.definition().command.size())) {
    if (argument.has_placeholders()) words.push_back(argument.Render(input.unit_index, cells));
  }
  for (size_t index = 0; index < input.values.size(); ++index) {
    if (description_.references[index].reference.field) continue;
    for (const UpstreamValue& value : input.values[index]) words.push_back(value.text);
  }
  for (const std::string& word : words) {
    for (const std::string& candidate : ListPathCandidates(word)) {
      if (const fs::path path = fs::path(candidate).lexically_normal(); IsBelow(path))
        paths.push_back(working_directory_ / path);
    }
  }
  return paths;
}

void StageRunner::AddStageUses(const StageInput& input, std::vector<ObservedFile>& files) const {
  const bool has_data_file = std::ranges::count(files, ObservedFile::Kind::kData, &ObservedFile::kind) > 0;
  const std::vector<std::string> row_paths = has_data_file ? ListRowPaths(input) : std::vector<std::string>();
  std::vector<ObservedFile> uses;
  for (const ObservedFile& file : files) {
    if (!file.IsStageInput() && !IsDataListing(file, files)) continue;
    const auto has_file = [&](const std::string& path) { return IsAtOrBelow(file.path, path); };
    uses.push_back(file.MakeStageUse(input.stage_index));
    if (file.kind == ObservedFile::Kind::kData && std::ranges::any_of(row_paths, has_file))
      uses.back().stamp = StageFileIndex::kRowUseStamp;
  }
  std::ranges::move(uses, std::back_inserter(files));
}

ExecutionOutcome StageRunner::RunMember(uint64_t unit_id, const StageInput& input, BlobReader& blobs,
                                        Bytes& output) {
  ExecutionOutcome outcome;
  try {
    if (const auto references = ListUpstreamBlobs(input); references.size() > 1)
      blobs.PrefetchBlobs(references);
    std::vector<UpstreamCopies> copies;
    LinkedMemberInput member = ExpandInput(input, blobs, copies);
    // The runner would take these errors for faults of its host.
    std::exception_ptr input_error;
    member.add_upstream_files = [&](ScratchDirectory& scratch) {
      try {
        AddUpstreamFiles(member, copies, blobs, scratch);
      } catch (const Error& error) {
        if (error.code() == ErrorCode::kConversion || dynamic_cast<const BlobUnavailable*>(&error) != nullptr)
          input_error = std::current_exception();
        throw;
      }
    };
    outcome = runner_.RunMember(unit_id, member, output);
    if (input_error) std::rethrow_exception(input_error);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kConversion) return {ExecutionOutcome::Kind::kRefusal, error.what()};
    if (dynamic_cast<const BlobUnavailable*>(&error) != nullptr) throw;
    if (error.code() != ErrorCode::kInvalidArgument)
      return {ExecutionOutcome::Kind::kHostFault, error.what()};
    return {ExecutionOutcome::Kind::kFailure, error.what()};
  }
  if (outcome.result_type) outcome.result_type = AnnotateKeptFiles(outcome.result_type, runner_);
  if (outcome.observation) {
    for (ObservedFile& file : outcome.observation->files) file.path = QualifyStagedName(name(), file.path);
    AddStageUses(input, outcome.observation->files);
  }
  return outcome;
}

}  // namespace metacomm
