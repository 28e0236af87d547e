// Input: one byte that selects the ABIs, a one-byte description size, a type description, and packed bytes.
#include "datatype/packed_value.h"
#include "testing/datatype_support.h"

namespace metacomm {
namespace {

constexpr uint64_t kMaxFuzzedSize = 1 << 16;

void UnpackInput(uint8_t selector, ByteView description, ByteView packed) {
  const TypePtr type = ParseType(description);
  METACOMM_CHECK(AsText(SerializeType(*type)) == AsText(description));
  const Abi abi = ParseAbi(kProfileNames[selector % kProfileNames.size()]);
  CatchError([&] { LocateField(type, packed, AsText(packed.last(packed.size() / 4))); });

  const MemoryTypePtr memory_type = MakeMatchingMemoryType(*type, abi);
  if (memory_type->extent() > static_cast<int64_t>(kMaxFuzzedSize)) return;
  Bytes memory(2 * memory_type->extent());
  // A second copy of the type in the destination selects the flattened conversion and short messages.
  const MemoryTypePtr pair = MemoryType::MakeArray(memory_type, {2});
  CatchError([&] { Unpacker(type, pair, abi).UnpackMessage(packed, memory.data(), 1); });

  Arena arena;
  Unpacker(type, memory_type, abi).Unpack(packed.first(MeasureValue(*type, packed)), memory.data(), 1, arena);
  Bytes repacked;
  METACOMM_CHECK(!CatchError([&] { Packer(memory_type, abi).Pack(memory.data(), 1, repacked); }));
}

}  // namespace
}  // namespace metacomm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2 || size - 2 < data[1]) return 0;
  const metacomm::ByteView input(data + 2, size - 2);
  metacomm::CatchError([&] { metacomm::UnpackInput(data[0], input.first(data[1]), input.subspan(data[1])); });
  return 0;
}
