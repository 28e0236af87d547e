// Measures the time in which a unit waits for metacomm's own transfers, which is outside unit_timeout.
#pragma once

#include <mutex>
#include <utility>

#include "ensemble/ensemble.h"
#include "store/blob_reference.h"

namespace metacomm {

// Forwards the reads of stored fields and of shared files. It is thread-safe, as far as the readers are.
class InputWaitClock final : public BlobReader, public SharedFileReader {
 public:
  // The readers must outlive this object.
  InputWaitClock(BlobReader& blobs, SharedFileReader& files) : blobs_(blobs), files_(files) {}

  // Counts the duration of `function`.
  template <typename Function>
  auto MeasureWait(Function&& function) {
    const Scope scope(*this);
    return function();
  }
  // Returns the time of waiting since the previous call.
  Duration TakeWaitTime() {
    const std::lock_guard lock(mutex_);
    AddElapsedTime();
    return std::exchange(wait_time_, {});
  }

  void ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                 const std::function<void(ByteView)>& consume) override {
    MeasureWait([&] { blobs_.ReadRange(reference, offset, size, consume); });
  }
  void PrefetchBlobs(std::span<const BlobReference> references) override {
    MeasureWait([&] { blobs_.PrefetchBlobs(references); });
  }
  void ReadFile(const std::string& digest, uint64_t size, uint64_t offset,
                const std::function<void(ByteView)>& consume) override {
    MeasureWait([&] { files_.ReadFile(digest, size, offset, consume); });
  }
  void ExpectFiles(std::vector<std::pair<std::string, uint64_t>> files) override {
    files_.ExpectFiles(std::move(files));
  }

 private:
  class Scope {
   public:
    explicit Scope(InputWaitClock& clock) : clock_(clock) { clock_.ChangeWaitCount(1); }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { clock_.ChangeWaitCount(-1); }

   private:
    InputWaitClock& clock_;
  };

  void AddElapsedTime() {
    const TimePoint now = GetMonotonicTime();
    if (wait_count_ > 0) wait_time_ += now - update_time_;
    update_time_ = now;
  }
  void ChangeWaitCount(int difference) {
    const std::lock_guard lock(mutex_);
    AddElapsedTime();
    wait_count_ += difference;
  }

  BlobReader& blobs_;
  SharedFileReader& files_;
  std::mutex mutex_;
  int wait_count_ = 0;
  TimePoint update_time_;
  Duration wait_time_{};
};

}  // namespace metacomm
