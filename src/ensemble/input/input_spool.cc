#include "ensemble/input/input_spool.h"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "base/checksum.h"
#include "base/quantity.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {
namespace {

// Inputs that are used within this time never reach the disk.
constexpr Duration kCheckpointInterval = 2s;
constexpr uint64_t kFileSize = 1 << 20;
constexpr std::string_view kEnsembleFile = "description", kCheckpointFile = "pending";
constexpr std::string_view kLegacyEnsembleFile = "ensemble";  // Of releases up to 0.3.0.

struct Checkpoint {
  uint64_t ensemble_hash = 0;
  RangeSet units;
  METACOMM_FIELDS(ensemble_hash, units)
};

// Those releases kept nothing of an earlier generation.
EnsembleDescription ParseLegacyEnsemble(const SharedBytes& bytes) {
  EnsembleDescription ensemble;
  ByteReader reader(bytes);
  reader.ReadVarint();  // The tag of the message.
  const auto read = [&](auto&... fields) { (ReadValue(reader, bytes, fields), ...); };
  read(ensemble.hash, ensemble.generation, ensemble.input_type, ensemble.shared_input_type,
       ensemble.result_type, ensemble.shared_files);
  ensemble.tail = bytes.Slice(reader.remaining());
  if (ensemble.generation != 0) ensemble.discards.AddGeneration(ensemble.generation, {0, INT64_MAX});
  return ensemble;
}

uint64_t GetFileKey(uint64_t owner_key, uint64_t ensemble_hash, uint64_t first_unit) {
  return ComputeChecksum(Serialize(std::pair(ensemble_hash, first_unit)), owner_key);
}

// The blocks must be consecutive.
InputBlock JoinBlocks(const std::vector<InputBlock>& blocks) {
  if (blocks.size() == 1) return blocks[0];
  InputBlock joined{blocks[0].first_unit};
  Bytes payload;
  for (const InputBlock& block : blocks) {
    for (uint64_t unit_id = block.first_unit; unit_id < block.GetEndUnit(); ++unit_id) {
      const ByteView input = block.GetInput(unit_id);
      payload.insert(payload.end(), input.begin(), input.end());
      joined.end_offsets.push_back(payload.size());
    }
  }
  joined.unit_count = joined.end_offsets.size();
  joined.payload = std::move(payload);
  return joined;
}

}  // namespace

InputSpool::InputSpool(std::string directory, uint64_t owner_key, uint64_t size_limit, InputStore& store,
                       InputEnvironment& environment)
    : directory_(std::move(directory)),
      owner_key_(owner_key),
      size_limit_(size_limit),
      store_(store),
      environment_(environment) {}

// The name has everything that a restart must know, so it reads no input.
std::string InputSpool::GetPath(const FileMap::value_type& file) const {
  return fmt::format("{}/{:x}-{}-{}-{}", directory_, file.second.ensemble_hash, file.first,
                     file.second.end_unit, file.second.size);
}

