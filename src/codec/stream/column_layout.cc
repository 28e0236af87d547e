#include "codec/stream/column_layout.h"

#include <algorithm>

namespace metacomm {

ColumnLayout::ColumnLayout(const Type& type) {
  if (type.size() != 0) root_ = AddNode(type, 1, 0);
  if (columns_.size() > kMaxColumnCount) {
    columns_ = {};
    root_ = {};
  }
}

ColumnLayout::Node ColumnLayout::AddNode(const Type& type, uint64_t repeat_count, uint64_t row_length) {
  Node node;
  if (type.kind() == Type::Kind::kScalar) {
    node = {.column_index = columns_.size(), .count = type.component_count()};
    columns_.push_back({type.format(), repeat_count * node.count, row_length * node.count});
    return node;
  }
  if (type.kind() == Type::Kind::kRecord) {
    for (const Field& field : type.fields()) {
      if (field.type->size() == 0) continue;
      node.children.push_back(AddNode(*field.type, repeat_count, row_length));
      if (field.precision != 0) columns_.back().precision = field.precision;
    }
    return node;
  }
  Node element;
  if (type.kind() == Type::Kind::kArray) {
    const bool has_rows = type.shape().size() > 1 || repeat_count != 1;
    element =
        AddNode(*type.element(), repeat_count * type.element_count(), has_rows ? type.shape().back() : 0);
    node.count = type.element_count();
  } else {
    node.is_variable = true;
    node.length_column_index = columns_.size();
    columns_.push_back({{Encoding::kUnsigned, kArrayLengthSize, ByteOrder::kBig}, repeat_count});
    element = AddNode(*type.element(), 0, 0);
    if (type.element()->kind() == Type::Kind::kScalar)
      columns_.back().length_column_index = node.length_column_index;
  }
  if (element.children.empty() && !element.is_variable) {
    node.column_index = element.column_index;
    node.count *= element.count;
  } else {
    node.children.push_back(std::move(element));
  }
  return node;
}

size_t ColumnLayout::FindDominantColumn() const {
  constexpr uint64_t kAssumedVariableCount = 1 << 20;
  return std::ranges::max_element(
             columns_, {},
             [&](const Column& column) {
               return (column.value_count == 0 ? kAssumedVariableCount : column.value_count) *
                      column.format.size;
             }) -
         columns_.begin();
}

template <typename MoveBytes>
void ColumnLayout::VisitColumns(const Node& node, const MoveBytes& move_bytes) const {
  uint64_t count = node.count;
  if (node.is_variable) {
    const uint64_t length =
        LoadBigEndian<uint32_t>(move_bytes(node.length_column_index, kArrayLengthSize).data());
    // No column is as long as this limit, which keeps the product within 64 bits.
    count = length * std::min<uint64_t>(count, 1 << 26);
  }
  if (node.children.empty()) {
    move_bytes(node.column_index, count * columns_[node.column_index].format.size);
    return;
  }
  for (; count > 0; --count) {
    for (const Node& child : node.children) VisitColumns(child, move_bytes);
  }
}

void ColumnLayout::Split(ByteView result, std::vector<Bytes>& columns) const {
  ByteReader reader(result);
  VisitColumns(root_, [&](size_t column_index, uint64_t size) {
    const ByteView bytes = reader.ReadRaw(size);
    columns[column_index].insert(columns[column_index].end(), bytes.begin(), bytes.end());
    return bytes;
  });
}

void ColumnLayout::Join(std::vector<ByteReader>& columns, Bytes& output) const {
  VisitColumns(root_, [&](size_t column_index, uint64_t size) {
    const ByteView bytes = columns[column_index].ReadRaw(size);
    output.insert(output.end(), bytes.begin(), bytes.end());
    return bytes;
  });
}

}  // namespace metacomm
