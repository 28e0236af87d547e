#include "summary/fold/fold_accumulator.h"

#include <utility>

#include "summary/temporary_file.h"

namespace metacomm {

ByteSource CollectBytes(const std::string& temporary_directory,
                        const std::function<void(const std::function<void(ByteView)>&)>& produce) {
  constexpr size_t kMaxResidentSize = 64 << 20;
  Bytes resident;
  std::shared_ptr<TemporaryFile> file;
  produce([&](ByteView bytes) {
    if (!file && resident.size() + bytes.size() > kMaxResidentSize) {
      file = std::make_shared<TemporaryFile>(temporary_directory);
      file->Append(std::exchange(resident, {}));
    }
    if (file) return file->Append(bytes);
    resident.insert(resident.end(), bytes.begin(), bytes.end());
  });
  if (!file) return ByteSource::FromBytes(std::move(resident));
  return {file->size(), [file](uint64_t offset, uint64_t size) {
            Bytes bytes(size);
            file->Read(offset, bytes);
            return SharedBytes(std::move(bytes));
          }};
}

void FoldAccumulator::AddInputs(FoldInputs inputs) {
  if (partial_) inputs.partials.push_back(*partial_);
  partial_ = CollectBytes(temporary_directory_,
                          [&](const auto& write) { FoldToPartial(definition_, inputs, resources_, write); });
}

void FoldAccumulator::Finish(FoldInputs last_inputs, SummaryMaps& maps) const {
  if (partial_) last_inputs.partials.push_back(*partial_);
  FoldToMaps(definition_, last_inputs, resources_, maps);
}

}  // namespace metacomm
