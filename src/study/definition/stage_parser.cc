#include "study/definition/stage_parser.h"

#include <fmt/format.h>

#include <algorithm>

#include "ensemble/protocol/resource_values.h"
#include "study/definition/name_resolver.h"
#include "table/input/text_template.h"
#include "table/member/input_options.h"
#include "table/member/pinning/pinned_files.h"
#include "table/member/staging/cell_files.h"
#include "table/member/staging/member_inputs.h"
#include "table/member/table_arguments.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

using Syntax = TextTemplate::Syntax;

constexpr const char* kOutputKeys[] = {"output_file", "output_array", "output_column"};

std::string GetKeyName(std::string option_name) {
  std::ranges::replace(option_name, '-', '_');
  return option_name;
}

// A text in which placeholders are replaced.
struct PlaceholderText {
  std::string key, text;
  Syntax syntax = Syntax::kBraces;
};

class StageParser {
 public:
  StageParser(const ConfigTable& keys, const std::vector<std::string>& stage_names,
              const StudyFileOptions& options, StudyDefinition& study)
      : keys_(keys), options_(options), study_(study), names_(study, stage_, stage_names) {}

  void ParseStage(const std::string& default_table_path) {
    stage_.name = keys_.GetString("name");
    arguments_.request.table_path = default_table_path;
    ReadTableOptions();
    AttributeTableErrors([&] {
      request_ = MakeTableRequest(arguments_);
      stage_.checkpoint = MakeCheckpointOptions(arguments_);
    });
    stage_.rounds_to_field = request_.format.rounds_to_field;
    ReadCommand();
    CollectTexts();
    FindFieldReferences();
    ReadRows();
    ReadJoins();
    CheckReferences();
    FindUsedColumns();
    ReadRules();
    ListFields();
    if (stage_.group_column) GroupRows();
    for (const StageReference& reference : stage_.references)
      stage_.job.definition.column_names.push_back(reference.name);
    AttributeTableErrors([&] {
      DescribeJobFiles(stage_.job);
      if (options_.check_job) options_.check_job(stage_.job);
    });
    study_.stages.push_back(std::move(stage_));
    keys_.AttributeErrors("join", [&] { IndexStage(study_, study_.stages.size() - 1); });
  }

 private:
  void ReadTableOptions() {
    for (const TableOption& option : ListTableOptions(arguments_)) {
      const std::string key = GetKeyName(option.name);
      if (!keys_.Contains(key)) continue;
      if (!option.required_name.empty() && !keys_.Contains(GetKeyName(option.required_name)))
        keys_.RejectKey(key, "it needs the key " + GetKeyName(option.required_name));
      const auto read_value = [&]<typename Value>(Value* value) {
        if constexpr (std::is_same_v<Value, bool>) {
          *value = keys_.GetBoolean(key, false);
        } else if constexpr (std::is_same_v<Value, std::vector<std::string>>) {
          *value = keys_.GetStrings(key);
        } else if constexpr (std::is_same_v<Value, std::string>) {
          *value =
              option.choices.empty() ? keys_.GetStringOrInteger(key) : keys_.GetChoice(key, option.choices);
          if (std::ranges::count(kResourceNames, key) > 0) resource_texts_.push_back({key, *value});
        } else {
          *value = keys_.GetInteger(key, 0, 1, INT32_MAX);
        }
      };
      std::visit(read_value, option.value);
    }
    if (arguments_.request.table_path.empty())
      keys_.RejectKey("table", "it is missing; give it in the stage, or at the top of the file");
  }

  void ReadCommand() {
    MemberDefinition& definition = request_.definition;
    definition.command = keys_.GetStrings("command");
    if (definition.command.empty() || definition.command[0].empty())
      keys_.RejectKey("command",
                      R"(expected the program and its arguments, such as ["./model", "{column}"])");
    const auto programs = keys_.GetTable("program", {options_.site_names.begin(), options_.site_names.end()});
    for (const std::string& site_name : options_.site_names) {
      if (!programs || !programs->Contains(site_name)) continue;
      definition.site_programs[site_name] = programs->GetStrings(site_name);
      if (definition.site_programs[site_name].empty()) programs->RejectKey(site_name, "expected a program");
    }
  }

