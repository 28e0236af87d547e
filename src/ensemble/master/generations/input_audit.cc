#include "ensemble/master/generations/input_audit.h"

#include <algorithm>

namespace metacomm {

InputAudit::InputAudit(std::vector<InputHash> hashes, InputFunction make_input)
    : hashes_(std::move(hashes)), make_input_(std::move(make_input)) {
  std::ranges::sort(hashes_, {}, &InputHash::sum);
}

void InputAudit::CheckEntries(Duration duration) {
  const TimePoint start_time = GetMonotonicTime();
  Bytes input;
  while (!hashes_.empty()) {
    const InputHash expected = hashes_.back();
    hashes_.pop_back();
    uint64_t sum = 0;
    bool is_complete = true;
    for (uint64_t unit_id = expected.begin; unit_id < expected.end && is_complete; ++unit_id) {
      input.clear();
      is_complete = make_input_(unit_id, input);
      sum += HashInput(unit_id, input);
    }
    if (is_complete && sum != expected.sum) changed_units_.Insert(expected.begin, expected.end);
    if (GetMonotonicTime() - start_time >= duration) return;
  }
}

}  // namespace metacomm