std::optional<InputSpool::Recovery> InputSpool::RecoverInputs(FileSystem& file_system) {
  std::optional<Recovery> recovery;
  TryStorageOperation([&] {
    file_system.CreateDirectories(directory_);
    const auto read = [&](std::string_view name) {
      return ReadCheckedRecord(file_system, fmt::format("{}/{}", directory_, name), 0, owner_key_);
    };
    const std::optional<SharedBytes> ensemble = read(kEnsembleFile), pending = read(kCheckpointFile);
    Checkpoint checkpoint;
    const std::optional<SharedBytes> legacy_ensemble = ensemble ? std::nullopt : read(kLegacyEnsembleFile);
    if ((ensemble || legacy_ensemble) && pending) {
      checkpoint = Deserialize<Checkpoint>(*pending);
      Message message = ensemble ? DecodeMessage(*ensemble) : ParseLegacyEnsemble(*legacy_ensemble);
      auto* description = std::get_if<EnsembleDescription>(&message);
      if (description != nullptr && description->hash == checkpoint.ensemble_hash)
        recovery = {std::move(*description)};
    }
    ensemble_hash_ = recovery ? checkpoint.ensemble_hash : 0;
    is_ensemble_written_ = recovery && ensemble;
    for (const std::string& name : file_system.ListDirectory(directory_)) {
      uint64_t hash = 0, first_unit = 0, end_unit = 0, size = 0;
      const bool is_input = std::sscanf(name.c_str(), "%" SCNx64 "-%" SCNu64 "-%" SCNu64 "-%" SCNu64, &hash,
                                        &first_unit, &end_unit, &size) == 4;
      if (recovery && is_input && first_unit < end_unit &&
          recovery->ensemble.SelectOutdatedInputs({first_unit, end_unit}, hash).empty() &&
          RangeSet(first_unit, end_unit).Intersect(filed_units_).empty()) {
        files_[first_unit] = {end_unit, size, hash, ++file_serial_, true};
        filed_units_.Insert(first_unit, end_unit);
        total_size_ += size;
        written_size_ += size;
      } else if (!recovery || (name != kEnsembleFile && name != kCheckpointFile)) {
        file_system.RemoveFile(directory_ + '/' + name);
      }
    }
    if (recovery) recovery->units = checkpoint.units.Intersect(filed_units_);
  });
  available_size_ = GetAvailableSize(directory_);
  return recovery;
}

// The spool of results, other gateways and the members may use the same file system. The capacity grows only
// as fast as the disk writes, which bounds the memory on a faster link.
uint64_t InputSpool::GetCapacity() const {
  const uint64_t disk_capacity = has_write_failed_ ? total_size_ : (total_size_ + available_size_) / 4;
  return std::max(kMemoryCapacity, std::min({disk_capacity, size_limit_, written_size_ + kMaxResidentSize}));
}

RangeSet InputSpool::GetFileUnits(uint64_t unit_id) const {
  const auto next = files_.upper_bound(unit_id);
  if (filed_units_.Contains(unit_id)) return {std::prev(next)->first, std::prev(next)->second.end_unit};
  return {unit_id, next == files_.end() ? UINT64_MAX : next->first};
}

void InputSpool::SetEnsemble(const EnsembleDescription& ensemble) {
  if (ensemble.hash == ensemble_hash_) return;
  DropFiles([&](const FileMap::value_type& file) {
    return !ensemble.SelectOutdatedInputs({file.first, file.second.end_unit}, file.second.ensemble_hash)
                .empty();
  });
  ensemble_hash_ = ensemble.hash;
  checkpoint_units_.reset();
  is_ensemble_written_ = false;
}

void InputSpool::CheckReadTimeout(bool can_replace_inputs, TimePoint now) {
  if (std::exchange(can_replace_inputs_, can_replace_inputs) != can_replace_inputs) read_deadline_.reset();
  if (std::ranges::all_of(files_, [](const auto& file) { return file.second.readers.empty(); }))
    return read_deadline_.reset();
  if (!read_deadline_) read_deadline_ = now + kReadTimeout;
  if (!can_replace_inputs || now < *read_deadline_) return;
  LogMessage(fmt::format("a read in {} has not ended within {}; the master sends those inputs again",
                         directory_, FormatDuration(kReadTimeout)));
  DropFiles([](const FileMap::value_type&) { return true; });
  has_write_failed_ = true;
}

bool InputSpool::AbandonHungReads(TimePoint now) {
  if (!read_deadline_ || now < *read_deadline_) return false;
  read_deadline_.reset();
  for (auto& [first_unit, file] : files_) {
    for (const auto& reader : std::exchange(file.readers, {})) reader(std::nullopt);
  }
  return true;
}

void InputSpool::DropFiles(const std::function<bool(const FileMap::value_type&)>& is_dropped) {
  ++epoch_;
  for (auto file = files_.begin(); file != files_.end();) {
    if (!is_dropped(*file)) {
      ++file;
      continue;
    }
    store_.EraseSpooled({file->first, file->second.end_unit});
    for (const auto& reader : std::exchange(file->second.readers, {})) reader(std::nullopt);
    file = RemoveFile(file);
  }
  std::erase_if(resident_files_, [&](uint64_t first_unit) { return !files_.contains(first_unit); });
  aged_units_ = {};
  read_deadline_.reset();
}

