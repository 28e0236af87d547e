#include "result_log/storage/log_history.h"

#include <algorithm>

#include "result_log/storage/log_replay.h"

namespace metacomm {
namespace {

uint64_t GetEpochEnd(const LogHistory& history, std::vector<EpochStart>::const_iterator epoch) {
  return std::next(epoch) == history.epochs.end() ? history.end_position : std::next(epoch)->position;
}

}  // namespace

bool LogHistory::Contains(const CommitPoint& point) const {
  return point.position == 0 || (point.position <= end_position && GetEpochAt(point.position) == point.epoch);
}

uint64_t LogHistory::GetEpochAt(uint64_t position) const {
  const auto epoch = std::find_if(epochs.rbegin(), epochs.rend(),
                                  [&](const EpochStart& start) { return start.position < position; });
  return epoch == epochs.rend() ? 0 : epoch->epoch;
}

CommitPoint LogHistory::RemoveEmptyEpochs(CommitPoint point) const {
  for (auto epoch = epochs.rbegin(); epoch != epochs.rend(); ++epoch) {
    if (epoch->epoch == point.epoch && epoch->position + kEpochRecordSize == point.position) {
      point = {GetEpochAt(epoch->position), epoch->position};
    }
  }
  return point;
}

uint64_t LogHistory::FindDivergence(const LogHistory& other) const {
  for (auto epoch = epochs.end(); epoch != epochs.begin();) {
    const auto other_epoch = std::find(other.epochs.begin(), other.epochs.end(), *--epoch);
    if (other_epoch != other.epochs.end()) {
      return std::min(GetEpochEnd(*this, epoch), GetEpochEnd(other, other_epoch));
    }
  }
  return 0;
}

bool LogHistory::IsBehind(const LogHistory& other) const {
  return std::pair(GetEpochAt(end_position), end_position) <
         std::pair(other.GetEpochAt(other.end_position), other.end_position);
}

void LogHistory::Truncate(uint64_t position) {
  std::erase_if(epochs, [&](const EpochStart& start) { return start.position >= position; });
  end_position = std::min(end_position, position);
}

}  // namespace metacomm
