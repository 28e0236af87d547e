// Operating errors are exceptions of type Error. A violated invariant aborts through METACOMM_CHECK.
#pragma once

#include <stdexcept>
#include <string>

namespace metacomm {

// One code per distinct caller reaction.
enum class ErrorCode {
  kInvalidArgument,  // Invalid usage or configuration; exit status 2.
  kConversion,       // A value that the destination type cannot hold exactly.
  kProtocol,         // Malformed or unauthenticated input from a peer.
  kCorruption,       // Stored data fails its checksum, or acknowledged data is missing.
  kSystem,           // A system call failed.
  kDiskFull,         // A write found no space, or exceeded a quota.
  kNotFound,         // The requested item does not exist.
  kFenced,           // Another master owns the log.
};

class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
  ErrorCode code() const { return code_; }

 private:
  ErrorCode code_;
};

// Throws kSystem or kDiskFull with the message "<operation>: <description of errno>".
[[noreturn]] void ThrowSystemError(const std::string& operation);

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

// Writes one timestamped line to standard error. Thread-safe.
void LogMessage(const std::string& message);

}  // namespace metacomm

#define METACOMM_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::metacomm::AbortOnFailedCheck(#condition, __FILE__, __LINE__))
