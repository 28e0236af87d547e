// Small parts travel through the leaders of the sites, so that one message crosses each link and no rank
// talks to every other. Large parts, and all those of a compact communicator, travel directly.
#include "mpi/collective/collectives.h"
#include "mpi/collective/team.h"
#include "mpi/datatype/bundle.h"

namespace metacomm::mpi {
namespace {

// Inside a site, a direct message is cheap.
constexpr uint64_t kMaxLocalPartSize = 256;

// A leader holds the parts of its whole site, about 64 MiB at most.
uint64_t GetMaxRemotePartSize(uint64_t rank_count) {
  return std::clamp<uint64_t>((uint64_t{1} << 26) / (rank_count * rank_count), 16, 4096);
}

// Leader. `requests` has for each member a bundle with one row for each team. Returns each member's column.
std::vector<Block> Transpose(CollectiveCall& call, const SiteLayout& layout,
                             const std::vector<Block>& requests) {
  const std::vector<Team>& teams = layout.teams();
  std::vector<std::vector<Block>> rows_by_team(teams.size());
  for (const Block& request : requests) {
    auto rows = rows_by_team.begin();
    for (Block& row : DecodeBundle(request, teams.size())) (rows++)->push_back(std::move(row));
  }
  const Team leaders = GetLeaders(layout);
  Block own_matrix;
  for (size_t index = 0; index < teams.size(); ++index) {
    Block matrix = EncodeBundle(rows_by_team[index]);
    if (leaders[index] != call.rank()) call.Send(leaders[index], matrix);
    if (leaders[index] == call.rank()) own_matrix = std::move(matrix);
  }
  const std::vector<Block> matrices = CollectBlocks(call, leaders, own_matrix);
  std::vector columns(requests.size(), std::vector<Block>(call.communicator().size()));
  for (size_t index = 0; index < teams.size(); ++index) {
    auto source = teams[index].begin();
    for (const Block& row : DecodeBundle(matrices[index], teams[index].size())) {
      auto column = columns.begin();
      for (Block& part : DecodeBundle(row, columns.size())) (*column++)[*source] = std::move(part);
      ++source;
    }
  }
  std::vector<Block> encoded_columns(columns.size());
  std::ranges::transform(columns, encoded_columns.begin(), EncodeBundle);
  return encoded_columns;
}

// Replaces each block that it has sent by a marker. Returns the parts for this rank, with a marker for each
// that will come directly.
std::vector<Block> ExchangeSmallParts(CollectiveCall& call, std::vector<Block>& blocks) {
  const SiteLayout& layout = call.communicator().GetLayout(Order::kBySite);
  const Team& own_team = layout.GetTeam(call.rank());
  std::vector<Block> rows;
  for (const Team& team : layout.teams()) {
    const uint64_t max_size = &team == &own_team ? kMaxLocalPartSize : GetMaxRemotePartSize(blocks.size());
    std::vector<Block> row(team.size(), GetDirectPartMarker());
    for (size_t index = 0; index < team.size(); ++index) {
      if (blocks[team[index]].bytes.size() <= max_size) std::swap(row[index], blocks[team[index]]);
    }
    rows.push_back(EncodeBundle(row));
  }
  if (call.rank() != own_team.front()) {
    call.Send(own_team.front(), EncodeBundle(rows));
    return DecodeBundle(call.Receive(own_team.front()), blocks.size());
  }
  const std::vector<Block> columns =
      Transpose(call, layout, CollectBlocks(call, own_team, EncodeBundle(rows)));
  for (size_t index = 1; index < own_team.size(); ++index) call.Send(own_team[index], columns[index]);
  return DecodeBundle(columns[0], blocks.size());
}

}  // namespace

void RunAlltoall(Communicator& communicator, const BufferParts& inputs, const BufferParts& outputs) {
  CollectiveCall call(communicator);
  const int size = communicator.size();
  std::vector<Block> blocks;
  blocks.reserve(size);
  for (const Buffer& part : inputs.empty() ? outputs : inputs)
    blocks.push_back(PackContribution(part, inputs.empty()));
  if (IsCompact(call)) {
    call.ExchangeWithOthers([&](int rank) -> auto& { return blocks[rank]; },
                            [&](int rank) -> auto& { return outputs[rank]; });
    return outputs[call.rank()].Unpack(blocks[call.rank()]);
  }
  const std::vector<Block> parts = ExchangeSmallParts(call, blocks);
  // Each rank starts with its neighbors, so that no rank is the first destination of all.
  for (int distance = 1; distance < size; ++distance) {
    const int destination = (call.rank() + distance) % size;
    if (!IsDirectPartMarker(blocks[destination])) call.Send(destination, blocks[destination]);
  }
  for (int distance = 1; distance < size; ++distance) {
    const int source = (call.rank() + size - distance) % size;
    if (IsDirectPartMarker(parts[source])) call.ReceiveInto(source, outputs[source]);
  }
  call.Finish();
  if (!IsDirectPartMarker(blocks[call.rank()])) outputs[call.rank()].Unpack(blocks[call.rank()]);
  for (size_t source = 0; source < parts.size(); ++source) {
    if (!IsDirectPartMarker(parts[source])) outputs[source].Unpack(parts[source]);
  }
}

}  // namespace metacomm::mpi
