#pragma once

#include <atomic>
#include <functional>

#include "mpi/common/attribute_list.h"
#include "mpi/engine/context.h"
#include "mpi/engine/engine.h"
#include "mpi/runtime/operation_queue.h"
#include "mpi/runtime/site_layout.h"
#include "mpi/runtime/topology.h"

namespace metacomm::mpi {

struct ErrorHandler {
  MPI_Errhandler handle = MPI_ERRHANDLER_NULL;
  std::function<void(MPI_Comm comm, int error_code)> function;  // Null for a predefined one.
};

// Two of a rank's first million communicators get the same id with a probability of 5e-8.
ContextId HashContextId(const std::vector<uint64_t>& values);

// The object behind an MPI_Comm. Thread-safe, provided that collective calls on it do not overlap.
class Communicator {
 public:
  // What a program can set on a communicator.
  struct Properties {
    std::shared_ptr<ErrorHandler> error_handler;
    std::string name;
  };

  // `process` is this process, and a member of `group`. Only an inter-communicator has a `remote_group`.
  Communicator(GroupPtr group, GroupPtr remote_group, Rank process,
               std::shared_ptr<ErrorHandler> error_handler);

  // Must precede engine, context and the collective methods.
  void Open(Engine& engine, ContextId id);
  void Close();

  Engine& engine() const { return *engine_; }
  Context& context() const { return *context_; }
  const GroupPtr& group() const { return group_; }
  int rank() const { return rank_; }
  int size() const { return group_->size(); }
  bool is_inter() const { return remote_group_ != nullptr; }
  const GroupPtr& remote_group() const { return remote_group_; }
  // The number of ranks that messages can name.
  int peer_count() const { return is_inter() ? remote_group_->size() : size(); }
  // Of an inter-communicator: a hidden communicator of its local group.
  Communicator& local() const { return *local_; }
  OperationQueue& operations() const { return *operations_; }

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
  // Collective only on `group`.
  ContextId TakeGroupChildId(const Group& group, int tag);
  // Ranks may disagree about which creations a failure interrupted, but not about agreements.
  ContextId GetShrunkId(uint64_t agreement_instance) const;
  const SiteLayout& GetLayout(SiteLayout::Order order);

  // The handle that error handlers and attribute callbacks are given.
  MPI_Comm handle = MPI_COMM_NULL;
  AttributeList attributes;
  std::shared_ptr<const Topology> topology;  // May be null. Set only at creation.

 private:
  const GroupPtr group_;
  const GroupPtr remote_group_;
  const int rank_;
  std::unique_ptr<Communicator> local_;
  const std::shared_ptr<OperationQueue> operations_ = std::make_shared<OperationQueue>();
  Engine* engine_ = nullptr;
  std::shared_ptr<Context> context_;
  uint64_t child_count_ = 0;
  std::unordered_map<uint64_t, uint64_t> group_child_counts_;  // By a hash of group and tag.
  std::array<std::optional<SiteLayout>, 2> layouts_;
  std::mutex mutex_;
  Properties properties_;
};
using CommunicatorPtr = std::shared_ptr<Communicator>;

}  // namespace metacomm::mpi
