#include "summary/field_grid.h"

#include <fmt/format.h>

#include "datatype/field_attributes.h"
#include "datatype/packed_value.h"
#include "export/netcdf/result_survey.h"
#include "summary/field_summary.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

// The coordinates of a grid, by name, as EncodeCoordinate gives them.
std::map<std::string, Bytes> EncodeCoordinates(const Type& type, ByteView packed) {
  std::map<std::string, Bytes> coordinates;
  if (type.fields().size() == 1) return coordinates;
  const ResultLayout layout(Type::MakeRecord({type.fields().begin() + 1, type.fields().end()}));
  VariableParts parts;
  layout.SplitResult(packed, parts);
  for (size_t index = 0; index < parts.size(); ++index)
    coordinates[layout.variables()[index].name] = EncodeCoordinate(layout.variables()[index], parts[index]);
  return coordinates;
}

std::string DescribeGrid(const FieldGrid& grid, const TypePtr& type) {
  const ResultVariable variable = ResultLayout(type).variables().front();
  std::string description = "the shape N";
  for (size_t index = 1; index < grid.shape.size(); ++index)
    description += fmt::format("x{}", grid.shape[index]);
  if (variable.attributes.contains(kDimensionsAttribute))
    description += fmt::format(" ({})", variable.GetAttribute(kDimensionsAttribute));
  return fmt::format("{} and {}", description, DescribeElements(variable));
}

// `left` is to stand for both, so it must have each coordinate of `right`.
void CheckAlignment(const FieldGrid& left, const FieldGrid& right) {
  const TypePtr left_type = ParseType(left.type_description), right_type = ParseType(right.type_description);
  const auto refuse = [&](const std::string& difference) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("cannot summarize {}: {}. Select members that agree",
                                                         left_type->fields()[0].name, difference));
  };
  const std::string left_text = DescribeGrid(left, left_type), right_text = DescribeGrid(right, right_type);
  if (left_text != right_text)
    refuse(fmt::format("unit {} has {}, but unit {} has {}", left.unit_id, left_text, right.unit_id,
                       right_text));
  const std::map<std::string, Bytes> left_coordinates = EncodeCoordinates(*left_type, left.coordinates);
  for (const auto& [name, values] : EncodeCoordinates(*right_type, right.coordinates)) {
    const auto other = left_coordinates.find(name);
    if (other == left_coordinates.end())
      refuse(fmt::format("unit {} lacks the coordinate {} of unit {}", left.unit_id, name, right.unit_id));
    const auto [own_end, other_end] = std::ranges::mismatch(values, other->second);
    if (own_end != values.end() && other_end != other->second.end())
      refuse(fmt::format("units {} and {} differ in the coordinate {}", std::min(left.unit_id, right.unit_id),
                         std::max(left.unit_id, right.unit_id), name));
  }
}

}  // namespace

uint64_t FieldGrid::CountElements() const { return ResultVariable{.shape = shape}.GetElementCount(); }

FoldMember FieldGrid::MakeEmptyMember() const {
  const ResultVariable variable = ResultLayout(ParseType(type_description)).variables().front();
  return {.is_single_precision = variable.format.encoding == Encoding::kBinary32,
          .precision = variable.precision};
}

SparseValue FieldGrid::DescribeZeros(const Type& array) const {
  Bytes packed;
  if (!array.has_fixed_size()) PackVariableArray(shape[0], {}, packed);
  const size_t zero_offset = packed.size();
  packed.insert(packed.end(), coordinates.view().begin(), coordinates.view().end());
  return {std::move(packed), zero_offset,
          static_cast<size_t>(array.has_fixed_size() ? array.size() : shape[0] * array.element()->size())};
}

GridArray OpenGridArray(uint64_t unit_id, const TypePtr& type, const ByteSource& packed) {
  const ResultVariable variable = ResultLayout(type).variables().front();
  if (!IsNumeric(variable) || !variable.count_names.empty() || variable.name != type->fields().front().name)
    throw Error(ErrorCode::kInvalidArgument, fmt::format("cannot summarize {}: expected an array of numbers",
                                                         type->fields().front().name));
  const auto read_range = [&](uint64_t offset, uint64_t size) {
    return size == 0 ? SharedBytes() : packed.Slice(offset, size).read_range(0, size);
  };
  FieldGrid grid{unit_id, SerializeType(*type), variable.shape};
  const uint64_t offset = variable.is_ragged ? kArrayLengthSize : 0;
  if (variable.is_ragged)
    grid.shape.insert(grid.shape.begin(), LoadBigEndian<uint32_t>(read_range(0, offset).data()));
  FoldArray array{variable.format, variable.missing_value,
                  packed.Slice(offset, grid.CountElements() * variable.format.size)};
  if (type->fields().size() > 1) {
    const SharedBytes rest =
        read_range(offset + array.elements.size, packed.size - offset - array.elements.size);
    grid.coordinates = rest.Slice(
        0, MeasureValue(*Type::MakeRecord({type->fields().begin() + 1, type->fields().end()}), rest));
  }
  return {std::move(grid), std::move(array)};
}

void MergeGrids(FieldGrid grid, std::optional<FieldGrid>& longest) {
  if (!longest) {
    longest = std::move(grid);
    return;
  }
  const auto get_rank = [](const FieldGrid& entry) {
    return std::tuple(entry.CountElements(), !entry.coordinates.empty(), ~entry.unit_id);
  };
  if (get_rank(grid) > get_rank(*longest)) std::swap(grid, *longest);
  if (!std::ranges::equal(grid.type_description.view(), longest->type_description.view()) ||
      !std::ranges::equal(grid.coordinates.view(), longest->coordinates.view()))
    CheckAlignment(*longest, grid);
}

}  // namespace metacomm
