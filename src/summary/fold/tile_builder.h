// Adds the members and partials of one tile, and encodes the result.
#pragma once

#include <fmt/format.h>

#include "summary/fold/member_list.h"
#include "summary/fold/tile_summary.h"

namespace metacomm {

class TileBuilder {
 public:
  TileBuilder(const SummaryDefinition& definition, size_t width)
      : definition_(definition), summary_(definition, width), block_(width) {}

  // `fill_row` writes a member's values to its argument, and returns their number.
  template <typename Function>
  void AddMember(const MemberParameters& parameters, const Function& fill_row) {
    if (block_.members().size() == MemberBlock::kMaxMemberCount) {
      summary_.AddMembers(block_);
      block_.Clear();
      is_block_complete_ = false;
    }
    const size_t own_count = fill_row(block_.GetNextRow());
    std::ranges::fill(block_.GetNextRow().subspan(own_count), NAN);
    block_.AddMember(parameters, own_count);
  }

  // With `has_ended`, the partial ends before this tile, and `encoded` is its last.
  void AddPartialTile(ByteView encoded, size_t source_width, bool has_ended) {
    try {
      ByteReader reader(encoded);
      const auto kind = reader.ReadFixed<uint8_t>();
      if (kind == kMemberListTile) return AddMemberList(reader.remaining(), source_width, has_ended);
      if (kind != kAggregateTile) throw Error(ErrorCode::kProtocol, "a tile has an unknown encoding");
      summary_.Merge(TileSummary::Decode(definition_, source_width, reader.remaining()),
                     {has_ended ? source_width : 0, source_width - 1});
      is_block_complete_ = false;
    } catch (const Error& error) {
      throw Error(ErrorCode::kCorruption, fmt::format("a partial summary is damaged: {}", error.what()));
    }
  }

  void Finish() {
    summary_.AddMembers(block_);
    summary_.Normalize();
  }

  // The following need Finish.
  void RemoveLowValues(const TileBuilder& floor) { summary_.RemoveLowValues(floor.summary_); }
  const TileSummary& summary() const { return summary_; }
  Bytes Encode(bool may_list_members) const {
    const Bytes aggregate = summary_.Encode();
    const std::optional<Bytes> list = may_list_members && is_block_complete_
                                          ? EncodeMemberList(block_, aggregate.size() + kMinAggregateSaving)
                                          : std::nullopt;
    ByteWriter writer;
    writer.WriteFixed(list ? kMemberListTile : kAggregateTile);
    writer.WriteRaw(list ? *list : aggregate);
    return writer.TakeBytes();
  }

 private:
  // The first byte of a tile. No single flipped bit turns one into the other.
  static constexpr uint8_t kAggregateTile = 1, kMemberListTile = 2;
  // An aggregate cannot become a list again, so it must save this many bytes. Dry tiles so stay lists.
  static constexpr size_t kMinAggregateSaving = 48;

  void AddMemberList(ByteView encoded, size_t source_width, bool has_ended) {
    DecodeMemberList(encoded, source_width, definition_.thresholds.size(),
                     [&](MemberParameters parameters, std::span<const double> values) {
                       const size_t count = has_ended ? 0 : values.size();
                       AddMember(listed_parameters_.emplace_back(std::move(parameters)),
                                 [&](std::span<double> row) {
                                   std::ranges::copy(values.first(count), row.begin());
                                   return count;
                                 });
                     });
  }

  const SummaryDefinition& definition_;
  TileSummary summary_;
  MemberBlock block_;
  std::deque<MemberParameters> listed_parameters_;
  bool is_block_complete_ = true;  // The block has all members of the tile.
};

}  // namespace metacomm
