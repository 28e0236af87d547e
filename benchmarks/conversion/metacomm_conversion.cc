// Checked conversion from a ppc32 sender.
#include "datatype/packing.h"
#include "measurement.h"

namespace metacomm {
namespace {

template <typename Value>
void MeasureUnpacker(const char* name, const MemoryTypePtr& type, const std::vector<Value>& values,
                     const char* abi_name = "ppc32") {
  const Packer packer(type, ParseAbi(abi_name));
  Bytes packed;
  packer.Pack(values.data(), values.size(), packed);
  const Unpacker unpacker(packer.type(), type, GetNativeAbi());
  Arena arena;
  conversion::MeasureCase(
      name, values, [&](Value* destination) { unpacker.Unpack(packed, destination, values.size(), arena); });
}

void MeasureAll() {
  using conversion::Record;
  const auto make_scalar = [](CType c_type) { return MemoryType::MakeScalar(c_type); };
  const MemoryTypePtr record = MemoryType::MakeRecord(
      sizeof(Record),
      {{"tag", offsetof(Record, tag), make_scalar(CType::kChar)},
       {"count", offsetof(Record, count), make_scalar(CType::kInt)},
       {"total", offsetof(Record, total), make_scalar(CType::kLong)},
       {"mean", offsetof(Record, mean), make_scalar(CType::kDouble)},
       {"flags", offsetof(Record, flags), MemoryType::MakeArray(make_scalar(CType::kShort), {3})},
       {"ratio", offsetof(Record, ratio), make_scalar(CType::kFloat)}});
  MeasureUnpacker("double", make_scalar(CType::kDouble), conversion::MakeDoubles());
  MeasureUnpacker("long", make_scalar(CType::kLong), conversion::MakeLongs());
  MeasureUnpacker("record", record, conversion::MakeRecords());
  MeasureUnpacker("single_record", record, std::vector{conversion::MakeRecords()[1]});
  MeasureUnpacker("native_record", record, std::vector{conversion::MakeRecords()[1]}, "native");
}

}  // namespace
}  // namespace metacomm

int main() { metacomm::MeasureAll(); }
