#pragma once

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

// The name and meaning of an error class, or null if it is not one.
const char* DescribeErrorClass(int error_class);

}  // namespace metacomm::mpi
