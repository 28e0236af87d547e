// The collective operations that combine values, and the barrier.
#include "mpi/collective/collectives.h"
#include "mpi/collective/team.h"

namespace metacomm::mpi {
namespace {

// From this portable size per rank, each rank of a compact communicator reduces one slice of the values.
constexpr uint64_t kMinSliceSize = 4096;

constexpr uint64_t kMaxSmallOperandSize = 256;

Block CombineAll(const Combiner& combine, const std::vector<Block>& blocks) {
  Block result = blocks.front();
  for (size_t index = 1; index < blocks.size(); ++index) result = combine(result, blocks[index]);
  return result;
}

Combiner MakeCombiner(const Reducer& reducer) {
  return [&reducer](const Block& left, const Block& right) { return reducer.Combine(left, right); };
}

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
  if (IsCompact(call)) return ReduceOnEveryRank(call, combine, input);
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

Block SliceBlock(Block block, size_t first_index, size_t count) {
  if (block.type)
    block.bytes = block.bytes.Slice(first_index * block.type->size(), count * block.type->size());
  return block;
}

// The index of the first value, and the number of values.
std::pair<uint64_t, uint64_t> GetSliceRange(const CollectiveCall& call, uint64_t count, int rank) {
  const uint64_t first_index = count * rank / call.communicator().size();
  return {first_index, count * (rank + 1) / call.communicator().size() - first_index};
}

Buffer GetSlice(const CollectiveCall& call, const Buffer& buffer, int rank) {
  const auto [first_index, count] = GetSliceRange(call, buffer.count(), rank);
  return buffer.Slice(first_index, count);
}

// Returns this rank's slice of the reduction.
Block ReduceSlices(CollectiveCall& call, const Reducer& reducer, const Block& input, uint64_t count) {
  const int size = call.communicator().size();
  const auto get_input = [&](int rank) {
    const auto [first_index, slice_count] = GetSliceRange(call, count, rank);
    return SliceBlock(input, first_index, slice_count);
  };
  for (int distance = 1; distance < size; ++distance) {
    const int peer = (call.rank() + distance) % size;
    call.Send(peer, get_input(peer));
  }
  const Team& team = call.communicator().GetLayout(Order::kBySite).teams()[0];
  const Reducer slice_reducer =
      reducer.WithCount(static_cast<int>(GetSliceRange(call, count, call.rank()).second));
  return CombineInTreeOrder(MakeCombiner(slice_reducer), CollectBlocks(call, team, get_input(call.rank())));
}

// Whether the operation can combine its operands on the stack.
bool IsSmall(const Reducer& reducer) {
  return reducer.is_portable() && reducer.GetOperandSize() <= kMaxSmallOperandSize;
}

void CheckReceivedSize(uint64_t portable_size, int operand_count, const Buffer& operand) {
  if (portable_size != operand_count * operand.count() * operand.datatype().portable_size())
    throw MpiError(MPI_ERR_COUNT, "another rank has a count below " + std::to_string(operand.count()));
}

// The root's part of a single round.
void ReduceSmallOperands(CollectiveCall& call, const Reducer& reducer, const Block& input,
                         const Buffer& output) {
  const int size = call.communicator().size();
  alignas(std::max_align_t) uint8_t operands[kMaxSingleRoundRankCount][kMaxSmallOperandSize];
  const Buffer first(operands[0], static_cast<int64_t>(output.count()), reducer.datatype());
  const auto get_operand = [&](int rank) { return first.Displace(rank * int64_t{kMaxSmallOperandSize}); };
  CheckReceivedSize(call.ReceiveFromOthers(get_operand), size - 1, first);
  get_operand(call.rank()).Unpack(input);
  VisitTreeSteps(size, [&](size_t left, size_t right) {
    reducer.CombineInMemory(operands[left], operands[right], operands[left]);
  });
  output.Unpack(first.PackOrBorrow());
}

// As ReduceOnEveryRank, whose messages it has.
void ReduceSmallOperandsOnEveryRank(CollectiveCall& call, const Reducer& reducer, const Block& input,
                                    const Buffer& output) {
  alignas(std::max_align_t) uint8_t own[kMaxSmallOperandSize], other[kMaxSmallOperandSize];
  const Buffer own_operand(own, static_cast<int64_t>(output.count()), reducer.datatype());
  const Buffer other_operand(other, static_cast<int64_t>(output.count()), reducer.datatype());
  if (input.type) own_operand.Unpack(input);
  Block block = input.type ? own_operand.PackOrBorrow() : input;
  VisitDoublingSteps(call, [&](const RankRange& destinations, int source) {
    try {
      CheckReceivedSize(call.Exchange(destinations, block, source, other_operand), 1, other_operand);
    } catch (const MpiError& error) {
      if (error.error_class() == MPIX_ERR_PROC_FAILED || error.error_class() == MPIX_ERR_REVOKED) throw;
      // The other ranks still wait for this one.
      if (block.type) block = MakeErrorBlock(error);
    }
    if (!block.type) return;
    reducer.CombineInMemory(source < call.rank() ? other : own, source < call.rank() ? own : other, own);
    if (!block.is_borrowed) block = own_operand.Pack();
  });
  output.Unpack(block);
}

}  // namespace

void RunBarrier(Communicator& communicator) {
  CollectiveCall call(communicator, CollectiveTag::kBarrier);
  if (IsCompact(call)) {
    static const auto& nothing = *new Buffer(nullptr, 0, MPI_INT);
    static const auto& block = *new Block(nothing.PackOrBorrow());
    return VisitDoublingSteps(call, [&](const RankRange& destinations, int source) {
      call.Exchange(destinations, block, source, nothing);
    });
  }
  ReduceAtEverySite(call, [](const Block& left, const Block&) { return left; }, Block());
  call.Finish();
}

std::optional<Block> RunReduce(Communicator& communicator, int root, const Reducer& reducer,
                               const Block& input) {
  CollectiveCall call(communicator);
  std::optional<Block> result = ReduceToRank(call, root, reducer, input);
  call.Finish();
  return result;
}

void RunReduceInto(Communicator& communicator, int root, const Reducer& reducer, const Block& input,
                   const Buffer& output) {
  CollectiveCall call(communicator);
  if (!IsSmall(reducer) || !HasSingleRound(call)) {
    if (const auto result = RunReduce(communicator, root, reducer, input)) output.Unpack(*result);
  } else if (call.rank() == root) {
    ReduceSmallOperands(call, reducer, input, output);
  } else {
    call.Send(root, input);
    call.Finish();
  }
  ThrowIfRefused(input);
}

void RunAllreduce(Communicator& communicator, const Reducer& reducer, const Block& input,
                  const Buffer& output) {
  CollectiveCall call(communicator);
  if (output.count() * output.datatype().portable_size() >= kMinSliceSize * communicator.size() &&
      IsCompact(call)) {
    const Block result = ReduceSlices(call, reducer, input, output.count());
    call.ExchangeWithOthers([&](int) -> auto& { return result; },
                            [&](int rank) { return GetSlice(call, output, rank); });
    return GetSlice(call, output, call.rank()).Unpack(result);
  }
  if (IsSmall(reducer) && IsCompact(call))
    return ReduceSmallOperandsOnEveryRank(call, reducer, input, output);
  // All ranks must get the same bits, so one rank computes a result that depends on the architecture.
  const Block result = reducer.is_portable()
                           ? ReduceAtEverySite(call, MakeCombiner(reducer), input)
                           : BroadcastBlock(call, 0, ReduceToRank(call, 0, reducer, input).value_or(Block()));
  call.Finish();
  output.Unpack(result);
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

Block RunBlockScatter(Communicator& communicator, const std::optional<Block>& total,
                      const std::vector<int>& counts) {
  CollectiveCall call(communicator);
  Block own_block = total ? SliceBlock(*total, 0, counts[0]) : call.Receive(0);
  size_t offset = counts[0];
  for (int rank = 1; total && rank < communicator.size(); offset += counts[rank++]) {
    call.Send(rank, SliceBlock(*total, offset, counts[rank]));
  }
  call.Finish();
  return own_block;
}

void RunReduceScatter(Communicator& communicator, const Reducer& reducer, const Block& input,
                      const std::vector<int>& counts, const Buffer& output) {
  CollectiveCall call(communicator);
  const std::optional<Block> total = ReduceToRank(call, 0, reducer, input);
  call.Finish();
  output.Unpack(RunBlockScatter(communicator, total, counts));
}

}  // namespace metacomm::mpi
