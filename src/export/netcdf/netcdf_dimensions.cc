#include "export/netcdf/netcdf_dimensions.h"

#include <fmt/format.h>

#include <algorithm>

#include "table/input/text.h"
#include "table/output/output_collector.h"

namespace metacomm {
namespace {

// Leaves room below NC_MAX_NAME for prefixes and suffixes.
constexpr size_t kMaxNameSize = 100;
// Padded arrays are easier to use, so they are chosen while they are this small, or this close to their data.
constexpr uint64_t kSmallPaddedSize = 4 << 20;
constexpr uint64_t kMaxPaddingFactor = 4;

// As in the member's file. There are none unless it names all `count`.
std::vector<std::string> ListDimensionNames(const ResultVariable& variable, size_t count) {
  const std::string attribute = variable.GetAttribute(kDimensionsAttribute);
  if (attribute.empty()) return {};
  const std::vector<std::string_view> names = SplitText(attribute, '/');
  return names.size() == count ? std::vector<std::string>(names.begin(), names.end())
                               : std::vector<std::string>();
}

}  // namespace

std::string MakeCfName(std::string name) {
  name.resize(std::min(name.size(), 2 * kMaxNameSize));
  std::ranges::replace_if(name, [](unsigned char byte) { return std::isalnum(byte) == 0; }, '_');
  return std::isalpha(name[0]) != 0 ? name : "v_" + name;
}

DimensionPlanner::DimensionPlanner(RunResults& results, const ExportContents& contents, RaggedStorage storage,
                                   DatasetWriter& file, NameAllocator& names)
    : layout_(results.job_layout()),
      variables_(layout_.variables()),
      unit_count_(contents.units.size()),
      storage_(storage),
      file_(file),
      names_(names) {
  ExportContents surveyed = contents;
  for (const size_t index : contents.variable_indices)
    std::ranges::copy(layout_.ListCoordinates(index), std::back_inserter(surveyed.variable_indices));
  surveys_ = SurveyVariables(results, surveyed);
}

uint64_t DimensionPlanner::GetFirstLength(size_t variable_index) const {
  const ResultVariable& variable = variables_[variable_index];
  return variable.is_ragged ? surveys_.at(variable_index).maximum_length : variable.shape[0];
}

VariablePlan DimensionPlanner::StartPlan(size_t variable_index) const {
  const ResultVariable& variable = variables_[variable_index];
  VariablePlan plan{.variable_index = variable_index, .survey = surveys_.at(variable_index)};
  const uint64_t padded_length = plan.survey.maximum_length * unit_count_;
  const bool is_wasteful =
      padded_length > kMaxPaddingFactor * plan.survey.total_length &&
      padded_length * variable.GetElementCount() * variable.format.size > kSmallPaddedSize;
  if (variable.is_ragged &&
      (storage_ == RaggedStorage::kAutomatic ? is_wasteful : storage_ == RaggedStorage::kContiguous))
    plan.rows = VariablePlan::Rows::kContiguous;
  return plan;
}

std::vector<uint64_t> DimensionPlanner::ListLengths(const VariablePlan& plan) const {
  std::vector<uint64_t> lengths = variables_[plan.variable_index].shape;
  if (variables_[plan.variable_index].is_ragged)
    lengths.insert(lengths.begin(), plan.rows == VariablePlan::Rows::kContiguous
                                        ? plan.survey.total_length
                                        : plan.survey.maximum_length);
  return lengths;
}

DimensionPlanner::Dimension DimensionPlanner::DefineDimension(const std::string& name,
                                                              const std::string& collision_prefix,
                                                              uint64_t length) {
  const std::string unique_name = names_.AllocateName(name, collision_prefix);
  return {file_.DefineDimension(unique_name, length), unique_name};
}

DimensionPlanner::Dimension DimensionPlanner::FindSharedDimension(size_t variable_index,
                                                                  const std::string& name, uint64_t length) {
  std::optional<uint64_t> checksum;
  std::string dimension_name = MakeCfName(name.substr(0, kMaxNameSize));
  std::map<std::string, std::optional<uint64_t>> label_checksums;
  for (const size_t index : layout_.ListCoordinates(variable_index)) {
    if (variables_[index].GetLocalName() != name) {
      const std::string dimension_names = variables_[index].GetAttribute(kDimensionsAttribute);
      if (std::ranges::count(SplitText(dimension_names, '/'), name) > 0)
        label_checksums[variables_[index].GetLocalName()] = surveys_.at(index).constant_checksum;
      continue;
    }
    checksum = surveys_.at(index).constant_checksum;
    // Such labels are an auxiliary coordinate, which keeps the name.
    if (checksum && !surveys_.at(index).is_monotonic) dimension_name += "_index";
  }
  // Readers give a variable all the coordinates of its dimensions, so other labels need another dimension.
  for (auto [entry, end] = shared_dimensions_.equal_range({name, length, checksum}); entry != end; ++entry) {
    auto& known_checksums = entry->second.label_checksums;
    const auto differs = [&](const auto& label) {
      return known_checksums.contains(label.first) && known_checksums.at(label.first) != label.second;
    };
    if (std::ranges::any_of(label_checksums, differs)) continue;
    known_checksums.merge(label_checksums);
    return entry->second.dimension;
  }
  Dimension dimension = DefineDimension(
      dimension_name, MakeCfName(variables_[variable_index].name.substr(0, kMaxNameSize)) + '_', length);
  shared_dimensions_.insert({{name, length, checksum}, {dimension, std::move(label_checksums)}});
  return dimension;
}

std::vector<VariablePlan> DimensionPlanner::PlanVariable(size_t variable_index,
                                                         std::optional<int> first_dimension_id) {
  VariablePlan plan = StartPlan(variable_index);
  if (first_dimension_id) plan.rows = VariablePlan::Rows::kPerUnit;
  const std::string stem = MakeCfName(variables_[variable_index].name);
  const std::vector<uint64_t> lengths = ListLengths(plan);
  const std::vector<std::string> names = ListDimensionNames(variables_[variable_index], lengths.size());
  DimensionMap dimensions;
  for (size_t index = 0; index < lengths.size(); ++index) {
    Dimension dimension;
    if (index == 0 && first_dimension_id) {
      plan.dimension_ids.push_back(*first_dimension_id);
      continue;
    }
    if (index == 0 && plan.rows == VariablePlan::Rows::kContiguous) {
      dimension = DefineDimension(stem + "_sample", "dimension_", lengths[0]);
      plan.sample_dimension = dimension.name;
    } else if (names.empty() || dimensions.contains({names[index], lengths[index]})) {
      dimension = DefineDimension(stem + (lengths.size() > 1 ? fmt::format("_index{}", index) : "_index"),
                                  "dimension_", lengths[index]);
    } else {
      dimension = FindSharedDimension(variable_index, names[index], lengths[index]);
    }
    plan.dimension_ids.push_back(dimension.id);
    if (!names.empty()) dimensions.try_emplace({names[index], lengths[index]}, dimension);
  }
  plan.has_constant_map_axes = HasConstantMapAxes(layout_, variable_index, surveys_);
  std::vector<VariablePlan> plans(1);
  for (const size_t index : layout_.ListCoordinates(variable_index)) {
    if (auto coordinate = PlanCoordinate(index, dimensions, plan)) plans.push_back(std::move(*coordinate));
  }
  plans[0] = std::move(plan);
  return plans;
}

std::optional<VariablePlan> DimensionPlanner::PlanCoordinate(size_t index, const DimensionMap& dimensions,
                                                             VariablePlan& owner) {
  const ResultVariable& variable = variables_[index];
  const std::string name = variable.GetLocalName();
  VariablePlan plan = StartPlan(index);
  if (variable.is_ragged) plan.rows = owner.rows;
  if (plan.survey.constant_checksum && plan.rows == VariablePlan::Rows::kPerUnit)
    plan.rows = VariablePlan::Rows::kConstant;
  const std::vector<uint64_t> lengths = ListLengths(plan);
  const std::vector<std::string> names = ListDimensionNames(variable, lengths.size());
  const Dimension* last_dimension = nullptr;
  for (size_t position = 0; position < lengths.size(); ++position) {
    const auto entry =
        names.empty() ? dimensions.end() : dimensions.find({names[position], lengths[position]});
    // The members differ in more than the first length, so this is an array of its own.
    if (entry == dimensions.end()) return PlanVariable(index, std::nullopt).front();
    last_dimension = &entry->second;
    plan.dimension_ids.push_back(last_dimension->id);
  }
  if (plan.rows == VariablePlan::Rows::kContiguous) {
    if (plan.dimension_ids[0] != owner.dimension_ids[0]) return PlanVariable(index, std::nullopt).front();
    plan.sample_dimension = owner.sample_dimension;
  }

  const bool is_constant = plan.rows == VariablePlan::Rows::kConstant;
  const bool is_dimension_coordinate = is_constant && plan.survey.is_monotonic && names == std::vector{name};
  plan.is_dimension_coordinate = is_dimension_coordinate;
  bool is_new = true;
  if (is_constant) {
    std::string& known_name = constant_names_[{name, plan.dimension_ids, *plan.survey.constant_checksum}];
    is_new = known_name.empty();
    if (is_new)
      known_name = is_dimension_coordinate ? last_dimension->name
                                           : names_.AllocateName(MakeCfName(name), "coordinate_");
    plan.name = known_name;
  } else {
    plan.name = names_.AllocateName(MakeCfName(variable.name), "coordinate_");
  }
  if (!is_dimension_coordinate)
    owner.coordinate_names += (owner.coordinate_names.empty() ? "" : " ") + plan.name;
  return is_new ? std::optional(std::move(plan)) : std::nullopt;
}

}  // namespace metacomm
