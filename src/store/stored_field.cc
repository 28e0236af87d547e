#include "store/stored_field.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/system/large_buffer.h"
#include "datatype/field_attributes.h"
#include "datatype/packed_value.h"
#include "datatype/scalar.h"

namespace metacomm {
namespace {

constexpr const char* kPolicyAttribute = "metacomm_store";
// Of a reference: the blob's type description, in hexadecimal.
constexpr const char* kBlobTypeAttribute = "metacomm_stored_type";
constexpr std::array kPolicyNames = {"master", "site", "temporary"};
constexpr size_t kPackedReferenceSize = 46;
// A blob is a packed record, its type description, and the size of that in 4 bytes.
constexpr size_t kTypeSizeSize = 4;

bool IsReference(const Field& field) { return field.attributes.contains(kBlobTypeAttribute); }

Bytes PackReference(const BlobReference& reference) {
  ByteWriter writer;
  const BlobId& id = reference.id;
  for (const uint64_t number : {id.unit_id, id.generation, id.digest.high, id.digest.low, id.size})
    writer.WriteFixed(number);
  writer.WriteFixed(id.field_index);
  writer.WriteFixed(reference.site);
  return writer.TakeBytes();
}

BlobReference UnpackReference(ByteView packed) {
  ByteReader reader(packed);
  BlobReference reference;
  BlobId& id = reference.id;
  for (uint64_t* number : {&id.unit_id, &id.generation, &id.digest.high, &id.digest.low, &id.size})
    *number = reader.ReadFixed<uint64_t>();
  id.field_index = reader.ReadFixed<uint32_t>();
  reference.site = reader.ReadFixed<SiteIndex>();
  if (id.size <= kTypeSizeSize || id.size > kMaxPackedSize)
    throw Error(ErrorCode::kProtocol, fmt::format("a stored field has the invalid size {}", id.size));
  return reference;
}

TypePtr GetBlobType(const Field& reference) {
  const std::string& text = reference.attributes.at(kBlobTypeAttribute);
  Bytes description(text.size() / 2);
  for (size_t index = 0; index < description.size(); ++index)
    std::from_chars(&text[2 * index], &text[2 * index] + 2, description[index], 16);
  return ParseType(description);
}

// Returns the packed value of each field of a record.
std::vector<ByteView> SplitRecord(const Type& type, ByteView packed) {
  std::vector<ByteView> values;
  ByteReader reader(packed);
  for (const Field& field : type.fields())
    values.push_back(reader.ReadRaw(MeasureValue(*field.type, reader.remaining())));
  return values;
}

// Returns the index that follows the field at `index` and its coordinates.
size_t FindGroupEnd(const std::vector<Field>& fields, size_t index) {
  size_t end = index + 1;
  for (; end < fields.size(); ++end) {
    const auto owner = fields[end].attributes.find(kCoordinateOfAttribute);
    if (owner == fields[end].attributes.end() || owner->second != fields[index].name) break;
  }
  return end;
}

PackedValue SelectGroup(const Type& type, const std::vector<ByteView>& values, size_t index, size_t end) {
  std::vector<Field> fields(type.fields().data() + index, type.fields().data() + end);
  fields.front().attributes.erase(kPolicyAttribute);
  return {Type::MakeRecord(std::move(fields)),
          {values[index].data(), values[end - 1].data() + values[end - 1].size()}};
}

// `type` has a fixed size. A float becomes the NaN without a payload, which converts to every format.
void FillWithMissingValues(const Type& type, uint8_t* packed) {
  if (type.kind() == Type::Kind::kRecord) {
    for (const Field& field : type.fields()) {
      FillWithMissingValues(*field.type, packed);
      packed += field.type->size();
    }
  } else if (type.kind() == Type::Kind::kArray) {
    const size_t element_size = type.element()->size();
    if (type.size() > 0) FillWithMissingValues(*type.element(), packed);
    for (size_t size = element_size; size < type.size(); size *= 2)
      std::copy_n(packed, std::min<size_t>(size, type.size() - size), packed + size);
  } else if (type.format().is_float()) {
    constexpr uint8_t kQuietNan[] = {0x7f, 0xc0, 0, 0};
    for (size_t offset = 0; offset < type.size(); offset += type.format().size)
      ConvertScalar({Encoding::kBinary32, 4, ByteOrder::kBig}, kQuietNan, type.format(), packed + offset);
  } else {
    std::fill_n(packed, type.size(), 0xff);
  }
}

size_t ParseTypeSize(const BlobId& id, ByteView end_of_blob) {
  const auto size = LoadBigEndian<uint32_t>(end_of_blob.last(kTypeSizeSize).data());
  if (size > id.size - kTypeSizeSize)
    throw Error(ErrorCode::kProtocol, "a blob does not end with a type description");
  return size;
}

}  // namespace

std::optional<StorePolicy> ParseStorePolicy(std::string_view name) {
  const auto* match = std::ranges::find(kPolicyNames, name);
  if (match == kPolicyNames.end()) return std::nullopt;
  return static_cast<StorePolicy>(match - kPolicyNames.begin());
}

const char* GetStorePolicyName(StorePolicy policy) { return kPolicyNames.at(static_cast<size_t>(policy)); }

void SetStorePolicy(Field& field, StorePolicy policy) {
  field.attributes.erase(kPolicyAttribute);
  if (policy != StorePolicy::kMaster) field.attributes[kPolicyAttribute] = GetStorePolicyName(policy);
}

void DeclareStorePolicy(Field& field, std::string_view name) {
  const std::optional<StorePolicy> policy = ParseStorePolicy(name);
  if (!policy) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("field {}: unknown store '{}'; expected master, site or temporary", field.name, name));
  }
  if (*policy != StorePolicy::kMaster && field.type->kind() == Type::Kind::kScalar)
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("field {}: a scalar is always saved at the master", field.name));
  SetStorePolicy(field, *policy);
}

