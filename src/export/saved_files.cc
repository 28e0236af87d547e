#include "export/saved_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "datatype/packed_value.h"
#include "table/output/file_set.h"
#include "table/output/output_collector.h"

namespace metacomm {

SavedFiles::SavedFiles(const TableJob& job, const std::vector<std::string>& field_names)
    : members_(job.members) {
  std::map<std::string, std::string> files;
  if (!job.definition.discards_standard_output) files.emplace(kStandardOutputField, kStandardOutputField);
  for (const OutputDeclaration& output : ParseOutputDeclarations(job.definition.outputs)) {
    const bool is_standard_output = output.file == OutputDeclaration::kStandardOutputFile;
    if (output.kind == OutputKind::kFile && !output.name.starts_with(kKeptFilePrefix))
      files[output.name] = is_standard_output ? output.name : output.file;
  }
  for (const std::string& name : field_names) {
    if (files.contains(name)) continue;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--fields: {} is neither stdout nor the name of an --output-file", name));
  }
  const NameIndex columns(members_.column_names());
  for (const auto& [name, file] : files) {
    if (field_names.empty() || std::ranges::count(field_names, name) > 0)
      path_templates_.try_emplace(name, file, TextTemplate::Syntax::kBraces, "output " + name, columns);
  }
}

void SavedFiles::VisitFiles(uint64_t unit_id, const TypePtr& type, ByteView result,
                            const Visitor& visit) const {
  std::vector<std::string_view> cells;
  SplitPackedRow(members_.GetPackedRow(unit_id), cells);
  for (const auto& [field_name, path_template] : path_templates_) {
    // It is stored, and was not asked for.
    if (std::ranges::count(type->fields(), field_name, &Field::name) == 0) continue;
    const PackedValue field = LocateField(type, result, field_name);
    if (field.type->kind() != Type::Kind::kRecord) {
      visit(NormalizeScratchPath(path_template.Render(unit_id, cells), field_name),
            field.bytes.subspan(kArrayLengthSize));
      continue;
    }
    for (const auto& [file, contents] : UnpackFileSet(field.bytes))
      visit(NormalizeScratchPath(file, field_name), contents);
  }
}

}  // namespace metacomm
