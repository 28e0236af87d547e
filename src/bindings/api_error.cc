#include "bindings/api_error.h"

#include "mpi/common/error.h"

namespace metacomm {
namespace {

thread_local std::string last_error;

int GetApiCode(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return MC_ERR_INVALID_ARGUMENT;
    case ErrorCode::kConversion:
      return MC_ERR_CONVERSION;
    case ErrorCode::kProtocol:
    case ErrorCode::kCorruption:
      return MC_ERR_CORRUPTION;
    case ErrorCode::kNotFound:
      return MC_ERR_NOT_FOUND;
    case ErrorCode::kFenced:
      return MC_ERR_STOPPED;
    default:
      return MC_ERR_SYSTEM;
  }
}

}  // namespace

int SetLastError(int code, const std::string& message) {
  last_error = message;
  return code;
}

int RecordException() {
  try {
    throw;
  } catch (const Error& error) {
    return SetLastError(GetApiCode(error.code()), error.what());
  } catch (const mpi::MpiError& error) {
    return SetLastError(MC_ERR_INVALID_ARGUMENT, error.what());
  } catch (const std::exception& error) {
    return SetLastError(MC_ERR_SYSTEM, error.what());
  }
}

}  // namespace metacomm

const char* mc_get_last_error() { return metacomm::last_error.c_str(); }
