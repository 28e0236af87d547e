// How calls travel in an ensemble. The shared input has the first call's definition and the shared inputs.
// The input of metacomm.map is its row. That of a Pool is a PoolInput, since its calls may differ in type.
#pragma once

#include "bindings/python/stored_call.h"

namespace metacomm::python {

struct PoolInput {
  // A serialized CallDefinition, or empty for that of the first call. An empty function is the first call's.
  SharedBytes definition;
  SharedBytes row;
  METACOMM_FIELDS(definition, row)
  // Each of these follows the fields, unless it is 0.
  uint64_t end_unit = 0;     // Of the units that were added with this one.
  uint64_t clearing_id = 0;  // See CallRecord.

  CallDefinition GetDefinition(const CallDefinition& first) const {
    return definition.empty() ? first : Deserialize<CallDefinition>(definition);
  }
};

// The type of a serialized value, such as a PoolInput.
inline TypePtr MakeBlobType() { return Type::MakeVariableArray(Type::MakeScalar(CType::kByte, Abi())); }

inline void AppendBlob(ByteView blob, Bytes& output) {
  ByteWriter length;
  length.WriteFixed(static_cast<uint32_t>(blob.size()));
  output.insert(output.end(), length.bytes().begin(), length.bytes().end());
  output.insert(output.end(), blob.begin(), blob.end());
}

// Returns PoolInput::definition for the units of `call`. Of `first_call`, it uses the digests and options.
inline Bytes SerializeChangedDefinition(const StoredCall& first_call, const StoredCall& call) {
  CallDefinition definition = call.definition;
  if (call.code_digests == first_call.code_digests) definition.function = {};
  const bool is_unchanged =
      definition.function.empty() && definition.options == first_call.definition.options;
  return is_unchanged ? Bytes() : Serialize(definition);
}

inline void AppendPoolInput(const SharedBytes& definition, ByteView row, Bytes& output, uint64_t end_unit = 0,
                            uint64_t clearing_id = 0) {
  ByteWriter writer;
  WriteValue(writer, PoolInput{definition, {nullptr, row}});
  if (end_unit != 0) WriteValue(writer, end_unit);
  if (clearing_id != 0) WriteValue(writer, clearing_id);
  AppendBlob(writer.bytes(), output);
}

// Returns the blob at the start of `packed`, and moves `packed` past it.
inline ByteView TakeBlob(ByteView& packed) {
  ByteReader reader(packed);
  const ByteView blob = reader.ReadRaw(reader.ReadFixed<uint32_t>());
  packed = reader.remaining();
  return blob;
}

inline PoolInput ParsePoolInput(ByteView packed) {
  const SharedBytes body(nullptr, TakeBlob(packed));
  ByteReader reader(body);
  PoolInput input;
  ReadValue(reader, body, input);
  if (!reader.remaining().empty()) ReadValue(reader, body, input.end_unit);
  if (!reader.remaining().empty()) ReadValue(reader, body, input.clearing_id);
  return input;
}

}  // namespace metacomm::python
