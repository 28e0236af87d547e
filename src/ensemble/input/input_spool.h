#pragma once

#include <list>

#include "ensemble/input/input_environment.h"

namespace metacomm {

// Keeps the inputs of a gateway's InputStore on disk, so that the site can hold more of them than fit in
// memory, and still has them after a restart (docs/internals/inputs.md).
class InputSpool {
 public:
  // The inputs that a gateway holds without its disk.
  static constexpr uint64_t kMemoryCapacity = uint64_t{96} << 20;
  // With the inputs that wait for the disk.
  static constexpr uint64_t kMaxResidentSize = 2 * kMemoryCapacity;
  static constexpr Duration kReadTimeout = 20s;

  struct Recovery {
    EnsembleDescription ensemble;
    RangeSet units;  // They still had to be computed, and their inputs are on disk.
  };
  // `lost_units` are those whose files are damaged. The store no longer has them.
  using LoadHandler = std::function<void(std::vector<InputBlock> inputs, const RangeSet& lost_units)>;

  // Files with another `owner_key` are ignored. `size_limit` bounds GetCapacity, and all files but the last.
  InputSpool(std::string directory, uint64_t owner_key, uint64_t size_limit, InputStore& store,
             InputEnvironment& environment);

  // Blocks. Call it once, before anything else. The caller adds the units to the store.
  std::optional<Recovery> RecoverInputs(FileSystem& file_system);
  // Writes, evicts and removes inputs. `pending_units` are those that a restart would have to compute.
  void UpdateFiles(const EnsembleDescription& ensemble, const RangeSet& pending_units, TimePoint now);
  // Drops the inputs that are only on disk if the disk has finished nothing for kReadTimeout while a read
  // waited, and `can_replace_inputs` was true. Call it a few times a second.
  void CheckReadTimeout(bool can_replace_inputs, TimePoint now);
  // Fails the waiting reads and returns true, if the disk has finished nothing for kReadTimeout of calls of
  // CheckReadTimeout without `can_replace_inputs`. The files are kept.
  bool AbandonHungReads(TimePoint now);
  // Must be called as soon as the store has dropped the inputs that are not valid with `ensemble`. The other
  // inputs of their files are lost too, unless they are resident.
  void SetEnsemble(const EnsembleDescription& ensemble);
  // Replaces the placeholders among `inputs`, which come from InputStore::Select, and calls `handle_inputs`
  // later. There must be one. If the description changes first, all units are lost.
  void LoadInputs(const std::vector<InputBlock>& inputs, LoadHandler handle_inputs);

  // Returns the units of the file that has `unit_id`. Without one, returns all units up to the next file.
  RangeSet GetFileUnits(uint64_t unit_id) const;
  // The bytes of inputs that this gateway can hold.
  uint64_t GetCapacity() const;
  // Further inputs stay in memory.
  bool is_full() const { return total_size_ >= size_limit_; }
  const RangeSet& filed_units() const { return filed_units_; }

 private:
  // The inputs of consecutive units.
  struct SpoolFile {
    uint64_t end_unit = 0;
    uint64_t size = 0;
    uint64_t ensemble_hash = 0;  // Of the description when it was begun.
    uint64_t serial = 0;         // Tells a late completion that the file was removed or replaced.
    bool is_written = false;
    std::vector<std::function<void(const std::optional<InputBlock>&)>> readers;  // Not empty during a read.
  };
  using FileMap = std::map<uint64_t, SpoolFile>;  // By first unit.

  std::string GetPath(const FileMap::value_type& file) const;
  void WriteInputs(const RangeSet& units);
  void WriteFile(std::vector<InputBlock> blocks);
  void WriteCheckpoint(const EnsembleDescription& ensemble, const RangeSet& pending_units);
  void ReadFile(FileMap::iterator file, std::function<void(const std::optional<InputBlock>&)> reader);
  FileMap::iterator RemoveFile(FileMap::iterator file);
  // Also ends their reads.
  void DropFiles(const std::function<bool(const FileMap::value_type&)>& is_dropped);
  // Returns files_.end() unless the file has this serial.
  FileMap::iterator FindFile(uint64_t first_unit, uint64_t serial);
  void EvictInputs();

  const std::string directory_;
  const uint64_t owner_key_, size_limit_;
  InputStore& store_;
  InputEnvironment& environment_;

  uint64_t ensemble_hash_ = 0;
  uint64_t epoch_ = 0;  // Counts the calls of DropFiles. A load that spans one loses its units.
  uint64_t file_serial_ = 0;
  FileMap files_;
  RangeSet filed_units_;  // Those of files_.
  uint64_t total_size_ = 0, written_size_ = 0;
  uint64_t available_size_ = 0;  // Of the file system, at the latest checkpoint.
  bool has_write_failed_ = false;
  std::optional<TimePoint> read_deadline_;  // Each finished read or write of a file clears it.
  bool can_replace_inputs_ = false;         // As of read_deadline_.
  std::list<uint64_t> resident_files_;      // Written and in memory. The last one is evicted first.

  RangeSet aged_units_;  // They were in memory alone at the previous checkpoint.
  TimePoint checkpoint_time_;
  std::optional<RangeSet> checkpoint_units_;
  bool is_ensemble_written_ = false;
};

}  // namespace metacomm
