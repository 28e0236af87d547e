#include "summary/fold/fold_accumulator.h"

#include <algorithm>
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
  // A partial is written again only together with half as much, so each member is written O(log n) times.
  for (uint64_t size = first_size_; !partials_.empty() && partials_.back().size <= 2 * size;
       partials_.pop_back())
    size += inputs.partials.emplace_back(partials_.back()).size;
  partials_.push_back(CollectBytes(temporary_directory_, [&](const auto& write) {
    FoldToPartial(definition_, inputs, resources_, write);
  }));
  if (first_size_ == 0) first_size_ = partials_.back().size;
}

void FoldAccumulator::Finish(FoldInputs last_inputs, SummaryMaps& maps) const {
  std::ranges::copy(partials_, std::back_inserter(last_inputs.partials));
  FoldToMaps(definition_, last_inputs, resources_, maps);
}

}  // namespace metacomm
