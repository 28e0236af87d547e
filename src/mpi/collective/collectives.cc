#include "mpi/collective/collectives.h"

#include "mpi/collective/team.h"
#include "mpi/datatype/bundle.h"

namespace metacomm::mpi {
namespace {

// Up to this portable size, the parts of a gather or scatter cross a link in one bundle per site. Larger
// parts go directly, because their headers are negligible and a leader would have to store them all.
constexpr uint64_t kMaxBundledPartSize = 4096;

// The largest broadcast that its root sends to each rank of a single round. An empty message announces a
// tree.
constexpr uint64_t kMaxSingleRoundSize = 4096;
// In a binomial tree of so few ranks, only the root sends.
constexpr int kMaxFlatTreeSize = 3;

// Converts the bundle of `team` into its members' parts, except that of `skipped_rank`.
void UnpackBundle(const Block& encoded, const Team& team, const BufferParts& outputs, int skipped_rank = -1) {
  const std::vector<Block> blocks = DecodeBundle(encoded, team.size());
  for (size_t index = 0; index < team.size(); ++index) {
    if (team[index] != skipped_rank) outputs[team[index]].Unpack(blocks[index]);
  }
}

bool IsSmallPart(const Buffer& part) {
  return part.count() * part.datatype().portable_size() <= kMaxBundledPartSize;
}

}  // namespace

Block PackContribution(const Buffer& buffer, bool must_copy) {
  try {
    return must_copy ? buffer.Pack() : buffer.PackOrBorrow();
  } catch (const Error&) {
    return MakeErrorBlock(TranslateException());
  }
}

void RunBroadcast(Communicator& communicator, int root, const Buffer& buffer) {
  CollectiveCall call(communicator, CollectiveTag::kBroadcast);
  Block block = call.rank() == root ? PackContribution(buffer) : Block();
  bool needs_tree = true;
  // The root decides, because a receiver's count may be larger than its own.
  if (HasSingleRound(call) && call.rank() == root) {
    needs_tree = block.type && (block.bytes.empty() || (block.bytes.size() > kMaxSingleRoundSize &&
                                                        communicator.size() > kMaxFlatTreeSize));
    const Block marker = needs_tree ? GetDirectPartMarker() : Block();
    call.SendToOthers([&](int) -> auto& { return needs_tree ? marker : block; });
  } else if (HasSingleRound(call)) {
    if (call.ReceiveAndFinish(root, buffer) != 0) return;
  }
  if (needs_tree) block = BroadcastBlock(call, root, std::move(block), &buffer);
  call.Finish();
  if (call.rank() == root) return ThrowIfRefused(block);
  buffer.Unpack(block);
}

void RunGather(Communicator& communicator, int root, const std::optional<Buffer>& input,
               const BufferParts& outputs) {
  CollectiveCall call(communicator);
  const SiteLayout& layout = communicator.GetLayout(Order::kBySite);
  const Team& root_team = layout.GetTeam(root);
  if (call.rank() == root && layout.teams().size() == 1) {
    call.ReceiveFromOthers([&](int rank) -> auto& { return outputs[rank]; });
    if (input) outputs[root].Unpack(PackContribution(*input));
    return;
  }
  if (call.rank() != root) {
    const Team& team = layout.GetTeam(call.rank());
    const Block block = PackContribution(*input);
    const bool is_bundled = &team != &root_team && IsSmallPart(*input);
    if (&team != &root_team) {
      if (const auto bundle = BundleInTeam(call, team, is_bundled ? block : GetDirectPartMarker())) {
        call.Send(root, *bundle);
      }
    }
    if (!is_bundled) call.Send(root, block);
    call.Finish();
    return ThrowIfRefused(block);
  }
  for (const int rank : root_team) {
    if (rank != root) call.ReceiveInto(rank, outputs[rank]);
  }
  Team leaders = GetLeaders(layout);
  std::erase(leaders, root_team.front());
  const std::vector<Block> bundles = call.ReceiveAll(leaders);
  std::vector<std::pair<int, Block>> parts;
  for (size_t index = 0; index < leaders.size(); ++index) {
    const Team& team = layout.GetTeam(leaders[index]);
    auto rank = team.begin();
    for (Block& block : DecodeBundle(bundles[index], team.size())) {
      if (IsDirectPartMarker(block)) {
        call.ReceiveInto(*rank, outputs[*rank]);
      } else {
        parts.emplace_back(*rank, std::move(block));
      }
      ++rank;
    }
  }
  call.Finish();
  if (input) outputs[root].Unpack(PackContribution(*input));
  for (const auto& [rank, block] : parts) outputs[rank].Unpack(block);
}

void RunScatter(Communicator& communicator, int root, bool is_uniform, const BufferParts& inputs,
                const std::optional<Buffer>& output) {
  CollectiveCall call(communicator);
  const SiteLayout& layout = communicator.GetLayout(Order::kBySite);
  if (call.rank() == root && IsCompact(call)) {
    std::vector<Block> blocks(inputs.size());
    std::ranges::transform(inputs, blocks.begin(),
                           [](const Buffer& input) { return PackContribution(input); });
    call.SendToOthers([&](int rank) -> auto& { return blocks[rank]; });
    call.Finish();
    if (output) output->Unpack(blocks[root]);
    return;
  }
  // The root decides, because a receiver's count or type may be larger than its own.
  const auto may_be_bundled = [&](const Team& team) { return is_uniform && &team != &layout.GetTeam(root); };
  Block own_block;
  const auto distribute = [&](const Team& team, const std::vector<Block>& blocks) {
    for (size_t index = 0; index < team.size(); ++index) {
      if (team[index] == call.rank()) {
        own_block = blocks[index];
      } else {
        call.Send(team[index], blocks[index]);
      }
    }
  };
  const Team& own_team = layout.GetTeam(call.rank());
  if (call.rank() == root) {
    for (const Team& team : layout.teams()) {
      std::vector<Block> blocks;
      for (const int rank : team) blocks.push_back(PackContribution(inputs[rank]));
      if (!may_be_bundled(team)) {
        distribute(team, blocks);
      } else if (IsSmallPart(inputs[0])) {
        call.Send(team.front(), EncodeBundle(blocks));
      } else {
        call.Send(team.front(), EncodeBundle(std::vector(team.size(), GetDirectPartMarker())));
        distribute(team, blocks);
      }
    }
  } else {
    if (!may_be_bundled(own_team)) {
      own_block = GetDirectPartMarker();
    } else if (call.rank() == own_team.front()) {
      distribute(own_team, DecodeBundle(call.Receive(root), own_team.size()));
    } else {
      own_block = call.Receive(own_team.front());
    }
    if (IsDirectPartMarker(own_block)) {
      call.ReceiveAndFinish(root, *output);
      return;
    }
  }
  call.Finish();
  if (output) output->Unpack(own_block);
}

void RunAllgather(Communicator& communicator, const std::optional<Buffer>& input,
                  const BufferParts& outputs) {
  CollectiveCall call(communicator);
  if (IsCompact(call)) {
    const Block block = PackContribution(input ? *input : outputs[call.rank()]);
    call.ExchangeWithOthers([&](int) -> auto& { return block; },
                            [&](int rank) -> auto& { return outputs[rank]; });
    return input ? outputs[call.rank()].Unpack(block) : ThrowIfRefused(block);
  }
  const SiteLayout& layout = communicator.GetLayout(Order::kBySite);
  const Team& team = layout.GetTeam(call.rank());
  std::vector<Block> bundles(layout.teams().size());
  if (const auto bundle = BundleInTeam(call, team, PackContribution(input ? *input : outputs[call.rank()]))) {
    bundles = ExchangeBlocks(call, GetLeaders(layout), *bundle);
  }
  for (Block& bundle : bundles) bundle = BroadcastInTeam(call, team, team.front(), bundle);
  call.Finish();
  for (size_t index = 0; index < bundles.size(); ++index) {
    UnpackBundle(bundles[index], layout.teams()[index], outputs, input ? -1 : call.rank());
  }
}

void RunExchange(Communicator& communicator, const Transfers& sends, const Transfers& receives) {
  CollectiveCall call(communicator);
  for (const auto& [source, buffer] : receives) call.ReceiveInto(source, buffer);
  std::optional<Block> refusal;
  for (const auto& [destination, buffer] : sends) {
    const Block block = PackContribution(buffer);
    if (!block.type) refusal = block;
    call.Send(destination, block);
  }
  call.Finish();
  if (refusal) ThrowIfRefused(*refusal);
}

}  // namespace metacomm::mpi
