#include "summary/fold/fold.h"

#include <fmt/format.h>

#include <atomic>
#include <bit>
#include <future>

#include "base/checksum.h"
#include "datatype/missing_value.h"
#include "datatype/precision.h"
#include "datatype/scalar.h"
#include "summary/fold/tile_builder.h"

namespace metacomm {
namespace {

constexpr uint64_t kPartialVersion = 3;
// The planes of such a tile fit in the second-level cache, and its temporary ones in the first.
constexpr uint64_t kMaxTileWidth = 1024;
constexpr uint64_t kMaxTileRankCount = 1 << 22;
// A band is the tiles whose inputs are read together.
constexpr uint64_t kMaxBandTileCount = 1024;
constexpr uint64_t kPartialReadSize = 1 << 20;

// The cells are the elements, and at least one more, at which every array has ended. The last stands for the
// elements of longer arrays that later folds add.
struct TileLayout {
  TileLayout(const SummaryDefinition& definition, uint64_t element_count)
      : cell_count((element_count / kCellGranularity + 1) * kCellGranularity),
        tile_width(
            std::min(kMaxTileWidth,
                     std::bit_floor(kMaxTileRankCount /
                                    (definition.ranks.empty() ? 1 : std::ranges::max(definition.ranks))))) {}

  uint64_t CountTiles() const { return (cell_count + tile_width - 1) / tile_width; }
  size_t GetWidth(uint64_t tile_index) const {
    return std::min(tile_width, cell_count - tile_index * tile_width);
  }

  uint64_t cell_count, tile_width;
};

// A partial is a header of three 64-bit words, and then each tile after its 64-bit size. The words are the
// number of elements, a checksum of the definition and the version, and a checksum of those two.
Bytes EncodePartialHeader(const SummaryDefinition& definition, uint64_t element_count) {
  ByteWriter writer;
  writer.WriteFixed(element_count);
  writer.WriteFixed(ComputeChecksum(Serialize(definition), kPartialVersion));
  writer.WriteFixed(ComputeChecksum(writer.bytes()));
  return writer.TakeBytes();
}

class PartialReader {
 public:
  PartialReader(const SummaryDefinition& definition, const ByteSource& source)
      : source_(source), element_count_(ReadHeader(definition)), layout_(definition, element_count_) {}

  uint64_t element_count() const { return element_count_; }
  const TileLayout& layout() const { return layout_; }

  // After the last tile, returns that again.
  SharedBytes ReadNextTile() {
    if (read_tile_count_++ < layout_.CountTiles())
      tile_ = ReadBytes(LoadBigEndian<uint64_t>(ReadBytes(sizeof(uint64_t)).data()));
    return tile_;
  }

 private:
  uint64_t ReadHeader(const SummaryDefinition& definition) {
    const SharedBytes header = ReadBytes(3 * sizeof(uint64_t));
    const auto element_count = LoadBigEndian<uint64_t>(header.data());
    if (!std::ranges::equal(header.view(), EncodePartialHeader(definition, element_count)))
      throw Error(ErrorCode::kCorruption, "a partial summary is damaged, or belongs to another summary");
    return element_count;
  }

  SharedBytes ReadBytes(uint64_t size) {
    if (size > source_.size - offset_) throw Error(ErrorCode::kCorruption, "a partial summary ends early");
    if (size > buffer_.size())
      buffer_ =
          source_.read_range(offset_, std::min(std::max(size, kPartialReadSize), source_.size - offset_));
    SharedBytes bytes = buffer_.Slice(0, size);
    buffer_ = buffer_.Slice(size, buffer_.size() - size);
    offset_ += size;
    return bytes;
  }

  const ByteSource& source_;
  uint64_t offset_ = 0, read_tile_count_ = 0;
  SharedBytes buffer_, tile_;  // buffer_ starts at offset_.
  uint64_t element_count_;
  TileLayout layout_;
};

class TileFolder {
 public:
  // Called on several threads at once. Its result is passed to the writer, in the order of the tiles.
  using TileHandler = std::function<Bytes(uint64_t first_cell, size_t width, const TileBuilder& tile)>;

