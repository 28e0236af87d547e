#include "export/result_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/byte_stream.h"
#include "result_log/reader/result_source.h"
#include "table/output/output_collector.h"

namespace metacomm {
namespace {

void AppendFieldName(ResultVariable& variable, const std::string& field_name) {
  const std::string suffix = (variable.name.empty() ? "" : ".") + field_name;
  variable.name += suffix;
  variable.name_parts.back() += suffix;
}

void AppendDimensions(ResultVariable& variable, std::span<const uint64_t> shape) {
  variable.shape.insert(variable.shape.end(), shape.begin(), shape.end());
  variable.name_parts.resize(variable.shape.size() + 1);
}

uint64_t MultiplyDimensions(std::span<const uint64_t> shape) {
  return std::accumulate(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
}

// The two cursors of ResultLayout::SplitNode. This one takes every part of a result in memory.
class PackedCursor {
 public:
  PackedCursor(ByteView packed, VariableParts& parts) : reader_(packed), parts_(parts) {}

  ByteView TakeBytes(uint64_t size) { return reader_.ReadRaw(size); }
  // Returns the new part, or null.
  ByteView* TakePart(size_t variable_index, uint64_t size) {
    return &parts_[variable_index].emplace_back(TakeBytes(size));
  }
  void AddPart(size_t variable_index, ByteView part) { parts_[variable_index].push_back(part); }

 private:
  ByteReader reader_;
  VariableParts& parts_;
};

class SourceCursor {
 public:
  SourceCursor(ResultSource& source, const PartSelection& selection,
               const std::vector<ResultVariable>& variables, SelectedParts& selected)
      : source_(source), selection_(selection), variables_(variables), selected_(selected) {}

  ByteView TakeBytes(uint64_t size) { return ReadBytes(SkipBytes(size), size); }

  ByteView* TakePart(size_t variable_index, uint64_t size) {
    const uint64_t offset = SkipBytes(size);
    if (IsOmitted(variable_index)) return nullptr;
    if (!selection_.elements) return &selected_.parts[variable_index].emplace_back(ReadBytes(offset, size));
    const uint64_t element_size = variables_[variable_index].format.size;
    const uint64_t first = std::exchange(element_count_, element_count_ + size / element_size);
    const RangeSet elements = RangeSet(first, element_count_).Intersect(*selection_.elements);
    for (const auto& [begin, end] : elements.ranges())
      AddPart(variable_index,
              ReadBytes(offset + (begin - first) * element_size, (end - begin) * element_size));
    return nullptr;
  }

  void AddPart(size_t variable_index, ByteView part) {
    if (!IsOmitted(variable_index)) selected_.parts[variable_index].push_back(part);
  }

 private:
  bool IsOmitted(size_t variable_index) const {
    return !selection_.is_variable_omitted.empty() && selection_.is_variable_omitted[variable_index];
  }

  // Returns their offset.
  uint64_t SkipBytes(uint64_t size) {
    if (size > source_.size() - offset_)
      throw Error(ErrorCode::kProtocol,
                  fmt::format("malformed data: expected {} bytes, found {}", size, source_.size() - offset_));
    return std::exchange(offset_, offset_ + size);
  }

  // The offsets ascend.
  ByteView ReadBytes(uint64_t offset, uint64_t size) {
    if (size == 0) return {};
    if (offset + size > window_.offset + window_.bytes.size()) {
      window_ = source_.ReadWindow(offset, offset + size);
      selected_.buffers.push_back(window_.bytes);
    }
    return window_.bytes.view().subspan(offset - window_.offset, size);
  }

  ResultSource& source_;
  const PartSelection& selection_;
  const std::vector<ResultVariable>& variables_;
  SelectedParts& selected_;
  uint64_t offset_ = 0;
  uint64_t element_count_ = 0;  // Those of the selected variable before offset_.
  ResultSource::Window window_;
};

}  // namespace

std::string ResultVariable::GetAttribute(const std::string& key) const {
  const auto attribute = attributes.find(key);
  return attribute == attributes.end() ? "" : attribute->second;
}

bool ResultVariable::IsCoordinate() const { return attributes.contains(kCoordinateOfAttribute); }

std::string ResultVariable::GetLocalName() const {
  return IsCoordinate() ? name.substr(attributes.at(kCoordinateOfAttribute).size() + 1) : name;
}

uint64_t ResultVariable::GetElementCount() const { return MultiplyDimensions(shape); }

std::string ResultVariable::GetElementName(uint64_t element_index) const {
  std::string element_name = name_parts.front();
  uint64_t stride = GetElementCount();
  for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
    stride /= shape[dimension];
    element_name += '[' + std::to_string(element_index / stride) + ']' + name_parts[dimension + 1];
    element_index %= stride;
  }
  return element_name;
}

uint64_t ResultVariable::GetRaggedLength(const std::vector<ByteView>& parts) const {
  uint64_t size = 0;
  for (const ByteView part : parts) size += part.size();
  return size / format.size / std::max<uint64_t>(GetElementCount(), 1);
}

PartSelection::PartSelection(const ResultLayout& job_layout, const std::vector<size_t>& variable_indices)
    : is_variable_omitted(job_layout.variables().size(), true) {
  for (const size_t index : variable_indices) is_variable_omitted[index] = false;
  if (std::ranges::count(is_variable_omitted, true) == 0) is_variable_omitted.clear();
}

ResultLayout::ResultLayout(TypePtr type) : type_(std::move(type)) {
  ResultVariable variable{.name_parts = {""}};
  if (type_->kind() != Type::Kind::kRecord) AppendFieldName(variable, "value");
  root_ = BuildNode(*type_, std::move(variable));
  IndexCoordinates();
}

ResultLayout::ResultLayout(const ResultLayout& layout, std::vector<ResultVariable> common_variables)
    : type_(layout.type_), variables_(std::move(common_variables)), root_(layout.root_) {
  std::vector<size_t> new_indices;
  for (ResultVariable own : layout.variables_) {
    const auto common = std::ranges::find_if(variables_, [&](const ResultVariable& variable) {
      return variable.name == own.name && variable.is_text == own.is_text;
    });
    new_indices.push_back(common - variables_.begin());
    if (common->is_ragged && common->shape.empty() && own.shape.size() + (own.is_ragged ? 1 : 0) > 1)
      own.attributes[kOwnShapeAttribute] =
          fmt::format("{}{}", own.is_ragged ? "Nx" : "", fmt::join(own.shape, "x"));
    if (!common->attributes.contains(kDimensionsAttribute)) {
      if (auto names = own.attributes.extract(kDimensionsAttribute))
        own.attributes[kOwnDimensionsAttribute] = names.mapped();
    }
    own.is_ragged = common->is_ragged;
    own.shape = common->shape;
    own.name_parts = common->name_parts;
    *common = std::move(own);
  }
  RenumberVariables(new_indices, root_);
  IndexCoordinates();
}

void ResultLayout::IndexCoordinates() {
  for (size_t index = 0; index < variables_.size(); ++index) {
    if (variables_[index].IsCoordinate()) coordinate_indices_.push_back(index);
  }
}

std::vector<size_t> ResultLayout::ListCoordinates(size_t variable_index) const {
  std::vector<size_t> indices;
  for (const size_t index : coordinate_indices_) {
    if (variables_[index].attributes.at(kCoordinateOfAttribute) == variables_[variable_index].name)
      indices.push_back(index);
  }
  return indices;
}

void ResultLayout::RenumberVariables(const std::vector<size_t>& new_indices, Node& node) {
  if (node.variable_index) node.variable_index = new_indices[*node.variable_index];
  if (node.count_variable_index) node.count_variable_index = new_indices[*node.count_variable_index];
  for (Node& child : node.children) RenumberVariables(new_indices, child);
}

size_t ResultLayout::AddVariable(const Type& scalar, ResultVariable variable) {
  variable.c_type = scalar.c_type();
  variable.format = scalar.format();
  if (scalar.component_count() > 1) AppendDimensions(variable, std::array<uint64_t, 1>{2});
  variables_.push_back(std::move(variable));
  return variables_.size() - 1;
}

ResultLayout::Node ResultLayout::BuildNode(const Type& type, ResultVariable variable) {
  Node node;
  if (type.kind() == Type::Kind::kRecord) {
    for (size_t index = 0; index < type.fields().size(); ++index) {
      const Field& field = type.fields()[index];
      ResultVariable member = variable;
      AppendFieldName(member, type.GetFieldName(index));
      if (!field.units.empty()) member.units = field.units;
      member.precision = field.precision;
      member.missing_value = field.missing_value;
      member.attributes = field.attributes;
      node.children.push_back(BuildNode(*field.type, std::move(member)));
    }
    return node;
  }

  const bool is_scalar = type.kind() == Type::Kind::kScalar;
  const Type& element = is_scalar ? type : *type.element();
  variable.is_text = !is_scalar && !variable.is_ragged && element.kind() == Type::Kind::kScalar &&
                     element.c_type() == CType::kChar;
  node.has_variable_count = type.kind() == Type::Kind::kVariableArray;
  if (type.kind() == Type::Kind::kArray) {
    node.count = type.element_count();
    variable.is_nul_padded = variable.is_text;
    AppendDimensions(variable,
                     std::span(type.shape()).first(type.shape().size() - (variable.is_text ? 1 : 0)));
  } else if (node.has_variable_count && !variable.is_text) {
    if (variable.is_ragged || !variable.shape.empty()) {
      ResultVariable counts = variable;
      AppendFieldName(counts, "count");
      variable.count_names.push_back(counts.name);
      counts.units.clear();
      counts.precision = 0;
      counts.missing_value.clear();
      const ScalarFormat format{Encoding::kUnsigned, kArrayLengthSize, ByteOrder::kBig};
      node.count_variable_index = AddVariable(*Type::MakeScalar(CType::kUint32, format), std::move(counts));
    }
    variable.is_ragged = true;
    variable.shape.clear();
    variable.name_parts = {variable.name};
  }

  if (element.kind() != Type::Kind::kScalar) {
    node.children.push_back(BuildNode(element, std::move(variable)));
    return node;
  }
  const uint64_t string_count =
      variable.is_nul_padded ? node.count / std::max<uint64_t>(type.shape().back(), 1) : 1;
  node.element_size = element.size();
  node.variable_index = AddVariable(element, std::move(variable));
  if (string_count == 1) return node;
  node.count = type.shape().back();
  return {.count = string_count, .children = {node}};
}

void ResultLayout::SplitResult(ByteView packed, VariableParts& parts) const {
  parts.resize(variables_.size());
  for (auto& variable_parts : parts) variable_parts.clear();
  PackedCursor cursor(packed, parts);
  SplitNode(root_, cursor);
}

void ResultLayout::ReadParts(ResultSource& source, const PartSelection& selection,
                             SelectedParts& selected) const {
  selected.buffers.clear();
  if (selection.is_whole())
    return SplitResult(selected.buffers.emplace_back(source.ReadAll()), selected.parts);
  selected.parts.resize(variables_.size());
  for (auto& variable_parts : selected.parts) variable_parts.clear();
  SourceCursor cursor(source, selection, variables_, selected);
  SplitNode(root_, cursor);
}

template <typename Cursor>
void ResultLayout::SplitNode(const Node& node, Cursor& cursor) const {
  uint64_t count = node.count;
  if (node.has_variable_count) {
    const ByteView prefix = cursor.TakeBytes(kArrayLengthSize);
    count = LoadBigEndian<uint32_t>(prefix.data());
    if (node.count_variable_index) cursor.AddPart(*node.count_variable_index, prefix);
  }
  if (node.variable_index) {
    ByteView* part = cursor.TakePart(*node.variable_index, count * node.element_size);
    if (part != nullptr && variables_[*node.variable_index].is_nul_padded) {
      while (!part->empty() && part->back() == 0) *part = part->first(part->size() - 1);
    }
    return;
  }
  for (; count > 0; --count) {
    for (const Node& child : node.children) SplitNode(child, cursor);
  }
}

}  // namespace metacomm
