#pragma once

#include <atomic>

#include "base/bytes.h"

namespace metacomm {

// Counts the bytes of the chunks that a gateway is reading, or still keeps in any queue to their readers.
class ReadBudget {
 public:
  // It counts until it is destroyed, on any thread.
  class Reservation {
   public:
    Reservation(std::shared_ptr<std::atomic<size_t>> used_size, size_t size)
        : used_size_(std::move(used_size)), size_(size) {
      *used_size_ += size_;
    }
    Reservation(const Reservation&) = delete;
    ~Reservation() { *used_size_ -= size_; }

    // The result and its slices keep `reservation`.
    static SharedBytes Attach(const std::shared_ptr<Reservation>& reservation, const SharedBytes& contents) {
      reservation->contents_ = contents;
      return {reservation, contents.view()};
    }

   private:
    const std::shared_ptr<std::atomic<size_t>> used_size_;
    const size_t size_;
    SharedBytes contents_;
  };

  size_t GetUsedSize() const { return *used_size_; }
  std::shared_ptr<Reservation> Reserve(size_t size) {
    return std::make_shared<Reservation>(used_size_, size);
  }

 private:
  std::shared_ptr<std::atomic<size_t>> used_size_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace metacomm