  TileFolder(const SummaryDefinition& definition, const FoldInputs& inputs, FoldResources resources)
      : definition_(definition), inputs_(inputs), resources_(resources) {
    for (const ByteSource& partial : inputs.partials)
      element_count_ = std::max(element_count_, partials_.emplace_back(definition, partial).element_count());
    if (inputs.floor)
      element_count_ =
          std::max(element_count_, partials_.emplace_back(definition, *inputs.floor).element_count());
    for (const FoldMember& member : inputs.members) {
      MemberParameters& parameters = parameters_.emplace_back(MemberParameters{
          member.weight, definition.thresholds, member.RoundLikeValues(definition.missing_as.replacement)});
      for (double& threshold : parameters.thresholds) threshold = member.RoundLikeValues(threshold);
      for (const FoldArray& array : member.arrays) {
        element_count_ = std::max(element_count_, array.CountElements());
        cell_size_ += array.format.size;
      }
    }
  }

  uint64_t element_count() const { return element_count_; }

  void FoldTiles(uint64_t element_count, const TileHandler& handle_tile,
                 const std::function<void(std::span<const Bytes>)>& write_band) {
    const TileLayout layout(definition_, element_count);
    for (uint64_t first_tile = 0; first_tile < layout.CountTiles();) {
      const Band band = ReadBand(layout, first_tile);
      std::vector<Bytes> outputs(band.partial_tiles.size());
      RunInParallel(outputs.size(), resources_.thread_count, [&](uint64_t index) {
        const uint64_t tile_index = first_tile + index;
        outputs[index] = handle_tile(tile_index * layout.tile_width, layout.GetWidth(tile_index),
                                     FoldTile(layout, band, tile_index));
      });
      write_band(outputs);
      first_tile += outputs.size();
    }
  }

 private:
  struct Band {
    uint64_t first_tile = 0;
    std::vector<std::vector<SharedBytes>> partial_tiles;  // By tile, then by partial.
    std::vector<SharedBytes> elements;                    // By array.
  };

  Band ReadBand(const TileLayout& layout, uint64_t first_tile) {
    Band band{first_tile};
    const uint64_t tile_limit = std::min(kMaxBandTileCount, layout.CountTiles() - first_tile);
    for (uint64_t size = 0; band.partial_tiles.size() < tile_limit && size <= resources_.buffer_size;) {
      std::vector<SharedBytes>& tiles = band.partial_tiles.emplace_back();
      // The output is about as large as the partials.
      for (PartialReader& partial : partials_) size += 2 * tiles.emplace_back(partial.ReadNextTile()).size();
      size += layout.tile_width * cell_size_;
    }
    for (const FoldMember& member : inputs_.members) {
      for (const FoldArray& array : member.arrays) {
        const auto get_offset = [&](uint64_t tile_index) {
          return std::min(tile_index * layout.tile_width * array.format.size, array.elements.size);
        };
        const uint64_t begin = get_offset(first_tile),
                       end = get_offset(first_tile + band.partial_tiles.size());
        band.elements.push_back(begin < end ? array.elements.read_range(begin, end - begin) : SharedBytes());
      }
    }
    return band;
  }

