#include "datatype/packed_value.h"

#include <charconv>

#include "base/byte_stream.h"

namespace metacomm {
namespace {

void SkipValue(const Type& type, ByteReader& reader);

void SkipValues(const Type& type, uint64_t count, ByteReader& reader) {
  if (type.has_fixed_size()) {
    uint64_t size = 0;
    reader.ReadRaw(__builtin_mul_overflow(type.size(), count, &size) ? UINT64_MAX : size);
    return;
  }
  for (; count > 0; --count) SkipValue(type, reader);
}

uint64_t ReadElementCount(const Type& array, ByteReader& reader) {
  return array.kind() == Type::Kind::kArray ? array.element_count() : reader.ReadFixed<uint32_t>();
}

void SkipValue(const Type& type, ByteReader& reader) {
  if (type.has_fixed_size()) {
    reader.ReadRaw(type.size());
  } else if (type.element()) {
    SkipValues(*type.element(), ReadElementCount(type, reader), reader);
  } else {
    for (const Field& field : type.fields()) SkipValue(*field.type, reader);
  }
}

// These two consume one component of `path` and move `reader` to that part. They return null if there is
// none.
TypePtr SelectElement(const Type& array, std::string_view& path, ByteReader& reader) {
  uint64_t index = 0;
  const char* const path_end = path.data() + path.size();
  const auto [end, error] = std::from_chars(path.data() + 1, path_end, index);
  if (!array.element() || error != std::errc() || end == path_end || *end != ']') return nullptr;
  const std::vector<uint64_t>& shape = array.shape();
  if (index >= (shape.empty() ? ReadElementCount(array, reader) : shape[0])) return nullptr;
  path.remove_prefix(end + 1 - path.data());
  TypePtr row =
      shape.size() > 1 ? Type::MakeArray(array.element(), {shape.begin() + 1, shape.end()}) : array.element();
  SkipValues(*row, index, reader);
  return row;
}

TypePtr SelectField(const Type& record, std::string_view& path, ByteReader& reader) {
  // A name may itself contain '.' or '[', so the longest matching name is selected.
  size_t selected_index = 0;
  size_t selected_size = 0;
  for (size_t index = 0; index < record.fields().size(); ++index) {
    const std::string name = record.GetFieldName(index);
    if (name.size() > selected_size && path.starts_with(name) &&
        (path.size() == name.size() || path[name.size()] == '.' || path[name.size()] == '[')) {
      selected_index = index;
      selected_size = name.size();
    }
  }
  if (selected_size == 0) return nullptr;
  path.remove_prefix(selected_size);
  for (size_t index = 0; index < selected_index; ++index) SkipValue(*record.fields()[index].type, reader);
  return record.fields()[selected_index].type;
}

std::string FormatIndices(const std::vector<uint64_t>& shape, uint64_t index) {
  std::string text;
  for (size_t dimension = shape.size(); dimension > 1; index /= shape[--dimension]) {
    text.insert(0, "[" + std::to_string(index % shape[dimension - 1]) + "]");
  }
  return "[" + std::to_string(index) + "]" + text;
}

}  // namespace

size_t MeasureValue(const Type& type, ByteView packed) {
  ByteReader reader(packed);
  SkipValue(type, reader);
  return packed.size() - reader.remaining().size();
}

PackedValue LocateField(const TypePtr& type, ByteView packed, std::string_view path) {
  ByteReader reader(packed);
  TypePtr part = type;
  for (std::string_view rest = path; !rest.empty();) {
    const std::string_view component = rest;
    TypePtr next;
    if (rest[0] == '[' && part->element()) {
      next = SelectElement(*part, rest, reader);
    } else if (rest.size() == path.size() || rest[0] == '.') {
      if (rest.size() != path.size()) rest.remove_prefix(1);
      next = SelectField(*part, rest, reader);
    }
    if (!next) {
      throw Error(ErrorCode::kNotFound, "no field '" + std::string(path) + "': '" + std::string(component) +
                                            "' does not select a part of " + DescribeType(*part));
    }
    part = std::move(next);
  }
  return {part, reader.remaining().first(MeasureValue(*part, reader.remaining()))};
}

ScalarLocation LocateOffset(const Type& type, ByteView packed, uint64_t offset) {
  // Moves `packed` past its first value and returns true, unless that value contains `offset`.
  const auto skip_value = [&](const Type& part) {
    const size_t size = MeasureValue(part, packed);
    if (offset < size) return false;
    offset -= size;
    packed = packed.subspan(size);
    return true;
  };
  METACOMM_CHECK(offset < MeasureValue(type, packed));
  std::string path;
  const Type* part = &type;
  while (part->kind() != Type::Kind::kScalar) {
    if (part->kind() == Type::Kind::kRecord) {
      size_t index = 0;
      while (skip_value(*part->fields()[index].type)) ++index;
      path += (path.empty() ? "" : ".") + part->GetFieldName(index);
      part = part->fields()[index].type.get();
      continue;
    }
    if (part->kind() == Type::Kind::kVariableArray) {
      METACOMM_CHECK(offset >= kArrayLengthSize);
      offset -= kArrayLengthSize;
      packed = packed.subspan(kArrayLengthSize);
    }
    const Type& element = *part->element();
    uint64_t index = 0;
    if (element.has_fixed_size()) {
      index = offset / element.size();
      offset %= element.size();
    } else {
      while (skip_value(element)) ++index;
    }
    path += FormatIndices(part->shape(), index);
    part = &element;
  }
  return {path, part};
}

}  // namespace metacomm
