// The steps of collective operations inside one team of a SiteLayout, and between teams.
#pragma once

#include "mpi/collective/collective_call.h"

namespace metacomm::mpi {

using Order = SiteLayout::Order;
using Team = std::vector<int>;
using Combiner = std::function<Block(const Block& left, const Block& right)>;

size_t FindIndex(const Team& team, int rank);
Team GetLeaders(const SiteLayout& layout);
// Whether all ranks are at one site, and so few that each may talk to every other.
bool IsCompact(const CollectiveCall& call);
constexpr int kMaxSingleRoundRankCount = 8;
// Whether they also share memory, and are so few that one round of small messages is faster than a tree.
bool HasSingleRound(const CollectiveCall& call);

// A binomial tree from `source`, which alone passes a block. Returns it on every member. A member that
// forwards nothing may instead receive it into `leaf_buffer`, and return an empty block.
Block BroadcastInTeam(CollectiveCall& call, const Team& team, int source, Block block,
                      const Buffer* leaf_buffer = nullptr);
// The same for all teams.
Block BroadcastBlock(CollectiveCall& call, int root, Block block, const Buffer* leaf_buffer = nullptr);

// Returns the blocks of `ranks` in order, with `own_block` for this rank if it is among them.
std::vector<Block> CollectBlocks(CollectiveCall& call, Team ranks, const Block& own_block);
// The same after sending `own_block` to each of them.
std::vector<Block> ExchangeBlocks(CollectiveCall& call, const Team& ranks, const Block& own_block);
// Returns the team's bundle on its first member.
std::optional<Block> BundleInTeam(CollectiveCall& call, const Team& team, const Block& block);

// Calls visit(left, right) for the pairs of a binomial tree of `size` operands. Each result replaces the
// left.
template <typename Visitor>
void VisitTreeSteps(size_t size, const Visitor& visit) {
  for (size_t distance = 1; distance < size; distance *= 2) {
    for (size_t index = 0; index + distance < size; index += 2 * distance) visit(index, index + distance);
  }
}

// Calls visit(destinations, source) for this rank's steps of recursive doubling. It sends its partial result,
// and combines it with that of `source`, in rank order.
template <typename Visitor>
void VisitDoublingSteps(const CollectiveCall& call, const Visitor& visit) {
  const int rank = call.rank(), size = call.communicator().size();
  for (int distance = 1; distance < size; distance *= 2) {
    // Each half holds one partial result. The upper half may be smaller, and then serves several ranks each.
    const int lower = rank & ~(2 * distance - 1);
    const int upper = lower + distance;
    const int upper_size = std::min(distance, size - upper);
    if (upper_size <= 0) continue;
    const int offset = rank & (distance - 1);
    if (rank >= upper) {
      visit(RankRange{lower + offset, upper, upper_size}, lower + offset);
    } else {
      visit(RankRange{upper + offset, upper + upper_size, distance}, upper + offset % upper_size);
    }
  }
}

// These three combine the same operands: those of a binomial tree in rank order.
Block CombineInTreeOrder(const Combiner& combine, std::vector<Block> blocks);
// Returns the result on the team's first member.
std::optional<Block> ReduceInTeam(CollectiveCall& call, const Team& team, const Combiner& combine,
                                  Block block);
// By recursive doubling, for a compact communicator. Every rank computes the result.
Block ReduceOnEveryRank(CollectiveCall& call, const Combiner& combine, Block block);

}  // namespace metacomm::mpi