  // Reports an error of the table run's code at the key that its message starts with.
  void AttributeTableErrors(const std::function<void()>& function) {
    try {
      function();
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kInvalidArgument) throw;
      std::string message = error.what();
      for (const TableOption& option : ListTableOptions(arguments_)) {
        const std::string prefix = "--" + option.name;
        if (message.starts_with(prefix + ' ') || message.starts_with(prefix + ':'))
          keys_.RejectKey(GetKeyName(option.name), message.substr(message.find(' ') + 1));
      }
      for (const PlaceholderText& text : texts_) {
        if (text.key.starts_with("output_") && message.starts_with("output "))
          keys_.RejectKey(text.key, message);
      }
      const auto is_template = [&](const std::string& text) { return message.starts_with(text + ':'); };
      keys_.RejectKey(std::ranges::any_of(request_.templates, is_template)       ? "template"
                      : message.starts_with(arguments_.request.table_path + ':') ? "table"
                      : message.find("duration") != std::string::npos            ? "timeout"
                                                                                 : "command",
                      message);
    }
  }

  void CollectTexts() {
    for (const std::string& argument : request_.definition.command) texts_.push_back({"command", argument});
    MemberDefinition definition = request_.definition;
    AttributeTableErrors([&] {
      ReadInputOptions(request_.templates, {}, definition);
      outputs_ = ParseOutputDeclarations(definition.outputs);
    });
    for (const InputFile& file : definition.templates)
      texts_.push_back({"template", std::string(AsText(file.contents)), Syntax::kFile});
    for (const OutputDeclaration& output : outputs_)
      texts_.push_back({kOutputKeys[static_cast<size_t>(output.kind)], output.file});
  }

  StageReference& AddReference(const std::string& key, const std::string& name) {
    const auto known = std::ranges::find(stage_.references, name, &StageReference::name);
    if (known != stage_.references.end()) return *known;
    reference_keys_.push_back(key);
    StageReference& reference = stage_.references.emplace_back(StageReference{.name = name});
    reference.is_optional = name.ends_with('?');
    reference.field = keys_.AttributeErrors(key, [&] {
      return names_.ResolveField(name.substr(0, name.size() - (reference.is_optional ? 1 : 0)));
    });
    return reference;
  }

  // Any other name with a period may be a column, which the table's reader checks.
  bool IsReferenceName(std::string_view name) const {
    const bool is_optional = name.ends_with('?');
    if (is_optional) name.remove_suffix(1);
    const auto is_name_byte = [](unsigned char byte) {
      return std::isalnum(byte) != 0 || byte == '_' || byte == '.';
    };
    return std::ranges::count(name, '.') == 1 && std::ranges::all_of(name, is_name_byte) &&
           (is_optional || names_.IsFieldName(name));
  }

  std::vector<std::string> ListReferenceNames(const PlaceholderText& text) const {
    std::vector<std::string> names = TextTemplate::ListNames(text.text, text.syntax);
    std::erase_if(names, [&](const std::string& name) { return !IsReferenceName(name); });
    return names;
  }

  // An `input` whose source is a field is no file of this host.
  void FindInputReferences() {
    for (const std::string& text : std::exchange(request_.member_inputs, {})) {
      const MemberInputOption input = ParseMemberInputOption(text);
      const std::vector<std::string> names = ListReferenceNames({"input", text});
      if (names.empty()) {
        request_.member_inputs.push_back(text);
        texts_.push_back({"input", text});
        continue;
      }
      StageReference& reference = AddReference("input", names[0]);
      if (names.size() > 1 || input.source != '{' + names[0] + '}' ||
          study_.GetField(*reference.field).is_scalar) {
        keys_.RejectKey("input", fmt::format("{}: expected {{STAGE.FIELD}}:TARGET with a file or an array",
                                             QuoteText(text)));
      }
      if (!input.target.empty())
        keys_.AttributeErrors("input",
                              [&] { return NormalizeScratchPath(input.target + "/*", "the target"); });
      reference.targets.push_back(input.target);
      request_.other_paths.push_back(input.target);
      texts_.push_back({"input", input.target});
    }
  }

  void RefuseElementNames(const PlaceholderText& text) const {
    for (const std::string& name : TextTemplate::ListNames(text.text, text.syntax)) {
      const size_t bracket = name.find('[');
      if (bracket == std::string::npos || !IsReferenceName(name.substr(0, bracket))) continue;
      keys_.RejectKey(text.key, fmt::format("{{{}}} cannot have an index; declare that number as another "
                                            "output, with shape=scalar",
                                            name));
    }
  }

  void FindFieldReferences() {
    for (const PlaceholderText& text : resource_texts_) RefuseElementNames(text);
    for (const PlaceholderText& text : texts_) {
      RefuseElementNames(text);
      for (const std::string& name : ListReferenceNames(text)) {
        if (text.key.starts_with("output_"))
          keys_.RejectKey(text.key, fmt::format("the path of an output cannot have the field {{{}}}", name));
        AddReference(text.key, name).is_argument = true;
      }
    }
    FindInputReferences();
    for (const PlaceholderText& text : resource_texts_) {
      for (const std::string& name : ListReferenceNames(text)) {
        if (!study_.GetField(*AddReference(text.key, name).field).is_scalar)
          keys_.RejectKey(text.key, fmt::format("{} is no scalar; declare it with shape=scalar", name));
      }
    }
    for (const StageReference& reference : stage_.references) request_.field_names.push_back(reference.name);
  }

  void ReadRows() {
    const StudyDefinition* earlier = options_.earlier_study;
    if (const std::optional<uint32_t> index =
            earlier != nullptr ? earlier->FindStage(stage_.name) : std::nullopt) {
      const StageDefinition& earlier_stage = earlier->stages[*index];
      request_.definition.command_files = earlier_stage.job.definition.command_files;
      if (!options_.recomputes) {
        request_.earlier_job = earlier_stage.job;
        request_.earlier_job->members = earlier_stage.rows;
      }
    }
    AttributeTableErrors([&] { stage_.job = ReadTableJob(request_); });
    stage_.job.definition.is_stage = true;
    for (const StageDefinition& other : study_.stages) stage_.job.members.ShareRows(other.rows);
    stage_.rows = stage_.job.members;
    if (stage_.row_count() > UINT32_MAX) keys_.RejectKey("table", "it has more than 4294967295 rows");
    if (keys_.Contains("group_by"))
      stage_.group_column =
          keys_.GetParsed("group_by", 0U, std::bind_front(ResolveKeyColumn, std::cref(stage_.rows)));
  }

  void ReadJoins() {
    for (const auto& [stage_name, column_name] : keys_.GetStringsByKey("join")) {
      keys_.AttributeErrors("join", [&] {
        ResolveKeyColumn(stage_.rows, column_name);
        stage_.join_columns[names_.ResolveStage(stage_name)] = column_name;
      });
    }
  }

  void CheckReferences() {
    for (size_t index = 0; index < stage_.references.size(); ++index) {
      StageReference& reference = stage_.references[index];
      const std::string& key = reference_keys_[index];
      if (std::ranges::count(stage_.rows.column_names(), reference.name) > 0)
        keys_.RejectKey(key, fmt::format("{{{}}} is both a column and a field; rename one", reference.name));
      keys_.AttributeErrors(key, [&] { names_.CheckJoin(*reference.field); });
      reference.is_per_row = names_.IsPerRow(reference.field, 0);
      if (reference.is_per_row && !reference.targets.empty()) RejectPerRowName("input", reference.name);
      KeepFile(*reference.field);
    }
  }

  // An array's file becomes another output of its stage.
  void KeepFile(FieldId id) {
    StageDefinition& upstream = study_.stages[id.stage_index];
    StageField& field = upstream.fields[id.field_index];
    if (field.is_scalar || !field.file_field_name.empty()) return;
    std::vector<OutputOption>& outputs = upstream.job.definition.outputs;
    field.file_field_name = std::string(kKeptFilePrefix) + field.name;
    const std::string path = ParseOutputDeclarations(outputs).at(id.field_index).file;
    constexpr const char* kStoreSettings[] = {"", ",store=site", ",store=temporary"};
    outputs.push_back({OutputKind::kFile, QuoteSettingValue(field.file_field_name + '=' + path) +
                                              kStoreSettings[static_cast<size_t>(field.store)]});
  }

  [[noreturn]] void RejectPerRowName(const std::string& key, const std::string& name) const {
    keys_.RejectKey(key, fmt::format("{{{}}} has a value for each row of a group, so it can only be a whole "
                                     "argument of the command",
                                     name));
  }

  // With group_by, the other columns become references.
  void FindUsedColumns() {
    const NameIndex columns(stage_.rows.column_names());
    std::set<uint32_t> used_columns;
    std::vector<StageReference> column_references;
    const auto check_text = [&](const PlaceholderText& text, bool determines_results) {
      for (const std::string& name : TextTemplate::ListNames(text.text, text.syntax)) {
        const std::optional<size_t> column = columns.FindName(name);
        const auto reference = std::ranges::find(stage_.references, name, &StageReference::name);
        const bool is_per_row = column ? names_.IsPerRow({}, *column)
                                       : reference != stage_.references.end() && reference->is_per_row;
        if (is_per_row && (text.key != "command" || text.text != '{' + name + '}'))
          RejectPerRowName(text.key, name);
        if (!column || !determines_results) continue;
        if (!is_per_row) {
          used_columns.insert(stage_.group_column ? 0 : *column);
        } else if (std::ranges::count(column_references, *column, &StageReference::column_index) == 0) {
          column_references.push_back({.name = columns.names()[*column],
                                       .column_index = static_cast<uint32_t>(*column),
                                       .is_per_row = true,
                                       .is_argument = true});
        }
      }
    };
    for (const PlaceholderText& text : texts_) check_text(text, true);
    for (const PlaceholderText& text : resource_texts_) check_text(text, false);
    stage_.used_columns.assign(used_columns.begin(), used_columns.end());
    std::ranges::sort(stage_.used_columns, {}, [&](uint32_t column) { return columns.names()[column]; });
    stage_.references.insert(stage_.references.begin(), column_references.begin(), column_references.end());
  }

  void ReadRules() {
    for (const std::string& text : keys_.GetStrings("where"))
      stage_.conditions.push_back(
          keys_.AttributeErrors("where", [&] { return names_.ResolveCondition(text); }));
    if (keys_.Contains("highest") && keys_.Contains("lowest"))
      keys_.RejectKey("lowest", "a stage has highest or lowest, not both");
    for (const char* key : {"highest", "lowest"}) {
      if (const std::optional<ConfigTable> selection = keys_.GetTable(key, {"count", "by", "group_by"}))
        ReadSelection(*selection, keys_.Contains("highest"));
    }
  }

  void ReadSelection(const ConfigTable& keys, bool is_highest) {
    StageSelection& selection = stage_.selection.emplace();
    selection.is_highest = is_highest;
    selection.count = keys.GetInteger("count", 0, 1, UINT32_MAX);
    if (selection.count == 0) keys.RejectKey("count", "it is missing");
    for (const std::string& name : keys.GetStrings("by")) {
      const StudyOperand& operand =
          selection.by.emplace_back(keys.AttributeErrors("by", [&] { return names_.ResolveOperand(name); }));
      if (!operand.field)
        keys.AttributeErrors("by", [&] { CheckNumericColumn(stage_.rows, operand.column_index); });
    }
    if (selection.by.empty()) keys.RejectKey("by", R"(expected columns or fields, such as ["runoff.peak"])");
    if (keys.Contains("group_by"))
      selection.group_column =
          keys.GetParsed("group_by", 0U, std::bind_front(ResolveKeyColumn, std::cref(stage_.rows)));
  }

  void ListFields() {
    for (const OutputDeclaration& output : outputs_) {
      const bool is_file = output.kind == OutputKind::kFile;
      if (output.name.starts_with(kKeptFilePrefix)) {
        keys_.RejectKey(kOutputKeys[static_cast<size_t>(output.kind)],
                        fmt::format("names that start with {} are reserved", kKeptFilePrefix));
      }
      stage_.fields.push_back({.name = output.name,
                               .kind = output.kind,
                               .is_scalar = !is_file && !output.has_variable_length && output.shape.empty(),
                               .store = static_cast<StageField::Store>(output.store),
                               .file_field_name = is_file ? output.name : ""});
    }
    if (stage_.job.definition.discards_standard_output) return;
    const std::string name(kStandardOutputField);
    stage_.fields.push_back({.name = name, .file_field_name = name});
  }

  // Replaces the job's rows by one for each group.
  void GroupRows() {
    TableJob& job = stage_.job;
    if (std::ranges::any_of(stage_.references, [](const auto& reference) { return !reference.field; })) {
      TableJob row_job{
          .working_directory = job.working_directory, .members = stage_.rows, .keeps_input_links = true};
      row_job.definition.column_names = stage_.rows.column_names();
      for (const StageReference& reference : stage_.references) {
        if (!reference.field) row_job.definition.command.push_back('{' + reference.name + '}');
      }
      ComputeCellFileChecksums(row_job);
      stage_.row_file_checksums = std::move(row_job.cell_content_checksums);
    }
    const uint32_t column = *stage_.group_column;
    const RowGroups groups(stage_.rows, column);
    job.definition.column_names = {stage_.rows.column_names()[column]};
    job.members = MemberTable(job.definition.column_names);
    if (stage_.rows.IsTextColumn(column)) job.members.DeclareTextColumn(0);
    for (uint64_t group = 0; group < groups.group_count(); ++group)
      job.members.AppendRow(std::array{stage_.rows.GetCell(groups.GetRows(group)[0], column)});
  }

  const ConfigTable& keys_;
  const StudyFileOptions& options_;
  StudyDefinition& study_;
  StageDefinition stage_;
  const NameResolver names_;
  TableArguments arguments_;
  TableRequest request_;
  std::vector<OutputDeclaration> outputs_;
  std::vector<PlaceholderText> texts_, resource_texts_;
  std::vector<std::string>
      reference_keys_;  // For each field among the references, the first key that has it.
};

}  // namespace

std::vector<std::string> ListStageKeys() {
  std::vector<std::string> keys = {"name",    "command", "program",  "where",
                                   "highest", "lowest",  "group_by", "join"};
  TableArguments arguments;
  for (const TableOption& option : ListTableOptions(arguments)) keys.push_back(GetKeyName(option.name));
  return keys;
}

void ParseStage(const ConfigTable& keys, const std::string& default_table_path,
                const std::vector<std::string>& stage_names, const StudyFileOptions& options,
                StudyDefinition& study) {
  StageParser(keys, stage_names, options, study).ParseStage(default_table_path);
}

}  // namespace metacomm
