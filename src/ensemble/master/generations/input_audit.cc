#include "ensemble/master/generations/input_audit.h"

namespace metacomm {

InputAudit::InputAudit(const std::vector<InputHash>& hashes, InputFunction make_input,
                       RangeSet priority_units)
    : make_input_(std::move(make_input)),
      priority_units_(std::move(priority_units)),
      unopened_hashes_(hashes.begin(), hashes.end()) {}

void InputAudit::OpenUnits(uint64_t unit_count) {
  for (; !unopened_hashes_.empty() && unopened_hashes_.front().end <= unit_count;
       unopened_hashes_.pop_front()) {
    const InputHash& hash = unopened_hashes_.front();
    open_hashes_.emplace(std::pair(!IsPriorityEntry(hash), hash.sum), hash);
  }
}

bool InputAudit::IsPriorityEntry(const InputHash& hash) const {
  return !RangeSet(hash.begin, hash.end).Intersect(priority_units_).empty();
}

bool InputAudit::HasPriorityEntry() const {
  if (current_hash_) return IsPriorityEntry(*current_hash_);
  return !open_hashes_.empty() && IsPriorityEntry(open_hashes_.begin()->second);
}

std::optional<uint64_t> InputAudit::FindNextUnit() const {
  if (current_hash_) return next_unit_;
  return open_hashes_.empty() ? std::nullopt : std::optional(open_hashes_.begin()->second.begin);
}

bool InputAudit::CheckInput() {
  if (!current_hash_) {
    current_hash_ = open_hashes_.extract(open_hashes_.begin()).mapped();
    next_unit_ = current_hash_->begin;
    sum_ = 0;
  }
  input_.clear();
  if (make_input_(next_unit_, input_)) {
    sum_ += HashInput(next_unit_, input_);
    if (++next_unit_ < current_hash_->end) return false;
    if (sum_ != current_hash_->sum) changed_units_.Insert(current_hash_->begin, current_hash_->end);
  }
  current_hash_.reset();
  return true;
}

}  // namespace metacomm
