#include "export/netcdf/netcdf_export.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "export/netcdf/grid_mapping.h"
#include "export/netcdf/netcdf_file.h"
#include "export/netcdf/netcdf_parameters.h"
#include "export/selection.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kChunkElementCount = 1 << 18;
constexpr size_t kMinChunkLength = 16;

using Rows = VariablePlan::Rows;

class NetcdfExporter {
 public:
  NetcdfExporter(RunResults& results, const ExportContents& contents, const NetcdfOptions& options,
                 DatasetWriter& file, NameAllocator& names, bool is_file = true)
      : results_(results),
        contents_(contents),
        options_(options),
        file_(file),
        names_(names),
        is_file_(is_file) {}

  void DefineDataset() {
    WriteGlobalAttributes();
    realization_dimension_ = file_.DefineDimension("realization", contents_.units.size());
    const bool has_failures = !contents_.units.Intersect(results_.state().failed_units).empty();
    for (NetcdfVariable& variable : DescribeOutcomeVariables(has_failures))
      DefineVariable(std::move(variable), {});
    constexpr int8_t kStatusValues[] = {0, 1, 2, 3, 4};
    const auto status_names =
        std::span(kUnitStatusNames).first(results_.stage() ? kUnitStatusNames.size() : 2);
    file_.SetText(variables_[1].id, "flag_meanings", fmt::to_string(fmt::join(status_names, " ")));
    file_.SetAttribute(variables_[1].id, "flag_values", NC_BYTE, status_names.size(), kStatusValues);
    // Dimensions and coordinates come first, so that they keep their names.
    const std::vector<VariablePlan> plans = PlanResultVariables();
    if (const MemberTable* members = results_.GetMembers()) DefineParameters(*members);
    for (const VariablePlan& plan : plans) DefineResultVariables(plan);
    for (NetcdfVariable& variable : DescribeCostVariables()) DefineVariable(std::move(variable), {});
    // Last, so that a column or field keeps the name "crs".
    DefineGridMappings(plans);
    WriteConstants();
  }

  void WriteUnits() {
    ProcessUnitBlocks(
        results_, contents_.units,
        [this](const UnitBlock& block) {
          return [this, pieces = BuildPieces(block)] {
            for (size_t index = 0; index < pieces.size(); ++index)
              WritePiece(variables_[index], pieces[index]);
          };
        },
        SelectParts(false));
    for (const DefinedVariable& variable : variables_) DeclareMissingValue(variable);
  }

  std::vector<DeferredVariable> DeferUnits() {
    std::vector<DeferredVariable> deferred;
    for (DefinedVariable& variable : variables_) {
      if (variable.rows == Rows::kConstant) continue;
      variable.has_fill_values = HasUnitsWithoutResult() || variable.description.is_ragged;
      const bool is_masked = DeclareMissingValue(variable);
      deferred.push_back({variable.id, std::move(variable.description), is_masked});
    }
    return deferred;
  }

  std::vector<VariablePlan> DefineSharedCoordinates() {
    WriteGlobalAttributes();
    DimensionPlanner planner(results_, contents_, options_.ragged_storage, file_, names_);
    const TimeAxis time_axis = PlanTimeAxis(planner);
    std::vector<VariablePlan> field_plans;
    for (const size_t index : contents_.variable_indices) {
      const std::vector<VariablePlan> plans = planner.PlanVariable(index, time_axis.FindDimension(index));
      VariablePlan& field_plan = field_plans.emplace_back(plans.front());
      std::vector<std::string_view> coordinate_names = SplitText(plans.front().coordinate_names, ' ');
      for (const VariablePlan& plan : std::span(plans).subspan(1)) {
        if (plan.rows == Rows::kConstant) {
          DefineResultVariables(plan);
        } else {
          std::erase(coordinate_names, plan.name);
        }
      }
      field_plan.coordinate_names = fmt::to_string(fmt::join(coordinate_names, " "));
    }
    WriteConstants();
    return field_plans;
  }

 private:
  struct DefinedVariable {
    NetcdfVariable description;
    Rows rows = Rows::kPerUnit;
    int id = 0;
    uint64_t padded_length = 0;   // Of the ragged dimension of a result variable.
    uint64_t written_length = 0;  // Of the first dimension.
    bool has_fill_values = false;
    bool is_maskable = true;
  };

  // That of --time-series.
  struct TimeAxis {
    std::set<size_t> variable_indices;
    uint64_t length = 0;
    int dimension_id = 0;

