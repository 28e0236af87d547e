#include "study/worker/stage_runner.h"

#include <fmt/format.h>

#include <algorithm>

#include "store/stored_field.h"
#include "study/worker/array_file_conversion.h"
#include "table/output/file_set.h"
#include "table/output/typed_array.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Of the kept file of an array: the members of the ScalarFormat of its numbers, each added to 'A'.
constexpr const char* kElementFormatAttribute = "element_format";
constexpr std::string_view kUpstreamDirectory = ".inputs";

// A reader may get the file without the array, which may be deleted by then.
TypePtr AnnotateKeptFiles(const TypePtr& type) {
  std::vector<Field> fields = type->fields();
  bool has_kept_file = false;
  for (Field& field : fields) {
    if (!field.name.starts_with(kKeptFilePrefix)) continue;
    const Type* element =
        std::ranges::find(fields, field.name.substr(kKeptFilePrefix.size()), &Field::name)->type.get();
    while (element->element()) element = element->element().get();
    const ScalarFormat format = element->format();
    field.attributes[kElementFormatAttribute] = {
        static_cast<char>('A' + static_cast<int>(format.encoding)), static_cast<char>('A' + format.size),
        static_cast<char>('A' + static_cast<int>(format.byte_order))};
    has_kept_file = true;
  }
  return has_kept_file ? Type::MakeRecord(std::move(fields)) : type;
}

ScalarFormat GetElementFormat(const Field& field) {
  const std::string& text = field.attributes.at(kElementFormatAttribute);
  return {static_cast<Encoding>(text.at(0) - 'A'), static_cast<uint8_t>(text.at(1) - 'A'),
          static_cast<ByteOrder>(text.at(2) - 'A')};
}

}  // namespace

StageRunner::StageRunner(StageDescription description, MemberRunner& runner)
    : description_(std::move(description)),
      runner_(runner),
      columns_(runner.definition().column_names),
      templates_(ParseCommandTemplate(runner.definition().command, columns_)) {
  for (const InputFile& file : runner.definition().templates)
    templates_.emplace_back(AsText(file.contents), TextTemplate::Syntax::kFile, file.target, columns_);
}

StageRunner::UpstreamFiles StageRunner::ReadUpstreamFiles(const StageDescription::Reference& reference,
                                                          const UpstreamValue& value,
                                                          BlobReader& blobs) const {
  const TypePtr type = ParseType(value.type_description);
  const FieldValue stored = ReadField(*type, value.packed_record, type->fields().at(0).name, blobs);
  const Field& field = stored.type->fields().at(0);
  const fs::path path = value.text;
  UpstreamFiles upstream{value.text == OutputDeclaration::kStandardOutputFile
                             ? std::string(kStandardOutputField)
                             : path.filename().string()};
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
  }
  if (!reference.array_output) return upstream;
  SharedBytes& contents = upstream.files[0].second;
  try {
    if (std::optional<Bytes> converted =
            ConvertArrayFile(ParseOutputDeclarations({*reference.array_output})[0], GetElementFormat(field),
                             AsText(contents), [&] { return runner_.FindCommandAbi(); }))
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

LinkedMemberInput StageRunner::ExpandInput(const StageInput& input, BlobReader& blobs) const {
  LinkedMemberInput member = DeserializeMemberInput(input.member_input);
  member.row_index = input.unit_index;
  std::vector<std::string_view> cells;
  SplitPackedRow(AsText(member.packed_row), cells);
  cells.resize(columns_.names().size());
  std::set<std::string> targets;
  for (const MemberInput::File& file : member.files) targets.insert(file.target);
  for (const InputFile& file : runner_.definition().templates) targets.insert(file.target);
  const auto add_files = [&](const UpstreamFiles& upstream, const fs::path& target) {
    for (const auto& [path, contents] : upstream.files) {
      member.files.push_back({path.empty() ? target : (target / path).lexically_normal(), false, contents});
      if (!member.time_ranks.empty()) member.time_ranks.push_back(0);
      if (!targets.insert(member.files.back().target).second)
        throw Error(ErrorCode::kInvalidArgument,
                    "two input files have the target " + member.files.back().target);
    }
  };

  std::vector<std::vector<std::string>> words(input.values.size());
  for (size_t index = 0; index < input.values.size(); ++index) {
    const StageReference& reference = description_.references.at(index).reference;
    for (const UpstreamValue& value : input.values[index]) {
      std::string& word = words[index].emplace_back(value.text);
      if (value.type_description.empty()) continue;
      const UpstreamFiles upstream = ReadUpstreamFiles(description_.references[index], value, blobs);
      for (const std::string& text : reference.targets) {
        const std::string target = TextTemplate(text, TextTemplate::Syntax::kBraces, "input", columns_)
                                       .Render(input.unit_index, cells);
        add_files(upstream, text.empty() ? upstream.name : NormalizeScratchPath(target, "input"));
      }
      if (!reference.is_argument) continue;
      // A question mark would be a wildcard in a shell script.
      const std::string directory_name =
          reference.is_optional ? reference.name.substr(0, reference.name.size() - 1) + ".optional"
                                : reference.name;
      word = fmt::format("{}/{}/{}{}{}", kUpstreamDirectory, directory_name, words[index].size() - 1,
                         upstream.name.empty() ? "" : "/", upstream.name);
      add_files(upstream, word);
    }
    const size_t column = cells.size() - description_.references.size() + index;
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

ExecutionOutcome StageRunner::RunMember(uint64_t unit_id, const StageInput& input, BlobReader& blobs,
                                        Bytes& output) {
  LinkedMemberInput member;
  try {
    member = ExpandInput(input, blobs);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kConversion) return {ExecutionOutcome::Kind::kRefusal, error.what()};
    if (dynamic_cast<const BlobUnavailable*>(&error) != nullptr) throw;
    if (error.code() != ErrorCode::kInvalidArgument)
      return {ExecutionOutcome::Kind::kHostFault, error.what()};
    return {ExecutionOutcome::Kind::kFailure, error.what()};
  }
  ExecutionOutcome outcome = runner_.RunMember(unit_id, member, output);
  if (outcome.result_type) outcome.result_type = AnnotateKeptFiles(outcome.result_type);
  if (outcome.observation) {
    for (ObservedFile& file : outcome.observation->files) file.path = QualifyStagedName(name(), file.path);
  }
  return outcome;
}

}  // namespace metacomm