  TileBuilder FoldTile(const TileLayout& layout, const Band& band, uint64_t tile_index) const {
    const size_t width = layout.GetWidth(tile_index),
                 first_index = (tile_index - band.first_tile) * layout.tile_width;
    TileBuilder tile(definition_, width);
    const auto add_partial = [&](size_t index, TileBuilder& builder) {
      const TileLayout& source = partials_[index].layout();
      const uint64_t source_index = std::min(tile_index, source.CountTiles() - 1);
      builder.AddPartialTile(band.partial_tiles[tile_index - band.first_tile][index],
                             source.GetWidth(source_index), source_index < tile_index);
    };
    for (size_t index = 0; index < inputs_.partials.size(); ++index) add_partial(index, tile);
    Plane other_values;
    auto elements = band.elements.begin();
    for (size_t index = 0; index < inputs_.members.size(); ++index) {
      tile.AddMember(parameters_[index], [&](std::span<double> values) {
        size_t own_count = 0;
        for (const FoldArray& array : inputs_.members[index].arrays) {
          const ByteView bytes = *elements++;
          const size_t offset = std::min(first_index * array.format.size, bytes.size());
          const size_t count = std::min(width, (bytes.size() - offset) / array.format.size);
          if (own_count > 0) other_values.resize(width);
          const std::span<double> output = own_count == 0 ? values : other_values;
          array.ConvertElements(bytes.subspan(offset, count * array.format.size), output.data());
          std::ranges::fill(output.subspan(count), NAN);
          if (own_count > 0) {
            TransformPlane(values, other_values, [](Lanes left, Lanes right) {
              return (right > left) | ~SelectPresent(left) ? right : left;
            });
          }
          own_count = std::max(own_count, count);
        }
        return own_count;
      });
    }
    tile.Finish();
    if (const std::optional<size_t> cell = tile.summary().FindRefusedCell())
      throw RefusedElement(tile_index * layout.tile_width + *cell);
    if (inputs_.floor) {
      TileBuilder floor(definition_, width);
      add_partial(partials_.size() - 1, floor);
      floor.Finish();
      tile.RemoveLowValues(floor);
    }
    return tile;
  }

