#include "summary/stored_fold.h"

#include <fmt/format.h>

#include <cmath>

#include "summary/field_summary.h"
#include "summary/fold/planes.h"

namespace metacomm {
namespace {

// Of a group's maximum: the unit whose grid it has.
constexpr const char* kGridUnitAttribute = "metacomm_grid_unit";
// A fold reads a whole chunk of each blob at a time, and a buffer of each partial.
// An open partial in the log holds a chunk of up to 8 MiB in memory.
constexpr size_t kMaxOpenMemberCount = 1024, kMaxOpenPartialCount = 8;

GridArray OpenStoredArray(const StoredArray& array, BlobReader& reader) {
  const TypePtr type = ReadStoredType(array.reference, reader);
  const std::map<std::string, std::string>& attributes = type->fields().front().attributes;
  const uint64_t unit_id = attributes.contains(kGridUnitAttribute)
                               ? std::stoull(attributes.at(kGridUnitAttribute))
                               : array.unit_id;
  return OpenGridArray(unit_id, type, OpenBlob(array.reference, reader));
}

FoldMember OpenStoredGroup(std::span<const StoredArray> arrays, BlobReader& reader,
                           std::optional<FieldGrid>& grid) {
  FoldMember member{.is_single_precision = true};
  for (const StoredArray& array : arrays) {
    GridArray opened = OpenStoredArray(array, reader);
    const FoldMember rounding = opened.grid.MakeEmptyMember();
    member.is_single_precision &= rounding.is_single_precision;
    member.precision = std::max(member.precision, rounding.precision);
    member.arrays.push_back(std::move(opened.array));
    MergeGrids(std::move(opened.grid), grid);
  }
  return member;
}

template <typename Real>
void StoreMaxima(const FoldMember& member, uint64_t element_count, uint8_t* output) {
  constexpr uint64_t kBandElementCount = 1 << 20;
  for (uint64_t first = 0; first < element_count; first += kBandElementCount) {
    std::vector<Real> maxima(std::min(kBandElementCount, element_count - first), NAN);
    for (const FoldArray& array : member.arrays) {
      if (array.CountElements() <= first) continue;
      Plane values(std::min(kBandElementCount, array.CountElements() - first));
      array.ConvertElements(
          array.elements.read_range(first * array.format.size, values.size() * array.format.size),
          values.data());
      for (size_t index = 0; index < values.size(); ++index) {
        if (values[index] > maxima[index] || std::isnan(maxima[index]))
          maxima[index] = static_cast<Real>(values[index]);
      }
    }
    std::memcpy(output + first * sizeof(Real), maxima.data(), maxima.size() * sizeof(Real));
  }
}

}  // namespace

ByteSource OpenBlob(const BlobReference& reference, BlobReader& reader) {
  return {reference.id.size, [reference, &reader](uint64_t offset, uint64_t size) {
            Bytes bytes;
            bytes.reserve(size);
            reader.ReadRange(reference, offset, size,
                             [&](ByteView block) { bytes.insert(bytes.end(), block.begin(), block.end()); });
            return SharedBytes(std::move(bytes));
          }};
}

void FieldFolder::ExplainRefusal(const std::function<void()>& fold) const {
  try {
    fold();
  } catch (const RefusedElement& element) {
    RefuseMissingElement(ParseType(grid().type_description)->fields()[0].name, grid().shape, element.index);
  }
}

void FieldFolder::LimitOpenInputs() {
  if (inputs_.members.size() < kMaxOpenMemberCount && inputs_.partials.size() < kMaxOpenPartialCount) return;
  ExplainRefusal([&] { accumulator_.AddInputs(std::exchange(inputs_, {})); });
}

void FieldFolder::AddMember(const StoredMember& member, BlobReader& reader) {
  LimitOpenInputs();
  inputs_.members.emplace_back(OpenStoredGroup(member.arrays, reader, grid_)).weight = member.weight;
}

ByteSource FieldFolder::OpenFieldPartial(const ByteSource& field_partial) {
  const auto read_range = [&](uint64_t offset, uint64_t size) {
    return field_partial.Slice(offset, size).read_range(0, size);
  };
  const auto grid_size = LoadBigEndian<uint64_t>(read_range(0, sizeof(uint64_t)).data());
  MergeGrids(Deserialize<FieldGrid>(DecompressBlock(read_range(sizeof grid_size, grid_size))), grid_);
  const uint64_t offset = sizeof grid_size + grid_size;
  return field_partial.Slice(offset, field_partial.size - offset);
}

void FieldFolder::AddPartial(const ByteSource& field_partial) {
  LimitOpenInputs();
  inputs_.partials.push_back(OpenFieldPartial(field_partial));
}

void FieldFolder::AddSkippedMembers(const SummaryMembers& members) {
  // Their partial has no elements, so its cost does not depend on the grid.
  FoldAccumulator skipped(definition_, {}, temporary_directory_);
  const FoldMember empty_member = grid().MakeEmptyMember();
  for (uint64_t index = members.saved_count(); index < members.size();) {
    FoldInputs inputs;
    for (; index < members.size() && inputs.members.size() < kMaxOpenMemberCount; ++index)
      inputs.members.emplace_back(empty_member).weight = members.GetWeight(index);
    skipped.AddInputs(std::move(inputs));
  }
  std::ranges::copy(skipped.partials(), std::back_inserter(inputs_.partials));
}

void FieldFolder::WritePartial(const std::function<void(ByteView)>& write) {
  const Bytes compressed_grid = CompressBlock(Serialize(grid()));
  ByteWriter writer;
  writer.WriteFixed(uint64_t{compressed_grid.size()});
  writer.WriteRaw(compressed_grid);
  write(writer.bytes());
  std::ranges::copy(accumulator_.partials(), std::back_inserter(inputs_.partials));
  ExplainRefusal([&] { FoldToPartial(definition_, inputs_, resources_, write); });
}

SummaryMaps FieldFolder::ComputeMaps() {
  SummaryMaps maps(definition_, grid().CountElements(), temporary_directory_);
  ExplainRefusal([&] { accumulator_.Finish(std::move(inputs_), maps); });
  return maps;
}

GroupMaximum ComputeGroupMaximum(std::span<const StoredArray> arrays, BlobReader& reader) {
  std::optional<FieldGrid> longest;
  const FoldMember member = OpenStoredGroup(arrays, reader, longest);
  const FieldGrid& grid = longest.value();
  std::vector<Field> fields = ParseType(grid.type_description)->fields();
  Field& field = fields.front();
  field.type = Type::MakeScalar(member.is_single_precision ? CType::kFloat : CType::kDouble, GetNativeAbi());
  if (!grid.shape.empty()) {
    if (grid.shape.size() > 1)
      field.type = Type::MakeArray(field.type, {grid.shape.begin() + 1, grid.shape.end()});
    field.type = Type::MakeVariableArray(field.type);
  }
  field.precision = member.precision;
  field.missing_value.clear();
  field.attributes[kGridUnitAttribute] = std::to_string(grid.unit_id);
  SetStorePolicy(field, StorePolicy::kTemporary);
  GroupMaximum maximum{Type::MakeRecord(std::move(fields))};
  const SparseValue zeros = grid.DescribeZeros(*maximum.type->fields().front().type);
  maximum.packed.assign(zeros.bytes.view().begin(), zeros.bytes.view().end());
  maximum.packed.insert(maximum.packed.begin() + static_cast<ptrdiff_t>(zeros.zero_offset), zeros.zero_count,
                        0);
  (member.is_single_precision
       ? StoreMaxima<float>
       : StoreMaxima<double>)(member, grid.CountElements(), maximum.packed.data() + zeros.zero_offset);
  return maximum;
}

}  // namespace metacomm
