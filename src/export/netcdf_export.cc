#include "export/netcdf_export.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <numeric>

#include "export/netcdf_file.h"
#include "export/netcdf_variable.h"
#include "export/selection.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kChunkElementCount = 1 << 18;
constexpr size_t kMinChunkLength = 16;
// Leaves room below NC_MAX_NAME for prefixes and suffixes.
constexpr size_t kMaxNameSize = 200;

// CF names have letters, digits and underscores, and start with a letter.
std::string MakeCfName(std::string name) {
  name.resize(std::min(name.size(), kMaxNameSize));
  std::ranges::replace_if(name, [](unsigned char byte) { return std::isalnum(byte) == 0; }, '_');
  return std::isalpha(name[0]) != 0 ? name : "v_" + name;
}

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

class NetcdfExporter {
 public:
  NetcdfExporter(RunResults& results, const ExportContents& contents, const NetcdfOptions& options,
                 const std::string& path)
      : results_(results), contents_(contents), options_(options), file_(path) {}

  void ExportUnits() {
    WriteGlobalAttributes();
    realization_dimension_ = file_.DefineDimension("realization", contents_.units.size());
    DefineVariables(
        DescribeOutcomeVariables(!contents_.units.Intersect(results_.state().failed_units).empty()));
    constexpr int8_t kStatusValues[] = {0, 1};
    file_.SetAttribute(variables_[1].id, "flag_values", NC_BYTE, std::size(kStatusValues), kStatusValues);
    if (!options_.time_series.empty()) DefineTimeAxis();
    DefineVariables(DescribeParameterVariables(results_));
    for (const size_t index : contents_.variable_indices)
      DefineVariables(DescribeResultVariables(results_, index));
    if (const auto index = FindExecutableDigestVariable(results_)) {
      DefineVariables(DescribeResultVariables(results_, *index));
    }

    ProcessUnitBlocks(results_, contents_.units, [this](const UnitBlock& block) {
      return
          [this, first_row = block.first_row, row_count = block.outcomes.size(), slabs = BuildSlabs(block)] {
            for (size_t index = 0; index < slabs.size(); ++index) {
              WriteSlab(variables_[index], first_row, row_count, slabs[index]);
            }
          };
    });
    for (const DefinedVariable& variable : variables_) DeclareMissingValue(variable);
    if (!options_.time_series.empty()) WriteTimeAxis();
    file_.Close();
  }

 private:
  struct DefinedVariable {
    NetcdfVariable description;
    int id = 0;
    std::optional<uint64_t> ragged_length;  // The greatest so far.
    bool has_fill_values = false;
    bool is_maskable = true;
  };

  void WriteGlobalAttributes() {
    const auto set_attribute = [&](const char* name, const std::string& text) {
      file_.SetAttribute(NC_GLOBAL, name, EscapeUnprintable(text));
    };
    const auto set_count = [&](const char* name, uint64_t count) {
      file_.SetAttribute(NC_GLOBAL, name, NC_UINT64, 1, &count);
    };
    const LogState& state = results_.state();
    set_attribute("Conventions", "CF-1.9");
    set_attribute("title", "Ensemble results");
    set_attribute("source", "metacomm " METACOMM_VERSION);
    set_attribute("history", fmt::format("{:%FT%TZ} metacomm export", fmt::gmtime(std::time(nullptr))));
    set_attribute("job_id", fmt::format("{:016x}", state.job_id));
    set_count("unit_count", results_.unit_count());
    set_count("saved_count", state.saved_units.size());
    set_count("failed_count", state.failed_units.size());
    if (const TableJob* job = results_.table_job()) {
      set_attribute("table_path", job->table_path);
      set_attribute("table_sha256", job->table_sha256);
      set_attribute("run_definition", state.job->attributes);
    }
  }

