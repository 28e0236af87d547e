#include "ensemble/stores/stored_results.h"

#include <thread>

#include "store/stored_field.h"

namespace metacomm {

ExecutionOutcome ComputeUnit(const EnsembleDefinition& ensemble, uint64_t unit_id, const TypePtr& input_type,
                             ByteView input, Bytes& result) {
  try {
    return ensemble.compute_result(unit_id, input_type, input, result);
  } catch (const BlobUnavailable& error) {
    LogMessage(error.what());
    std::this_thread::sleep_for(1s);
    return {ExecutionOutcome::Kind::kUnstarted, error.what()};
  }
}

ExecutionOutcome StoreResultFields(StoreConnection& store, const Type& type, Bytes& result,
                                   ExecutionOutcome success) {
  try {
    success.result_type =
        StoreFields(type, result, std::bind_front(&StoreConnection::WriteFieldBlob, &store));
    return success;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDiskFull && error.code() != ErrorCode::kSystem) throw;
    // A full store costs no attempt. The master learns of it from the store's report.
    if (error.code() == ErrorCode::kDiskFull) LogMessage(error.what());
    return {error.code() == ErrorCode::kDiskFull ? ExecutionOutcome::Kind::kUnstarted
                                                 : ExecutionOutcome::Kind::kHostFault,
            error.what()};
  }
}

}  // namespace metacomm