  const SummaryDefinition& definition_;
  const FoldInputs& inputs_;
  const FoldResources resources_;
  std::vector<PartialReader> partials_;  // The floor is last.
  std::vector<MemberParameters> parameters_;
  uint64_t element_count_ = 0;
  uint64_t cell_size_ = 0;  // The bytes of one element of all arrays.
};

template <typename Number>
void ConvertPackedNumbers(ByteView packed, bool is_swapped, ByteView missing_value, double* output) {
  const auto load = [](const uint8_t* source, auto swaps) {
    std::array<uint8_t, sizeof(Number)> bytes;
    std::memcpy(bytes.data(), source, sizeof(Number));
    if (swaps) std::ranges::reverse(bytes);
    return std::bit_cast<Number>(bytes);
  };
  const auto convert = [&](auto swaps) {
    const size_t count = packed.size() / sizeof(Number);
    const uint8_t* const source = packed.data();
    for (size_t index = 0; index < count; ++index)
      output[index] = static_cast<double>(load(source + index * sizeof(Number), swaps));
    if constexpr (std::is_integral_v<Number> && sizeof(Number) == 8) {
      for (size_t index = 0; index < count; ++index) {
        const Number value = load(source + index * sizeof(Number), swaps);
        if (missing_value.empty() || value != load(missing_value.data(), swaps)) RequireExactDouble(value);
      }
    }
    if (missing_value.empty()) return;
    const Number marker = load(missing_value.data(), swaps);
    size_t index = 0;
    // A double does not hold every integer of 64 bits.
    if constexpr (std::is_floating_point_v<Number> || sizeof(Number) < 8) {
      index = count - count % kLaneCount;
      TransformPlane({output, index}, {output, index}, [=](Lanes, Lanes value) {
        return value == static_cast<double>(marker) ? FillLanes(NAN) : value;
      });
    }
    for (; index < count; ++index) {
      if (load(source + index * sizeof(Number), swaps) == marker) output[index] = NAN;
    }
  };
  RunOnLanes([&](auto) { is_swapped ? convert(std::true_type()) : convert(std::false_type()); });
}

}  // namespace

ByteSource ByteSource::FromBytes(const SharedBytes& bytes) {
  return {bytes.size(), [bytes](uint64_t offset, uint64_t size) { return bytes.Slice(offset, size); }};
}

ByteSource ByteSource::Concatenate(std::vector<ByteSource> parts) {
  if (parts.size() == 1) return parts.front();
  std::vector<uint64_t> offsets = {0};
  for (const ByteSource& part : parts) offsets.push_back(offsets.back() + part.size);
  return {offsets.back(), [offsets, parts = std::move(parts)](uint64_t offset, uint64_t size) {
            Bytes bytes;
            for (uint64_t position = offset; position < offset + size; position = offset + bytes.size()) {
              const size_t index = std::ranges::upper_bound(offsets, position) - offsets.begin() - 1;
              const SharedBytes range = parts.at(index).read_range(
                  position - offsets[index], std::min(offset + size, offsets[index + 1]) - position);
              bytes.insert(bytes.end(), range.view().begin(), range.view().end());
            }
            return SharedBytes(std::move(bytes));
          }};
}

ByteSource ByteSource::Slice(uint64_t offset, uint64_t slice_size) const {
  if (offset > size || slice_size > size - offset)
    throw Error(ErrorCode::kCorruption,
                fmt::format("a blob of {} bytes lacks {} bytes at {}", size, slice_size, offset));
  return {slice_size, [offset, read = read_range](uint64_t begin, uint64_t count) {
            return read(offset + begin, count);
          }};
}

void FoldArray::ConvertElements(ByteView packed, double* output) const {
  const auto convert = [&]<typename Number>(Number) {
    ConvertPackedNumbers<Number>(packed, format.byte_order != kNativeByteOrder, missing_value, output);
  };
  const bool is_signed = format.encoding == Encoding::kSigned;
  if (format.encoding == Encoding::kBinary32) return convert(float{});
  if (format.encoding == Encoding::kBinary64) return convert(double{});
  if (!format.is_float()) {
    if (format.size == 1) return is_signed ? convert(int8_t{}) : convert(uint8_t{});
    if (format.size == 2) return is_signed ? convert(int16_t{}) : convert(uint16_t{});
    if (format.size == 4) return is_signed ? convert(int32_t{}) : convert(uint32_t{});
    if (format.size == 8) return is_signed ? convert(int64_t{}) : convert(uint64_t{});
  }
  // A wider number is rounded through its exact decimal text.
  for (; !packed.empty(); packed = packed.subspan(format.size)) {
    std::string text;
    AppendScalarText(format, packed.data(), text);
    const bool is_missing = IsMissingValue(format, packed.data(), missing_value) || text.ends_with(')');
    *output++ = is_missing ? NAN : std::strtod(text.c_str(), nullptr);
  }
}

double FoldMember::RoundLikeValues(double value) const {
  value = MatchRoundedValue(value, precision);
  return is_single_precision ? static_cast<float>(value) : value;
}

void FoldToPartial(const SummaryDefinition& definition, const FoldInputs& inputs, FoldResources resources,
                   const std::function<void(ByteView)>& write) {
  TileFolder folder(definition, inputs, resources);
  write(EncodePartialHeader(definition, folder.element_count()));
  folder.FoldTiles(
      folder.element_count(),
      [&](uint64_t, size_t, const TileBuilder& tile) { return tile.Encode(resources.may_list_members); },
      [&](std::span<const Bytes> tiles) {
        ByteWriter writer;
        for (const Bytes& tile : tiles) {
          writer.WriteFixed(uint64_t{tile.size()});
          writer.WriteRaw(tile);
        }
        write(writer.bytes());
      });
}

void FoldToMaps(const SummaryDefinition& definition, const FoldInputs& inputs, FoldResources resources,
                SummaryMaps& maps) {
  TileFolder folder(definition, inputs, resources);
  METACOMM_CHECK(folder.element_count() <= maps.element_count());
  folder.FoldTiles(
      maps.element_count(),
      [&](uint64_t first_cell, size_t width, const TileBuilder& tile) {
        if (first_cell < maps.element_count())
          tile.summary().StoreVariables(first_cell,
                                        std::min<uint64_t>(width, maps.element_count() - first_cell), maps);
        return Bytes();
      },
      [&](std::span<const Bytes>) { maps.ReleasePages(); });
}

void RunInParallel(uint64_t task_count, uint64_t thread_count,
                   const std::function<void(uint64_t)>& run_task) {
  std::atomic<uint64_t> next_task = 0;
  const auto run_tasks = [&] {
    for (uint64_t task = 0; (task = next_task++) < task_count;) run_task(task);
  };
  std::vector<std::future<void>> threads;
  while (threads.size() + 1 < std::min(task_count, thread_count))
    threads.push_back(std::async(std::launch::async, run_tasks));
  run_tasks();
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace metacomm