  void DefineTimeAxis() {
    CheckTimeStart(options_.time_start);
    std::optional<uint64_t> length;
    for (const size_t index : SelectVariables(results_, options_.time_series)) {
      const ResultVariable& variable = results_.job_layout().variables()[index];
      if (!variable.is_ragged && variable.shape.empty()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--time-series: field " + variable.name + " is not an array");
      }
      const uint64_t variable_length = variable.is_ragged ? NC_UNLIMITED : variable.shape[0];
      if (length.value_or(variable_length) != variable_length) {
        throw Error(ErrorCode::kInvalidArgument, "--time-series: the length of " + variable.name +
                                                     " differs from that of the other series");
      }
      length = variable_length;
      time_variable_indices_.insert(index);
    }
    time_length_ = length.value_or(0);
    time_dimension_ = file_.DefineDimension(names_.AllocateName("time", ""), time_length_);
  }

  void WriteTimeAxis() {
    for (const DefinedVariable& variable : variables_) {
      if (IsTimeSeries(variable.description))
        time_length_ = std::max(time_length_, variable.ragged_length.value_or(0));
    }
    const int id = file_.DefineVariable("time", NC_DOUBLE, {time_dimension_});
    file_.SetAttribute(id, "standard_name", "time");
    file_.SetAttribute(id, "units", "seconds since " + options_.time_start);
    file_.SetAttribute(id, "calendar", "proleptic_gregorian");
    file_.SetAttribute(id, "axis", "T");
    std::vector<double> seconds(time_length_);
    for (size_t index = 0; index < seconds.size(); ++index)
      seconds[index] = index * ToSeconds(options_.time_step);
    if (!seconds.empty()) file_.WriteValues(id, {0}, {seconds.size()}, seconds.data());
  }

  bool IsTimeSeries(const NetcdfVariable& variable) const {
    return variable.result_variable_index && time_variable_indices_.contains(*variable.result_variable_index);
  }

  std::vector<int> DefineDimensions(const NetcdfVariable& variable, const std::string& name) {
    std::vector<uint64_t> lengths = variable.shape;
    if (variable.is_ragged) lengths.insert(lengths.begin(), NC_UNLIMITED);
    std::vector<int> ids = {realization_dimension_};
    for (size_t index = 0; index < lengths.size(); ++index) {
      if (index == 0 && IsTimeSeries(variable)) {
        ids.push_back(time_dimension_);
        continue;
      }
      const std::string suffix = lengths.size() > 1 ? fmt::format("_index{}", index) : "_index";
      ids.push_back(file_.DefineDimension(names_.AllocateName(name + suffix, "dimension_"), lengths[index]));
    }
    return ids;
  }

  // Fits the chunks to the first saved result, so that results of that length waste no space.
  std::vector<size_t> ChooseChunkShape(const NetcdfVariable& variable) {
    if (!variable.is_ragged) return {};
    std::vector<size_t> shape = {1, kMinChunkLength};
    for (const uint64_t length : variable.shape) shape.push_back(std::max<uint64_t>(length, 1));
    const size_t element_count =
        std::accumulate(shape.begin() + 2, shape.end(), size_t{1}, std::multiplies());
    if (const RangeSet saved = contents_.units.Intersect(results_.state().saved_units);
        !saved.empty() && variable.type != NC_CHAR) {
      const StoredResult result = results_.reader().ReadResult(saved.front());
      const ResultLayout& layout = results_.GetLayout(result.type_id);
      VariableParts parts;
      layout.SplitResult(result.bytes, parts);
      const size_t index = *variable.result_variable_index;
      shape[1] = std::max<size_t>(shape[1], layout.variables()[index].GetRaggedLength(parts[index]));
    }
    shape[1] = std::clamp<size_t>(kChunkElementCount / element_count, 1, shape[1]);
    shape[0] = std::clamp<size_t>(kChunkElementCount / element_count / shape[1], 1,
                                  std::max<uint64_t>(contents_.units.size(), 1));
    return shape;
  }

