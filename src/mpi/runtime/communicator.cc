#include "mpi/runtime/communicator.h"

#include "base/checksum.h"

namespace metacomm::mpi {
namespace {

// Two of a rank's first million communicators get the same id with a probability of 5e-8.
ContextId DeriveContextId(ContextId parent, bool is_shrunk, uint64_t index) {
  return ComputeChecksum(MessageHeader(MessageKind{}, parent, is_shrunk, index)) >> 1;
}

}  // namespace

Communicator::Communicator(GroupPtr group, Rank process, std::shared_ptr<ErrorHandler> error_handler)
    : group_(std::move(group)),
      rank_(group_->FindRank(process)),
      properties_{.error_handler = std::move(error_handler)} {}

void Communicator::Open(Engine& engine, ContextId id) {
  engine_ = &engine;
  context_ = engine.OpenContext(id, group_);
}

ContextId Communicator::TakeChildId() { return DeriveContextId(context_->id, false, child_count_++); }

ContextId Communicator::GetShrunkId(uint64_t agreement_instance) const {
  return DeriveContextId(context_->id, true, agreement_instance);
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
