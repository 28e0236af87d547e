#pragma once

#include <atomic>
#include <functional>

#include "mpi/engine/context.h"
#include "mpi/engine/engine.h"
#include "mpi/runtime/site_layout.h"

namespace metacomm::mpi {

struct ErrorHandler {
  // MPI_ERRORS_ARE_FATAL, MPI_ERRORS_RETURN, or MPI_ERRHANDLER_NULL for one that calls `function`.
  MPI_Errhandler predefined_handle = MPI_ERRHANDLER_NULL;
  std::function<void(MPI_Comm comm, int error_code)> function;
};

// The callbacks return MPI error codes.
struct AttributeKey {
  int handle = MPI_KEYVAL_INVALID;
  // Sets `copy` if the duplicate communicator inherits the attribute.
  std::function<int(MPI_Comm comm, int key, void* value, std::optional<void*>& copy)> copy_value;
  std::function<int(MPI_Comm comm, int key, void* value)> delete_value;
};

struct Attribute {
  std::shared_ptr<AttributeKey> key;
  void* value;
};

// The object behind an MPI_Comm. Thread-safe, provided that collective calls on it do not overlap.
class Communicator {
 public:
  // What a program can set on a communicator.
  struct Properties {
    std::shared_ptr<ErrorHandler> error_handler;
    std::vector<Attribute> attributes;  // In the order in which they were set.
    std::string name;
  };

  // `process` is this process, and a member of `group`.
  Communicator(GroupPtr group, Rank process, std::shared_ptr<ErrorHandler> error_handler);

  // Must precede engine, context and the collective methods.
  void Open(Engine& engine, ContextId id);

  Engine& engine() const { return *engine_; }
  Context& context() const { return *context_; }
  const GroupPtr& group() const { return group_; }
  int rank() const { return rank_; }
  int size() const { return group_->size(); }

  // Calls `function` with the properties, under a lock.
  template <typename Function>
  auto AccessProperties(const Function& function) {
    const std::lock_guard lock(mutex_);
    return function(properties_);
  }
  std::shared_ptr<ErrorHandler> GetErrorHandler() {
    return AccessProperties([](Properties& properties) { return properties.error_handler; });
  }

  // The following are collective, and need no communication: every rank derives the same values.
  ContextId TakeChildId();
  // Ranks may disagree about which creations a failure interrupted, but not about agreements.
  ContextId GetShrunkId(uint64_t agreement_instance) const;
  const SiteLayout& GetLayout(SiteLayout::Order order);

  // The handle that error handlers and attribute callbacks are given.
  MPI_Comm handle = MPI_COMM_NULL;

 private:
  const GroupPtr group_;
  const int rank_;
  Engine* engine_ = nullptr;
  std::shared_ptr<Context> context_;
  uint64_t child_count_ = 0;
  std::array<std::optional<SiteLayout>, 2> layouts_;
  std::mutex mutex_;
  Properties properties_;
};
using CommunicatorPtr = std::shared_ptr<Communicator>;

}  // namespace metacomm::mpi
