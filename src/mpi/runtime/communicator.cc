#include "mpi/runtime/communicator.h"

#include "base/checksum.h"

namespace metacomm::mpi {
namespace {

// How a context id derives from its parent's.
enum Derivation : uint8_t { kChild, kShrunk, kGroupChild, kLocal };

}  // namespace

ContextId HashContextId(const std::vector<uint64_t>& values) {
  return ComputeChecksum(Serialize(values)) >> 1;
}

Communicator::Communicator(GroupPtr group, GroupPtr remote_group, Rank process,
                           std::shared_ptr<ErrorHandler> error_handler)
    : group_(std::move(group)),
      remote_group_(std::move(remote_group)),
      rank_(group_->FindRank(process)),
      local_(is_inter() ? std::make_unique<Communicator>(group_, nullptr, process, nullptr) : nullptr),
      properties_{.error_handler = std::move(error_handler)} {}

void Communicator::Open(Engine& engine, ContextId id) {
  engine_ = &engine;
  context_ =
      engine.OpenContext(id, is_inter() ? remote_group_ : group_, is_inter() ? group_ : nullptr, rank_);
  if (!local_) return;
  local_->engine_ = &engine;
  local_->context_ = engine.OpenContext(HashContextId({id, kLocal}), group_, remote_group_, rank_);
}

void Communicator::Close() {
  engine_->CloseContext(*context_);
  if (local_) local_->Close();
}

ContextId Communicator::TakeChildId() { return HashContextId({context_->id, kChild, child_count_++}); }

ContextId Communicator::TakeGroupChildId(const Group& group, int tag) {
  const uint64_t key = ComputeChecksum(Serialize(group.members()), tag);
  const std::lock_guard lock(mutex_);
  return HashContextId({context_->id, kGroupChild, key, group_child_counts_[key]++});
}

ContextId Communicator::GetShrunkId(uint64_t agreement_instance) const {
  return HashContextId({context_->id, kShrunk, agreement_instance});
}

const SiteLayout& Communicator::GetLayout(SiteLayout::Order order) {
  std::optional<SiteLayout>& layout = layouts_[static_cast<size_t>(order)];
  if (!layout) {
    std::vector<SiteIndex> sites;
    sites.reserve(size());
    // With [mpi_reissue], every message passes through rank 0, so the sites make no difference.
    for (const Rank process : group()->members()) {
      sites.push_back(engine_->is_reissuing() ? 0 : engine_->process().job.GetSiteOfRank(process));
    }
    layout.emplace(sites, order);
  }
  return *layout;
}

}  // namespace metacomm::mpi
