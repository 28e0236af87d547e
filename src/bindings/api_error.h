// Error reporting of the functions in metacomm.h.
#pragma once

#include <string>

#include "base/error.h"
#include "metacomm.h"

namespace metacomm {

// Sets the calling thread's message for mc_get_last_error, and returns `code`.
int SetLastError(int code, const std::string& message);

// Records the exception that is being handled, and returns its MC_ERR_ code.
int RecordException();

// Calls `body`, which returns an MC_ code or throws.
template <typename Body>
int GuardApiCall(const Body& body) {
  try {
    return body();
  } catch (const std::exception&) {
    return RecordException();
  }
}

// Throws kInvalidArgument if `pointer` is null.
template <typename Pointer>
void CheckNotNull(Pointer pointer, const char* name) {
  if (pointer == nullptr) throw Error(ErrorCode::kInvalidArgument, std::string(name) + " is NULL");
}

}  // namespace metacomm