  void DefineVariables(std::vector<NetcdfVariable> descriptions) {
    std::vector<int> result_dimensions;
    for (NetcdfVariable& variable : descriptions) {
      const std::string name = names_.AllocateName(MakeCfName(variable.name), variable.collision_prefix);
      const bool shares_dimensions = variable.result_variable_index && variable.type != NC_CHAR;
      if (shares_dimensions && result_dimensions.empty())
        result_dimensions = DefineDimensions(variable, name);
      const int id = file_.DefineVariable(
          name, variable.type, shares_dimensions ? result_dimensions : DefineDimensions(variable, name),
          ChooseChunkShape(variable));
      for (const auto& [key, text] : variable.attributes)
        file_.SetAttribute(id, key, EscapeUnprintable(text));
      if (variable.result_variable_index && IsFloat(variable.type)) {
        file_.SetAttribute(id, "_FillValue", variable.type, 1, GetFillValue(variable.type).data());
      }
      variables_.push_back({std::move(variable), id});
    }
  }

  static bool IsFloat(nc_type type) { return type == NC_FLOAT || type == NC_DOUBLE; }

  std::vector<Slab> BuildSlabs(const UnitBlock& block) const {
    std::vector<VariableParts> parts(block.outcomes.size());
    for (size_t row = 0; row < parts.size(); ++row) {
      const UnitOutcome& outcome = block.outcomes[row];
      if (outcome.layout) outcome.layout->SplitResult(outcome.result, parts[row]);
    }
    std::vector<Slab> slabs;
    slabs.reserve(variables_.size());
    for (const DefinedVariable& variable : variables_)
      slabs.push_back(variable.description.build_slab(block, parts));
    return slabs;
  }

  void WriteSlab(DefinedVariable& variable, uint64_t first_row, size_t row_count, const Slab& slab) {
    variable.has_fill_values |= slab.has_fill_values;
    variable.is_maskable &= slab.is_maskable;
    std::vector<size_t> shape = {row_count};
    if (variable.description.is_ragged) {
      shape.push_back(slab.ragged_length);
      variable.has_fill_values |= variable.ragged_length.value_or(slab.ragged_length) != slab.ragged_length;
      variable.ragged_length = std::max(variable.ragged_length.value_or(0), slab.ragged_length);
    }
    // An unwritten string is empty.
    if (slab.numbers.empty() && std::ranges::all_of(slab.strings, &std::string::empty)) return;
    shape.insert(shape.end(), variable.description.shape.begin(), variable.description.shape.end());
    std::vector<size_t> start(shape.size());
    start[0] = first_row;
    if (!slab.numbers.empty()) return file_.WriteValues(variable.id, start, shape, slab.numbers.data());
    std::vector<const char*> strings(slab.strings.size());
    std::ranges::transform(slab.strings, strings.begin(), &std::string::c_str);
    file_.WriteValues(variable.id, start, shape, static_cast<const void*>(strings.data()));
  }

  // Readers convert an integer variable with a missing value to floats. So it is declared last, and only
  // where it is needed and changes no real value.
  void DeclareMissingValue(const DefinedVariable& variable) {
    const NetcdfVariable& description = variable.description;
    const bool is_text = description.type == NC_STRING || description.type == NC_CHAR;
    if (is_text || IsFloat(description.type) || !description.result_variable_index) return;
    const bool is_opaque =
        results_.job_layout().variables()[*description.result_variable_index].c_type == CType::kByte;
    const bool may_end_before_time_axis = IsTimeSeries(description) && description.is_ragged;
    if ((variable.has_fill_values || may_end_before_time_axis) && variable.is_maskable && !is_opaque) {
      file_.SetAttribute(variable.id, "missing_value", description.type, 1,
                         GetFillValue(description.type).data());
    }
  }

  RunResults& results_;
  const ExportContents& contents_;
  const NetcdfOptions& options_;
  NetcdfFile file_;
  NameAllocator names_;
  std::vector<DefinedVariable> variables_;
  int realization_dimension_ = 0;
  int time_dimension_ = 0;
  uint64_t time_length_ = 0;
  std::set<size_t> time_variable_indices_;
};

}  // namespace

void ExportNetcdf(RunResults& results, const ExportContents& contents, const NetcdfOptions& options,
                  const std::string& path) {
  NetcdfExporter(results, contents, options, path).ExportUnits();
}

}  // namespace metacomm