    std::optional<int> FindDimension(size_t variable_index) const {
      return variable_indices.contains(variable_index) ? std::optional(dimension_id) : std::nullopt;
    }
  };

  // A slab and the lengths of its dimensions.
  struct Piece {
    Slab slab;
    std::vector<size_t> shape;
  };

  bool HasUnitsWithoutResult() const {
    return !contents_.units.Subtract(results_.state().saved_units).empty();
  }

  void WriteGlobalAttributes() {
    const auto set_attribute = [&](const char* name, const std::string& text) {
      file_.SetText(NC_GLOBAL, name, EscapeUnprintable(text));
    };
    const auto set_count = [&](const char* name, uint64_t count) {
      file_.SetAttribute(NC_GLOBAL, name, NC_UINT64, 1, &count);
    };
    const LogState& state = results_.state();
    set_attribute("Conventions", "CF-1.9");
    set_attribute("title", "Ensemble results");
    set_attribute("source", "metacomm " METACOMM_VERSION);
    set_attribute("history", fmt::format("{:%FT%TZ} metacomm export", fmt::gmtime(std::time(nullptr))));
    set_attribute("job_id", fmt::format("{:016x}", state.run_id));
    set_count("unit_count", results_.unit_count());
    set_count("saved_count", state.saved_units.size());
    set_count("failed_count", state.failed_units.size());
    if (results_.stage()) set_attribute("stage", results_.stage()->name);
    if (const TableJob* job = results_.table_job()) {
      set_attribute("table_path", job->table_path);
      set_attribute("table_sha256", job->table_sha256);
      set_attribute("run_definition", state.job->attributes);
    }
  }

  // Returns the indices of the exported variables that are time series.
  std::set<size_t> ListTimeSeries() const {
    if (options_.time_series.empty()) return {};
    std::set<size_t> indices;
    std::optional<uint64_t> length;
    for (const size_t index : SelectVariables(results_, options_.time_series)) {
      const ResultVariable& variable = results_.job_layout().variables()[index];
      if (!variable.is_ragged && variable.shape.empty()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--time-series: field " + variable.name + " is not an array");
      }
      const auto is_flattened = [index](const auto& entry) {
        return entry.second.variables()[index].attributes.contains(kOwnShapeAttribute);
      };
      if (std::ranges::any_of(results_.layouts(), is_flattened)) {
        throw Error(ErrorCode::kInvalidArgument, "--time-series: the members differ in the shape of " +
                                                     variable.name + "; select members that agree");
      }
      const uint64_t variable_length = variable.is_ragged ? NC_UNLIMITED : variable.shape[0];
      if (length.value_or(variable_length) != variable_length) {
        throw Error(ErrorCode::kInvalidArgument, "--time-series: the length of " + variable.name +
                                                     " differs from that of the other series");
      }
      length = variable_length;
      if (std::ranges::count(contents_.variable_indices, index) > 0) indices.insert(index);
    }
    return indices;
  }

  TimeAxis PlanTimeAxis(const DimensionPlanner& planner) {
    TimeAxis axis{ListTimeSeries()};
    for (const size_t index : axis.variable_indices)
      axis.length = std::max(axis.length, planner.GetFirstLength(index));
    if (!axis.variable_indices.empty()) axis.dimension_id = DefineTimeAxis(axis.length);
    return axis;
  }

  int DefineTimeAxis(uint64_t length) {
    const int dimension_id = file_.DefineDimension(names_.AllocateName("time", ""), length);
    const int id = file_.DefineVariable("time", NC_DOUBLE, {dimension_id}, {});
    file_.SetText(id, "standard_name", "time");
    file_.SetText(id, "units", "seconds since " + options_.time_start);
    file_.SetText(id, "calendar", "proleptic_gregorian");
    file_.SetText(id, "axis", "T");
    std::vector<double> seconds(length);
    for (size_t index = 0; index < seconds.size(); ++index)
      seconds[index] = index * ToSeconds(options_.time_step);
    if (!seconds.empty()) file_.WriteValues(id, {0}, {seconds.size()}, seconds.data());
    return dimension_id;
  }

