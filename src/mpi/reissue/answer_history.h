// Tells a report of accumulated state from an answer, where the table cannot: a stop message may have a
// task's tag, and the report a result's. Such a report is the worker's last message, and is unlike its
// answers.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

namespace metacomm::mpi {

// The last three answers of one worker.
class AnswerHistory {
 public:
  void RecordResult(int tag, uint64_t portable_size, uint64_t checksum) {
    if (!current_) current_ = {.first_tag = tag};
    current_->has_values |= portable_size > 0;
    const std::array<uint64_t, kAspectCount> aspects = {static_cast<uint64_t>(tag), portable_size, checksum};
    for (size_t index = 0; index < kAspectCount; ++index) {
      current_->hashes[index] = current_->hashes[index] * kHashMultiplier + aspects[index] + 1;
    }
  }
  // The worker has taken another message.
  void EndAnswer() {
    if (!current_) return;
    if (previous_ && previous_->hashes[kTags] == current_->hashes[kTags])
      repeated_tags_ = current_->hashes[kTags];
    second_previous_ = std::exchange(previous_, std::exchange(current_, std::nullopt));
  }

  // Returns the first tag of the current answer, if its tags, sizes or values differ from those that the
  // previous answers have in common.
  std::optional<int> FindUnusualAnswer() const {
    if (!current_ || !previous_ || !current_->has_values) return std::nullopt;
    // The previous answer may be the report of an earlier round.
    if (repeated_tags_ && *repeated_tags_ != current_->hashes[kTags]) return current_->first_tag;
    for (size_t index = 0; index < kAspectCount; ++index) {
      const uint64_t usual = previous_->hashes[index];
      const bool is_common = second_previous_ ? second_previous_->hashes[index] == usual : index != kValues;
      if (is_common && current_->hashes[index] != usual) return current_->first_tag;
    }
    return std::nullopt;
  }

 private:
  enum Aspect : uint8_t { kTags, kSizes, kValues, kAspectCount };
  static constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

  struct Answer {
    int first_tag = 0;
    bool has_values = false;
    std::array<uint64_t, kAspectCount> hashes{};
  };

  std::optional<Answer> current_;
  std::optional<Answer> previous_;
  std::optional<Answer> second_previous_;
  std::optional<uint64_t> repeated_tags_;  // The latest that two answers in a row had.
};

}  // namespace metacomm::mpi
