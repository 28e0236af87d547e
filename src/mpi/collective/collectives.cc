#include "mpi/collective/collectives.h"

#include <algorithm>
#include <bit>

#include "mpi/collective/collective_call.h"

namespace metacomm::mpi {
namespace {

using Order = SiteLayout::Order;
using Team = std::vector<int>;
using Combiner = std::function<Block(const Block& left, const Block& right)>;

// Up to this portable size, the parts of a gather or scatter cross a link in one bundle per site. Larger
// parts go directly, because their headers are negligible and a leader would have to store them all.
constexpr uint64_t kMaxBundledPartSize = 4096;

const TypePtr& GetByteType() { return GetDatatypeTable().Get(MPI_BYTE)->packed_type(); }

size_t FindIndex(const Team& team, int rank) { return std::ranges::lower_bound(team, rank) - team.begin(); }

Team GetLeaders(const SiteLayout& layout) {
  Team leaders;
  for (const Team& team : layout.teams()) leaders.push_back(team.front());
  return leaders;
}

// Several blocks as one message of bytes.
struct Bundle {
  struct Part {
    uint32_t type_index = 0;
    SharedBytes bytes;
    METACOMM_FIELDS(type_index, bytes)
  };
  std::vector<SharedBytes> types;  // Descriptions; empty for an error block.
  std::vector<Part> parts;
  METACOMM_FIELDS(types, parts)
};

// The field name distinguishes a bundle from a program's own bytes.
const TypePtr& GetBundleType() {
  static const TypePtr& type = *new TypePtr(Type::MakeRecord({{"mpi_bundle", GetByteType()}}));
  return type;
}

bool IsBundle(const Block& block) { return block.type && block.type->id() == GetBundleType()->id(); }

// Stands in a bundle for a part that its sender transmits directly.
Block GetDirectPartMarker() { return {GetBundleType()}; }

Block EncodeBundle(const std::vector<Block>& blocks) {
  Bundle bundle;
  std::map<uint64_t, uint32_t> type_indices;
  for (const Block& block : blocks) {
    const auto [entry, is_new] = type_indices.emplace(block.type ? block.type->id() : 0, bundle.types.size());
    if (is_new) bundle.types.emplace_back(block.type ? SerializeType(*block.type) : Bytes());
    bundle.parts.push_back({entry->second, block.bytes});
  }
  return {GetBundleType(), Serialize(bundle)};
}

std::vector<Block> DecodeBundle(const Block& encoded, size_t expected_count) {
  const auto bundle = Deserialize<Bundle>(encoded.bytes);
  if (bundle.parts.size() != expected_count) throw MpiError(MPI_ERR_OTHER, "mismatched collective calls");
  std::vector<TypePtr> types;
  types.reserve(bundle.types.size());
  for (const SharedBytes& type : bundle.types) types.push_back(type.empty() ? nullptr : ParseType(type));
  std::vector<Block> blocks;
  blocks.reserve(expected_count);
  for (const auto& [type_index, bytes] : bundle.parts) blocks.push_back({types.at(type_index), bytes});
  return blocks;
}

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

// A binomial tree from `source`, which alone passes a block. Returns it on every member.
Block BroadcastInTeam(CollectiveCall& call, const Team& team, int source, Block block) {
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
  if (position != 0) block = call.Receive(get_member(position - distance));
  while ((distance /= 2) > 0) {
    if (position + distance < team.size()) call.Send(get_member(position + distance), block);
  }
  return block;
}

Block BroadcastBlock(CollectiveCall& call, int root, Block block) {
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
  return BroadcastInTeam(call, team, source, std::move(block));
}

// Returns the blocks of `ranks` in order, with `own_block` for this rank if it is among them.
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

// Returns the team's bundle on its first member.
std::optional<Block> BundleInTeam(CollectiveCall& call, const Team& team, const Block& block) {
  if (call.rank() == team.front()) return EncodeBundle(CollectBlocks(call, team, block));
  call.Send(team.front(), block);
  return std::nullopt;
}

// The operations of ReduceInTeam, on one rank.
Block CombineInTreeOrder(const Combiner& combine, std::vector<Block> blocks) {
  for (size_t distance = 1; distance < blocks.size(); distance *= 2) {
    for (size_t index = 0; index + distance < blocks.size(); index += 2 * distance) {
      blocks[index] = combine(blocks[index], blocks[index + distance]);
    }
  }
  return blocks.front();
}

// A binomial tree in rank order. Returns the result on the team's first member.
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

Block CombineAll(const Combiner& combine, const std::vector<Block>& blocks) {
  Block result = blocks.front();
  for (size_t index = 1; index < blocks.size(); ++index) result = combine(result, blocks[index]);
  return result;
}

Combiner MakeCombiner(const Reducer& reducer) { return std::bind_front(&Reducer::Combine, &reducer); }

std::optional<Block> ReduceToRank(CollectiveCall& call, int root, const Reducer& reducer,
                                  const Block& input) {
  const SiteLayout& layout =
      call.communicator().GetLayout(reducer.is_commutative() ? Order::kBySite : Order::kByRank);
  const Combiner combine = MakeCombiner(reducer);
  const std::optional<Block> partial = ReduceInTeam(call, layout.GetTeam(call.rank()), combine, input);
  if (call.rank() == root) {
    return CombineAll(combine, CollectBlocks(call, GetLeaders(layout), partial.value_or(Block())));
  }
  if (partial) call.Send(root, *partial);
  return std::nullopt;
}

// Every site's leader combines the same partial results, so the operation takes one link delay.
Block ReduceAtEverySite(CollectiveCall& call, const Combiner& combine, const Block& input) {
  const SiteLayout& layout = call.communicator().GetLayout(Order::kBySite);
  const Team& team = layout.GetTeam(call.rank());
  const std::optional<Block> partial = ReduceInTeam(call, team, combine, input);
  Block total;
  if (partial) total = CombineAll(combine, ExchangeBlocks(call, GetLeaders(layout), *partial));
  return BroadcastInTeam(call, team, team.front(), std::move(total));
}

// Recursive doubling. Returns the reduction over the earlier members, and extends `inclusive` by it.
std::optional<Block> ScanInTeam(CollectiveCall& call, const Team& team, const Reducer& reducer,
                                Block& inclusive) {
  const size_t position = FindIndex(team, call.rank());
  std::optional<Block> exclusive;
  for (size_t distance = 1; distance < team.size(); distance *= 2) {
    if (position + distance < team.size()) call.Send(team[position + distance], inclusive);
    if (position < distance) continue;
    const Block earlier = call.Receive(team[position - distance]);
    exclusive = exclusive ? reducer.Combine(earlier, *exclusive) : earlier;
    inclusive = reducer.Combine(earlier, inclusive);
  }
  return exclusive;
}

// An error block tells the other ranks about a refusal; this tells the rank that made it.
void ThrowIfRefused(const Block& block) {
  if (!block.type) throw MpiError(MPI_ERR_CONVERSION, std::string(AsText(block.bytes)));
}

}  // namespace

Block PackContribution(const Buffer& buffer, bool must_copy) {
  try {
    return must_copy ? buffer.Pack() : buffer.PackOrBorrow();
  } catch (const Error& error) {
    return MakeErrorBlock(error);
  }
}

void RunBarrier(Communicator& communicator) {
  CollectiveCall call(communicator, CollectiveTag::kBarrier);
  ReduceAtEverySite(call, [](const Block& left, const Block&) { return left; }, {GetByteType()});
  call.Finish();
}

void RunBroadcast(Communicator& communicator, int root, const Buffer& buffer) {
  CollectiveCall call(communicator, CollectiveTag::kBroadcast);
  const Block block = BroadcastBlock(call, root, call.rank() == root ? PackContribution(buffer) : Block());
  call.Finish();
  if (call.rank() == root) return ThrowIfRefused(block);
  buffer.Unpack(block);
}

void RunGather(Communicator& communicator, int root, const std::optional<Buffer>& input,
               const BufferParts& outputs) {
  CollectiveCall call(communicator);
  const SiteLayout& layout = communicator.GetLayout(Order::kBySite);
  const Team& root_team = layout.GetTeam(root);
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
      if (IsBundle(block)) {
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
    if (IsBundle(own_block)) {
      call.ReceiveInto(root, *output);
      return call.Finish();
    }
  }
  call.Finish();
  if (output) output->Unpack(own_block);
}

void RunAllgather(Communicator& communicator, const std::optional<Buffer>& input,
                  const BufferParts& outputs) {
  CollectiveCall call(communicator);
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

void RunAlltoall(Communicator& communicator, const BufferParts& inputs, const BufferParts& outputs) {
  CollectiveCall call(communicator);
  std::vector<Block> blocks;
  for (const Buffer& part : inputs.empty() ? outputs : inputs) {
    blocks.push_back(PackContribution(part, inputs.empty()));
  }
  const int size = communicator.size();
  // Each rank starts with its neighbors, so that no rank is the first destination of all.
  for (int distance = 1; distance < size; ++distance) {
    const int source = (call.rank() + size - distance) % size;
    call.ReceiveInto(source, outputs[source]);
  }
  for (int distance = 1; distance < size; ++distance) {
    const int destination = (call.rank() + distance) % size;
    call.Send(destination, blocks[destination]);
  }
  call.Finish();
  outputs[call.rank()].Unpack(blocks[call.rank()]);
}

std::optional<Block> RunReduce(Communicator& communicator, int root, const Reducer& reducer,
                               const Block& input) {
  CollectiveCall call(communicator);
  std::optional<Block> result = ReduceToRank(call, root, reducer, input);
  call.Finish();
  ThrowIfRefused(input);
  return result;
}

Block RunAllreduce(Communicator& communicator, const Reducer& reducer, const Block& input) {
  CollectiveCall call(communicator);
  // All ranks must get the same bits, so one rank computes a result that depends on the architecture.
  Block result = reducer.is_portable()
                     ? ReduceAtEverySite(call, MakeCombiner(reducer), input)
                     : BroadcastBlock(call, 0, ReduceToRank(call, 0, reducer, input).value_or(Block()));
  call.Finish();
  return result;
}

std::optional<Block> RunExclusiveScan(Communicator& communicator, const Reducer& reducer,
                                      const Block& input) {
  CollectiveCall call(communicator);
  const SiteLayout& layout = communicator.GetLayout(Order::kByRank);
  const Team& team = layout.GetTeam(call.rank());
  Block inclusive = input;
  std::optional<Block> result = ScanInTeam(call, team, reducer, inclusive);
  std::optional<Block> prefix;
  if (call.rank() == team.back()) {
    Team last_members;
    for (const Team& other : layout.teams()) last_members.push_back(other.back());
    prefix = ScanInTeam(call, last_members, reducer, inclusive);
  }
  if (team.front() != 0) {
    prefix = BroadcastInTeam(call, team, team.back(), prefix.value_or(Block()));
    result = result ? reducer.Combine(*prefix, *result) : prefix;
  }
  call.Finish();
  return result;
}

void RunReduceScatter(Communicator& communicator, const Reducer& reducer, const Block& input,
                      const std::vector<int>& counts, const Buffer& output) {
  CollectiveCall call(communicator);
  Block own_block;
  if (const std::optional<Block> total = ReduceToRank(call, 0, reducer, input)) {
    size_t offset = 0;
    for (int rank = 0; rank < communicator.size(); ++rank) {
      Block part = *total;
      if (part.type) {
        part.bytes = part.bytes.Slice(offset, counts[rank] * part.type->size());
        offset += part.bytes.size();
      }
      if (rank == 0) {
        own_block = part;
      } else {
        call.Send(rank, part);
      }
    }
  } else {
    own_block = call.Receive(0);
  }
  call.Finish();
  output.Unpack(own_block);
}

}  // namespace metacomm::mpi
