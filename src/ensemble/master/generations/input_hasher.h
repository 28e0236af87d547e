// Computes the hashes of the inputs that the log has, and keeps them through discards.
#pragma once

#include "datatype/abi_converter.h"
#include "ensemble/protocol/input_store.h"
#include "result_log/replication/result_log.h"
#include "wire/job_description.h"

namespace metacomm {

// Returns the ABI of the job's first master, in which all masters hash inputs and the shared input.
Abi FindHashAbi(const LogState& state, const JobDescription& job, const Type& input_type);
void RecordHashAbi(ResultLog& log, const Abi& abi);

// Use an object on one thread at a time.
class InputHasher {
 public:
  // See EnsembleDefinition for `select_hashed_input`.
  InputHasher(const TypePtr& type, const Abi& abi, std::function<Bytes(ByteView)> select_hashed_input = {})
      : converter_(type, abi),
        is_identity_(!select_hashed_input && converter_.type()->id() == type->id()),
        select_hashed_input_(std::move(select_hashed_input)) {}

  // Returns the bytes to hash, which are valid until the next call.
  ByteView NormalizeInput(ByteView input);
  // Hashes those of `inputs` that `state` has no hash for. Each dependent unit begins a hash, since a discard
  // may remove the units from there on.
  std::vector<InputHash> HashNewInputs(const std::vector<InputBlock>& inputs, const LogState& state);

 private:
  uint64_t HashBlock(const InputBlock& block);

  AbiConverter converter_;
  bool is_identity_;
  std::function<Bytes(ByteView)> select_hashed_input_;
  Bytes selected_input_;
};

// Calls `append_generation`, which forgets each hash that covers a discarded unit, and logs again what those
// hashes say of the remaining outcomes. It reads the whole log if the job now ends inside one.
void KeepInputHashes(ResultLog& log, const LogDirectory& directory,
                     const std::function<void()>& append_generation);

}  // namespace metacomm