  std::vector<VariablePlan> PlanResultVariables() {
    ExportContents contents = contents_;
    if (const auto index = FindExecutableDigestVariable(results_))
      contents.variable_indices.push_back(*index);
    DimensionPlanner planner(results_, contents, options_.ragged_storage, file_, names_);
    const TimeAxis time_axis = PlanTimeAxis(planner);
    std::vector<VariablePlan> plans;
    for (const size_t index : contents.variable_indices) {
      const size_t first_index = plans.size();
      std::ranges::move(planner.PlanVariable(index, time_axis.FindDimension(index)),
                        std::back_inserter(plans));
      if (time_axis.FindDimension(index)) plans[first_index].survey.maximum_length = time_axis.length;
    }
    return plans;
  }

  // A chunk takes its whole size once any element of it is written. So it has about the mean length, and has
  // few rows if some are much longer.
  std::vector<size_t> ChooseChunkShape(const NetcdfVariable& variable, const VariableSurvey& survey) const {
    const uint64_t unit_count = std::max<uint64_t>(contents_.units.size(), 1);
    const uint64_t saved_count =
        std::max<uint64_t>(contents_.units.Intersect(results_.state().saved_units).size(), 1);
    const uint64_t length = std::clamp<uint64_t>(
        survey.maximum_length, 1, std::max(2 * survey.total_length / saved_count, uint64_t{kMinChunkLength}));
    std::vector<size_t> shape = {1, length};
    for (const uint64_t dimension_length : variable.shape)
      shape.push_back(std::max<uint64_t>(dimension_length, 1));
    const size_t element_count =
        std::accumulate(shape.begin() + 2, shape.end(), size_t{1}, std::multiplies());
    shape[1] = std::clamp<size_t>(kChunkElementCount / element_count, 1, shape[1]);
    shape[0] = std::clamp<size_t>(kChunkElementCount / element_count / shape[1], 1, unit_count);
    if (length < survey.maximum_length)
      shape[0] = std::min<size_t>(shape[0], std::max<size_t>(4, 1024 / element_count / shape[1]));
    return shape;
  }

  // The last dimension of an NC_CHAR variable grows with its strings, and is not in `plan`.
  int DefineVariable(NetcdfVariable variable, const VariablePlan& plan) {
    const std::string name = plan.name.empty()
                                 ? names_.AllocateName(MakeCfName(variable.name), variable.collision_prefix)
                                 : plan.name;
    std::vector<int> dimension_ids = plan.dimension_ids;
    std::vector<size_t> chunk_shape;
    if (plan.rows == Rows::kPerUnit) dimension_ids.insert(dimension_ids.begin(), realization_dimension_);
    if (variable.type == NC_CHAR) {
      dimension_ids.push_back(
          file_.DefineDimension(names_.AllocateName(name + "_index", "dimension_"), NC_UNLIMITED));
      chunk_shape = ChooseChunkShape(variable, {.maximum_length = kMinChunkLength});
    } else if (variable.is_ragged && plan.rows == Rows::kPerUnit) {
      chunk_shape = ChooseChunkShape(variable, plan.survey);
    }
    const int id = file_.DefineVariable(name, variable.type, dimension_ids, chunk_shape);
    for (const auto& [key, text] : variable.attributes)
      file_.SetText(id, key.c_str(), EscapeUnprintable(text));
    // CF allows no missing value in the coordinate of a dimension.
    if (!variable.fill_value.empty() && !plan.is_dimension_coordinate)
      file_.SetAttribute(id, "_FillValue", variable.type, 1, variable.fill_value.data());
    if (variable.precision > 0) file_.SetAttribute(id, "precision", NC_DOUBLE, 1, &variable.precision);
    variables_.push_back({std::move(variable), plan.rows, id, plan.survey.maximum_length});
    return id;
  }

  void DefineParameters(const MemberTable& members) {
    ParameterVariables parameters = DescribeParameterVariables(members);
    for (auto& [dimension_name, column_names, variable] : parameters.matrices) {
      const std::string name = names_.AllocateName(dimension_name, "dimension_");
      const int dimension_id =
          file_.DefineDimension(names_.AllocateName(name + "_index", "dimension_"), column_names.size());
      const int id = file_.DefineVariable(name, NC_STRING, {dimension_id}, {});
      file_.SetText(id, "long_name", "column of the parameter table");
      file_.WriteValues(id, {0}, {column_names.size()}, static_cast<const void*>(column_names.data()));
      variable.attributes.emplace_back("coordinates", name);
      DefineVariable(std::move(variable), {.dimension_ids = {dimension_id}});
    }
    for (NetcdfVariable& variable : parameters.columns) DefineVariable(std::move(variable), {});
  }

