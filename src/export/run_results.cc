#include "export/run_results.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <regex>
#include <set>

#include "bindings/python/schema.h"
#include "datatype/field_attributes.h"
#include "datatype/scalar.h"
#include "ensemble/master/requested_steering.h"
#include "ensemble/master/result_type_selector.h"
#include "export/unit_blocks.h"
#include "export/variable_union.h"
#include "table/input/logged_table.h"
#include "table/output/output_collector.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// A float keeps a decimal point, so that its column is not taken for one of integers.
std::string FormatCell(const Type& type, ByteView value) {
  if (type.element()) return EncodeAsText(value.subspan(kArrayLengthSize));
  std::string text;
  AppendScalarText(type.format(), value.data(), text);
  return type.format().is_float() && text.find_first_of(".en") == std::string::npos ? text + ".0" : text;
}

MemberTable TabulateRows(const python::CallRows& rows, uint64_t row_count) {
  const std::vector<Field>& fields = rows.type()->fields();
  std::vector<size_t> columns;
  std::vector<std::string> names;
  for (size_t index = 0; index < fields.size(); ++index) {
    const Type& type = *fields[index].type;
    const bool is_number = type.kind() == Type::Kind::kScalar && type.component_count() == 1;
    if (!is_number && !(type.element() && type.element()->c_type() == CType::kChar)) continue;
    columns.push_back(index);
    names.push_back(fields[index].name);
  }
  MemberTable members(std::move(names));
  for (size_t index = 0; index < columns.size(); ++index) {
    if (fields[columns[index]].type->element()) members.DeclareTextColumn(index);
  }
  std::vector<std::string> texts(columns.size());
  std::vector<std::string_view> cells(columns.size());
  for (uint64_t row = 0; row < row_count; ++row) {
    for (size_t index = 0; index < columns.size(); ++index)
      cells[index] = texts[index] =
          FormatCell(*fields[columns[index]].type, rows.GetCell(row, columns[index]));
    members.AppendRow(cells);
  }
  return members;
}

// A Pool saves durations and arrays of times as integers. Only the adapters in the schema of their field
// (python/metacomm/_adapters.py) say what those count.
std::vector<std::string> ListTimeUnits(const Type& type) {
  if (type.element()) return ListTimeUnits(*type.element());
  std::vector<std::string> units;
  for (const Field& field : type.fields()) {
    const auto schema = field.attributes.find(python::kSchemaAttribute);
    if (schema == field.attributes.end()) {
      std::ranges::move(ListTimeUnits(*field.type), std::back_inserter(units));
      continue;
    }
    static const std::regex kTag(
        R"re(\["[Tt]imedelta"\]|timedelta64\[\w+\]|"time array","datetime64\[\w+\])re");
    for (std::sregex_iterator tag(schema->second.begin(), schema->second.end(), kTag), end; tag != end; ++tag)
      units.push_back(field.name + ' ' + tag->str());
  }
  std::ranges::sort(units);
  return units;
}

}  // namespace

