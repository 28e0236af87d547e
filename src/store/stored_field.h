// Fields of a result whose bytes stay in the computing site's store (docs/internals/store.md).
//
// To store a field, compute_result calls SetStorePolicy on it, in a result type that is a record. The worker
// then moves the field, with the coordinates that follow it, into one blob, syncs that, and sends a result in
// which a reference has taken their place. The master deletes the blobs of executions that are not saved.
#pragma once

#include "datatype/type.h"
#include "store/blob_reference.h"

namespace metacomm {

enum class StorePolicy : uint8_t { kMaster, kSite, kTemporary };

// The names are the values of `store=`. Returns nullopt for another name.
std::optional<StorePolicy> ParseStorePolicy(std::string_view name);
const char* GetStorePolicyName(StorePolicy policy);

void SetStorePolicy(Field& field, StorePolicy policy);
// The same for a user's setting. Throws kInvalidArgument for an unknown name, or a stored scalar.
void DeclareStorePolicy(Field& field, std::string_view name);
// Of a field that is to be stored, or of the reference that has replaced it.
StorePolicy GetStorePolicy(const Field& field);
// Whether `type` is a record with such a field.
bool HasStoredFields(const Type& type);
// Describes the first field whose policy differs between two types of one signature.
std::optional<std::string> CompareStorePolicies(const Type& expected_type, const Type& type);

struct StoredField {
  std::string name;
  StorePolicy policy = StorePolicy::kSite;
  BlobReference reference;
};
// The references of a logged result. It reads no blob.
std::vector<StoredField> ListStoredFields(const Type& type, ByteView packed);
// The size of FieldValue::bytes for the logged `field`, which has `reference`. It reads no blob.
uint64_t GetStoredValueSize(const Field& field, const BlobReference& reference);

// One field and its coordinates.
struct FieldValue {
  TypePtr type;       // A record. Its first field is the requested one, without a store policy.
  SharedBytes bytes;  // Packed, in the format of the worker that computed it.
};
// Returns the field `name` of a logged result, whether it is in the result or stored. Throws kNotFound if
// the result has no such field, and BlobUnavailable.
FieldValue ReadField(const Type& type, const SharedBytes& packed, std::string_view name, BlobReader& reader);
// The same from a reference alone: a blob ends with its type.
FieldValue ReadStoredField(const BlobReference& reference, BlobReader& reader);
// Returns FieldValue::type, and reads only the blob's end. The packed value starts at the blob's offset 0, so
// BlobReader::ReadRange can stream it.
TypePtr ReadStoredType(const BlobReference& reference, BlobReader& reader);

// Selects stored fields by name. An empty function selects all.
using StoredFieldFilter = std::function<bool(const std::string& name)>;
// The type and the value of a logged result as it was computed, without the stored fields that are not
// selected.
TypePtr RestoreType(const TypePtr& type, const StoredFieldFilter& is_selected = {});
Bytes RestoreResult(const Type& type, ByteView packed, BlobReader& reader,
                    const StoredFieldFilter& is_selected = {});
// `read_value` returns FieldValue::bytes.
Bytes RestoreResult(const Type& type, ByteView packed,
                    const std::function<SharedBytes(const StoredField&)>& read_value,
                    const StoredFieldFilter& is_selected);

// Whether a value that is absent can be told from data in a field of this type: NaN, or an empty array.
bool HasMissingValue(const Type& type);
// The value of RestoreType(type), with that value in the stored fields.
Bytes RestoreResultWithMissingValues(const Type& type, ByteView packed);

// Makes `contents` durable. Of `id`, it must set the unit and the generation.
using BlobWriter =
    std::function<BlobReference(BlobId id, const std::string& field_name, const SharedBytes& contents)>;
// For the worker: replaces the fields that have a store policy in `packed`, and returns the type to log.
TypePtr StoreFields(const Type& type, Bytes& packed, const BlobWriter& write_blob);

}  // namespace metacomm