  // Whether an integer variable has NetCDF's default fill value as data, where that would mean no value. The
  // readers of a file mask it even if it is not declared, except in bytes.
  bool NeedsWiderType(const VariablePlan& plan) const {
    const ResultVariable& variable = results_.job_layout().variables()[plan.variable_index];
    const bool has_padding = plan.survey.total_length < plan.survey.maximum_length * contents_.units.size();
    const bool needs_fill_value = plan.rows == Rows::kPerUnit && (has_padding || HasUnitsWithoutResult());
    return !variable.is_text && variable.c_type != CType::kByte &&
           (needs_fill_value || (variable.format.size > 1 && is_file_)) &&
           HasDefaultFillValue(results_, contents_.units, plan.variable_index);
  }

  // Without it, GDAL ignores the coordinates, and shows the last row at the top.
  void DeclareMapAxis(NetcdfVariable& variable) const {
    const ResultVariable& source = results_.job_layout().variables()[variable.result_variable_index.value()];
    const MapAxis axis = ClassifyMapAxis(source);
    if (axis == MapAxis::kNone || source.attributes.contains("axis")) return;
    variable.attributes.emplace_back("axis", axis == MapAxis::kX ? "X" : "Y");
  }

  void DefineResultVariables(VariablePlan plan) {
    const bool is_coordinate = !plan.name.empty();
    for (NetcdfVariable& variable :
         DescribeResultVariables(results_, plan.variable_index, NeedsWiderType(plan))) {
      if (variable.result_variable_index) {
        if (plan.is_dimension_coordinate) DeclareMapAxis(variable);
        if (!plan.coordinate_names.empty())
          variable.attributes.emplace_back("coordinates", plan.coordinate_names);
        DefineVariable(std::move(variable), plan);
        plan.name.clear();
      } else if (!is_coordinate || !variable.measured_variable_index) {
        // CF reserves the attribute sample_dimension for features with a location.
        if (variable.measured_variable_index && plan.rows == Rows::kContiguous)
          variable.attributes.emplace_back("comment",
                                           "consecutive parts of the dimension " + plan.sample_dimension);
        DefineVariable(std::move(variable), {});
      }
    }
  }

  void DefineGridMappings(const std::vector<VariablePlan>& plans) {
    GridMappingWriter mappings(file_, names_);
    for (const VariablePlan& plan : plans) {
      if (plan.rows != Rows::kPerUnit) continue;
      const Georeference georeference =
          FindGeoreference(results_, contents_.units, plan.variable_index, plan.has_constant_map_axes);
      if (georeference == Georeference{}) continue;
      for (const DefinedVariable& variable : variables_) {
        if (variable.description.result_variable_index == plan.variable_index)
          mappings.AttachMapping(variable.id, georeference);
      }
    }
  }

  // Returns what the constants need, or what the other variables do.
  PartSelection SelectParts(bool is_constant) const {
    std::vector<size_t> indices;
    for (const DefinedVariable& variable : variables_) {
      if (const auto index = variable.description.GetReadVariableIndex();
          index && (variable.rows == Rows::kConstant) == is_constant)
        indices.push_back(*index);
    }
    return {results_.job_layout(), indices};
  }

  // Returns a piece for each variable; that of a constant is empty.
  std::vector<Piece> BuildPieces(const UnitBlock& block) const {
    const BlockRows rows(block, results_.GetMembers());
    std::vector<Piece> pieces(variables_.size());
    for (size_t index = 0; index < pieces.size(); ++index) {
      if (variables_[index].rows != Rows::kConstant) pieces[index] = BuildPiece(variables_[index], rows);
    }
    return pieces;
  }

  static Piece BuildPiece(const DefinedVariable& variable, const BlockRows& rows) {
    const NetcdfVariable& description = variable.description;
    Piece piece{description.build_slab(rows)};
    if (variable.rows == Rows::kContiguous) {
      piece.shape = {RemovePadding(rows, description.result_variable_index.value(), piece.slab)};
    } else {
      if (variable.rows == Rows::kPerUnit) piece.shape = {rows.outcomes.size()};
      if (description.is_ragged) piece.shape.push_back(piece.slab.ragged_length);
      piece.slab.has_fill_values |=
          description.is_ragged && piece.slab.ragged_length != variable.padded_length;
    }
    piece.shape.insert(piece.shape.end(), description.shape.begin(), description.shape.end());
    return piece;
  }

