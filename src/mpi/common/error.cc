#include "mpi/common/error.h"

#include <iterator>

#include "base/error.h"

namespace metacomm::mpi {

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
  };
  static_assert(std::size(kDescriptions) == MPIX_ERR_REVOKED + 1);
  return error_class >= 0 && error_class <= MPIX_ERR_REVOKED ? kDescriptions[error_class] : nullptr;
}

}  // namespace metacomm::mpi
