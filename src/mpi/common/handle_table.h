#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "mpi/common/error.h"

namespace metacomm::mpi {

// Bits 24 to 30 of a handle, as in mpi.h.
enum class HandleKind : uint8_t {
  kCommunicator = 1,
  kGroup,
  kDatatype,
  kOperation,
  kErrorHandler,
  kRequest,
  kMessage,
  kAttributeKey,
  kInfo,
};

constexpr int kIndexBitCount = 24;

constexpr int GetFirstHandle(HandleKind kind) { return static_cast<int>(kind) << kIndexBitCount; }

// Maps integer handles to objects. The first insertions get the indices 0, 1, ..., which makes the
// predefined handles. Thread-safe; Get takes no lock, because slots never move.
template <typename Object>
class HandleTable {
 public:
  // An invalid handle gives an MpiError of `error_class` that names `object_name`.
  HandleTable(HandleKind kind, int error_class, const char* object_name)
      : first_handle_(GetFirstHandle(kind)), error_class_(error_class), object_name_(object_name) {}

  int Insert(std::shared_ptr<Object> object) {
    const std::lock_guard lock(mutex_);
    uint32_t index = used_count_;
    if (!free_indices_.empty()) {
      index = free_indices_.back();
      free_indices_.pop_back();
    } else if (index == kCapacity) {
      throw MpiError(MPI_ERR_NO_MEM, std::string("more than 2^24 objects of kind ") + object_name_);
    } else {
      if (index % kChunkSize == 0) chunks_[index / kChunkSize] = std::make_unique<Chunk>();
      ++used_count_;
    }
    (*chunks_[index / kChunkSize])[index % kChunkSize] = std::move(object);
    return first_handle_ + static_cast<int>(index);
  }

  // The reference is valid until the handle is removed.
  const std::shared_ptr<Object>& Get(int handle) const { return GetSlot(handle); }

  std::shared_ptr<Object> Remove(int handle) {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<Object> object = std::move(GetSlot(handle));
    free_indices_.push_back(static_cast<uint32_t>(handle - first_handle_));
    return object;
  }

 private:
  static constexpr uint32_t kCapacity = uint32_t{1} << kIndexBitCount;
  static constexpr uint32_t kChunkSize = 4096;
  using Chunk = std::array<std::shared_ptr<Object>, kChunkSize>;

  std::shared_ptr<Object>& GetSlot(int handle) const {
    const uint32_t index = static_cast<uint32_t>(handle) - static_cast<uint32_t>(first_handle_);
    if (index < kCapacity && chunks_[index / kChunkSize]) {
      std::shared_ptr<Object>& slot = (*chunks_[index / kChunkSize])[index % kChunkSize];
      if (slot) return slot;
    }
    ThrowInvalidValue(error_class_, object_name_, handle);
  }

  const int first_handle_;
  const int error_class_;
  const char* const object_name_;
  std::mutex mutex_;
  uint32_t used_count_ = 0;
  std::vector<uint32_t> free_indices_;
  std::array<std::unique_ptr<Chunk>, kCapacity / kChunkSize> chunks_;
};

}  // namespace metacomm::mpi
