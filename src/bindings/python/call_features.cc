#include "bindings/python/call_features.h"

#include <cmath>
#include <cstring>

#include "bindings/python/call_protocol.h"

namespace metacomm::python {
namespace {

// The opcodes of Python's pickletools, by the size of their argument, or of its length.
constexpr std::string_view kPlainOpcodes =
    "()]}012NQRabelstudo\x81\x85\x86\x87\x88\x89\x8f\x90\x91\x92\x93\x94\x97\x98";
constexpr std::string_view kOneByteOpcodes = "CKhq\x80\x82\x8a\x8c", kTwoByteOpcodes = "M\x83";
constexpr std::string_view kFourByteOpcodes = "JjrBX\x84\x8b", kEightByteOpcodes = "G\x95\x8d\x8e\x96";
constexpr std::string_view kCountedOpcodes = "BCX\x8a\x8b\x8c\x8d\x8e\x96", kBufferOpcodes = "BC\x8e\x96";

std::optional<size_t> GetArgumentSize(char opcode) {
  for (const auto& [opcodes, size] : {std::pair(kPlainOpcodes, 0),
                                      {kOneByteOpcodes, 1},
                                      {kTwoByteOpcodes, 2},
                                      {kFourByteOpcodes, 4},
                                      {kEightByteOpcodes, 8}}) {
    if (opcodes.find(opcode) != std::string_view::npos) return size;
  }
  return std::nullopt;
}

}  // namespace

void AppendPickleFeatures(ByteView pickle, Features& features) {
  const auto append = [&](double value) {
    if (features.size() < kMaxFeatureCount)
      features.push_back(std::abs(value) < 1e30 ? static_cast<float>(value) : NAN);
  };
  for (ByteReader reader(pickle); !reader.remaining().empty() && features.size() < kMaxFeatureCount;) {
    const auto opcode = static_cast<char>(reader.ReadRaw(1).front());
    const std::optional<size_t> size = GetArgumentSize(opcode);
    if (!size || *size > reader.remaining().size()) return;
    const ByteView argument = reader.ReadRaw(*size);
    uint64_t value = 0;
    for (size_t index = 0; index < *size; ++index) value |= uint64_t{argument[index]} << (8 * index);
    if (opcode == 'G') append(std::bit_cast<double>(LoadBigEndian<uint64_t>(argument.data())));
    if (opcode == 'K' || opcode == 'M' || opcode == 'J') append(static_cast<int32_t>(value));
    if (kCountedOpcodes.find(opcode) == std::string_view::npos) continue;
    if (value > reader.remaining().size()) return;
    const ByteView buffer = reader.ReadRaw(value);
    if (kBufferOpcodes.find(opcode) == std::string_view::npos || value % sizeof(double) != 0 ||
        value > kMaxFeatureCount * sizeof(double))
      continue;
    for (size_t offset = 0; offset < buffer.size(); offset += sizeof(double)) {
      double element = 0;
      std::memcpy(&element, &buffer[offset], sizeof(element));
      append(element);
    }
  }
}

void AppendCallFeatures(const CallDefinition& first_definition, ByteView input, Features& features) {
  const PoolInput pool_input = ParsePoolInput(input);
  const TypePtr type = ParseType(pool_input.GetDefinition(first_definition).input_type);
  ByteView row = pool_input.row;
  if (type->fields().empty() || type->fields().front().name != "arguments")
    return AppendFeatures(*type, row, features);
  AppendPickleFeatures(TakeBlob(row), features);
}

}  // namespace metacomm::python