InputSpool::FileMap::iterator InputSpool::FindFile(uint64_t first_unit, uint64_t serial) {
  const auto file = files_.find(first_unit);
  return file != files_.end() && file->second.serial == serial ? file : files_.end();
}

InputSpool::FileMap::iterator InputSpool::RemoveFile(FileMap::iterator file) {
  environment_.RunStorageTask([path = GetPath(*file)](FileSystem& file_system) -> std::function<void()> {
    TryStorageOperation([&] { file_system.RemoveFile(path); });
    return {};
  });
  filed_units_.Erase(file->first, file->second.end_unit);
  total_size_ -= file->second.size;
  if (file->second.is_written) written_size_ -= file->second.size;
  return files_.erase(file);
}

void InputSpool::UpdateFiles(const EnsembleDescription& ensemble, const RangeSet& pending_units,
                             TimePoint now) {
  SetEnsemble(ensemble);
  if (ensemble_hash_ == 0) return;
  if (store_.resident_size() > kMemoryCapacity && !has_write_failed_) {
    EvictInputs();
    if (store_.resident_size() > kMemoryCapacity) WriteInputs(pending_units);
  }
  if (now < checkpoint_time_ + kCheckpointInterval) return;
  checkpoint_time_ = now;
  const RangeSet unneeded_units = filed_units_.Subtract(store_.units());
  for (const auto& [begin, end] : unneeded_units.ranges()) {
    for (auto file = files_.lower_bound(begin); file != files_.end() && file->second.end_unit <= end;)
      file = file->second.is_written && file->second.readers.empty() ? RemoveFile(file) : std::next(file);
  }
  std::erase_if(resident_files_, [&](uint64_t first_unit) { return !files_.contains(first_unit); });
  RangeSet units = aged_units_.Intersect(pending_units);
  // After a failure, one small write shows whether the disk works again.
  WriteInputs(has_write_failed_ ? units.TakeFirst(1) : units);
  aged_units_ = store_.resident_units().Subtract(filed_units_);
  WriteCheckpoint(ensemble, pending_units);
}

void InputSpool::WriteInputs(const RangeSet& units) {
  std::vector<InputBlock> blocks;
  uint64_t size = 0;
  for (InputBlock& block : store_.Select(units.Intersect(store_.resident_units()).Subtract(filed_units_))) {
    const uint64_t block_size = block.payload.size() + uint64_t{4} * block.unit_count;
    if (!blocks.empty() &&
        (block.first_unit != blocks.back().GetEndUnit() || size + block_size > kFileSize)) {
      WriteFile(std::exchange(blocks, {}));
      size = 0;
    }
    if (is_full()) break;
    size += block_size;
    blocks.push_back(std::move(block));
  }
  if (!blocks.empty()) WriteFile(std::move(blocks));
}

void InputSpool::WriteFile(std::vector<InputBlock> blocks) {
  const uint64_t first_unit = blocks[0].first_unit;
  SpoolFile& file = files_[first_unit] = {
      .end_unit = blocks.back().GetEndUnit(), .ensemble_hash = ensemble_hash_, .serial = ++file_serial_};
  for (const InputBlock& block : blocks) file.size += block.payload.size();
  filed_units_.Insert(first_unit, file.end_unit);
  total_size_ += file.size;
  environment_.RunStorageTask([this, first_unit, serial = file.serial,
                               path = GetPath(*files_.find(first_unit)),
                               key = GetFileKey(owner_key_, ensemble_hash_, first_unit),
                               blocks = std::move(blocks)](FileSystem& file_system) {
    const bool is_written = WriteCheckedRecord(file_system, path, 0, key, Serialize(JoinBlocks(blocks)));
    return [this, first_unit, serial, is_written] {
      has_write_failed_ = !is_written;
      read_deadline_.reset();
      if (FindFile(first_unit, serial) == files_.end()) return;
      if (!is_written) return static_cast<void>(RemoveFile(files_.find(first_unit)));
      files_.at(first_unit).is_written = true;
      written_size_ += files_.at(first_unit).size;
      resident_files_.push_back(first_unit);
      EvictInputs();
    };
  });
}

