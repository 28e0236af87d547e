#include "mpi/common/error.h"

#include <iterator>
#include <map>
#include <mutex>

#include "base/error.h"

namespace metacomm::mpi {
namespace {

std::mutex user_code_mutex;
int last_used_code = MPI_ERR_LASTCODE;

std::map<int, UserErrorCode>& GetUserErrorCodes() {
  static auto& codes = *new std::map<int, UserErrorCode>;
  return codes;
}

}  // namespace

void ThrowInvalidValue(int error_class, const char* parameter, long long value) {
  throw MpiError(error_class, std::string("invalid ") + parameter + " " + std::to_string(value));
}

MpiError TranslateException() {
  try {
    throw;
  } catch (const MpiError& error) {
    return error;
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kConversion) return {MPI_ERR_CONVERSION, error.what()};
    return {error.code() == ErrorCode::kInvalidArgument ? MPI_ERR_TYPE : MPI_ERR_OTHER, error.what()};
  } catch (const std::bad_alloc&) {
    return {MPI_ERR_NO_MEM, "memory allocation failed"};
  } catch (const std::exception& error) {
    return {MPI_ERR_INTERN, error.what()};
  }
}

const char* DescribeErrorClass(int error_class) {
  static constexpr const char* kDescriptions[] = {
      "MPI_SUCCESS: no error",
      "MPI_ERR_BUFFER: invalid buffer",
      "MPI_ERR_COUNT: invalid count",
      "MPI_ERR_TYPE: invalid or mismatched datatype",
      "MPI_ERR_TAG: invalid tag",
      "MPI_ERR_COMM: invalid communicator",
      "MPI_ERR_RANK: invalid rank",
      "MPI_ERR_REQUEST: invalid request",
      "MPI_ERR_ROOT: invalid root",
      "MPI_ERR_GROUP: invalid group",
      "MPI_ERR_OP: invalid operation",
      "MPI_ERR_TOPOLOGY: invalid topology",
      "MPI_ERR_DIMS: invalid dimensions",
      "MPI_ERR_ARG: invalid argument",
      "MPI_ERR_UNKNOWN: unknown error",
      "MPI_ERR_TRUNCATE: message larger than the receive buffer",
      "MPI_ERR_OTHER: other error",
      "MPI_ERR_INTERN: internal error",
      "MPI_ERR_IN_STATUS: the error code is in a status",
      "MPI_ERR_PENDING: request pending",
      "MPI_ERR_KEYVAL: invalid attribute key",
      "MPI_ERR_NO_MEM: out of memory",
      "MPI_ERR_INFO: invalid info object",
      "MPI_ERR_CONVERSION: value cannot be converted exactly",
      "MPIX_ERR_PROC_FAILED: process failure",
      "MPIX_ERR_PROC_FAILED_PENDING: process failure, request still pending",
      "MPIX_ERR_REVOKED: communicator revoked",
      "MPI_ERR_INFO_KEY: invalid info key",
      "MPI_ERR_INFO_VALUE: invalid info value",
      "MPI_ERR_INFO_NOKEY: info key not defined",
      "MPI_ERR_NOT_SAME: arguments differ between ranks",
      "MPI_ERR_UNSUPPORTED_OPERATION: unsupported operation",
  };
  static_assert(std::size(kDescriptions) == kErrorClassCount);
  return error_class >= 0 && error_class < kErrorClassCount ? kDescriptions[error_class] : nullptr;
}

int AddUserErrorCode(std::optional<int> error_class) {
  const std::lock_guard lock(user_code_mutex);
  const int code = ++last_used_code;
  GetUserErrorCodes()[code] = {error_class.value_or(code)};
  return code;
}

void SetUserErrorText(int code, const std::string& text) {
  const std::lock_guard lock(user_code_mutex);
  const auto entry = GetUserErrorCodes().find(code);
  if (entry == GetUserErrorCodes().end()) ThrowInvalidValue(MPI_ERR_ARG, "error code", code);
  entry->second.text = text;
}

std::optional<UserErrorCode> FindUserErrorCode(int code) {
  const std::lock_guard lock(user_code_mutex);
  const auto entry = GetUserErrorCodes().find(code);
  return entry == GetUserErrorCodes().end() ? std::nullopt : std::optional(entry->second);
}

int& GetLastUsedErrorCode() { return last_used_code; }

}  // namespace metacomm::mpi
