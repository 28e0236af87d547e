#include "ensemble/master/generations/input_hasher.h"

#include "result_log/storage/record.h"

namespace metacomm {
namespace {

// In place of a site's name, in a FingerprintRecord that is valid in every revision.
constexpr const char* kHashRecordName = "/hashes";
constexpr const char* kAbiComponent = "abi";

// Returns the logged hashes that the ledger has merged into `entry`, or none if the log lacks one.
std::vector<InputHash> ReadMergedHashes(const LogDirectory& directory, const InputHash& entry) {
  std::map<uint64_t, InputHash> latest_hashes;  // By begin.
  SegmentedStorage segments = directory.OpenSegments();
  RecordScanner scanner(segments, 0, segments.GetSize());
  while (const std::optional<Record> record = scanner.ReadRecord()) {
    if (record->header.type != RecordType::kInputs) continue;
    for (const InputHash& hash : Deserialize<InputsRecord>(record->body).hashes) {
      if (hash.begin >= entry.begin && hash.end <= entry.end) latest_hashes[hash.begin] = hash;
    }
  }
  std::vector<InputHash> hashes;
  uint64_t sum = 0;
  for (uint64_t begin = entry.begin; const auto node = latest_hashes.extract(begin);
       begin = hashes.back().end)
    sum += hashes.emplace_back(node.mapped()).sum;
  return sum == entry.sum ? hashes : std::vector<InputHash>();
}

}  // namespace

Abi FindHashAbi(const LogState& state, const JobDescription& job, const Type& input_type) {
  if (const auto record = state.fingerprints.find(kHashRecordName); record != state.fingerprints.end())
    return ParseAbi(record->second.components.at(kAbiComponent));
  // Up to release 0.3.0, only the stored type shows it. Python packs inputs natively at any site.
  const TypePtr stored_type = state.job ? ParseType(state.job->input_type) : nullptr;
  const Type& type = stored_type ? *stored_type : input_type;
  std::vector<Abi> candidates = {ParseAbi(job.sites.at(job.origin_site).abi), GetNativeAbi()};
  for (const SiteDescription& site : job.sites) candidates.push_back(ParseAbi(site.abi));
  for (const Abi& abi : candidates) {
    if (ConvertType(type, abi)->id() == type.id()) return abi;
  }
  return candidates.front();
}

void RecordHashAbi(ResultLog& log, const Abi& abi) {
  log.AppendFingerprint({.site = kHashRecordName, .components = {{kAbiComponent, FormatAbi(abi)}}});
}

ByteView InputHasher::NormalizeInput(ByteView input) {
  if (select_hashed_input_) input = selected_input_ = select_hashed_input_(input);
  try {
    return converter_.Convert(input);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kConversion) throw;
    return input;  // A master of that ABI cannot make this value.
  }
}

uint64_t InputHasher::HashBlock(const InputBlock& block) {
  if (is_identity_ && block.end_offsets.empty())
    return HashUniformInputs(block.first_unit, block.unit_count, block.payload);
  uint64_t sum = 0;
  for (uint64_t unit_id = block.first_unit; unit_id < block.GetEndUnit(); ++unit_id)
    sum += HashInput(unit_id, NormalizeInput(block.GetInput(unit_id)));
  return sum;
}

std::vector<InputHash> InputHasher::HashNewInputs(const std::vector<InputBlock>& inputs,
                                                  const LogState& state) {
  std::vector<InputHash> hashes;
  for (const InputBlock& block : inputs) {
    const RangeSet units = state.inputs.SelectUnrecorded(block.first_unit, block.GetEndUnit());
    for (const auto& [begin, end] : units.ranges()) {
      RangeSet hash_ends = RangeSet(begin + 1, end).Intersect(state.dependent_units);
      hash_ends.Insert(end);
      uint64_t hash_begin = begin;
      hash_ends.ForEach([&](uint64_t hash_end) {
        hashes.push_back({hash_begin, hash_end, HashBlock(block.Slice(hash_begin, hash_end))});
        hash_begin = hash_end;
      });
    }
  }
  return hashes;
}

void KeepInputHashes(ResultLog& log, const LogDirectory& directory,
                     const std::function<void()>& append_generation) {
  const LogState& state = log.state();
  const std::vector<InputHash> entries = state.inputs.ListHashes(0, UINT64_MAX);
  append_generation();
  InputsRecord record;
  const auto has_unhashed_outcome = [&](const InputHash& hash) {
    const RangeSet units = state.inputs.SelectUnrecorded(hash.begin, hash.end);
    return !units.Intersect(state.saved_units).empty() || !units.Intersect(state.failed_units).empty();
  };
  for (const InputHash& entry : entries) {
    if (!has_unhashed_outcome(entry)) continue;
    if (entry.end <= state.job.value().unit_count) {
      record.hashes.push_back(entry);
      continue;
    }
    std::ranges::copy_if(ReadMergedHashes(directory, entry), std::back_inserter(record.hashes),
                         [&](const InputHash& hash) { return hash.end <= state.job->unit_count; });
  }
  if (!record.hashes.empty()) log.AppendInputs(record);
}

}  // namespace metacomm
