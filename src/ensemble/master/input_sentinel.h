// A restarted master reads a stored copy of the first one's standard input. If the rest of that input is
// lost, its agent appends one sentinel byte, so that every way of waiting for input ends. Whatever the
// program does after reading that byte is void (docs/internals/replication.md).
#pragma once

#include <string>

#include "base/system/descriptor_pairs.h"

namespace metacomm {

// Thread-safe.
class InputSentinel {
 public:
  // `input` is the read end of the master's pipe, and must outlive this object's use.
  explicit InputSentinel(int input) : input_(input) {}

  // `output` is the write end of that pipe, which is empty. Nothing more may be written to it.
  void Write(int output) const;
  bool WasRead() const;
  // Returns the "NAME=value" that ExitIfInputSentinelWasRead needs in the master.
  std::string FormatVariable() const;

 private:
  int input_;
  Pipe progress_;  // Gets one byte before the sentinel is written, and one after it.
};

// For the master, before it logs anything that its program has decided. Its agent reports the cause.
void ExitIfInputSentinelWasRead();

}  // namespace metacomm