void InputSpool::WriteCheckpoint(const EnsembleDescription& ensemble, const RangeSet& pending_units) {
  RangeSet units = pending_units.Intersect(filed_units_);
  if (checkpoint_units_ == units || (!is_ensemble_written_ && units.empty())) return;
  std::optional<EnsembleDescription> unwritten;
  if (!std::exchange(is_ensemble_written_, true)) unwritten = ensemble;
  environment_.RunStorageTask(
      [this, unwritten, checkpoint = Checkpoint{ensemble_hash_, units}](FileSystem& file_system) {
        const auto write = [&](std::string_view name, ByteView body) {
          return ReplaceCheckedRecord(file_system, fmt::format("{}/{}", directory_, name), owner_key_, body);
        };
        const bool has_ensemble = !unwritten || write(kEnsembleFile, EncodeMessage(*unwritten).Join());
        const bool is_written = has_ensemble && write(kCheckpointFile, Serialize(checkpoint));
        return [this, has_ensemble, is_written, available_size = GetAvailableSize(directory_)] {
          available_size_ = available_size;
          if (!has_ensemble) is_ensemble_written_ = false;
          if (!is_written) checkpoint_units_.reset();
        };
      });
  checkpoint_units_ = std::move(units);
}

// Units run in about the order of their arrival, so the latest file is needed last.
void InputSpool::EvictInputs() {
  while (store_.resident_size() > kMemoryCapacity / 2 && !resident_files_.empty()) {
    const auto file = files_.find(resident_files_.back());
    resident_files_.pop_back();
    if (file != files_.end() && file->second.is_written) store_.Evict(file->first, file->second.end_unit);
  }
}

void InputSpool::ReadFile(FileMap::iterator file,
                          std::function<void(const std::optional<InputBlock>&)> reader) {
  file->second.readers.push_back(std::move(reader));
  if (file->second.readers.size() > 1) return;
  environment_.RunStorageTask(
      [this, first_unit = file->first, serial = file->second.serial, path = GetPath(*file),
       key = GetFileKey(owner_key_, file->second.ensemble_hash, file->first)](FileSystem& file_system) {
        std::optional<InputBlock> block;
        if (const std::optional<SharedBytes> body = ReadCheckedRecord(file_system, path, 0, key)) {
          block = Deserialize<InputBlock>(*body);
        } else {
          LogMessage(path + " is damaged; the master sends those inputs again");
        }
        return [this, first_unit, serial, block] {
          read_deadline_.reset();
          const auto read_file = FindFile(first_unit, serial);
          if (read_file == files_.end()) return;
          const auto readers = std::exchange(read_file->second.readers, {});
          if (block) {
            store_.Restore(*block);
            resident_files_.push_front(first_unit);
            EvictInputs();
          } else {
            store_.EraseSpooled(RangeSet(first_unit, read_file->second.end_unit));
            RemoveFile(read_file);
          }
          for (const auto& handle_block : readers) handle_block(block);
        };
      });
}

void InputSpool::LoadInputs(const std::vector<InputBlock>& inputs, LoadHandler handle_inputs) {
  struct Load {
    uint64_t epoch;
    RangeSet units;
    InputStore inputs;
    size_t read_count;
    LoadHandler handle_inputs;
  };
  const auto load = std::make_shared<Load>(Load{epoch_, GetUnits(inputs), {}, 0, std::move(handle_inputs)});
  const auto handle_block = [this, load](const std::optional<InputBlock>& block) {
    if (block) load->inputs.Insert(*block);
    if (--load->read_count > 0) return;
    if (load->epoch != epoch_) load->inputs = {};
    load->handle_inputs(load->inputs.Select(load->units), load->units.Subtract(load->inputs.units()));
  };
  for (const InputBlock& block : inputs) {
    if (!block.is_placeholder) {
      load->inputs.Insert(block);
      continue;
    }
    for (auto file = std::prev(files_.upper_bound(block.first_unit));
         file != files_.end() && file->first < block.GetEndUnit(); ++file) {
      ++load->read_count;
      ReadFile(file, handle_block);
    }
  }
}

}  // namespace metacomm
