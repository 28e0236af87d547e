#include "mpi/collective/team.h"

#include <algorithm>
#include <bit>

#include "mpi/datatype/bundle.h"

namespace metacomm::mpi {

size_t FindIndex(const Team& team, int rank) { return std::ranges::lower_bound(team, rank) - team.begin(); }

Team GetLeaders(const SiteLayout& layout) {
  Team leaders;
  for (const Team& team : layout.teams()) leaders.push_back(team.front());
  return leaders;
}

bool IsCompact(const CollectiveCall& call) {
  constexpr int kMaxCompactSize = 32;
  Communicator& communicator = call.communicator();
  return communicator.size() <= kMaxCompactSize && !call.is_flat() &&
         communicator.GetLayout(Order::kBySite).teams().size() == 1;
}

bool HasSingleRound(const CollectiveCall& call) {
  return call.communicator().size() <= kMaxSingleRoundRankCount &&
         call.communicator().engine().has_shared_memory() && IsCompact(call);
}

Block BroadcastInTeam(CollectiveCall& call, const Team& team, int source, Block block,
                      const Buffer* leaf_buffer) {
  if (call.is_flat()) {
    if (call.rank() != source) return call.Receive(source);
    Team others = team;
    std::erase(others, source);
    call.SendToAll(others, block);
    return block;
  }
  const size_t first = FindIndex(team, source);
  const size_t position = (FindIndex(team, call.rank()) + team.size() - first) % team.size();
  const auto get_member = [&](size_t other_position) { return team[(first + other_position) % team.size()]; };
  size_t distance = position == 0 ? std::bit_ceil(team.size()) : size_t{1} << std::countr_zero(position);
  if (leaf_buffer != nullptr && position != 0 && (distance == 1 || position + 1 == team.size())) {
    call.ReceiveInto(get_member(position - distance), *leaf_buffer);
    return GetDirectPartMarker();
  }
  if (position != 0) block = call.Receive(get_member(position - distance));
  while ((distance /= 2) > 0) {
    if (position + distance < team.size()) call.Send(get_member(position + distance), block);
  }
  return block;
}

Block BroadcastBlock(CollectiveCall& call, int root, Block block, const Buffer* leaf_buffer) {
  const SiteLayout& layout = call.communicator().GetLayout(Order::kBySite);
  const Team& team = layout.GetTeam(call.rank());
  const Team& root_team = layout.GetTeam(root);
  const int source = &team == &root_team ? root : team.front();
  if (call.rank() == root) {
    for (const Team& other : layout.teams()) {
      if (&other != &root_team) call.Send(other.front(), block);
    }
  } else if (call.rank() == source) {
    block = call.Receive(root);
  }
  return BroadcastInTeam(call, team, source, std::move(block), leaf_buffer);
}

std::vector<Block> CollectBlocks(CollectiveCall& call, Team ranks, const Block& own_block) {
  const auto own_index = static_cast<ptrdiff_t>(FindIndex(ranks, call.rank()));
  const bool is_member = std::erase(ranks, call.rank()) > 0;
  std::vector<Block> blocks = call.ReceiveAll(ranks);
  if (is_member) blocks.insert(blocks.begin() + own_index, own_block);
  return blocks;
}

std::vector<Block> ExchangeBlocks(CollectiveCall& call, const Team& ranks, const Block& own_block) {
  for (const int rank : ranks) {
    if (rank != call.rank()) call.Send(rank, own_block);
  }
  return CollectBlocks(call, ranks, own_block);
}

std::optional<Block> BundleInTeam(CollectiveCall& call, const Team& team, const Block& block) {
  if (call.rank() == team.front()) return EncodeBundle(CollectBlocks(call, team, block));
  call.Send(team.front(), block);
  return std::nullopt;
}

Block CombineInTreeOrder(const Combiner& combine, std::vector<Block> blocks) {
  VisitTreeSteps(blocks.size(),
                 [&](size_t left, size_t right) { blocks[left] = combine(blocks[left], blocks[right]); });
  return blocks.front();
}

std::optional<Block> ReduceInTeam(CollectiveCall& call, const Team& team, const Combiner& combine,
                                  Block block) {
  if (call.is_flat()) {
    if (call.rank() == team.front()) return CombineInTreeOrder(combine, CollectBlocks(call, team, block));
    call.Send(team.front(), block);
    return std::nullopt;
  }
  const size_t position = FindIndex(team, call.rank());
  for (size_t distance = 1; distance < team.size(); distance *= 2) {
    if ((position & distance) != 0) {
      call.Send(team[position - distance], block);
      return std::nullopt;
    }
    if (position + distance < team.size()) block = combine(block, call.Receive(team[position + distance]));
  }
  return block;
}

Block ReduceOnEveryRank(CollectiveCall& call, const Combiner& combine, Block block) {
  VisitDoublingSteps(call, [&](const RankRange& destinations, int source) {
    for (int rank = destinations.first; rank < destinations.end; rank += destinations.stride)
      call.Send(rank, block);
    block =
        source < call.rank() ? combine(call.Receive(source), block) : combine(block, call.Receive(source));
  });
  return block;
}

}  // namespace metacomm::mpi