StorePolicy GetStorePolicy(const Field& field) {
  const auto policy = field.attributes.find(kPolicyAttribute);
  return policy == field.attributes.end() ? StorePolicy::kMaster
                                          : ParseStorePolicy(policy->second).value_or(StorePolicy::kMaster);
}

bool HasStoredFields(const Type& type) {
  return type.has_annotations() && std::ranges::any_of(type.fields(), [](const Field& field) {
           return GetStorePolicy(field) != StorePolicy::kMaster;
         });
}

std::optional<std::string> CompareStorePolicies(const Type& expected_type, const Type& type) {
  if (!HasStoredFields(expected_type) && !HasStoredFields(type)) return std::nullopt;
  for (size_t index = 0; index < std::min(expected_type.fields().size(), type.fields().size()); ++index) {
    const Field& field = type.fields()[index];
    const StorePolicy policy = GetStorePolicy(field),
                      expected_policy = GetStorePolicy(expected_type.fields()[index]);
    if (policy != expected_policy) {
      return fmt::format("store of the field {} ({} instead of {})", field.name, GetStorePolicyName(policy),
                         GetStorePolicyName(expected_policy));
    }
  }
  return std::nullopt;
}

std::vector<StoredField> ListStoredFields(const Type& type, ByteView packed) {
  std::vector<StoredField> stored_fields;
  if (!HasStoredFields(type)) return stored_fields;
  const std::vector<ByteView> values = SplitRecord(type, packed);
  for (size_t index = 0; index < values.size(); ++index) {
    if (const Field& field = type.fields()[index]; IsReference(field))
      stored_fields.push_back({field.name, GetStorePolicy(field), UnpackReference(values[index])});
  }
  return stored_fields;
}

FieldValue ReadField(const Type& type, const SharedBytes& packed, std::string_view name, BlobReader& reader) {
  const std::vector<Field>& fields = type.fields();
  const size_t index = std::ranges::find(fields, name, &Field::name) - fields.begin();
  if (index == fields.size())
    throw Error(ErrorCode::kNotFound, fmt::format("the result has no field {}", name));
  const std::vector<ByteView> values = SplitRecord(type, packed);
  if (IsReference(fields[index])) return ReadStoredField(UnpackReference(values[index]), reader);
  const PackedValue group = SelectGroup(type, values, index, FindGroupEnd(fields, index));
  return {group.type, packed.Slice(group.bytes)};
}

FieldValue ReadStoredField(const BlobReference& reference, BlobReader& reader) {
  const SharedBytes blob = reader.ReadBlob(reference);
  const size_t type_size = ParseTypeSize(reference.id, blob);
  const size_t value_size = blob.size() - kTypeSizeSize - type_size;
  return {ParseType(blob.view().subspan(value_size, type_size)), blob.Slice(0, value_size)};
}

TypePtr ReadStoredType(const BlobReference& reference, BlobReader& reader) {
  const auto read_end = [&](uint64_t size) {
    Bytes bytes;
    reader.ReadRange(reference, reference.id.size - size, size,
                     [&](ByteView block) { bytes.insert(bytes.end(), block.begin(), block.end()); });
    return bytes;
  };
  const size_t type_size = ParseTypeSize(reference.id, read_end(kTypeSizeSize));
  return ParseType(ByteView(read_end(type_size + kTypeSizeSize)).first(type_size));
}

