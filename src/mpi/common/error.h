#pragma once

#include <optional>
#include <stdexcept>
#include <string>

#include "mpi.h"

namespace metacomm::mpi {

// The class of an error that ends the job whatever the error handler is.
constexpr int kFatalErrorClass = -1;

// An error that an MPI call reports through its error handler.
class MpiError : public std::runtime_error {
 public:
  MpiError(int error_class, const std::string& message)
      : std::runtime_error(message), error_class_(error_class) {}
  int error_class() const { return error_class_; }

 private:
  int error_class_;
};

// Throws MpiError with the message "invalid <parameter> <value>".
[[noreturn]] void ThrowInvalidValue(int error_class, const char* parameter, long long value);

inline void CheckNonNegative(int error_class, const char* parameter, long long value) {
  if (value < 0) ThrowInvalidValue(error_class, parameter, value);
}

// Converts the exception that is being handled.
MpiError TranslateException();

constexpr int kErrorClassCount = MPI_ERR_UNSUPPORTED_OPERATION + 1;

// The name and meaning of a predefined error class, or null if it is not one.
const char* DescribeErrorClass(int error_class);

// The error codes and classes that the program adds. These functions are thread-safe.
struct UserErrorCode {
  int error_class = 0;
  std::string text;
};
// Without `error_class`, the new code is a class.
int AddUserErrorCode(std::optional<int> error_class);
void SetUserErrorText(int code, const std::string& text);
std::optional<UserErrorCode> FindUserErrorCode(int code);
// The value of the attribute MPI_LASTUSEDCODE.
int& GetLastUsedErrorCode();

}  // namespace metacomm::mpi
