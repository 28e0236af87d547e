// Recovers a spool segment of intact records and arbitrary bytes. Every recovered entry must be readable.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/error.h"
#include "result_log/storage/record.h"
#include "spool/spool.h"
#include "testing/simulated_file_system.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  FuzzedDataProvider input(data, size);
  SimulatedFileSystem disk;
  Spool(disk, "spool", 1).Append(AsBytes("entry"));
  const auto file = disk.OpenFile("spool/0000000000000000.spool", OpenMode::kWrite);
  while (input.remaining_bytes() > 0) {
    uint64_t offset =
        input.ConsumeBool() ? file->GetSize() : input.ConsumeIntegralInRange<uint64_t>(0, file->GetSize());
    uint64_t chained_hash = input.ConsumeIntegral<uint8_t>() / 255;
    const Bytes bytes = input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>());
    if (const int type = input.ConsumeIntegralInRange(0, 12); type != 0) {
      WriteRecord(*file, static_cast<RecordType>(type), bytes, offset, chained_hash);
    } else {
      file->Write(offset, bytes);
    }
  }
  try {
    Spool spool(disk, "spool", 1);
    for (uint64_t id = 0; id < spool.recovered_count(); ++id) {
      spool.Read(id);
      spool.ReleaseEntry(id);
    }
    METACOMM_CHECK(disk.GetUsedSize() == 0);
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