TypePtr RestoreType(const TypePtr& type, const StoredFieldFilter& is_selected) {
  if (!HasStoredFields(*type)) return type;
  std::vector<Field> fields;
  for (const Field& field : type->fields()) {
    if (GetStorePolicy(field) != StorePolicy::kMaster && is_selected && !is_selected(field.name)) continue;
    if (IsReference(field)) {
      const TypePtr blob_type = GetBlobType(field);
      fields.insert(fields.end(), blob_type->fields().begin(), blob_type->fields().end());
    } else {
      fields.emplace_back(field).attributes.erase(kPolicyAttribute);
    }
  }
  return Type::MakeRecord(std::move(fields));
}

Bytes RestoreResult(const Type& type, ByteView packed, BlobReader& reader,
                    const StoredFieldFilter& is_selected) {
  return RestoreResult(
      type, packed, [&](const StoredField& field) { return ReadStoredField(field.reference, reader).bytes; },
      is_selected);
}

Bytes RestoreResult(const Type& type, ByteView packed,
                    const std::function<SharedBytes(const StoredField&)>& read_value,
                    const StoredFieldFilter& is_selected) {
  if (!HasStoredFields(type)) return {packed.begin(), packed.end()};
  Bytes result;
  const std::vector<ByteView> values = SplitRecord(type, packed);
  for (size_t index = 0; index < values.size(); ++index) {
    const Field& field = type.fields()[index];
    if (GetStorePolicy(field) != StorePolicy::kMaster && is_selected && !is_selected(field.name)) continue;
    const SharedBytes value =
        IsReference(field) ? read_value({field.name, GetStorePolicy(field), UnpackReference(values[index])})
                           : SharedBytes(nullptr, values[index]);
    result.insert(result.end(), value.view().begin(), value.view().end());
  }
  return result;
}

bool HasMissingValue(const Type& type) {
  if (type.kind() == Type::Kind::kScalar) return type.format().is_float();
  if (type.kind() != Type::Kind::kRecord) return !type.has_fixed_size() || HasMissingValue(*type.element());
  return std::ranges::all_of(type.fields(), [&](const Field& field) {
    return field.type->has_fixed_size() == type.has_fixed_size() && HasMissingValue(*field.type);
  });
}

Bytes RestoreResultWithMissingValues(const Type& type, ByteView packed) {
  const auto make_value = [&](const StoredField& field) -> SharedBytes {
    const TypePtr blob_type = GetBlobType(*std::ranges::find(type.fields(), field.name, &Field::name));
    Bytes value(blob_type->size());
    if (blob_type->has_fixed_size()) FillWithMissingValues(*blob_type, value.data());
    return value;
  };
  return RestoreResult(type, packed, make_value, {});
}

uint64_t GetStoredValueSize(const Field& field, const BlobReference& reference) {
  return reference.id.size - field.attributes.at(kBlobTypeAttribute).size() / 2 - kTypeSizeSize;
}

TypePtr StoreFields(const Type& type, Bytes& packed, const BlobWriter& write_blob) {
  const std::vector<ByteView> values = SplitRecord(type, packed);
  std::vector<Field> logged_fields;
  ByteWriter logged_result;
  uint32_t stored_count = 0;
  for (size_t index = 0, end = 0; index < values.size(); index = end) {
    const Field& field = type.fields()[index];
    const StorePolicy policy = GetStorePolicy(field);
    if (policy == StorePolicy::kMaster || IsReference(field)) {
      logged_fields.push_back(field);
      logged_result.WriteRaw(values[index]);
      end = index + 1;
      continue;
    }
    end = FindGroupEnd(type.fields(), index);
    const PackedValue group = SelectGroup(type, values, index, end);
    const Bytes description = SerializeType(*group.type);
    ByteWriter trailer;
    trailer.WriteRaw(description);
    trailer.WriteFixed(static_cast<uint32_t>(description.size()));
    const size_t size = group.bytes.size() + trailer.bytes().size();
    const std::shared_ptr<uint8_t[]> buffer = AllocateBuffer(size);
    std::ranges::copy(trailer.bytes(), std::ranges::copy(group.bytes, buffer.get()).out);
    const SharedBytes blob(buffer, {buffer.get(), size});
    const BlobId id{.field_index = stored_count++, .digest = ComputeBlobDigest(blob), .size = blob.size()};
    logged_result.WriteRaw(PackReference(write_blob(id, field.name, blob)));
    Field& reference = logged_fields.emplace_back(
        Field{field.name, Type::MakeArray(Type::MakeScalar(CType::kByte, Abi{}), {kPackedReferenceSize})});
    SetStorePolicy(reference, policy);
    reference.attributes[kBlobTypeAttribute] = fmt::format("{:02x}", fmt::join(description, ""));
  }
  // The worker reuses the memory of `packed` for its next result.
  packed.assign(logged_result.bytes().begin(), logged_result.bytes().end());
  return Type::MakeRecord(std::move(logged_fields));
}

}  // namespace metacomm