std::unique_ptr<ResultReader> OpenResultReader(const std::string& output_directory, UnitScope scope) {
  try {
    auto reader = std::make_unique<ResultReader>(output_directory, scope);
    WarnOfPendingRetry(output_directory, reader->state());
    if (reader->state().job) return reader;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  throw Error(ErrorCode::kInvalidArgument,
              output_directory + " has no result log; expected the --output directory of an ensemble run");
}

void WarnOfPendingRetry(const std::string& output_directory, const LogState& state) {
  if (!ListPendingRetries(output_directory, state).empty()) {
    fmt::print(
        stderr,
        "metacomm: warning: {} still has the outcomes that `metacomm retry` discards when the job runs\n",
        output_directory);
  }
}

RunResults::RunResults(const std::string& output_directory, std::shared_ptr<const StageView> stage,
                       UnitScope scope)
    : output_directory_(output_directory),
      stage_(std::move(stage)),
      reader_(stage_ ? std::make_unique<ResultReader>(stage_->reader)
                     : OpenResultReader(output_directory, scope)) {
  const JobRecord& job = *state().job;
  if (!stage_ && scope != UnitScope::kAll && AreStudyAttributes(job.attributes)) {
    throw Error(
        ErrorCode::kInvalidArgument,
        output_directory + " has a study, which this command reads only with --stage and its table.bin");
  }
  if (FileDescriptor file(open(python::GetCallPath(output_directory, 0).c_str(), O_RDONLY | O_CLOEXEC)); file)
    call_file_ = std::make_shared<const FileDescriptor>(std::move(file));
  DefineLayouts({}, nullptr);
  if (stage_) {
    table_job_ = stage_->job;
  } else if (AreTableJobAttributes(job.attributes)) {
    if (std::optional<StoredTable> table = LoadLoggedTable(output_directory, job.attributes))
      table_job_ = std::move(table->job);
    if (!table_job_) {
      throw Error(
          ErrorCode::kNotFound,
          output_directory + "/table.bin is missing; repeat the `metacomm run` command to rewrite it");
    }
    CheckJobAttributes(*table_job_, job.attributes);
  }
  const std::string description_path = output_directory + "/job/job.json";
  if (access(description_path.c_str(), R_OK) == 0) {
    for (const SiteDescription& site : ParseJobDescription(ReadFile(description_path)).sites) {
      site_names_.push_back(site.name);
    }
  }
}

RunResults::RunResults(const RunResults& other)
    : output_directory_(other.output_directory_),
      stage_(other.stage_),
      reader_(std::make_unique<ResultReader>(other.logged_reader_)),
      table_job_(other.table_job_),
      site_names_(other.site_names_),
      call_file_(other.call_file_) {
  DefineLayouts({}, nullptr);
}

void RunResults::DefineLayouts(std::set<std::string> stored_names, std::shared_ptr<RunBlobReader> blobs,
                               SparseValue placeholder) {
  const JobRecord& job = *state().job;
  stored_fields_ = std::make_shared<StoredFieldSelection>(state(), std::move(stored_names), std::move(blobs),
                                                          std::move(placeholder));
  if (!stored_fields_->storing_types().empty())
    reader_->SetTransform(std::bind_front(&StoredFieldSelection::RestoreResult, stored_fields_));
  layouts_.clear();
  has_united_layouts_ = false;
  TypePtr job_type = stage_ ? MakeResultType(stage_->job.definition) : ParseType(job.result_type);
  if (job_type->id() == MakeUndeterminedType()->id() && !state().saved_units.empty())
    job_type =
        ParseType(state().types.at(logged_reader_.ReadDescription(state().saved_units.front()).type_id));
  job_type = stored_fields_->RestoreType(job_type);
  const bool is_table_run = stage_ || AreTableJobAttributes(job.attributes);
  const std::vector<std::string> job_time_units = ListTimeUnits(*job_type);
  for (const auto& [type_id, description] : state().types) {
    const TypePtr type = stored_fields_->RestoreType(ParseType(description));
    // A later revision of a program may declare other units.
    if (is_table_run || ((HaveSameStructure(type, job_type) || HaveSameSignature(*type, *job_type)) &&
                         ListTimeUnits(*type) == job_time_units))
      layouts_.emplace(type_id, type);
  }
  if (stage_) RemoveOtherStagesLayouts();
  is_self_describing_ = is_table_run || job.attributes == python::kJobAttributes;
  if (is_self_describing_) UniteLayouts();
  if (!is_self_describing_ || layouts_.empty()) layouts_.emplace(job_type->id(), job_type);
  job_layout_ = is_self_describing_ ? &layouts_.begin()->second : &layouts_.at(job_type->id());
}

std::map<std::string, StorePolicy> RunResults::ListStoredFields() const {
  std::map<std::string, StorePolicy> policies;
  for (const auto& [type_id, type] : stored_fields_->storing_types()) {
    for (const Field& field : type->fields()) {
      const StorePolicy policy = GetStorePolicy(field);
      if (policy != StorePolicy::kMaster && layouts_.contains(type_id) &&
          !field.name.starts_with(kKeptFilePrefix))
        policies[field.name] = policy;
    }
  }
  return policies;
}

void RunResults::IncludeStoredFields(const std::vector<std::string>& paths,
                                     const std::string& metacomm_path) {
  const std::map<std::string, StorePolicy> policies = ListStoredFields();
  std::set<std::string> names = stored_fields_->names();
  for (const std::string& path : paths) {
    if (const std::string name = path.substr(0, path.find_first_of(".[")); policies.contains(name))
      names.insert(name);
  }
  if (names == stored_fields_->names()) return;
  const std::shared_ptr<RunBlobReader> blobs = stored_fields_->blobs();
  DefineLayouts(std::move(names),
                blobs ? blobs : std::make_shared<RunBlobReader>(output_directory_, metacomm_path));
}

void RunResults::IncludeSiteFields() {
  std::vector<std::string> names;
  for (const auto& [name, policy] : ListStoredFields()) {
    if (policy == StorePolicy::kSite) names.push_back(name);
  }
  IncludeStoredFields(names);
}

void RunResults::RemoveOtherStagesLayouts() {
  const TypePtr declared_type = MakeResultType(stage_->job.definition);
  std::erase_if(layouts_, [&](const auto& entry) {
    const TypePtr logged_type = ParseType(state().types.at(entry.first));
    return std::ranges::any_of(declared_type->fields(), [&](const Field& field) {
      return std::ranges::count(logged_type->fields(), field.name, &Field::name) == 0;
    });
  });
  // Another stage may have fields of the same names. Only the results tell them apart.
  if (layouts_.size() > 1 || state().saved_units.empty()) RemoveUnusedLayouts(state().saved_units);
}

RangeSet RunResults::ListUnitsWithoutResult() const {
  RangeSet units = state().failed_units;
  if (stage_) units.Insert(stage_->skipped_units);
  if (stage_) units.Insert(stage_->blocked_units);
  return units;
}

UnitStatus RunResults::GetUnitStatus(uint64_t unit_id) const {
  if (state().failed_units.Contains(unit_id)) return UnitStatus::kFailed;
  if (!stage_) return UnitStatus::kSaved;
  if (stage_->provisional_units.Contains(unit_id)) return UnitStatus::kProvisional;
  if (stage_->skipped_units.Contains(unit_id)) return UnitStatus::kSkipped;
  return stage_->blocked_units.Contains(unit_id) ? UnitStatus::kBlocked : UnitStatus::kSaved;
}

std::vector<uint64_t> RunResults::RemoveUnusedLayouts(const RangeSet& saved_units) {
  std::set<uint64_t> type_ids;
  std::vector<uint64_t> ordered_ids;
  logged_reader_.ScanDescriptions(saved_units, [&](uint64_t, const StoredResult& result) {
    if (type_ids.insert(result.type_id).second && layouts_.contains(result.type_id))
      ordered_ids.push_back(result.type_id);
  });
  std::erase_if(layouts_, [&](const auto& entry) { return !type_ids.contains(entry.first); });
  return ordered_ids;
}

void RunResults::RestrictLayouts(const RangeSet& units) {
  const auto get_annotations = [](const ResultVariable& variable) {
    return std::tie(variable.units, variable.attributes);
  };
  const auto has_job_annotations = [&](const auto& entry) {
    return std::ranges::equal(entry.second.variables(), job_layout_->variables(), {}, get_annotations,
                              get_annotations);
  };
  const RangeSet saved_units = units.Intersect(state().saved_units);
  // The layouts of such a run also differ in shapes, types and missing values.
  const bool may_have_unused_layouts =
      is_self_describing_ && layouts_.size() > 1 && saved_units.size() < state().saved_units.size();
  if (saved_units.empty() || (!may_have_unused_layouts && std::ranges::all_of(layouts_, has_job_annotations)))
    return;
  job_layout_ = &GetLayout(logged_reader_.ReadDescription(saved_units.front()).type_id);
  RemoveUnusedLayouts(saved_units);
}

bool RunResults::HasFlattenedVariables() const {
  return std::ranges::any_of(job_layout_->variables(), [](const ResultVariable& variable) {
    return variable.attributes.contains(kOwnShapeAttribute) ||
           variable.attributes.contains(kOwnDimensionsAttribute);
  });
}

void RunResults::RestoreShapes() {
  if (!has_united_layouts_) return;
  std::vector<ResultVariable> variables = job_layout_->variables();
  std::vector<ResultLayout> own_layouts;
  own_layouts.reserve(layouts_.size());
  for (const auto& [type_id, layout] : layouts_) own_layouts.emplace_back(layout.type());
  for (const ResultVariable& united : UniteVariables(own_layouts)) {
    std::ranges::replace_if(
        variables,
        [&](const ResultVariable& variable) {
          return variable.name == united.name && variable.is_text == united.is_text;
        },
        united);
  }
  for (auto& [type_id, layout] : layouts_) layout = ResultLayout(ResultLayout(layout.type()), variables);
}

void RunResults::UniteLayouts() {
  const auto get_structure = [](const ResultVariable& variable) {
    return std::pair(variable.GetAttribute(kDimensionsAttribute),
                     variable.attributes.contains(kTimeTypeAttribute) && variable.units.empty());
  };
  const auto is_like_first = [&](const auto& entry) {
    const ResultLayout& first = layouts_.begin()->second;
    return HaveSameSignature(*entry.second.type(), *first.type()) &&
           std::ranges::equal(entry.second.variables(), first.variables(), {}, get_structure, get_structure);
  };
  if (std::ranges::all_of(layouts_, is_like_first)) return;
  has_united_layouts_ = true;
  // The type of a result that was discarded must not shape the export.
  const std::vector<uint64_t> ordered_ids = RemoveUnusedLayouts(state().saved_units);
  // The fields of a Python run have one meaning, although release 0.2.0 stored no units or dimension names.
  if (state().job->attributes == python::kJobAttributes && !layouts_.empty()) {
    TypePtr annotated_type = layouts_.begin()->second.type();
    for (const auto& [type_id, layout] : layouts_)
      annotated_type = InheritAnnotations(annotated_type, *layout.type());
    for (auto& [type_id, layout] : layouts_)
      layout = ResultLayout(InheritAnnotations(layout.type(), *annotated_type));
  }
  std::vector<ResultLayout> used_layouts;
  used_layouts.reserve(ordered_ids.size());
  for (const uint64_t type_id : ordered_ids) used_layouts.push_back(layouts_.at(type_id));
  const std::vector<ResultVariable> variables = UniteVariables(used_layouts);
  for (auto& [type_id, layout] : layouts_) layout = ResultLayout(layout, variables);
}

const python::CallRows* RunResults::GetCallRows() const {
  std::call_once(call_rows_flag_, [this] {
    const std::string path = python::GetCallPath(output_directory_, 0);
    const std::optional<python::StoredCall> call =
        call_file_ ? python::ParseCall(ReadFile(fmt::format("/proc/self/fd/{}", call_file_->get())), path)
                   : python::ReadCall(path);
    if (call && call->is_table && call->row_count >= unit_count()) call_rows_.emplace(*call);
  });
  return call_rows_ ? &*call_rows_ : nullptr;
}

const MemberTable* RunResults::GetMembers() const {
  if (table_job_) return &table_job_->members;
  std::call_once(call_members_flag_, [this] {
    if (const python::CallRows* rows = GetCallRows()) call_members_ = TabulateRows(*rows, unit_count());
  });
  return call_members_ && !call_members_->column_names().empty() ? &*call_members_ : nullptr;
}

void RunResults::CheckOutputPath(const std::string& output_path) const {
  if (!table_job_) return;
  const auto table_path = std::filesystem::path(table_job_->working_directory) / table_job_->table_path;
  if (std::error_code is_missing; std::filesystem::equivalent(table_path, output_path, is_missing))
    throw Error(ErrorCode::kInvalidArgument, "--output: " + output_path + " is the table of this run");
}

const TableJob& RunResults::RequireTableJob(std::string_view command) const {
  if (table_job_) return *table_job_;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} needs a run with --table, but {} has none", command, output_directory_));
}

const ResultLayout& RunResults::GetLayout(uint64_t type_id) const {
  if (const auto layout = layouts_.find(type_id); layout != layouts_.end()) return layout->second;
  throw Error(ErrorCode::kConversion,
              fmt::format("a result has the type {:016x}, whose fields differ from the job's result type {}",
                          type_id, DescribeType(*job_layout_->type())));
}

std::string RunResults::GetSiteName(SiteIndex site) const {
  return site < site_names_.size() ? site_names_[site] : std::to_string(site);
}

}  // namespace metacomm