  void WriteConstants() {
    const auto is_constant = [](const DefinedVariable& variable) { return variable.rows == Rows::kConstant; };
    if (std::ranges::none_of(variables_, is_constant)) return;
    const uint64_t unit_id = contents_.units.Intersect(results_.state().saved_units).front();
    ProcessUnitBlocks(
        results_, RangeSet::Of(unit_id),
        [&](const UnitBlock& block) {
          return [&, block] {
            const BlockRows rows(block);
            for (DefinedVariable& variable : variables_) {
              if (is_constant(variable)) WritePiece(variable, BuildPiece(variable, rows));
            }
          };
        },
        SelectParts(true));
  }

  void WritePiece(DefinedVariable& variable, const Piece& piece) {
    const Slab& slab = piece.slab;
    variable.has_fill_values |= slab.has_fill_values;
    variable.is_maskable &= slab.is_maskable;
    std::vector<size_t> start(piece.shape.size());
    if (!start.empty())
      start[0] = std::exchange(variable.written_length, variable.written_length + piece.shape[0]);
    if (!slab.numbers.empty()) return file_.WriteValues(variable.id, start, piece.shape, slab.numbers.data());
    // An unwritten string is empty.
    if (std::ranges::all_of(slab.strings, &std::string::empty)) return;
    std::vector<const char*> strings(slab.strings.size());
    std::ranges::transform(slab.strings, strings.begin(), &std::string::c_str);
    file_.WriteValues(variable.id, start, piece.shape, static_cast<const void*>(strings.data()));
  }

  // Readers convert an integer variable with a missing value to floats. So it is declared last, and only
  // where it is needed and changes no real value.
  bool DeclareMissingValue(const DefinedVariable& variable) {
    const NetcdfVariable& description = variable.description;
    const bool is_text = description.type == NC_STRING || description.type == NC_CHAR;
    if (is_text || !description.fill_value.empty() || !description.result_variable_index) return false;
    const bool is_opaque =
        results_.job_layout().variables()[*description.result_variable_index].c_type == CType::kByte;
    if (!variable.has_fill_values || !variable.is_maskable || is_opaque) return false;
    file_.SetAttribute(variable.id, "missing_value", description.type, 1,
                       GetFillValue(description.type).data());
    return true;
  }

  RunResults& results_;
  const ExportContents& contents_;
  const NetcdfOptions& options_;
  DatasetWriter& file_;
  NameAllocator& names_;
  const bool is_file_;
  std::vector<DefinedVariable> variables_;
  int realization_dimension_ = 0;
};

}  // namespace

void CheckTimeStart(const std::string& text) {
  for (const char* format : {"%Y-%m-%d", "%Y-%m-%d %H:%M", "%Y-%m-%d %T", "%Y-%m-%dT%H:%M", "%Y-%m-%dT%T"}) {
    std::tm time{};
    const char* end = strptime(text.c_str(), format, &time);
    const std::chrono::year_month_day date(std::chrono::year(time.tm_year + 1900),
                                           std::chrono::month(time.tm_mon + 1),
                                           std::chrono::day(time.tm_mday));
    if (end != nullptr && *end == '\0' && date.ok() && text.find('-') == 4) return;
  }
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("--time-start: '{}' is not a date such as 2020-10-01 or '2020-10-01 06:00'", text));
}

void ExportNetcdf(RunResults& results, const ExportContents& contents, const NetcdfOptions& options,
                  const std::string& path) {
  NetcdfFile file(path);
  NameAllocator names;
  NetcdfExporter exporter(results, contents, options, file, names);
  exporter.DefineDataset();
  exporter.WriteUnits();
  file.Close();
}

std::vector<DeferredVariable> DefineDataset(RunResults& results, const ExportContents& contents,
                                            DatasetWriter& writer) {
  const NetcdfOptions options{.ragged_storage = RaggedStorage::kPadded};
  NameAllocator names;
  NetcdfExporter exporter(results, contents, options, writer, names, false);
  exporter.DefineDataset();
  return exporter.DeferUnits();
}

std::vector<VariablePlan> DefineSharedCoordinates(RunResults& results, const ExportContents& contents,
                                                  NetcdfOptions options, DatasetWriter& writer,
                                                  NameAllocator& names) {
  options.ragged_storage = RaggedStorage::kPadded;
  return NetcdfExporter(results, contents, options, writer, names).DefineSharedCoordinates();
}

}  // namespace metacomm
